"""Compares the held-out losses of two model versions, task by task. See journal/convergence.md.

Every operation is correctly rounded, so every replica reaches the same decision on any processor.
"""

import math
from decimal import Decimal

from msgspec import Struct

from guildhall.accounting.manifest import Manifest, ModelSpec

# One element per task of the manifest.
TaskLosses = tuple[float, ...]

# Changes are relative to the loss plus this, so that a loss near 0 neither improves nor worsens without end.
LOSS_OFFSET = 0.05
# The factor on a rise. One task's loss must fall this many times as fast as another's rises to outweigh it.
RISE_WEIGHT = 2.0
# A task is unlearned above this fraction of its first loss, and learned below the second fraction.
UNLEARNED_LOSS_RATIO = 0.95
LEARNED_LOSS_RATIO = 0.5


def compute_improvement(previous_losses: TaskLosses, losses: TaskLosses) -> float:
    """Return the sum of the tasks' relative falls, minus RISE_WEIGHT times that of their relative rises.

    Relative changes keep a task with many samples or a large loss, such as masked tokens, from dominating.
    """
    falls = (
        (previous - loss) / ((previous + loss) / 2 + LOSS_OFFSET)
        for previous, loss in zip(previous_losses, losses, strict=True)
    )
    return math.fsum(fall if fall > 0 else RISE_WEIGHT * fall for fall in falls)


def compute_untrained_losses(model: ModelSpec) -> TaskLosses:
    """Return the losses of uniform predictions. Unlike math.log, Decimal.ln is equal on every platform.

    For a task with its own head, the loss depends on the data, so this is a bound: a uniform prediction for
    each token and each label.
    """
    return tuple(
        float(Decimal(model.vocabulary_size).ln() * (model.sequence_length + len(task.labels)))
        if task.needs_own_head
        else float(Decimal(len(task.labels) or model.vocabulary_size).ln())
        for task in model.tasks
    )


def compute_first_losses(manifest: Manifest, version: int, losses: TaskLosses) -> TaskLosses:
    """After a replacement of the samples or a model change, the first losses are already trained ones."""
    is_untrained = version <= manifest.held_out_interval
    rows = zip(manifest.model.tasks, losses, compute_untrained_losses(manifest.model), strict=True)
    return tuple(
        loss if is_untrained and task.needs_own_head else max(loss, bound) for task, loss, bound in rows
    )


class BestVersion(Struct, frozen=True):
    version: int
    losses: TaskLosses
    # Those of the first measured version, or of an untrained model if they are higher.
    first_losses: TaskLosses

    def add_measurement(self, version: int, losses: TaskLosses) -> "BestVersion":
        # The loss of a task without data drifts upward from its first value, which says nothing of a version.
        losses = tuple(map(min, losses, self.first_losses))
        if self._has_new_task(losses) or compute_improvement(self.losses, losses) > 0:
            return BestVersion(version, losses, self.first_losses)
        return self

    def _has_new_task(self, losses: TaskLosses) -> bool:
        """A task that gets its data late is worth whatever the others have lost by then."""
        return any(
            best > UNLEARNED_LOSS_RATIO * first and loss < LEARNED_LOSS_RATIO * first
            for first, best, loss in zip(self.first_losses, self.losses, losses, strict=True)
        )

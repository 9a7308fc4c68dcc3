"""Decides from the held-out losses when training no longer improves. See journal/convergence.md."""

from collections.abc import Container
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.steps.best_version import TaskLosses, compute_improvement

# The time constant of the exponential moving average of the losses.
SMOOTHING_STEP_COUNT = 32
# The smallest result of compute_improvement that counts.
MIN_IMPROVEMENT = 0.002
# Training has converged after this many steps without an improvement, or half of the steps up to the last
# improvement if that is more.
MIN_PLATEAU_STEP_COUNT = 200
# A task proves that it has data by a loss below this fraction of the one at which that came into question.
PROOF_LOSS_RATIO = 0.9


class Convergence(Struct, frozen=True, kw_only=True):
    """The losses since training last resumed. All but latest_losses are moving averages."""

    latest_version: int
    latest_losses: TaskLosses
    losses: TaskLosses
    # The losses at the last improvement.
    reference_losses: TaskLosses
    # The loss of a task without data rises as that of an overfitted task does, but must not pause training.
    # A task's rise therefore counts only once its loss has been below this value, which then becomes None.
    proof_losses: tuple[float | None, ...]
    # Both count the steps since training resumed, except intervals that left the model unchanged.
    step_count: int = 0
    improving_step_count: int = 0

    @classmethod
    def create_initial(cls, version: int, losses: TaskLosses) -> Self:
        return cls(
            latest_version=version,
            latest_losses=losses,
            losses=losses,
            reference_losses=losses,
            proof_losses=tuple(PROOF_LOSS_RATIO * loss for loss in losses),
        )

    @property
    def plateau_step_count(self) -> int:
        return self.step_count - self.improving_step_count

    @property
    def remaining_step_count(self) -> int:
        """The steps until the pause, if none of them improves the model."""
        plateau_end = self.improving_step_count + max(MIN_PLATEAU_STEP_COUNT, self.improving_step_count // 2)
        return plateau_end - self.step_count

    @property
    def has_converged(self) -> bool:
        return self.remaining_step_count <= 0

    def add_measurement(self, version: int, latest_losses: TaskLosses) -> Self:
        if latest_losses == self.latest_losses:
            # Every member was absent or vetoed, so these steps do not show what training can still gain.
            return replace(self, latest_version=version)
        interval = version - self.latest_version
        rate = interval / (interval + SMOOTHING_STEP_COUNT)
        losses = tuple(old + rate * (new - old) for old, new in zip(self.losses, latest_losses, strict=True))
        state = replace(
            self,
            latest_version=version,
            latest_losses=latest_losses,
            losses=losses,
            proof_losses=tuple(
                None if proof is None or loss < proof else proof
                for proof, loss in zip(self.proof_losses, losses, strict=True)
            ),
            step_count=self.step_count + interval,
        )
        if compute_improvement(state.reference_losses, state._get_counted_losses()) < MIN_IMPROVEMENT:
            return state
        return replace(state, reference_losses=losses, improving_step_count=state.step_count)

    def resume_training(self, step: int) -> Self:
        """Measure progress from step on, starting at the current losses, which may be above the best ones."""
        if self.remaining_step_count > MIN_PLATEAU_STEP_COUNT:
            # A reset would shorten the plateau, and pause a model that still improves slowly.
            return self
        latest = self.latest_losses
        # The next measurement counts the steps since latest_version, of which those before step are over.
        step_count = self.latest_version - step
        return replace(
            self, losses=latest, reference_losses=latest, step_count=step_count, improving_step_count=0
        )

    def restrict_tasks(self, task_indexes: Container[int]) -> Self:
        """Record that these tasks may have lost their data."""
        proof_losses = (
            PROOF_LOSS_RATIO * min(self.losses[index], self.latest_losses[index])
            if index in task_indexes
            else proof
            for index, proof in enumerate(self.proof_losses)
        )
        return replace(self, proof_losses=tuple(proof_losses))

    def _get_counted_losses(self) -> TaskLosses:
        return tuple(
            loss if proof is None else min(loss, reference)
            for loss, reference, proof in zip(
                self.losses, self.reference_losses, self.proof_losses, strict=True
            )
        )

"""A protected node's recomputation of the probe results that the service sends with its rules.

A wrong parent loss or gradient lets any update pass, and recomputing them costs several visits. The node
therefore checks a secret random sample. See journal/sampled-probe-checks.md.
"""

import functools
import logging
import secrets
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from weakref import WeakKeyDictionary

import numpy as np

from guildhall.data.synthetic import create_validation_set
from guildhall.errors import ProfileRefusedError
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import Float64Array, LossEvaluator
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.skill_baseline import MIN_NORM, ROUNDING_ERROR, ProbeEvaluator, ProbeResult
from guildhall.learning.vectors import compute_dot_product, compute_norm
from guildhall.models.flat import FlatModel
from guildhall.models.tensors import estimate_multiplication_count
from guildhall.system.durable_files import create_directory, write_file_atomically
from guildhall.system.limits import count_available_cores
from guildhall.system.slices import split_range

# The expected CPU time of the sampled checks, relative to the process's other CPU time.
CHECK_TIME_FRACTION = 0.04
# The difference between float64 evaluations on two machines, relative to max(1, value).
FLOAT64_TOLERANCE = 1e-9
# A large model's check is divided into parts of this size, so that a visit waits for at most one of them.
# Fewer samples would read the weights too often.
MULTIPLICATIONS_PER_PART = 2 * 10**9
MIN_SAMPLES_PER_PART = 8
_SECRET_RANDOM = secrets.SystemRandom()

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ReceivedProbe:
    """result is the service's evaluation of evaluator's samples at weights. A rule used it for update."""

    step: int
    skill: str
    evaluator: ProbeEvaluator
    weights: Vector
    result: ProbeResult
    update: Vector
    # The sample losses, and the term of the mean's gradient, of the first parts of list_remaining_parts.
    part_results: list[tuple[Float64Array, Float64Array]] = field(default_factory=list)

    def list_remaining_parts(self) -> list[slice]:
        """A head is fitted to all samples at once, so its probe has no parts."""
        if isinstance(self.evaluator, OwnLabelProbe):
            return []
        model, sample_count = self.evaluator.model, len(self.evaluator.batch)
        part_size = MULTIPLICATIONS_PER_PART // estimate_multiplication_count(model.module, model.spec)
        part_count = max(1, sample_count // max(MIN_SAMPLES_PER_PART, part_size))
        return split_range(0, sample_count, part_count)[len(self.part_results) :]

    def evaluate_part(self, rows: slice) -> tuple[Float64Array, Float64Array]:
        # self.evaluator would keep the buffers of this rare pass.
        batch = self.evaluator.batch
        sample_weights = np.full(rows.stop - rows.start, 1 / len(batch))
        passes = LossEvaluator(self.evaluator.model, batch[rows], sample_weights).passes
        return passes.compute_gradient(self.weights.astype(np.float64))

    def evaluate_samples(self) -> tuple[Float64Array, Float64Array]:
        """A reply may wait for this, so several remaining parts run in parallel."""
        if len(parts := self.list_remaining_parts()) > 1:
            with ThreadPoolExecutor(count_available_cores()) as executor:
                results = list(executor.map(self.evaluate_part, parts))
        else:
            results = list(map(self.evaluate_part, parts))
        losses, gradients = zip(*self.part_results, *results, strict=True)
        return np.concatenate(losses), functools.reduce(np.add, gradients)


@functools.lru_cache(1)
def prepare_probe_checks(model: FlatModel) -> None:
    """A process's first float64 passes are compared with eager execution, which triples a check's time."""
    evaluator = LossEvaluator(model, create_validation_set(model.spec, 0, 2))
    evaluator.compute_gradient_float64(model.initial_weights)
    evaluator.compute_loss_float64(model.initial_weights)


def describe_mismatch(probe: ReceivedProbe) -> str | None:
    """Return how probe.result differs from this node's evaluation, or None. A NaN is a difference."""
    evaluator, result = probe.evaluator, probe.result
    subject = f"step={probe.step}: the service's evaluation of skill={probe.skill!r}"
    if isinstance(evaluator, OwnLabelProbe):
        head = evaluator.fit_head(probe.weights)
        # Small features give large weights, and the rounding error of each follows the largest.
        unit = np.abs(head).max()
        if not _are_close(result.head / unit, head.ravel() / unit):
            return f"{subject} has another head than the one that this node fits"
        losses, gradient = evaluator.bind_head(head).compute_sample_losses_and_gradient(probe.weights)
    else:
        losses, gradient = probe.evaluate_samples()
    if not _are_close(result.sample_losses, losses):
        return f"{subject} has other sample losses than this node's, whose mean is {losses.mean():.9g}"
    # gradient_error claims a bound on the product with a unit vector. A rule recomputes the gradient wherever
    # that could change its verdict, so it may be large. The verdict relied on it for the update, and errors
    # that were chosen to match the update would be small in each element.
    norm, update = compute_norm(gradient), probe.update.astype(np.float64)
    errors = np.subtract(gradient, result.gradient, out=gradient)
    update_error = abs(compute_dot_product(errors, update)) / max(compute_norm(update), MIN_NORM)
    error = np.max([errors.max(), -errors.min(), update_error])
    if not error <= result.gradient_error + ROUNDING_ERROR * norm + FLOAT64_TOLERANCE:
        return f"{subject} has a gradient that is {error:.3g} from this node's, whose norm is {norm:.3g}"
    return None


def _are_close(values: Float64Array, expected: Float64Array) -> bool:
    return values.shape == expected.shape and np.allclose(
        values, expected, rtol=FLOAT64_TOLERANCE, atol=FLOAT64_TOLERANCE
    )


class ProbeChecker:
    """Once a check has failed, mismatch_path exists, and every probe is checked before its update is sent."""

    def __init__(
        self,
        mismatch_path: Path,
        get_cpu_seconds: Callable[[], float] = time.process_time,
        draw_uniform: Callable[[], float] = _SECRET_RANDOM.random,
    ) -> None:
        self._mismatch_path = mismatch_path
        self._has_mismatch = mismatch_path.exists()
        self._get_cpu_seconds = get_cpu_seconds
        self._draw_uniform = draw_uniform
        self._check_seconds: WeakKeyDictionary[ProbeEvaluator, float] = WeakKeyDictionary()
        # The CPU time at the last draw, plus that of the checks since.
        self._draw_time = get_cpu_seconds()
        self._drawn_probes: list[ReceivedProbe] = []
        # Of the parts that advance_drawn_probes has evaluated for the first of them.
        self._part_seconds = 0.0

    @property
    def has_drawn_probes(self) -> bool:
        return bool(self._drawn_probes)

    def approve_probes(self, probes: Sequence[ReceivedProbe]) -> None:
        """Call this before sending an update that passed against probes. Raises ProfileRefusedError.

        A probe that is new to this process is checked at once, which also measures the cost of its check.
        The sample is left to advance_drawn_probes, so that it neither delays nor changes the reply.
        """
        if any(probe.evaluator not in self._check_seconds for probe in probes):
            self.check_drawn_probes()
        now = self._get_cpu_seconds()
        budget_seconds, self._draw_time = CHECK_TIME_FRACTION * (now - self._draw_time), now
        for probe in probes:
            if self._has_mismatch or probe.evaluator not in self._check_seconds:
                if mismatch := self._check_probe(probe):
                    raise ProfileRefusedError(mismatch)
            elif self._draw_uniform() * len(probes) * self._check_seconds[probe.evaluator] < budget_seconds:
                self._drawn_probes.append(probe)

    def draw_new_probes(self, probes: Sequence[ReceivedProbe]) -> None:
        """Call this after a veto, so that no later update waits for the first check of these probes."""
        known = {*self._check_seconds, *(probe.evaluator for probe in self._drawn_probes)}
        self._drawn_probes += [probe for probe in probes if probe.evaluator not in known]

    def advance_drawn_probes(self) -> None:
        """Evaluate one part of the oldest drawn probe, if there is one. The last part completes its check."""
        if not self._drawn_probes:
            return
        probe, start_time = self._drawn_probes[0], self._get_cpu_seconds()
        if len(parts := probe.list_remaining_parts()) <= 1:
            self._check_oldest_probe()
            return
        probe.part_results.append(probe.evaluate_part(parts[0]))
        seconds = self._get_cpu_seconds() - start_time
        self._part_seconds += seconds
        self._draw_time += seconds

    def check_drawn_probes(self) -> None:
        while self._drawn_probes:
            self._check_oldest_probe()

    def _check_oldest_probe(self) -> None:
        seconds, self._part_seconds = self._part_seconds, 0.0
        self._check_probe(self._drawn_probes.pop(0), seconds)

    def _check_probe(self, probe: ReceivedProbe, part_seconds: float = 0.0) -> str | None:
        start_time = self._get_cpu_seconds()
        mismatch = describe_mismatch(probe)
        check_seconds = self._get_cpu_seconds() - start_time
        self._check_seconds[probe.evaluator] = part_seconds + check_seconds
        self._draw_time += check_seconds
        if mismatch and not self._has_mismatch:
            self._has_mismatch = True
            logger.error(
                "%s, so an update that the rules forbid may have been sent. This node checks every visit "
                "until it starts without the file %s",
                mismatch,
                self._mismatch_path,
            )
            create_directory(self._mismatch_path.parent, 0o700)
            write_file_atomically(self._mismatch_path, f"{mismatch}\n".encode())
        return mismatch

"""The reference for the optimizer, the rules and the scores, in float64 and without guildhall.learning.

The benchmark, the simulator and the tests share it. Each supplies its own model and tolerances.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import (
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
)

Vector64 = NDArray[np.float64]


class Baseline(Protocol):
    """A weighted loss of some samples at a step's parent model."""

    @property
    def gradient(self) -> Vector64: ...

    def measure_gain(self, update: Vector64) -> float:
        """Return by how much the loss decreases if update is added to the parent model."""


def compute_learning_rate(policy: TrainingPolicy, step: int) -> float:
    divisor = min(max(1, step / policy.decay_start_step), 1 / policy.final_learning_rate_ratio)
    return policy.learning_rate / divisor


def create_second_moment(held_out_gradient: Vector64) -> Vector64:
    squares = held_out_gradient**2
    return np.asarray(squares + squares.mean())


class OptimizerStep:
    """The optimizer in one step. second_moment is that of the parent model."""

    def __init__(self, policy: TrainingPolicy, learning_rate: float, second_moment: Vector64) -> None:
        self._policy = policy
        self._second_moment = second_moment
        self._step_sizes = learning_rate / (np.sqrt(second_moment) + policy.epsilon)

    def compute_update(
        self, gradient: Vector64, sample_count: int, batch_size: int, discount: int = 0
    ) -> Vector64:
        """gradient is summed over sample_count samples. discount is in thousandths."""
        update: Vector64 = -self._step_sizes * gradient / batch_size
        max_norm = self._policy.clip_factor * self._policy.learning_rate
        max_norm *= math.sqrt(len(update) * sample_count / batch_size)
        if (norm := float(np.linalg.norm(update))) > max_norm:
            update *= max_norm / norm
        return update * (1 - discount / 1000)

    def advance_second_moment(self, total_update: Vector64, applied_fraction: float) -> Vector64:
        """Return the next second moment. applied_fraction is the applied share of the batch's samples."""
        rate, gradient = self._policy.second_moment_rate, total_update / self._step_sizes
        return np.asarray((1 - rate * applied_fraction) * self._second_moment + rate * gradient**2)


def compute_score(update: Vector64, validation: Baseline, subset: Baseline | None) -> float:
    """subset is None if the step is scored directly."""
    if subset is None:
        return validation.measure_gain(update)
    remainder = subset.measure_gain(update) + subset.gradient @ update
    return float(remainder - validation.gradient @ update)


def measure_excess(
    rule: Rule,
    update: Vector64,
    get_probe: Callable[[str], Baseline],
    task_names: Sequence[str],
    skill_totals: Mapping[str, int],
) -> tuple[float, float]:
    """Return the rule's measurement minus its limit, and the total magnitude of the measurement's terms.

    A positive excess vetoes update. task_names has the task of each sample from which update was computed.
    """
    if isinstance(rule, MaxUpdateNorm):
        norm = float(np.linalg.norm(update))
        return norm - rule.limit, norm
    if isinstance(rule, ExcludeTask):
        return task_names.count(rule.task) - 0.5, 0.0
    if not isinstance(rule, MaxSkillGain | MaxSkillLoss | MaxTotalSkillGain):
        return math.inf, 0.0
    probe = get_probe(rule.skill)
    gain, terms = probe.measure_gain(update), -probe.gradient * update
    magnitude = float(np.abs(terms).sum())
    if isinstance(rule, MaxTotalSkillGain):
        return gain - max(0, rule.limit - skill_totals[rule.skill] / SCORE_UNITS_PER_LOSS), magnitude
    gains = np.array([terms.sum(), gain])
    measurement = gains.max() if isinstance(rule, MaxSkillGain) else -gains.min()
    return float(measurement - rule.limit), magnitude

"""The reference for the optimizer, the rules and the scores, in float64 and without guildhall.learning.

The benchmark, the simulator and the tests share it. Each supplies its own model and tolerances.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Entries, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import (
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
)
from guildhall.accounting.records import StepRecord
from guildhall.formats.entries import count_used_samples
from guildhall.formats.wire.step_messages import StepKey
from guildhall.protection.noise import expand_noise
from guildhall.protection.noise_keys import find_noise_seed
from guildhall.protection.shares import compute_unit

Vector64 = NDArray[np.float64]
# The variance per element of a whole batch's noise, relative to the squared learning rate.
NOISE_VARIANCE = 0.81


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
        self._learning_rate = learning_rate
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

    def compute_noise(self, record: StepRecord, entry: np.void, noise_key: bytes) -> Vector64:
        """Return the noise in the update of entry. Only its random numbers come from the system's code."""
        length, seed = len(self._second_moment), find_noise_seed(noise_key, entry["noise_nonce"].tobytes())
        if not entry["has_noise"] or seed is None:
            # With a nonce from another key, the replay then differs from the model by the noise.
            return np.zeros(length)
        key = StepKey(record.epoch, record.step)
        noise = expand_noise(seed, key, int(entry["member_index"]), length, deviation=1).astype(np.float64)
        noise *= self._learning_rate * math.sqrt(
            NOISE_VARIANCE * _count_noisy_samples(entry) / record.batch_size
        )
        unit = compute_unit(record.learning_rate, record.batch_size)
        return np.asarray(np.rint(noise / unit) * unit) if entry["is_protected"] else noise

    def advance_second_moment(self, total_update: Vector64, applied_fraction: float) -> Vector64:
        """Return the next second moment. See compute_applied_fraction."""
        rate, gradient = self._policy.second_moment_rate, total_update / self._step_sizes
        return np.asarray((1 - rate * applied_fraction) * self._second_moment + rate * gradient**2)


def compute_applied_fraction(entries: Entries, batch_size: int) -> float:
    """Return the applied share of the batch's samples. In a step with noise, only those with noise count."""
    applied = entries[entries["status"] == Status.APPLIED]
    noisy_count = sum(map(_count_noisy_samples, applied[applied["has_noise"] > 0]))
    return (noisy_count or int(count_used_samples(applied).sum())) / max(1, batch_size)


def _count_noisy_samples(entry: np.void) -> float:
    return int(entry["sample_count"] - entry["excluded_count"]) * (1 - int(entry["discount"]) / 1000) ** 2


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

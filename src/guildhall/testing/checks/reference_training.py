"""The reference for the optimizer, the rules and the scores, in float64 and without guildhall.learning.

The benchmark, the simulator and the tests share it. Each supplies its own model and tolerances.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Entries, Reason, Status
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.accounting.profiles import (
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
)
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.formats.entries import count_used_samples
from guildhall.protection.noise import SUPPLEMENT_INDEX, combine_seeds, expand_noise
from guildhall.protection.noise_keys import find_noise_seed
from guildhall.testing.checks.reference_projection import NO_PROJECTIONS, Projections, name_deciding_rows
from guildhall.wire.step_messages import StepKey

Vector64 = NDArray[np.float64]
# The variance per element of a whole batch's noise, relative to the squared learning rate.
NOISE_VARIANCE = 0.81
# A floor has the noise of this many visits. An update is limited relative to that noise, and to its own.
FLOOR_VISIT_COUNT = 8
MAX_SIGNAL_RATIO = 0.3
MAX_OWN_SIGNAL_RATIO = 2
# The deviation of a protected update's noise, in its units.
MIN_NOISE_UNITS = 0.625
MAX_NOISE_UNITS = 8
UNITS_PER_SAMPLE = 1.5


class Baseline(Protocol):
    """A weighted loss of some samples at a step's parent model."""

    @property
    def gradient(self) -> Vector64: ...

    def measure_gain(self, update: Vector64) -> float:
        """Return by how much the loss decreases if update is added to the parent model."""


def compute_learning_rate(policy: TrainingPolicy, step: int) -> float:
    divisor = min(max(1, step / policy.decay_start_step), 1 / policy.final_learning_rate_ratio)
    return policy.learning_rate / divisor


def adapts_language_model(spec: ModelSpec) -> bool:
    """Such a model has a smaller first moment, batch and draw."""
    kinds = {task.kind_name for task in spec.tasks}
    return spec.factory == "huggingface" and kinds <= {"masked-language-model", "causal-language-model"}


def create_second_moment(
    held_out_gradient: Vector64, head_shapes: Mapping[str, tuple[int, ...]] | None = None
) -> Vector64:
    """head_shapes are the parameter shapes of a model with task heads, whose parts have their own means."""
    squares = held_out_gradient**2
    if not head_shapes:
        return np.asarray(squares + squares.mean())
    names = sorted(head_shapes)
    parts = [".".join(name.split(".")[: 3 if name.startswith("trunk.heads.") else 1]) for name in names]
    owners = np.repeat(
        np.unique(parts, return_inverse=True)[1], [math.prod(head_shapes[name]) for name in names]
    )
    means = np.bincount(owners, squares) / np.bincount(owners)
    return np.asarray(squares + np.where(means > 0, means, squares.mean())[owners])


class OptimizerStep:
    """The optimizer in one step. second_moment is that of the parent model."""

    def __init__(self, policy: TrainingPolicy, learning_rate: float, second_moment: Vector64) -> None:
        self._policy = policy
        self._learning_rate = learning_rate
        self._second_moment = second_moment
        self._step_sizes = learning_rate / (np.sqrt(second_moment) + policy.epsilon)

    def compute_update(
        self, gradient: Vector64, sample_count: int, batch_size: int, discount: int = 0, floor_count: int = 0
    ) -> Vector64:
        """gradient is summed over sample_count samples. discount is in thousandths.

        floor_count is the result of count_floor_samples.
        """
        update: Vector64 = -self._step_sizes * gradient / batch_size
        max_norm = self._policy.clip_factor * self._policy.learning_rate
        max_norm *= math.sqrt(len(update) * sample_count / batch_size)
        if floor_count:
            sample_norm = self._learning_rate * math.sqrt(NOISE_VARIANCE * len(update) / batch_size)
            max_norm = min(max_norm, MAX_SIGNAL_RATIO * sample_norm * math.sqrt(floor_count))
            max_norm = min(max_norm, MAX_OWN_SIGNAL_RATIO * sample_norm * math.sqrt(sample_count))
        if (norm := float(np.linalg.norm(update))) > max_norm:
            update *= max_norm / norm
        return update * (1 - discount / 1000)

    def compute_noise(self, record: StepRecord, entry: np.void, noise_key: bytes) -> Vector64:
        """Return the unrounded noise of entry. Only its random numbers come from the system's code."""
        seed = find_noise_seed(noise_key, entry["noise_nonce"].tobytes())
        if not entry["has_noise"] or seed is None:
            # With a nonce from another key, the replay then differs from the model by the noise.
            return np.zeros(len(self._second_moment))
        sample_count = _discount_samples(entry, _count_samples(entry))
        deviation = compute_noise_deviation(record, sample_count)
        if entry["is_protected"]:
            deviation = max(deviation, MIN_NOISE_UNITS * compute_share_unit(record, entry))
        return deviation * self._expand_noise(record, seed, int(entry["member_index"]))

    def compute_supplement(
        self,
        spec: ModelSpec,
        record: StepRecord,
        entries: Entries,
        noise_keys: Mapping[int, bytes],
        projections: Projections = NO_PROJECTIONS,
    ) -> Vector64:
        """Return the step's supplementary noise from entries alone. See NoiseChecker for noise_keys."""

        def find_seeds(rows: Entries) -> dict[int, bytes]:
            columns = rows["member_index"].tolist(), rows["node_index"].tolist(), rows["noise_nonce"]
            return {
                index: find_noise_seed(noise_keys.get(node_index, b""), nonce.tobytes()) or b""
                for index, node_index, nonce in zip(*columns, strict=True)
            }

        is_applied, is_protected = entries["status"] == Status.APPLIED, entries["is_protected"] > 0
        is_operator = entries["noise_nonce"].any(axis=1) & ~is_protected
        # The salt is chosen before it is known whose min_member_count the step meets.
        has_passed = is_applied | (entries["reason"] == Reason.SMALL_GROUP)
        salt = combine_seeds("salt", find_seeds(entries[is_operator & has_passed]))
        custodian_seed = combine_seeds("custodian", find_seeds(entries[is_protected & is_applied]), salt)
        service_seed = combine_seeds("service", find_seeds(entries[is_operator & is_applied]))
        custodian_deviation, service_deviation = (
            compute_noise_deviation(record, count)
            for count in count_supplement_samples(spec, record, entries, projections)
        )
        # The custodian rounds a float32 product, so this repeats its precision.
        unit, values = compute_step_unit(record), self._expand_noise(record, custodian_seed, SUPPLEMENT_INDEX)
        units = np.rint(np.float32(custodian_deviation / unit) * values.astype(np.float32))
        service_noise = service_deviation * self._expand_noise(record, service_seed, SUPPLEMENT_INDEX)
        return np.asarray(service_noise + unit * units)

    def advance_second_moment(
        self, total_update: Vector64, applied_fraction: float, rate_factor: float = 1.0
    ) -> Vector64:
        """Return the next second moment. See compute_moment_factors."""
        rate, gradient = rate_factor * self._policy.second_moment_rate, total_update / self._step_sizes
        return np.asarray(max(0, 1 - rate * applied_fraction) * self._second_moment + rate * gradient**2)

    def _expand_noise(self, record: StepRecord, seed: bytes, index: int) -> Vector64:
        key = StepKey(record.epoch, record.step)
        return expand_noise(seed, key, index, len(self._second_moment), deviation=1).astype(np.float64)


def compute_noise_deviation(record: StepRecord, sample_count: float) -> float:
    return record.learning_rate * math.sqrt(NOISE_VARIANCE * sample_count / max(1, record.batch_size))


def compute_step_unit(record: StepRecord) -> float:
    size = record.learning_rate / 1024 * math.sqrt(4096 / min(4096, max(1, record.batch_size)))
    return 2.0 ** math.floor(math.log2(size))


def compute_share_unit(record: StepRecord, entry: np.void) -> float:
    """Return the unit to which the update of a protected entry is rounded."""
    sample_count, step_unit = _count_samples(entry), compute_step_unit(record)
    deviation = compute_noise_deviation(record, _discount_samples(entry, sample_count))
    min_unit = deviation / min(MAX_NOISE_UNITS, UNITS_PER_SAMPLE * math.sqrt(max(1, sample_count)))
    return step_unit * max(1, math.ceil(min_unit / step_unit - 1e-9))


def count_floor_samples(spec: ModelSpec, record: StepRecord, entry: np.void) -> int:
    """Return the samples whose noise is the floor of entry before its discount, or 0 if it has no floor."""
    if not entry["has_noise"] or record.format_version < 5:
        return 0
    return max(get_min_sample_count(spec), FLOOR_VISIT_COUNT * _count_samples(entry))


def count_supplement_samples(
    spec: ModelSpec, record: StepRecord, entries: Entries, projections: Projections = NO_PROJECTIONS
) -> tuple[float, float]:
    """Return for how many samples the custodian must add noise, and the service."""
    noisy, counts = _select_noisy_entries(entries), list[float]()
    # By the skills along whose gradients that noise is missing.
    noise_counts = defaultdict[frozenset[str], float](float)
    for is_protected in True, False:
        group = noisy[noisy["is_protected"] == is_protected]
        skill_sets = [projections.get(index, frozenset()) for index in group["member_index"].tolist()]
        for skills, entry in zip(skill_sets, group, strict=True):
            noise_counts[skills] += _discount_samples(entry, _count_samples(entry))
        own_counts = [noise_counts[skills] if skills else 0 for skills in skill_sets]
        total_count = noise_counts[frozenset()] + min(own_counts, default=0)
        floors = (_discount_samples(entry, count_floor_samples(spec, record, entry)) for entry in group)
        floor = max(floors, default=0)
        # The least noise that smooths the rounding of the protected updates.
        if is_protected:
            min_count = round(floor * 10**6) // 256 / 10**6
        else:
            is_small = (0 < round(_discount_samples(entry, _count_samples(entry)), 6) < 1 for entry in group)
            min_count = float(len(group) < len(noisy) and any(is_small))
        # The counts are multiples of 1e-6, and a square root would magnify their rounding error near zero.
        counts.append(round(max(min_count, floor - total_count), 6))
        noise_counts[frozenset()] += counts[-1]
    return counts[0], counts[1]


def compute_moment_factors(
    spec: ModelSpec, record: StepRecord, entries: Entries, projections: Projections = NO_PROJECTIONS
) -> tuple[float, float]:
    """Return applied_fraction and rate_factor for advance_second_moment."""
    applied, batch_size = entries[entries["status"] == Status.APPLIED], max(1, record.batch_size)
    noise_count = sum(
        _discount_samples(each, _count_samples(each)) for each in _select_noisy_entries(entries)
    )
    if not noise_count:
        return int(count_used_samples(applied).sum()) / batch_size, 1.0
    if record.format_version < 5:
        return noise_count / batch_size, 1.0
    noise_count += sum(count_supplement_samples(spec, record, entries, projections))
    signal_count = sum(_discount_samples(entry, _count_samples(entry)) for entry in applied)
    excess_count = max(0, noise_count - max(batch_size, signal_count))
    fraction = (NOISE_VARIANCE * noise_count + (1 - NOISE_VARIANCE) * signal_count) / batch_size
    return fraction, batch_size / (batch_size + excess_count)


def _select_noisy_entries(entries: Entries) -> Entries:
    return entries.compress((entries["status"] == Status.APPLIED) & (entries["has_noise"] > 0))


def _count_samples(entry: np.void) -> int:
    return int(entry["sample_count"] - entry["excluded_count"])


def _discount_samples(entry: np.void, sample_count: int) -> float:
    return sample_count * (1 - int(entry["discount"]) / 1000) ** 2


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
    probe = get_probe(name_deciding_rows(rule))
    gain, terms = probe.measure_gain(update), -probe.gradient * update
    magnitude = float(np.abs(terms).sum())
    if isinstance(rule, MaxTotalSkillGain):
        return gain - max(0, rule.limit - skill_totals[rule.skill] / SCORE_UNITS_PER_LOSS), magnitude
    gains = np.array([terms.sum(), gain])
    measurement = gains.max() if isinstance(rule, MaxSkillGain) else -gains.min()
    return float(measurement - rule.limit), magnitude

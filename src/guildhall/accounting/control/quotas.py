"""How many samples each member supplies per step. Only the control state determines that."""

import functools
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.control import events
from guildhall.accounting.control.dataset_priority import DIGEST_SEPARATOR as DIGEST_SEPARATOR
from guildhall.accounting.control.dataset_priority import list_first_reporters
from guildhall.accounting.control.pay_rules import LENGTH_SCALE, get_verified_data
from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.formats.entries import DISCOUNT_SCALE

# No other change affects the result of allocate_batch.
QUOTA_CHANGES = (
    events.MemberAdmitted,
    events.MemberKeysChanged,
    events.MemberRemoved,
    events.ModelChanged,
    events.NodeEnrolled,
    events.NodeDataChanged,
    events.PayRulesAdopted,
    events.PayRulesScheduled,
    events.PolicyChanged,
    events.SampleLimitChanged,
)
# A member's rows count at most this many times as often as those of a median member with the equal share.
MAX_RELATIVE_SAMPLING_RATE = 2
# The following apply without a max_quota, and recorded steps depend on them. See journal/automatic-quotas.md.
# The mean quota and the bound on a quota are at least this, as far as target_batch_size allows the former.
BASE_QUOTA = 32
# Fewer members supply no more each, because the noise floor of a larger visit grows with it.
MIN_FLOOR_MEMBER_COUNT = 6
# A pretrained language model gains more from further steps than it loses to the supplementary noise, so its
# batch grows only to the floor divided by this. See journal/language-model-defaults.md.
LANGUAGE_MODEL_BATCH_DIVISOR = 3
# The mean quota grows to at most the inverse of this times the median member's rows.
MIN_STEPS_PER_PASS = 4
# A verified size raises a quota to at most this many equal shares,
MAX_EQUAL_SHARE_COUNT = 3
# and to at most the inverse of this times the lowest floor, so that no visit more than doubles the floor.
MIN_VISITS_PER_FLOOR = 4
# A verified size below this fraction of the reported one is shown to the operator and the member.
LOW_LIMIT_FRACTION = 0.8
# So is a reported length that exceeds the median member's by this factor, unless it counts.
LONG_SAMPLE_RATIO = 1.25
# The golden ratio's fractional part in units of 2**-32. Its multiples are evenly spread at every period.
_GOLDEN_RATIO_FRACTION = 0x9E3779B9


@dataclass(frozen=True)
class Allocation:
    """Each enrolled member has one row, in index order."""

    member_indexes: NDArray[np.intp]
    # By member_id; 0 for a member without data. Their sum is the batch size.
    quotas: dict[str, int]
    # Nonzero where the size of the dataset justifies less than min_quota.
    size_discounts: NDArray[np.int64]
    # Each group has the rows of members with one size, whose quotas differ only by rounding.
    tied_groups: tuple[list[int], ...] = ()

    def rotate_quotas(self, step: int) -> NDArray[np.int64]:
        """Return the quotas in step. They rotate within each of tied_groups, so their means are equal."""
        quotas = np.fromiter(self.quotas.values(), np.int64)
        for rows in self.tied_groups:
            offset = (step * _GOLDEN_RATIO_FRACTION % 2**32) * len(rows) // 2**32
            quotas[rows] = np.roll(quotas[rows], offset)
        return quotas


class _Bounds(NamedTuple):
    batch_size: int
    # The bounds on the quota of a member whose size is unverified, and of one whose size is verified.
    equal_share: int
    max_quota: int


def allocate_batch(control: ControlState) -> Allocation:
    """Divide the batch in proportion to the members' sizes, as far as their bounds allow."""
    min_quota = control.policy.min_quota
    members = control.list_enrolled_members()
    sizes = count_distinct_samples(members) if control.pay_rules else [each.sample_count for each in members]
    rows = np.flatnonzero(sizes).tolist()
    median_size = statistics.median_low([sizes[row] for row in rows] or [0])
    bounds = _compute_bounds(control, max(1, len(rows)), median_size)
    max_quotas = [bounds.max_quota if size else 0 for size in sizes]
    size_discounts = np.zeros(len(members), np.int64)
    if control.pay_rules:
        sizes = _raise_sizes_by_length(control, members, sizes, median_size, bounds.equal_share)
        for row in rows:
            scaled_quota = (
                DISCOUNT_SCALE * MAX_RELATIVE_SAMPLING_RATE * bounds.equal_share * sizes[row] // median_size
            )
            size_discounts[row] = max(0, DISCOUNT_SCALE - scaled_quota // min_quota)
            max_quota = bounds.equal_share if members[row].max_sample_count is None else bounds.max_quota
            max_quotas[row] = max(min_quota, min(scaled_quota // DISCOUNT_SCALE, max_quota))
    quotas = _apportion_batch(tuple(sizes), tuple(max_quotas), min_quota, bounds)
    member_indexes = np.array([member.index for member in members], np.intp)
    return Allocation(
        member_indexes,
        dict(zip((member.member_id for member in members), quotas, strict=True)),
        size_discounts,
        _find_tied_groups(sizes, max_quotas, quotas),
    )


def compute_relative_lengths(control: ControlState) -> NDArray[np.int64]:
    """Return, by member index, how long a sample may take, as a multiple of 1 / LENGTH_SCALE.

    A scheduled length counts at once. A reported one never shortens the time.
    """
    lengths = np.full(len(control.members), LENGTH_SCALE)
    members = control.list_enrolled_members()
    token_counts, median_count = list_token_counts(control, members)
    indexes = [member.index for member in members]
    lengths[indexes] = np.maximum(LENGTH_SCALE, LENGTH_SCALE * np.array(token_counts) // median_count)
    rules = control.latest_pay_rules
    verified_data = get_verified_data(rules)
    for member_id in (rules and rules.mean_token_counts) or ():
        if member := control.members.get(member_id):
            lengths[member.index] = verified_data[member_id].relative_length
    return lengths


def list_token_counts(control: ControlState, members: list[Member]) -> tuple[list[int], int]:
    """Return the mean tokens per sample that each member reports, and the median of those that report any."""
    # An embedding pair has two sequences.
    max_count = 2 * control.manifest.model.sequence_length
    token_counts = [min(member.mean_token_count, max_count) for member in members]
    return token_counts, statistics.median_low([count for count in token_counts if count] or [1])


def _raise_sizes_by_length(
    control: ControlState, members: list[Member], sizes: list[int], median_size: int, equal_share: int
) -> list[int]:
    """Count a small dataset of long samples as if its text were cut into samples of the median length.

    The result is at most median_size, which an unverified sample count can claim too, so a false length
    gains no more than a false size. See journal/reported-lengths.md.
    """
    token_counts, median_count = list_token_counts(control, members)
    if max(token_counts, default=0) <= median_count:
        return sizes
    paid_counts, scheduled_counts = (
        (rules and rules.mean_token_counts) or {} for rules in (control.pay_rules, control.latest_pay_rules)
    )
    raised_sizes = []
    for member, size, token_count in zip(members, sizes, token_counts, strict=True):
        if member.member_id in paid_counts:
            # The settlement multiplies its samples instead.
            token_count = 0
        elif member.max_sample_count is not None:
            # An unverified length must not lift a verified limit.
            token_count = min(token_count, scheduled_counts.get(member.member_id, 0))
        # At this size, the bound on the quota is a pass over the samples in MIN_STEPS_PER_PASS steps.
        max_size = size * median_size // (MIN_STEPS_PER_PASS * MAX_RELATIVE_SAMPLING_RATE * equal_share)
        raised_sizes.append(max(size, min(size * token_count // median_count, median_size, max_size)))
    return raised_sizes


def _compute_bounds(control: ControlState, member_count: int, median_size: int) -> _Bounds:
    """Without a max_quota, a small cooperative's batch grows to the samples of the lowest noise floor."""
    policy = control.policy
    batch_size, max_quota = policy.target_batch_size, policy.max_quota
    if max_quota is not None:
        return _Bounds(
            batch_size, max(policy.min_quota, min(batch_size // member_count, max_quota)), max_quota
        )
    floor_count = get_min_sample_count(control.manifest.model)
    divisor = LANGUAGE_MODEL_BATCH_DIVISOR if control.manifest.model.is_pretrained_language_model else 1
    floor_quota = math.ceil(floor_count / (divisor * max(member_count, MIN_FLOOR_MEMBER_COUNT)))
    mean_quota = max(BASE_QUOTA, min(floor_quota, median_size // MIN_STEPS_PER_PASS))
    batch_size = min(batch_size, member_count * mean_quota)
    equal_share = max(policy.min_quota, batch_size // member_count)
    max_quota = min(MAX_EQUAL_SHARE_COUNT * equal_share, floor_count // MIN_VISITS_PER_FLOOR)
    return _Bounds(batch_size, equal_share, max(BASE_QUOTA, equal_share, max_quota))


def _find_tied_groups(
    sizes: list[int], max_quotas: list[int], quotas: tuple[int, ...]
) -> tuple[list[int], ...]:
    rows_by_size = defaultdict(list)
    for row, size in enumerate(sizes):
        rows_by_size[size].append(row)
    groups = []
    for rows in rows_by_size.values():
        largest_quota = max(quotas[row] for row in rows)
        group = [row for row in rows if max_quotas[row] >= largest_quota]
        if any(quotas[row] < largest_quota for row in group):
            groups.append(group)
    return tuple(groups)


def has_unrecorded_length(control: ControlState, member: Member) -> bool:
    """Return whether a verified size keeps the member's long samples from counting toward its quota."""
    recorded_counts = (control.pay_rules and control.pay_rules.mean_token_counts) or {}
    if member.max_sample_count is None or member.member_id in recorded_counts or not member.mean_token_count:
        return False
    _, median_count = list_token_counts(control, control.list_enrolled_members())
    return member.mean_token_count > LONG_SAMPLE_RATIO * median_count


def has_low_limit(member: Member) -> bool:
    return is_limit_low(member.max_sample_count, member.reported_sample_count)


def is_limit_low(max_sample_count: int | None, reported_sample_count: int) -> bool:
    """Return whether a verified size is far below the reported one, as when it counts rows."""
    return max_sample_count is not None and max_sample_count < LOW_LIMIT_FRACTION * reported_sample_count


def count_distinct_samples(members: list[Member]) -> list[int]:
    """Return each member's size. Of nodes that share a part of dataset_digest, the first to report it counts.

    Digests are unverified, so by enrollment order an older node could void any dataset whose digest it knows.
    A member that has only copies gets size 1, so that it keeps the minimum quota.
    """
    node_lists = [[node for node in each.nodes.values() if node.certificate_serials] for each in members]
    first_indexes = list_first_reporters(node for nodes in node_lists for node in nodes)
    return [
        min(
            member.sample_count,
            max(
                1,
                sum(node.sample_count for node in nodes if node.index in first_indexes),
            ),
        )
        for member, nodes in zip(members, node_lists, strict=True)
    ]


@functools.lru_cache(maxsize=4)
def _apportion_batch(
    sample_counts: tuple[int, ...], max_quotas: tuple[int, ...], min_quota: int, bounds: _Bounds
) -> tuple[int, ...]:
    """Apply Webster's divisor method with bounds. Ties go to the lowest index."""
    sizes = np.array(sample_counts, np.float64)
    upper_bounds = np.array(max_quotas)

    def round_quotas(rate: float) -> NDArray[np.int64]:
        quotas = np.floor(rate * sizes + 0.5).clip(min_quota)
        return np.asarray(np.minimum(quotas, upper_bounds), np.int64)

    low_rate, high_rate = 0.0, float(bounds.max_quota)
    while low_rate < (rate := (low_rate + high_rate) / 2) < high_rate:
        if round_quotas(rate).sum() <= bounds.batch_size:
            low_rate = rate
        else:
            high_rate = rate
    quotas = round_quotas(low_rate)
    remainder = max(0, bounds.batch_size - int(quotas.sum()))
    quotas[np.flatnonzero(round_quotas(high_rate) > quotas)[:remainder]] += 1
    return tuple(quotas.tolist())

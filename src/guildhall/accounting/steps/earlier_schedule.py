"""The schedule of records before format version 6, which the audit replays. See journal/periods.md."""

import numpy as np

from guildhall.accounting.entries import Entries, Reason
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps import schedule
from guildhall.accounting.steps.schedule import MAX_STEP_QUOTA, NOT_STARTED, WITHHOLDING_REASONS, Integers
from guildhall.data.hashing import hash_counter

LAST_RECORD_FORMAT = 5
# StepRecord.is_aligned moves a visit only within a block of this many steps.
MAX_ALIGNMENT_STEP_COUNT = 256
_MISSED_REASONS = (Reason.ABSENT, Reason.LATE, Reason.UNRESPONSIVE, Reason.SLOW_NODES, Reason.NO_CUSTODIAN)


def get_interval_offset(record: StepRecord, member_index: int, period: int) -> int:
    """Return the argument offset of find_reason_without_visit, for a record of any format version."""
    if record.format_version > LAST_RECORD_FORMAT:
        return 0
    if record.is_aligned and record.format_version == 4:
        return member_index + -member_index % max(1, MAX_ALIGNMENT_STEP_COUNT // period)
    return member_index


def compute_step_quotas(quotas: Integers, periods: Integers, step: int) -> Integers:
    """The members of period 1 fill the batch: one sample each, and the rest in proportion to quota - 1."""
    step_quotas = schedule.compute_step_quotas(quotas, periods, step)
    is_nearby = (periods == 1) & (quotas > 0)
    shares = quotas[is_nearby] - 1
    if share_total := int(shares.sum()):
        remainder = max(0, share_total + int(quotas.sum() - step_quotas.sum()))
        # Systematic rounding: the parts sum to remainder, and the offset favors no member over many steps.
        offset = hash_counter(0, step) % share_total
        boundaries = (np.cumsum(shares) * remainder + offset) // share_total
        step_quotas[is_nearby] = np.minimum(1 + np.diff(boundaries, prepend=0), MAX_STEP_QUOTA)
    return step_quotas


def list_backlogs(entries: Entries, member_count: int) -> Integers:
    """Return the backlogs after the step of entries, by member index."""
    backlogs = np.full(member_count, NOT_STARTED, np.int64)
    is_waiting = np.isin(entries["reason"], (*_MISSED_REASONS, *WITHHOLDING_REASONS, Reason.NO_DATA))
    has_started = ~is_waiting | (entries["backlog"] > 0)
    backlogs[entries["member_index"][has_started]] = entries["backlog"][has_started]
    return backlogs


def write_backlogs(entries: Entries, backlogs: Integers, step_quotas: Integers) -> None:
    """A skipped entry with a path counts as supplied."""
    is_missed = np.isin(entries["reason"], _MISSED_REASONS) & (entries["sample_count"] == 0)
    entries["backlog"] = schedule.advance_backlogs(backlogs, step_quotas, entries, is_missed)

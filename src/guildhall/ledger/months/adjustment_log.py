"""Each month's adjustments in etcd: one append-only list, which the month's settlement closes.

An append requires an unchanged calendar, and a settlement an unchanged list. A settlement therefore contains
exactly the adjustments that were acknowledged. They are no control events, because a paused ledger pins none.
"""

from typing import NamedTuple

import msgspec

from guildhall.accounting.control.adjustments import Adjustment, select_effective_adjustments
from guildhall.accounting.control.months import Month
from guildhall.errors import InvalidInputError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Get,
    Put,
    RevisionCondition,
    TransactionStore,
    ValueCondition,
)

# An append writes the whole list in one transaction; see tests/ledger/test_capacity_limits.py.
MAX_LOG_BYTES = 1 << 20
# Reserved for each decision in force: its revocation, with the longest member_id and a reason of 60 bytes.
REVOCATION_BYTES = 288


class AdjustmentLog(NamedTuple):
    adjustments: tuple[Adjustment, ...]
    # Holds until the next append.
    is_unchanged: RevisionCondition


async def read_adjustments(store: TransactionStore, month: str) -> AdjustmentLog:
    key = keys.ADJUSTMENTS + month
    if (stored := (await store.run_transaction([], [Get(key)])).values.get(key)) is None:
        return AdjustmentLog((), RevisionCondition(key, 0))
    adjustments = msgspec.json.decode(stored.value, type=tuple[Adjustment, ...])
    return AdjustmentLog(adjustments, RevisionCondition(key, stored.mod_revision))


async def append_adjustment(
    store: TransactionStore, months: tuple[Month, ...], month: str, log: AdjustmentLog, adjustment: Adjustment
) -> None:
    """Append adjustment, unless the calendar differs from months or the stored list from log."""
    adjustments = (*log.adjustments, adjustment)
    if (byte_count := _measure_log(adjustments)) > max(MAX_LOG_BYTES, _measure_log(log.adjustments)):
        raise InvalidInputError(
            f"the adjustments of {month=} would need {byte_count} bytes; the limit is {MAX_LOG_BYTES}. "
            "A revocation with a short reason is still accepted"
        )
    data = msgspec.json.encode(adjustments)
    is_same_calendar = ValueCondition(keys.CALENDAR, keys.encode_value(keys.Calendar(months)))
    await store.run_transaction([is_same_calendar, log.is_unchanged], [Put(keys.ADJUSTMENTS + month, data)])


def _measure_log(adjustments: tuple[Adjustment, ...]) -> int:
    return len(msgspec.json.encode(adjustments)) + REVOCATION_BYTES * len(
        select_effective_adjustments(adjustments)
    )

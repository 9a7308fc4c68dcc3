"""The months whose steps a restore may have lost. Step numbers cannot tell, because a pause adds none."""

from collections.abc import Mapping

import msgspec

from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, RevisionCondition, TransactionStore
from guildhall.ledger.keyspace.write_guard import create_revision_condition


class LostMonths(msgspec.Struct, frozen=True):
    # The month that is open in the backup.
    first_month: str | None = None
    # The current month at the reconciliation; None until then.
    last_month: str | None = None


def encode_lost_months(backup_values: Mapping[str, bytes]) -> bytes:
    earlier = msgspec.json.decode(backup_values.get(keys.LOST_MONTHS, b"{}"), type=LostMonths)
    # The backup can precede the reconciliation of an earlier restore.
    if earlier.first_month and earlier.last_month is None:
        return keys.encode_value(earlier)
    calendar = msgspec.json.decode(backup_values[keys.CALENDAR], type=keys.Calendar)
    return keys.encode_value(LostMonths(calendar.months[-1].month))


async def read_lost_months(store: TransactionStore) -> tuple[LostMonths, RevisionCondition]:
    """Also return the condition that they are unchanged. A release before 0.4.0 recorded neither month."""
    result = await store.run_transaction([], [Get(keys.LOST_MONTHS)])
    stored = result.values.get(keys.LOST_MONTHS)
    months = msgspec.json.decode(stored.value, type=LostMonths) if stored else LostMonths()
    return months, create_revision_condition(result, keys.LOST_MONTHS)

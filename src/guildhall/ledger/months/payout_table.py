"""All payouts of a month. After a restore, what is due to one member depends on the other payments."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from guildhall.accounting.pay.settlement import Payout
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition, TransactionStore
from guildhall.ledger.keyspace.write_guard import create_revision_condition

# Keeps a transaction within etcd's limit on operations.
MAX_PAYMENTS_PER_WRITE = 100
_ALLOWS_DIFFERENCES = b"recomputed"


class PayoutTable(NamedTuple):
    # The requested or paid payouts, ordered by member_id.
    payouts: list[Payout]
    # Whether the settlement replaces a lost one that may have covered more steps. It is stored, so that
    # it outlasts a further restore.
    allows_differences: bool
    # Holds until the next store_payments.
    is_unchanged: RevisionCondition
    # By key. A request, or a single payment in a ledger that was never restored, changes only its own.
    revisions: dict[str, int]


def get_payout_key(payout: Payout) -> str:
    return f"{keys.PAYOUTS}{payout.month}/{payout.member_id}"


def create_difference_permission(month: str) -> Put:
    """Return the write that sets allows_differences. It belongs in the transaction of the settlement."""
    return Put(keys.RECONCILED + month, _ALLOWS_DIFFERENCES)


async def read_payouts(store: TransactionStore, month: str) -> PayoutTable:
    key = keys.RECONCILED + month
    result = await store.run_transaction([], [keys.create_prefix_read(f"{keys.PAYOUTS}{month}/"), Get(key)])
    return PayoutTable(
        [
            msgspec.json.decode(result.values[each].value, type=Payout)
            for each in sorted(result.values.keys() - {key})
        ],
        key in result.values and result.values[key].value == _ALLOWS_DIFFERENCES,
        create_revision_condition(result, key),
        {each.key: each.mod_revision for each in result.values.values()},
    )


async def store_payments(store: TransactionStore, table: PayoutTable, payouts: Sequence[Payout]) -> bool:
    """Store paid payouts, unless they or other payments have changed. After False, some may be stored."""
    condition = table.is_unchanged
    rewrite = Put(condition.key, _ALLOWS_DIFFERENCES if table.allows_differences else b"")
    writes = [Put(get_payout_key(payout), keys.encode_value(payout)) for payout in payouts]
    for start in range(0, len(writes), MAX_PAYMENTS_PER_WRITE):
        batch = writes[start : start + MAX_PAYMENTS_PER_WRITE]
        conditions = (RevisionCondition(write.key, table.revisions.get(write.key, 0)) for write in batch)
        result = await store.run_transaction([condition, *conditions], [rewrite, *batch])
        if not result.succeeded:
            return False
        condition = RevisionCondition(condition.key, result.revision)
    return True

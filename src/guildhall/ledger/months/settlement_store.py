"""Settlements are assets on the replicas, and etcd holds their digests. See journal/settlement-store.md.

Releases before 0.5.0 stored each settlement in etcd, where it stays.
"""

import functools
from collections.abc import Awaitable, Callable, Sequence

import msgspec
from msgspec.structs import replace

from guildhall.accounting.pay.settlement import Settlement, verify_total
from guildhall.accounting.records import compute_sha256
from guildhall.errors import IntegrityError, NotFoundError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import (
    create_incarnation_conditions,
    create_version_condition,
    refresh_configuration,
)
from guildhall.ledger.keyspace.transactions import Condition, Get, Put, TransactionStore
from guildhall.ledger.months.calendar import replace_calendar
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.system.loading_cache import LoadingCache

# Every payout reads its month's settlement. A decoded one takes about 2 MB at 4,000 members.
CACHED_SETTLEMENT_COUNT = 8

Recomputation = Callable[[keys.SettlementDigest], Awaitable[Settlement]]


class SettlementStore:
    def __init__(self, replicas: ReplicaClient) -> None:
        self._replicas = replicas
        self._cache: LoadingCache[Settlement] = LoadingCache(CACHED_SETTLEMENT_COUNT)

    async def store_settlement(
        self,
        store: TransactionStore,
        view: LedgerView,
        settlement: Settlement,
        condition: Condition,
        writes: Sequence[Put],
    ) -> None:
        """Store settlement on a majority, and then mark its month as settled together with writes.

        The month stays unsettled if condition fails, if the calendar of view or the configuration is
        outdated, or if an acknowledging replica has restarted.
        """
        data, tracker = keys.encode_value(settlement), self._replicas.tracker
        await refresh_configuration(store, tracker)
        incarnations = await self._replicas.put_settlement(data)
        if not tracker.configuration.has_majority(incarnations):
            return
        months = tuple(
            replace(month, is_settled=True) if month.month == settlement.month else month
            for month in view.months
        )
        digest = keys.SettlementDigest(
            compute_sha256(data),
            settlement.revenue_cents,
            settlement.rule_version,
            tuple((month, len(log)) for month, log in (settlement.earlier_adjustments or {}).items()),
        )
        await replace_calendar(
            store,
            keys.Calendar(view.months),
            keys.Calendar(months),
            Put(keys.SETTLEMENT_DIGESTS + settlement.month, keys.encode_value(digest)),
            *writes,
            conditions=[
                condition,
                create_version_condition(tracker.configuration.version),
                *create_incarnation_conditions(incarnations),
            ],
        )

    async def read_settlement(
        self, store: TransactionStore, view: LedgerView, month: str, recompute: Recomputation
    ) -> Settlement:
        """month is settled in view. recompute replaces a file that every replica has lost."""
        if digest := view.settlement_digests.get(month):
            return await self._cache.get_value(
                digest, functools.partial(self._load_settlement, month, digest, recompute)
            )
        key = keys.SETTLEMENTS + month
        return _decode_settlement((await store.run_transaction([], [Get(key)])).values[key].value)

    async def _load_settlement(
        self, month: str, digest: keys.SettlementDigest, recompute: Recomputation
    ) -> Settlement:
        try:
            return _decode_settlement(await self._replicas.get_asset(digest.sha256))
        except NotFoundError:
            data = keys.encode_value(await recompute(digest))
        if compute_sha256(data) != digest.sha256:
            raise IntegrityError(
                f"every replica lacks the settlement of {month=}, and its recomputation does not have "
                f"sha256={digest.sha256}; copy that file from a backup into one replica's store/assets"
            )
        await self._replicas.put_settlement(data)
        return _decode_settlement(data)


def _decode_settlement(data: bytes) -> Settlement:
    settlement = msgspec.json.decode(data, type=Settlement)
    verify_total(settlement)
    return settlement

"""Sums the weighted totals of records before format version 6, whose snapshots lack some or all."""

import asyncio
import functools
from dataclasses import dataclass, field

import msgspec
import numpy as np

from guildhall.accounting.entries import decode_entries
from guildhall.accounting.pay.weighted_totals import WeightedTotals
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, TransactionStore
from guildhall.ledger.replication.replica_client import ReplicaClient

# Fewer steps take under a second at 400 members.
MIN_STORED_STEP_COUNT = 2000


class StoredEarlierTotals(msgspec.Struct, frozen=True):
    last_hash: str
    # Little-endian int64. As decimal numbers, those of all members might not fit one transaction.
    rows: list[bytes]

    @classmethod
    def from_totals(cls, last_hash: str, totals: WeightedTotals) -> "StoredEarlierTotals":
        return cls(last_hash, [np.array(row, "<i8").tobytes() for row in totals.list_rows()])

    def to_totals(self) -> WeightedTotals:
        return WeightedTotals.create_from_rows([np.frombuffer(row, "<i8").tolist() for row in self.rows])


@dataclass
class _Scan:
    next_step: int
    totals: WeightedTotals = field(default_factory=WeightedTotals.create_empty)


@functools.lru_cache(maxsize=256)
def _get_scan(start_step: int, last_hash: str) -> _Scan:
    """last_hash identifies the history and the end of the range."""
    return _Scan(start_step)


async def load_earlier_totals(
    store: TransactionStore, replicas: ReplicaClient, head: Head, steps: range, stores_result: bool
) -> WeightedTotals:
    """Return the totals of steps. A million steps take minutes, so etcd keeps one result per first step.

    The process keeps its progress, so a request that repeats a cancelled one continues the scan.
    """
    (last_record,) = await replicas.get_records(head, steps[-1], steps.stop)
    # Release 0.5.0 stored fewer rows, under the key without the suffix.
    key, last_hash = f"{keys.EARLIER_TOTALS}{steps.start}-v6", compute_sha256(last_record)
    if value := (await store.run_transaction([], [Get(key)])).values.get(key):
        stored = msgspec.json.decode(value.value, type=StoredEarlierTotals)
        if stored.last_hash == last_hash:
            return stored.to_totals()
    scan = _get_scan(steps.start, last_hash)
    while (step := scan.next_step) < steps.stop:
        records = await replicas.get_records(head, step, steps.stop)
        totals = await asyncio.to_thread(_add_records, scan.totals, records)
        # A concurrent request may have added these records.
        if scan.next_step == step:
            scan.next_step, scan.totals = step + len(records), totals
    if stores_result and len(steps) >= MIN_STORED_STEP_COUNT:
        write = Put(key, keys.encode_value(StoredEarlierTotals.from_totals(last_hash, scan.totals)))
        await store.run_transaction([], [write])
    return scan.totals


def _add_records(totals: WeightedTotals, records: list[bytes]) -> WeightedTotals:
    for record in map(decode_record, records):
        totals = totals.add_step(decode_entries(record.entries), record.batch_size)
    return totals

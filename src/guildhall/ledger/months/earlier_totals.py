"""Sums the weighted totals of records before format version 5, whose snapshots lack them."""

import asyncio
import functools
from dataclasses import dataclass, field

from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.accounting.weighted_totals import WeightedTotals
from guildhall.ledger.replication.replica_client import ReplicaClient


@dataclass
class _Scan:
    next_step: int
    totals: WeightedTotals = field(default_factory=WeightedTotals.create_empty)


@functools.lru_cache(maxsize=256)
def _get_scan(start_step: int, last_hash: str) -> _Scan:
    """last_hash identifies the history and the end of the range."""
    return _Scan(start_step)


async def scan_weighted_totals(
    replicas: ReplicaClient, head: Head, start_step: int, end_step: int
) -> WeightedTotals:
    """Return the totals of steps [start_step, end_step).

    The process keeps its progress, so a request that repeats a cancelled one continues the scan.
    """
    (last_record,) = await replicas.get_records(head, end_step - 1, end_step)
    scan = _get_scan(start_step, compute_sha256(last_record))
    while (step := scan.next_step) < end_step:
        records = await replicas.get_records(head, step, end_step)
        totals = await asyncio.to_thread(_add_records, scan.totals, records)
        # A concurrent request may have added these records.
        if scan.next_step == step:
            scan.next_step, scan.totals = step + len(records), totals
    return scan.totals


def _add_records(totals: WeightedTotals, records: list[bytes]) -> WeightedTotals:
    for record in map(decode_record, records):
        totals = totals.add_step(decode_entries(record.entries), record.batch_size)
    return totals

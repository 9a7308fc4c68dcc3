"""Counts the idle entries of records before format version 4, whose snapshots lack that counter."""

import asyncio
import functools
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import decode_entries
from guildhall.accounting.month_totals import count_idle_entries
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.ledger.replication.replica_client import ReplicaClient


@dataclass
class _Scan:
    next_step: int
    counts: NDArray[np.int64] = field(default_factory=lambda: np.zeros(0, np.int64))


@functools.lru_cache(maxsize=256)
def _get_scan(start_step: int, last_hash: str) -> _Scan:
    """last_hash identifies the history and the end of the range."""
    return _Scan(start_step)


async def scan_idle_entries(
    replicas: ReplicaClient, head: Head, start_step: int, end_step: int
) -> NDArray[np.int64]:
    """Return the counts of steps [start_step, end_step) by member index.

    The process keeps its progress, so a request that repeats a cancelled one continues the scan.
    """
    (last_record,) = await replicas.get_records(head, end_step - 1, end_step)
    scan = _get_scan(start_step, compute_sha256(last_record))
    while (step := scan.next_step) < end_step:
        records = await replicas.get_records(head, step, end_step)
        counts = await asyncio.to_thread(_count_records, scan.counts, records)
        # A concurrent request may have counted these records.
        if scan.next_step == step:
            scan.next_step, scan.counts = step + len(records), counts
    return scan.counts


def _count_records(counts: NDArray[np.int64], records: list[bytes]) -> NDArray[np.int64]:
    for record in records:
        counts = count_idle_entries(counts, decode_entries(decode_record(record).entries))
    return counts

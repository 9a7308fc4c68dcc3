"""Obtains committed records from peers. Only a hash that links to a head from etcd decides which they are."""

import asyncio

from guildhall.accounting.records import Head
from guildhall.errors import UnavailableError
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import get_segment_index
from guildhall.ledger.store.salvage import assemble_chain
from guildhall.ledger.store.step_store import StepStore


async def fetch_verified_records(
    store: StepStore, peers: ReplicaClient, head: Head, versions: range, last_hash: str
) -> list[bytes]:
    """Return the records of versions, which end in last_hash. Raises UnavailableError if one is missing.

    If no peer serves them, the intact frames of all copies are combined, including those in store.
    """
    candidates: list[bytes] = []
    failure = UnavailableError(f"no copy of model_version={versions[-1]} links to hash={last_hash}")
    try:
        while len(candidates) < len(versions):
            candidates += await peers.get_records(head, versions[len(candidates)] - 1, versions[-1])
    except UnavailableError as error:
        failure = error
    if records := await asyncio.to_thread(assemble_chain, candidates, last_hash, len(versions)):
        return records
    for segment_index in range(get_segment_index(versions[0]), get_segment_index(versions[-1]) + 1):
        candidates += await peers.collect_intact_frames(segment_index)
        candidates += await asyncio.to_thread(store.read_intact_frames, segment_index)
    if records := await asyncio.to_thread(assemble_chain, candidates, last_hash, len(versions)):
        return records
    raise failure

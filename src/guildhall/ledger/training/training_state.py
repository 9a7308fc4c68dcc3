"""Rebuilds the state that training resumes from, using only the ledger."""

import asyncio
import dataclasses
from itertools import pairwise

import numpy as np

from guildhall.accounting.control.events import PolicyChanged, has_model_change
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import CHECKPOINT_INTERVAL, Head, decode_record
from guildhall.errors import ExpiredError
from guildhall.formats.weights import Checkpoint, Vector, decode_checkpoint, decode_weights
from guildhall.learning.update import advance_checkpoint, advance_planner_state
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.retention import get_checkpoint_version


async def load_training_state(
    replicas: ReplicaClient, head: Head, version: int, *, permits_lost_weights: bool = False
) -> tuple[Vector, Checkpoint]:
    """Return the weights, optimizer state and sample cursors at a committed model version.

    Replays the steps since the last checkpoint, each under the policy that it pinned, so the result equals
    the state of an uninterrupted run bit for bit.

    A restore from a damaged backup can lack the weights of an earlier version. With permits_lost_weights, the
    second moment then omits the steps to and from that version.
    """

    async def fetch_earlier_weights(earlier_version: int) -> bytes | None:
        try:
            return await replicas.get_weights(head, earlier_version)
        except ExpiredError:
            if not permits_lost_weights:
                raise
            return None

    start_version = get_checkpoint_version(version)
    initial_policy, encoded_checkpoint, records, earlier_weights, encoded_weights = await asyncio.gather(
        replicas.get_policy(head, start_version),
        replicas.get_checkpoint(head, start_version),
        # A checkpoint interval lies within one segment, so one call returns all of its records.
        replicas.get_records(head, start_version, version),
        asyncio.gather(*map(fetch_earlier_weights, range(start_version, version))),
        replicas.get_weights(head, version),
    )

    def replay_steps() -> tuple[Vector, Checkpoint]:
        policy = initial_policy
        checkpoint = decode_checkpoint(encoded_checkpoint)
        vectors = (decode_weights(data) if data else None for data in (*earlier_weights, encoded_weights))
        for record, (weights, next_weights) in zip(
            map(decode_record, records), pairwise(vectors), strict=True
        ):
            for event in record.events:
                if isinstance(event.change, PolicyChanged):
                    policy = event.change.policy
            entries = decode_entries(record.entries)
            if weights is None or next_weights is None:
                checkpoint = advance_planner_state(checkpoint, entries, record.format_version)
                continue
            checkpoint = advance_checkpoint(
                checkpoint,
                policy,
                weights,
                next_weights,
                entries,
                record.learning_rate,
                record.batch_size,
                record.format_version,
                record.supplementary_noise,
            )
        return decode_weights(encoded_weights), checkpoint

    weights, checkpoint = await asyncio.to_thread(replay_steps)
    if any(has_model_change(decode_record(record).events) for record in records):
        # The steps from a model change to the next checkpoint commit together and apply nothing.
        data = await replicas.get_checkpoint(head, start_version + CHECKPOINT_INTERVAL)
        checkpoint = dataclasses.replace(checkpoint, second_moment=decode_checkpoint(data).second_moment)
    return weights, checkpoint


async def load_planner_state(replicas: ReplicaClient, head: Head) -> Checkpoint:
    """Like load_training_state at head, without the weights and with an empty second moment."""
    start_version = get_checkpoint_version(head.model_version)
    encoded_checkpoint, records = await asyncio.gather(
        replicas.get_checkpoint(head, start_version),
        replicas.get_records(head, start_version, head.model_version),
    )
    checkpoint = dataclasses.replace(
        decode_checkpoint(encoded_checkpoint), second_moment=np.zeros(0, np.float32)
    )
    for record in map(decode_record, records):
        checkpoint = advance_planner_state(checkpoint, decode_entries(record.entries), record.format_version)
    return checkpoint

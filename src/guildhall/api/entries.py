"""The JSON form of ledger entries."""

import asyncio
import itertools
from collections.abc import Iterable, Iterator

import numpy as np

from guildhall.accounting.control.state import Member
from guildhall.accounting.entries import Entries, Reason, Status
from guildhall.formats.entries import NOISE_NONCE_BYTES, Codec
from guildhall.schemas import Entry, Visit

# A chunk takes about 0.2 ms.
ENTRIES_PER_CHUNK = 50

# An enum attribute lookup costs as much as a field of an entry.
_APPLIED, _VETOED = int(Status.APPLIED), int(Status.VETOED)
_STATUS_NAMES = {status.value: status.name.lower() for status in Status}
_REASON_NAMES = {reason.value: reason.name.lower() for reason in Reason if reason != Reason.NONE}
_CODEC_NAMES = {codec.value: codec.name.lower() for codec in Codec}
_VERDICT_COLUMNS = [
    "status",
    "reason",
    "profile_version",
    "score",
    "rule_index",
    "measurement",
    "period_exponent",
    "discount",
    "norm_discount",
]
_PATH_COLUMNS = [
    "node_index",
    "sample_start",
    "sample_count",
    "attempt",
    "lag",
    "excluded_count",
    "exclusion_version",
    "is_protected",
    "has_noise",
    "codec",
    "margin_exponent",
]


async def describe_entries(
    entries: Entries, origins: Iterator[tuple[int, Member, str]], long_task_lock: asyncio.Lock
) -> list[Entry]:
    """origins has the step, the member and the worker name of each row of entries.

    With long_task_lock, all long listings together get one chunk per iteration of the event loop.
    """
    if len(entries) <= ENTRIES_PER_CHUNK:
        return _describe_chunk(entries, origins)
    described = []
    async with long_task_lock:
        for start in range(0, len(entries), ENTRIES_PER_CHUNK):
            chunk = entries[start : start + ENTRIES_PER_CHUNK]
            described += _describe_chunk(chunk, itertools.islice(origins, len(chunk)))
            await asyncio.sleep(0)
    return described


def _describe_chunk(entries: Entries, origins: Iterable[tuple[int, Member, str]]) -> list[Entry]:
    columns = (
        entries[_VERDICT_COLUMNS].tolist(),
        entries[_PATH_COLUMNS].tolist(),
        np.ascontiguousarray(entries["noise_nonce"]).view(f"V{NOISE_NONCE_BYTES}").ravel().tolist(),
        entries["fingerprint"].tolist(),
        entries["skill_gains"].tolist(),
    )
    described = []
    for (step, member, worker), verdict, path, nonce, fingerprint, gains in zip(
        origins, *columns, strict=True
    ):
        status, reason, profile_version, score, rule_index, measurement, period_exponent, *discounts = verdict
        discount, norm_discount = discounts
        entry = Entry(
            step=step,
            member_id=member.member_id,
            status=_STATUS_NAMES[status],
            reason=_REASON_NAMES.get(reason),
            profile_version=profile_version,
            score=score,
            path=_describe_path(step, member, worker, nonce, *path),
            fingerprint=fingerprint if status == _APPLIED else None,
            rule_index=rule_index if status == _VETOED else None,
            measurement=measurement if status == _VETOED else None,
            skill_gains=tuple(gains) if any(gains) else (),
            discount=discount,
            period=1 << period_exponent,
            norm_discount=norm_discount,
        )
        described.append(entry)
    return described


def _describe_path(
    step: int,
    member: Member,
    worker: str,
    noise_nonce: bytes,
    node_index: int,
    sample_start: int,
    sample_count: int,
    attempt: int,
    lag: int,
    excluded_count: int,
    exclusion_version: int,
    is_protected: int,
    has_noise: int,
    codec: int,
    margin_exponent: int,
) -> tuple[Visit, ...]:
    if sample_count == 0:
        return ()
    visit = Visit(
        node_id=next(node.node_id for node in member.nodes.values() if node.index == node_index),
        node_index=node_index,
        sample_start=sample_start,
        sample_count=sample_count,
        attempt=attempt,
        worker=worker,
        model_version=step - lag,
        excluded_count=excluded_count,
        exclusion_version=exclusion_version or None,
        is_protected=bool(is_protected),
        noise_nonce=noise_nonce.hex() if has_noise else None,
        codec=_CODEC_NAMES[codec],
        margin_exponent=margin_exponent,
    )
    return (visit,)

"""The samples on which steps were scored. Draws are expanded independently of learning.validation_pool."""

from collections.abc import Iterator
from itertools import accumulate

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.records import StepRecord
from guildhall.data.batch import Batch, count_shared_samples, decode_batch
from guildhall.data.hashing import hash_counter
from guildhall.testing.checks.evidence import Check, Evidence
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.reference_training import adapts_language_model


def has_rows_outside_the_pool(ledger: ExportedLedger, record: StepRecord) -> bool:
    pool_size = len(decode_batch(ledger.assets[record.validation_set]))
    row_differences = record.drawn_rows.row_differences if record.drawn_rows else ()
    return not all(0 <= row < pool_size for row in accumulate(row_differences))


def read_drawn_samples(ledger: ExportedLedger, record: StepRecord) -> Batch:
    pool = decode_batch(ledger.assets[record.validation_set])
    if record.drawn_rows:
        return pool[np.array(list(accumulate(record.drawn_rows.row_differences)))]
    draw = record.validation_draw
    if draw is None:
        return pool
    order = sorted(range(len(pool)), key=lambda row: hash_counter(int.from_bytes(b"halves"), row))
    halves = order[: len(pool) // 2], order[len(pool) // 2 :]
    sample_count = min(draw.sample_count, len(pool))
    rows: list[int] = []
    for half, row_count in zip(halves, (sample_count // 2, (sample_count + 1) // 2), strict=True):
        rows += sorted(sorted(half, key=lambda row: hash_counter(draw.seed, row))[:row_count])
    return pool[np.array(rows)]


def list_sample_weights(record: StepRecord, sample_count: int) -> list[float]:
    """Return each drawn sample's coefficient in the loss of the draw."""
    if drawn := record.drawn_rows:
        return [drawn.distinct_weights[index] / sample_count for index in drawn.weight_indexes]
    return [1 / sample_count] * sample_count


def list_half_weights(record: StepRecord, sample_count: int) -> list[float]:
    first_count, second_count = sample_count // 2, (sample_count + 1) // 2
    factors = [1 / first_count] * first_count + [-1 / second_count] * second_count if first_count else [0.0]
    weights = list_sample_weights(record, sample_count)
    return [sample_count * weight * factor for weight, factor in zip(weights, factors, strict=True)]


def read_held_out_samples(ledger: ExportedLedger, model_version: int) -> Batch:
    """Runs of release 0.1.0 have no held-out set, and report the loss on the validation set."""
    sha256 = ledger.records[model_version].validation_set
    for pinned, change in ledger.select_changes(events.HeldOutSetReplaced):
        if pinned.step < model_version:
            sha256 = change.held_out_set
    return decode_batch(ledger.assets[sha256])


def check_sample_counts_follow_the_pinned_policy(evidence: Evidence) -> Iterator[str]:
    for record, policy in zip(evidence.ledger.steps, evidence.ledger.policies, strict=True):
        draw = record.validation_draw
        min_size = policy.validation_draw_size
        max_size = max(min_size, policy.max_validation_draw_size) if policy.scoring == "sampled" else min_size
        if adapts_language_model(evidence.ledger.creation.manifest.model):
            min_size = max_size = max(2, min_size // 2)
        sizes = range(min_size, max_size + 1)
        if record.format_version > 1 and not (draw and draw.sample_count in sizes):
            yield f"step={record.step} has {draw=} under validation_draw_size={policy.validation_draw_size}"
        subset = record.scoring_subset
        if subset and len(subset.indexes) > policy.scoring_subset_size:
            yield f"step={record.step} has a subset above scoring_subset_size={policy.scoring_subset_size}"


def check_held_out_samples_are_never_scored(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for pinned, change in ledger.select_changes(events.HeldOutSetReplaced):
        pool = decode_batch(ledger.assets[ledger.records[pinned.step + 1].validation_set])
        if shared_count := count_shared_samples(decode_batch(ledger.assets[change.held_out_set]), pool):
            yield f"the held-out set of step={pinned.step} has {shared_count=} samples of the validation pool"


CHECKS: tuple[Check, ...] = (
    check_sample_counts_follow_the_pinned_policy,
    check_held_out_samples_are_never_scored,
)

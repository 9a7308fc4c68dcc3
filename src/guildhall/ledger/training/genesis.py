"""The payload that creates model version 0."""

from collections.abc import Sequence

import numpy as np

from guildhall.accounting.control.events import Change, Event
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import create_entries, encode_entries
from guildhall.accounting.records import GENESIS_STEP, StepPayload, StepRecord, compute_sha256, encode_record
from guildhall.formats.weights import Checkpoint, Vector, encode_checkpoint, encode_weights


def create_genesis_payload(
    changes: Sequence[Change],
    weights: Vector,
    second_moment: Vector,
    validation_loss: float,
    timestamp: float,
) -> StepPayload:
    """changes start the control log, so the first one must be CooperativeCreated."""
    log = tuple(Event(sequence, change) for sequence, change in enumerate(changes, start=1))
    control = apply_events(None, log)
    encoded_weights = encode_weights(weights, control.manifest.parameter_shapes)
    checkpoint = encode_checkpoint(Checkpoint(second_moment, np.zeros(control.node_count, np.int64)))
    record = StepRecord(
        step=GENESIS_STEP,
        parent_hash="",
        epoch=0,
        begin_revision=0,
        control_sequence=control.sequence,
        events=log,
        timestamp=timestamp,
        batch_size=0,
        learning_rate=control.policy.learning_rate,
        scoring=control.policy.scoring,
        validation_set=control.validation_set,
        validation_loss=validation_loss,
        weights_sha256=compute_sha256(encoded_weights),
        checkpoint_sha256=compute_sha256(checkpoint),
        workers=(),
        entries=encode_entries(create_entries(0)),
    )
    return StepPayload(encode_record(record), encoded_weights, checkpoint)

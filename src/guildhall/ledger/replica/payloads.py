"""The checks that a payload passes before a replica acknowledges it."""

from collections.abc import Callable

import numpy as np

from guildhall.accounting.control.events import has_model_change
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import StepPayload, StepRecord, compute_sha256
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.pinned_members import PinnedMembers
from guildhall.accounting.steps.skill_totals import verify_skill_gains
from guildhall.accounting.steps.verification import (
    verify_entries,
    verify_fingerprints,
    verify_successor,
)
from guildhall.errors import IntegrityError
from guildhall.formats.weights import Vector, decode_weights
from guildhall.ledger.store.layout import BlobKind, get_blob_digest, list_blob_kinds
from guildhall.ledger.store.state import LedgerState


def verify_blob(record: StepRecord, kind: BlobKind, data: bytes) -> None:
    if (digest := compute_sha256(data)) != (expected := get_blob_digest(record, kind)):
        raise IntegrityError(f"step={record.step} has {kind} with sha256={digest}; expected {expected}")


def list_verified_blobs(record: StepRecord, payload: StepPayload) -> list[tuple[BlobKind, bytes]]:
    """Return the blobs that record requires. Raises IntegrityError if one is missing or differs."""
    blobs = []
    for kind in list_blob_kinds(record.model_version):
        data = payload.weights if kind == "weights" else payload.checkpoint
        if data is None:
            raise IntegrityError(f"model_version={record.model_version} requires a checkpoint")
        verify_blob(record, kind, data)
        blobs.append((kind, data))
    return blobs


class PayloadVerifier:
    """Keeps the projections of one model and the latest decoded weights, which the next step needs."""

    def __init__(self) -> None:
        self._weights_sha256: str | None = None
        self._vector: Vector = np.empty(0, np.float32)
        self._fingerprinter: Fingerprinter | None = None
        self._pinned_members = PinnedMembers()

    def verify_step(
        self,
        parent: LedgerState,
        read_parent_weights: Callable[[], bytes],
        state: LedgerState,
        weights: bytes,
    ) -> None:
        """Raise IntegrityError unless the last record of state, with weights, is a valid step from parent."""
        record = state.record
        entries = decode_entries(record.entries)
        verify_successor(parent.record, parent.head.hash, record)
        verify_entries(record, entries, state.control, self._pinned_members)
        verify_skill_gains(record.step, parent.skill_totals, state.control, entries)
        manifest = state.control.manifest
        vector = decode_weights(weights)
        if len(vector) != manifest.parameter_count:
            raise IntegrityError(
                f"step={record.step} has parameter_count={len(vector)}; expected {manifest.parameter_count}"
            )
        if self._fingerprinter is None or self._fingerprinter.parameter_count != len(vector):
            self._fingerprinter = Fingerprinter(manifest.seed, len(vector))
        if not has_model_change(record.events):
            is_cached = parent.record.weights_sha256 == self._weights_sha256
            parent_vector = self._vector if is_cached else decode_weights(read_parent_weights())
            verify_fingerprints(
                self._fingerprinter, entries, parent_vector, vector, record.supplementary_noise
            )
        self._weights_sha256, self._vector = record.weights_sha256, vector

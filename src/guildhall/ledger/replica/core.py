"""A replica's protocol decisions: fencing, verification, and which suffix of the chain may be replaced."""

import contextlib
import functools
import itertools
import threading
from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.records import Head, StepPayload, StepRecord, decode_record
from guildhall.errors import ConflictError, FencedError, IntegrityError, UnavailableError
from guildhall.ledger.replica.payloads import PayloadVerifier, list_verified_blobs
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT, BlobKind, get_segment_index
from guildhall.ledger.store.state import LedgerState, advance_state

# A longer uncommitted suffix is refused, so a stored record with this many successors is committed.
MAX_UNCOMMITTED_STEPS = 128
# States before the latest snapshot that stay in memory, for callers whose head is slightly old.
RECENT_STATE_COUNT = 64


class StepStorage(Protocol):
    """Writes are durable when they return, and raise OSError otherwise. Reads omit damaged data."""

    def read_latest_snapshot(self) -> LedgerState | None: ...

    def write_snapshot(self, state: LedgerState) -> None: ...

    def read_segment(self, segment_index: int) -> list[bytes]: ...

    def write_segment(self, segment_index: int, records: Sequence[bytes]) -> None: ...

    def read_blob(self, record: StepRecord, kind: BlobKind) -> bytes | None: ...

    def write_blob(self, record: StepRecord, kind: BlobKind, data: bytes) -> None: ...

    def write_group_blobs(self, blobs: Sequence[tuple[StepRecord, BlobKind, bytes]]) -> None: ...

    def delete_mismatched_blobs(self, encoded_records: Sequence[bytes]) -> None: ...


class BehindHeadError(UnavailableError):
    """The replica must copy committed records from its peers first."""


class MissingWeightsError(UnavailableError):
    """The replica must copy the weights of record from its peers to verify the next step."""

    def __init__(self, record: StepRecord) -> None:
        super().__init__(f"the weights of model_version={record.model_version} are not stored")
        self.record = record


def initialize_storage(storage: StepStorage, genesis: StepPayload) -> LedgerState:
    """Write the genesis payload to empty storage and return the state at model version 0."""
    state = advance_state(None, genesis.record)
    for kind, data in list_verified_blobs(state.record, genesis):
        storage.write_blob(state.record, kind, data)
    storage.write_segment(0, [genesis.record])
    storage.write_snapshot(state)
    return state


class ReplicaCore:
    """Holds the states since the latest snapshot: a committed prefix, then an uncommitted suffix.

    Call recover_from_storage first, and register_incarnation before store_payloads. Any thread may call
    register_incarnation, check_epoch, get_state and mark_committed, which never wait for storage. One thread
    at a time may call the other methods.
    """

    def __init__(self, storage: StepStorage) -> None:
        self.committed_version = -1
        self.snapshot_version = -1
        # The hash of a sealed segment's last record, by segment index, once it is known to link to the
        # committed state. History adds the segments that were sealed before the start or were skipped.
        self.segment_hashes: dict[int, str] = {}
        self.incarnation: int | None = None
        self._storage = storage
        self._epoch = 0
        # Consecutive states whose records are stored. Replaced as a whole, so that readers need no lock.
        self._states: tuple[LedgerState, ...] = ()
        self._commit_lock = threading.Lock()
        self._verifier = PayloadVerifier()

    @property
    def is_snapshot_due(self) -> bool:
        return self._get_open_segment_index() * STEPS_PER_SEGMENT <= self.committed_version

    @property
    def last_stored_version(self) -> int:
        return self._states[-1].model_version if self._states else -1

    def recover_from_storage(self) -> None:
        """Load the latest snapshot and the records after it, up to the first damaged or unlinked one."""
        if snapshot := self._storage.read_latest_snapshot():
            self._reset_to_snapshot(snapshot)
        for encoded_record in self._read_open_segments():
            try:
                state = advance_state(self._states[-1] if self._states else None, encoded_record)
            except IntegrityError:
                break
            self._states += (state,)
            self._advance_committed_version(max(0, state.model_version - MAX_UNCOMMITTED_STEPS))
            # A replica with a full disk must still start and answer reads.
            with contextlib.suppress(OSError):
                self.write_due_snapshots()

    def register_incarnation(self, incarnation: int, epoch: int) -> None:
        """Adopt this process's incarnation, and the epoch that the registering transaction read."""
        self._epoch = max(self._epoch, epoch)
        # Set last, because it admits store_payloads.
        self.incarnation = incarnation

    def get_incarnation(self) -> int:
        if self.incarnation is None:
            raise UnavailableError("the replica has not registered its incarnation in etcd")
        return self.incarnation

    def check_epoch(self, epoch: int) -> int:
        """Return the incarnation if epoch may store steps. Raises FencedError or UnavailableError."""
        incarnation = self.get_incarnation()
        # Another generation is a history that a restore abandoned, even if its epochs are higher.
        if epoch < self._epoch or get_generation(epoch) != get_generation(self._epoch):
            raise FencedError(f"epoch={epoch} was superseded by epoch={self._epoch}")
        return incarnation

    def get_state(self, model_version: int) -> LedgerState | None:
        """Return the state if it is in memory. It is final only up to committed_version."""
        states = self._states
        if states and 0 <= (index := model_version - states[0].model_version) < len(states):
            return states[index]
        return None

    def mark_committed(self, head: Head) -> None:
        """Record that etcd holds or held head. Raises BehindHeadError unless the stored chain contains it.

        A head older than the states in memory has no effect, and its hash is not compared.
        """
        state = self.get_state(head.model_version)
        if state is not None and state.head == head:
            self._advance_committed_version(head.model_version)
        elif state is not None or head.model_version > self.committed_version:
            raise BehindHeadError(
                f"the stored chain, committed up to model_version={self.committed_version}, "
                f"does not contain model_version={head.model_version} with hash={head.hash}"
            )

    def store_payloads(self, epoch: int, head: Head, payloads: Sequence[StepPayload]) -> int:
        """Verify and durably store consecutive payloads, and return the incarnation that acknowledges them.

        They must extend head, or payloads that epoch has stored. Repeating a call is harmless. Raises
        FencedError, ConflictError, IntegrityError, UnavailableError, or the storage's OSError.
        """
        incarnation = self.check_epoch(epoch)
        self._epoch = epoch
        self.mark_committed(head)
        records = [decode_record(payload.record) for payload in payloads]
        blobs = [
            (record, kind, data)
            for record, payload in zip(records, payloads, strict=True)
            for kind, data in list_verified_blobs(record, payload)
        ]
        new_states = self._verify_new_payloads(records, payloads)
        if new_states:
            self._discard_states_from(new_states[0].model_version)
        # Known records get their blobs again: after a restart or a catch-up, those may be missing.
        self._storage.write_group_blobs(blobs)
        self._append_states(new_states)
        return incarnation

    def import_records(self, encoded_records: Sequence[bytes]) -> None:
        """Store consecutive committed records from a peer, replacing any suffix that contradicts them."""
        new_states: list[LedgerState] = []
        last_version = -1
        for encoded_record in encoded_records:
            last_version = decode_record(encoded_record).model_version
            if new_states or not self._is_stored(last_version, encoded_record):
                parent = new_states[-1] if new_states else self.get_state(last_version - 1)
                new_states.append(advance_state(parent, encoded_record))
        if new_states:
            self._discard_states_from(new_states[0].model_version)
            self._storage.delete_mismatched_blobs([state.encoded_record for state in new_states])
        self._append_states(new_states)
        self._advance_committed_version(last_version)
        self.write_due_snapshots()

    def install_snapshot(self, state: LedgerState) -> None:
        """Skip ahead to a peer's committed state at a segment end. Repair fills in the earlier segments."""
        try:
            self.mark_committed(state.head)
        except BehindHeadError:
            self._storage.write_snapshot(state)
            self._reset_to_snapshot(state)

    def write_due_snapshots(self) -> None:
        """Seal each segment whose last step is committed, and release the states before it."""
        while self.is_snapshot_due:
            version = self._get_open_segment_index() * STEPS_PER_SEGMENT
            index = version - self._states[0].model_version
            self._storage.write_snapshot(self._states[index])
            self._mark_sealed(self._states[index])
            self._states = self._states[max(0, index - RECENT_STATE_COUNT) :]

    def synchronize_open_segments(self) -> None:
        """Make the records after the latest snapshot durable, including those loaded at start-up."""
        self._append_states(())

    def _verify_new_payloads(
        self, records: Sequence[StepRecord], payloads: Sequence[StepPayload]
    ) -> list[LedgerState]:
        """Return the states of the payloads from the first one that is not stored yet."""
        weights_by_digest = {
            record.weights_sha256: payload.weights for record, payload in zip(records, payloads, strict=True)
        }
        states: list[LedgerState] = []
        for record, payload in zip(records, payloads, strict=True):
            if record.epoch != self._epoch:
                raise IntegrityError(f"step={record.step} has epoch={record.epoch}; expected {self._epoch}")
            if not states and self._is_stored(record.model_version, payload.record):
                continue
            self._check_position(record)
            parent = states[-1] if states else self.get_state(record.step)
            if parent is None or (
                not states and record.step > self.committed_version and parent.record.epoch < record.epoch
            ):
                raise UnavailableError(f"the parent of step={record.step} is not stored")
            read_weights = functools.partial(self._read_weights, parent, weights_by_digest)
            state = advance_state(parent, payload.record)
            self._verifier.verify_step(parent, read_weights, state, payload.weights)
            states.append(state)
        return states

    def _check_position(self, record: StepRecord) -> None:
        """Raise unless the new record may take its position in the chain."""
        existing = self.get_state(record.model_version)
        if existing is not None and existing.record.epoch >= record.epoch:
            raise ConflictError(f"epoch={existing.record.epoch} has stored another step={record.step}")
        if record.model_version - self.committed_version > MAX_UNCOMMITTED_STEPS:
            raise UnavailableError(
                f"step={record.step} is more than {MAX_UNCOMMITTED_STEPS} steps "
                f"beyond the committed model_version={self.committed_version}"
            )

    def _read_weights(self, state: LedgerState, weights_by_digest: Mapping[str, bytes]) -> bytes:
        record = state.record
        weights = weights_by_digest.get(record.weights_sha256) or self._storage.read_blob(record, "weights")
        if weights is None:
            raise MissingWeightsError(record)
        return weights

    def _is_stored(self, model_version: int, encoded_record: bytes) -> bool:
        state = self.get_state(model_version)
        return state is not None and state.encoded_record == encoded_record

    def _discard_states_from(self, model_version: int) -> None:
        # A later epoch or a committed record contradicts these states, so no transaction can commit them.
        # Their acknowledgements are void already, and the incarnation stays valid.
        if model_version <= self.committed_version:
            raise ConflictError(f"model_version={model_version} is committed with another hash")
        self._states = tuple(state for state in self._states if state.model_version < model_version)

    def _append_states(self, new_states: Sequence[LedgerState]) -> None:
        self.write_due_snapshots()
        states = (*self._states, *new_states)
        open_states = [state for state in states if state.model_version > self.snapshot_version]
        for index, group in itertools.groupby(open_states, lambda s: get_segment_index(s.model_version)):
            self._storage.write_segment(index, [state.encoded_record for state in group])
        self._states = states

    def _read_open_segments(self) -> Iterator[bytes]:
        segments = map(self._storage.read_segment, itertools.count(self._get_open_segment_index()))
        return itertools.chain.from_iterable(itertools.takewhile(bool, segments))

    def _get_open_segment_index(self) -> int:
        return get_segment_index(self.snapshot_version + 1)

    def _reset_to_snapshot(self, state: LedgerState) -> None:
        self._states = (state,)
        self._mark_sealed(state)
        self._advance_committed_version(state.model_version)

    def _mark_sealed(self, state: LedgerState) -> None:
        self.segment_hashes[get_segment_index(state.model_version)] = state.head.hash
        self.snapshot_version = state.model_version

    def _advance_committed_version(self, model_version: int) -> None:
        with self._commit_lock:
            self.committed_version = max(self.committed_version, model_version)

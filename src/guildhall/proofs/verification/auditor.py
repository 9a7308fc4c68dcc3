"""Audits each new signed checkpoint, and cosigns it. Only the first one needs the whole ledger."""

import contextlib
import itertools
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from guildhall.accounting.audit.exports import AuditReport, LedgerAudit
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.records import Head, create_head, decode_record
from guildhall.accounting.steps.balances import Balances
from guildhall.accounting.steps.treasury_facts import TreasuryFacts, describe_lost_facts
from guildhall.client import Client
from guildhall.errors import (
    ConflictError,
    IntegrityError,
    InvalidInputError,
    RateLimitError,
    UnavailableError,
)
from guildhall.proofs.checkpoints import AuditedCheckpoint, CheckpointBody, SignedCheckpoint
from guildhall.proofs.consistency import describe_checkpoint_losses, get_month_facts, is_restore
from guildhall.proofs.entry_digests import EntryDigests
from guildhall.proofs.files import (
    STATE_FILE,
    AuditorEvidence,
    Document,
    read_document,
    write_document,
    write_evidence,
)
from guildhall.proofs.leaves import collect_amounts, create_tree
from guildhall.proofs.signatures import encode_public_key, sign_message
from guildhall.schemas.problems import SUSPENDED_TOKEN_MESSAGE, AuthenticationError
from guildhall.system.durable_files import write_file_atomically

KEY_FILE = "auditor.key"
EXPORT_FILE = "latest.export"
POLL_INTERVAL_SECONDS = 0.5


class AuditorState(Document, frozen=True, kw_only=True):
    # The last one that the auditor has verified.
    checkpoint: SignedCheckpoint | None = None
    # That of the last export. It has what the chain does not: settlements, payouts and pending events.
    report: AuditReport | None = None


class CheckpointAuditor:
    """directory holds the auditor's key, what it has verified, and any evidence. The caller locks it.

    service_key is the key that must sign; None accepts that of the last checkpoint, or at first any key.
    """

    def __init__(
        self, client: Client, directory: Path, include_weights: bool = False, service_key: str | None = None
    ) -> None:
        self._client = client
        self._directory = directory
        self._include_weights = include_weights
        self._key = _ensure_key(directory / KEY_FILE)
        self.public_key = encode_public_key(self._key)
        path = directory / STATE_FILE
        state = read_document(path, AuditorState) if path.exists() else AuditorState()
        self.checkpoint, self._report = state.checkpoint, state.report
        # Verified by this process, in ascending order, and not yet cosigned.
        self._unsigned: deque[SignedCheckpoint] = deque()
        self._service_key = service_key or (self.checkpoint and self.checkpoint.body.service_key)
        self._replay: _Replay | None = None

    def follow_checkpoints(self, renew_client: Callable[[], Client | None] = lambda: None) -> Iterator[str]:
        """Verify and cosign until a violation, and yield the lines of a log.

        After the first checkpoint, an outage, or a restore that suspends the token, only delays the next.
        When the token is refused, renew_client returns a client with another token, or None if there is none.
        """
        last_error = None
        while True:
            try:
                if (notes := self.verify_latest()) is not None:
                    assert self.checkpoint
                    body = self.checkpoint.body
                    yield from (f"Note: {note}." for note in notes)
                    version = body.head.model_version
                    yield f"Verified signed checkpoint {body.sequence} at model version {version}."
                self.cosign_checkpoint()
                last_error = None
            except (UnavailableError, RateLimitError, AuthenticationError) as error:
                if isinstance(error, AuthenticationError) and (client := renew_client()):
                    self._client = client
                    yield "Continuing with the new token in the token file."
                    continue
                is_final = isinstance(error, AuthenticationError) and SUSPENDED_TOKEN_MESSAGE not in str(
                    error
                )
                if is_final or self._replay is None:
                    raise
                if str(error) != last_error:
                    yield f"Waiting for the service: {(last_error := str(error))}"
            time.sleep(POLL_INTERVAL_SECONDS)

    def verify_latest(self) -> list[str] | None:
        """Verify the new checkpoints and return the notes on them, or None if the latest is verified already.

        Raises IntegrityError at a violation, after writing the evidence.
        """
        latest = self._client.get_latest_checkpoint()
        if self._replay and self.checkpoint and latest.checkpoint.body == self.checkpoint.body:
            self._unsigned = self._unsigned or deque([latest.checkpoint])
            return None
        checkpoints = [*self._list_replaced(latest.checkpoint.body), latest]
        notes = self._verify_checkpoints(checkpoints)
        state = AuditorState(checkpoint=latest.checkpoint, report=self._report)
        write_document(self._directory / STATE_FILE, state)
        self.checkpoint, self._service_key = latest.checkpoint, latest.checkpoint.body.service_key
        self._unsigned += (each.checkpoint for each in checkpoints)
        return notes

    def cosign_checkpoint(self) -> None:
        """Cosign each checkpoint that verify_latest has verified, unless the service no longer retains it."""
        while self._unsigned:
            checkpoint = self._unsigned[0]
            if (cosignature := sign_message(self._key, checkpoint.body)) not in checkpoint.cosignatures:
                # After a restore, another checkpoint can have the sequence, and the signature is invalid.
                with contextlib.suppress(ConflictError, InvalidInputError):
                    self._client.cosign_checkpoint(checkpoint.body.sequence, cosignature)
            self._unsigned.popleft()

    def _list_replaced(self, latest: CheckpointBody) -> list[AuditedCheckpoint]:
        """Return the checkpoints between the last verified one and latest. Members can await any of them."""
        earlier = self.checkpoint.body if self.checkpoint else None
        start_sequence = earlier.sequence + 1 if earlier and earlier.generation == latest.generation else 1
        if start_sequence >= latest.sequence:
            return []
        return [
            each
            for each in self._client.list_checkpoints(start_sequence)
            if (body := each.checkpoint.body).sequence < latest.sequence
            and (body.generation, body.service_key) == (latest.generation, latest.service_key)
        ]

    def _verify_checkpoints(self, checkpoints: Sequence[AuditedCheckpoint]) -> list[str]:
        """checkpoints have one generation and key. One export serves all of them."""
        signed = [each.checkpoint for each in checkpoints]
        notes = []
        for earlier, checkpoint in itertools.pairwise([self.checkpoint, *signed]):
            assert checkpoint
            with self._record_violation(checkpoint, earlier):
                notes += self._compare_checkpoints(earlier.body if earlier else None, checkpoint)
        body, earlier = signed[0].body, self.checkpoint
        if earlier and is_restore(earlier.body, body):
            replay, earlier = _Replay(body.first_step), None
        else:
            replay = self._replay or _Replay(body.first_step, self._report)
        path = self._directory / EXPORT_FILE
        self._client.download_export(path, 0 if self._include_weights else None, start_step=replay.next_step)
        with self._record_violation(signed[-1], self.checkpoint):
            report = replay.add_export(path)
            if earlier:
                replay.advance_to_head(earlier.body.head)
        for each in checkpoints:
            with self._record_violation(each.checkpoint, self.checkpoint):
                replay.verify_checkpoint(each.checkpoint.body, each.salt_seed, report)
        replay.finish_export()
        path.unlink()
        # Only a restore permits this.
        for month, settlement in self._report.settlements.items() if self._report else ():
            if report.settlements.get(month) != settlement:
                notes.append(f"the restore has lost or replaced the settlement of {month=}")
        for note in notes:
            self._save_evidence(signed[0], self.checkpoint, note)
        if replay is not self._replay:
            notes.insert(0, f"the service signs with the key {body.service_key}")
            if body.first_step:
                notes.append(f"members can verify their entries only from step {body.first_step} on")
            notes += [f"not verified: {statement}" for statement in report.unverified]
        self._replay, self._report = replay, report
        return notes

    def _compare_checkpoints(self, earlier: CheckpointBody | None, checkpoint: SignedCheckpoint) -> list[str]:
        """Return the note on a restore, if checkpoint announces one."""
        body = checkpoint.body
        checkpoint.verify_signatures()
        if body.service_key != (self._service_key or body.service_key):
            raise IntegrityError(
                f"the key {body.service_key} has signed instead of {self._service_key}; "
                "if the operator has replaced the authorities, pass the new key as --service-key"
            )
        losses = "; ".join(describe_checkpoint_losses(earlier, body)) if earlier else ""
        if earlier and is_restore(earlier, body):
            note = f"the ledger was restored from a backup before step {body.restored_step}"
            return [f"{note}: {losses}" if losses else note]
        if losses:
            raise IntegrityError(f"{losses}; the service has announced no restore")
        return []

    @contextlib.contextmanager
    def _record_violation(
        self, checkpoint: SignedCheckpoint, earlier: SignedCheckpoint | None
    ) -> Iterator[None]:
        try:
            yield
        except IntegrityError as error:
            path = self._save_evidence(checkpoint, earlier, str(error))
            raise IntegrityError(f"{error}; keep {path}") from error

    def _save_evidence(
        self, checkpoint: SignedCheckpoint, earlier: SignedCheckpoint | None, finding: str
    ) -> Path:
        evidence = AuditorEvidence(checkpoint=checkpoint, earlier_checkpoint=earlier, finding=finding)
        return write_evidence(self._directory, evidence)


class _Replay:
    """An export can end after a checkpoint, so the state of the leaves stays behind that of the audit.

    Only the records after the last verified checkpoint are in memory. earlier is what the ledger must retain.
    """

    def __init__(self, first_step: int, earlier: AuditReport | None = None) -> None:
        self._audit = LedgerAudit(earlier)
        # The first step that the next export must have, or None for the genesis record.
        self.next_step: int | None = None
        # The audited records after _head are those in _records, and then those in the export's file.
        self._records: deque[bytes] = deque()
        self._unread_records: Iterator[bytes] = iter(())
        self._head = Head(-1, "", 0)
        self._control: ControlState | None = None
        self._balances = Balances.create_empty()
        self._digests = EntryDigests(first_step)

    def add_export(self, path: Path) -> AuditReport:
        """Keep the file until finish_export."""
        report = self._audit.verify_export(path)
        self._unread_records = (frame.record for frame in read_export(path) if isinstance(frame, StepFrame))
        self.next_step = report.head.model_version
        return report

    def finish_export(self) -> None:
        self._records += self._unread_records

    def advance_to_head(self, head: Head) -> None:
        """Raises IntegrityError unless the audited steps lead to head."""
        while self._head.model_version < head.model_version and self._ensure_record(0):
            data = self._records.popleft()
            record = decode_record(data)
            self._head = create_head(record, data)
            self._control = apply_events(self._control, record.events)
            self._balances = self._balances.add_entries(decode_entries(record.entries))
            if record.step == self._digests.model_version:
                self._digests = self._digests.add_records([data])
        if self._head != head:
            raise IntegrityError(f"the ledger's history does not contain the signed {head}")

    def verify_checkpoint(self, body: CheckpointBody, salt_seed: str, report: AuditReport) -> None:
        """report is that of the last export."""
        self.advance_to_head(body.head)
        indexes = itertools.takewhile(self._ensure_record, itertools.count())
        recorded_events = (event for index in indexes for event in decode_record(self._records[index]).events)
        events = itertools.chain(recorded_events, report.pending_events)
        event_count = max(0, body.control_sequence - body.head.control_sequence)
        control = apply_events(self._control, tuple(itertools.islice(events, event_count)))
        later_facts = TreasuryFacts(report.months, report.head.model_version, {}, {})
        for loss in describe_lost_facts(get_month_facts(body), later_facts):
            raise IntegrityError(f"signed checkpoint {body.sequence} differs from the ledger: {loss}")
        settled_months = [month for month in body.settled_months if month in report.settlements]
        amounts = collect_amounts(report.settlements[month] for month in settled_months)
        tree = create_tree(salt_seed, control, self._balances, self._digests, amounts)
        expected_values = {
            "control_sequence": control.sequence,
            "restored_step": control.restore.step,
            "settled_months": settled_months,
            "member_count": len(tree.leaves),
            "root": tree.root,
        }
        for name, expected in expected_values.items():
            if (value := getattr(body, name)) != expected:
                raise IntegrityError(
                    f"signed checkpoint {body.sequence} has {name}={value}; the ledger gives {expected}"
                )

    def _ensure_record(self, index: int) -> bool:
        """Read the export until _records has index, and return whether it has."""
        self._records += itertools.islice(self._unread_records, max(0, index + 1 - len(self._records)))
        return index < len(self._records)


def _ensure_key(path: Path) -> Ed25519PrivateKey:
    if not path.exists():
        write_file_atomically(path, Ed25519PrivateKey.generate().private_bytes_raw())
    return Ed25519PrivateKey.from_private_bytes(path.read_bytes())

"""Audits each new signed checkpoint, and cosigns it. Only the first one needs the whole ledger."""

import contextlib
import itertools
import time
from collections import deque
from collections.abc import Iterator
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
from guildhall.errors import ConflictError, IntegrityError, RateLimitError, UnavailableError
from guildhall.proofs.checkpoints import AuditedCheckpoint, CheckpointBody, SignedCheckpoint
from guildhall.proofs.consistency import describe_checkpoint_losses, get_month_facts, is_restore
from guildhall.proofs.entry_digests import EntryDigests
from guildhall.proofs.files import STATE_FILE, Document, read_document, write_document, write_evidence
from guildhall.proofs.leaves import collect_amounts, create_tree
from guildhall.proofs.signatures import encode_public_key, sign_message
from guildhall.schemas.problems import AuthenticationError
from guildhall.system.durable_files import write_file_atomically

KEY_FILE = "auditor.key"
EXPORT_FILE = "latest.export"
POLL_INTERVAL_SECONDS = 0.5


class AuditorState(Document, frozen=True, kw_only=True):
    # The last one that the auditor has verified.
    checkpoint: SignedCheckpoint | None = None


class AuditorEvidence(Document, frozen=True, kw_only=True):
    checkpoint: SignedCheckpoint
    earlier_checkpoint: SignedCheckpoint | None
    finding: str


class CheckpointAuditor:
    """directory holds the auditor's key, its last checkpoint and any evidence. The caller locks it.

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
        self.checkpoint = read_document(path, AuditorState).checkpoint if path.exists() else None
        self._service_key = service_key or (self.checkpoint and self.checkpoint.body.service_key)
        self._replay: _Replay | None = None

    def follow_checkpoints(self) -> Iterator[str]:
        """Verify and cosign until a violation, and yield the lines of a log.

        After the first checkpoint, an outage, or a restore that suspends the token, only delays the next.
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
                with contextlib.suppress(ConflictError):
                    self.cosign_checkpoint()
                last_error = None
            except (UnavailableError, RateLimitError, AuthenticationError) as error:
                if self._replay is None:
                    raise
                if str(error) != last_error:
                    yield f"Waiting for the service: {(last_error := str(error))}"
            time.sleep(POLL_INTERVAL_SECONDS)

    def verify_latest(self) -> list[str] | None:
        """Verify the latest checkpoint and return the notes on it, or None if it is verified already.

        Raises IntegrityError at a violation, after writing the evidence.
        """
        latest = self._client.get_latest_checkpoint()
        checkpoint = latest.checkpoint
        if self._replay and self.checkpoint and checkpoint.body == self.checkpoint.body:
            self.checkpoint = checkpoint
            return None
        try:
            notes = self._verify_checkpoint(latest)
        except IntegrityError as error:
            raise IntegrityError(f"{error}; keep {self._save_evidence(checkpoint, str(error))}") from error
        write_document(self._directory / STATE_FILE, AuditorState(checkpoint=checkpoint))
        self.checkpoint, self._service_key = checkpoint, checkpoint.body.service_key
        return notes

    def cosign_checkpoint(self) -> None:
        """Cosign the last verified checkpoint. Raises ConflictError if the service has replaced it."""
        assert self.checkpoint
        cosignature = sign_message(self._key, self.checkpoint.body)
        if cosignature not in self.checkpoint.cosignatures:
            self._client.cosign_checkpoint(self.checkpoint.body.sequence, cosignature)

    def _verify_checkpoint(self, latest: AuditedCheckpoint) -> list[str]:
        body, notes = latest.checkpoint.body, []
        latest.checkpoint.verify_signatures()
        if body.service_key != (self._service_key or body.service_key):
            raise IntegrityError(
                f"the key {body.service_key} has signed instead of {self._service_key}; "
                "if the operator has replaced the authorities, pass the new key as --service-key"
            )
        earlier = self.checkpoint.body if self.checkpoint else None
        losses = "; ".join(describe_checkpoint_losses(earlier, body)) if earlier else ""
        if earlier and is_restore(earlier, body):
            note = f"the ledger was restored from a backup before step {body.restored_step}"
            notes.append(f"{note}: {losses}" if losses else note)
            replay, earlier = _Replay(body.first_step), None
        elif losses:
            raise IntegrityError(f"{losses}; the service has announced no restore")
        else:
            replay = self._replay or _Replay(body.first_step)
        path = self._directory / EXPORT_FILE
        self._client.download_export(path, 0 if self._include_weights else None, start_step=replay.next_step)
        report = replay.add_export(path)
        if earlier:
            replay.advance_to_head(earlier.head)
        replay.verify_checkpoint(body, latest.salt_seed, report)
        path.unlink()
        for note in notes:
            self._save_evidence(latest.checkpoint, note)
        if replay is not self._replay:
            notes.insert(0, f"the service signs with the key {body.service_key}")
            if body.first_step:
                notes.append(f"members can verify their entries only from step {body.first_step} on")
            notes += [f"not verified: {statement}" for statement in report.unverified]
        self._replay = replay
        return notes

    def _save_evidence(self, checkpoint: SignedCheckpoint, finding: str) -> Path:
        evidence = AuditorEvidence(checkpoint=checkpoint, earlier_checkpoint=self.checkpoint, finding=finding)
        return write_evidence(self._directory, evidence)


class _Replay:
    """An export can end after a checkpoint, so the state of the leaves stays behind that of the audit."""

    def __init__(self, first_step: int) -> None:
        self._audit = LedgerAudit()
        # The first step that the next export must have, or None for the genesis record.
        self.next_step: int | None = None
        self._records: deque[bytes] = deque()
        self._head = Head(-1, "", 0)
        self._control: ControlState | None = None
        self._balances = Balances.create_empty()
        self._digests = EntryDigests(first_step)

    def add_export(self, path: Path) -> AuditReport:
        report = self._audit.verify_export(path)
        self._records += (frame.record for frame in read_export(path) if isinstance(frame, StepFrame))
        self.next_step = report.head.model_version
        return report

    def advance_to_head(self, head: Head) -> None:
        """Raises IntegrityError unless the audited steps lead to head."""
        while self._records and self._head.model_version < head.model_version:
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
        recorded_events = (event for data in self._records for event in decode_record(data).events)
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


def _ensure_key(path: Path) -> Ed25519PrivateKey:
    if not path.exists():
        write_file_atomically(path, Ed25519PrivateKey.generate().private_bytes_raw())
    return Ed25519PrivateKey.from_private_bytes(path.read_bytes())

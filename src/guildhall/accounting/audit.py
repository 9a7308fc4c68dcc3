"""Offline verification of an export in one pass. Memory use does not grow with the number of steps."""

from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.balances import Balances, decode_balances
from guildhall.accounting.control import apply_events
from guildhall.accounting.credit_audit import CreditAuditor
from guildhall.accounting.currencies import resolve_currency
from guildhall.accounting.entries import Entries, Status, decode_entries
from guildhall.accounting.epochs import get_generation
from guildhall.accounting.events import has_model_change
from guildhall.accounting.export_format import (
    AssetFrame,
    BalancesFrame,
    EntriesFrame,
    Frame,
    HeaderFrame,
    MembersFrame,
    StepFrame,
    create_members_frame,
    read_export,
)
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.accounting.months import Month
from guildhall.accounting.pay_audit import PayAuditor
from guildhall.accounting.records import (
    GENESIS_STEP,
    Head,
    StepRecord,
    compute_sha256,
    create_head,
    decode_record,
)
from guildhall.accounting.settlement import Payout, Settlement
from guildhall.accounting.skill_totals import SkillTotals, advance_skill_totals, verify_skill_gains
from guildhall.accounting.verification import verify_entries, verify_fingerprints, verify_successor
from guildhall.errors import GuildhallError, IntegrityError
from guildhall.formats.weights import Vector, decode_weights


class AuditReport(Struct, frozen=True, kw_only=True):
    """What an audit without violations covered."""

    head: Head
    currency: str
    # None for an earlier release's ledger whose treasurer has yet to confirm it.
    currency_decimal_count: int | None
    months: tuple[Month, ...]
    # By status name, in lower case.
    entry_counts: dict[str, int]
    # False for a credit export, which has entries but no records: the next three fields then do not apply.
    has_chain: bool = False
    event_count: int = 0
    # Steps for which the export holds both the parent weights and the resulting weights.
    fingerprinted_step_count: int = 0
    # The first step after each restore from a backup.
    restored_steps: list[int] = []
    # The steps that replaced the model. They credit nothing, and no fingerprints cover their weights.
    model_change_steps: list[int] = []
    # Recomputed from the entries, and equal to the stored ones.
    settlements: dict[str, Settlement]
    # By payout_id.
    payouts: dict[str, Payout]


def audit_export(path: Path, earlier: AuditReport | None = None) -> AuditReport:
    """Verify the export at path, and that it retains everything that the earlier audit covered.

    Raises IntegrityError that describes the first violation.
    """
    frames = read_export(path)
    try:
        return audit_frames(frames, earlier)
    except GuildhallError:
        # Reach the file's digest, so that a damaged copy is not reported as a fault of the ledger.
        deque(frames, maxlen=0)
        raise


def audit_frames(frames: Iterable[Frame], earlier: AuditReport | None = None) -> AuditReport:
    remaining = iter(frames)
    header, first = next(remaining, None), next(remaining, None)
    if not (isinstance(header, HeaderFrame) and isinstance(first, StepFrame | MembersFrame)):
        raise IntegrityError("the export does not start with a header and the genesis record")
    source = _Chain(first, earlier.head if earlier else None) if isinstance(first, StepFrame) else first
    auditor = CreditAuditor(header)
    balances = _read_steps(remaining, source, auditor)
    members = source.verify_end(header.head) if isinstance(source, _Chain) else source
    auditor.verify_totals(members, balances, remaining)
    if isinstance(source, _Chain):
        source.pay_auditor.verify_months(header.months, auditor.settlements.values())
    currency = resolve_currency(members.currency, members.currency_decimal_count)
    report = AuditReport(
        head=header.head,
        currency=currency.code,
        currency_decimal_count=currency.decimal_count,
        months=header.months,
        entry_counts={status.name.lower(): int(auditor.status_counts[status]) for status in Status},
        settlements=auditor.settlements,
        payouts=auditor.payouts,
    )
    if earlier:
        _verify_treasury_retained(earlier, report)
    return source.extend_report(report) if isinstance(source, _Chain) else report


class _Chain:
    """The state after a verified prefix of the steps."""

    def __init__(self, genesis: StepFrame, earlier_head: Head | None) -> None:
        record = decode_record(genesis.record)
        if (record.step, record.parent_hash) != (GENESIS_STEP, ""):
            raise IntegrityError(f"the first record has step={record.step}; expected the genesis record")
        self.control = apply_events(None, record.events)
        self._missing_head = earlier_head
        self.fingerprinted_step_count = 0
        self.restored_steps: list[int] = []
        self._weights: Vector | None = None
        self.pay_auditor = PayAuditor(self.control)
        self._skill_totals: SkillTotals = {}
        self._apply_step(genesis, record)

    def append_step(self, frame: StepFrame) -> Entries:
        record = decode_record(frame.record)
        verify_successor(self._record, self.head.hash, record)
        if get_generation(record.epoch) != get_generation(self._record.epoch):
            self.restored_steps.append(record.step)
        try:
            self.control = apply_events(self.control, record.events)
        except GuildhallError as error:
            raise IntegrityError(f"step={record.step} pins an invalid event: {error}") from error
        entries = self._apply_step(frame, record)
        self.pay_auditor.verify_step(record, entries, self.control)
        return entries

    def verify_end(self, head: Head) -> MembersFrame:
        """Return the members at head, where the chain must end."""
        if self.head != head:
            raise IntegrityError(f"the chain ends at {self.head}; the ledger is at {head}")
        if self._missing_head:
            raise IntegrityError(
                f"committed steps were lost: the chain lacks the earlier {self._missing_head}"
            )
        return create_members_frame(self.control)

    def extend_report(self, report: AuditReport) -> AuditReport:
        return replace(
            report,
            has_chain=True,
            event_count=self.control.sequence,
            fingerprinted_step_count=self.fingerprinted_step_count,
            restored_steps=self.restored_steps,
            model_change_steps=[model.end_version - 1 for model in self.control.earlier_models],
        )

    def _apply_step(self, frame: StepFrame, record: StepRecord) -> Entries:
        entries = decode_entries(record.entries)
        verify_entries(record, entries, self.control)
        verify_skill_gains(record.step, self._skill_totals, self.control, entries)
        self._skill_totals = advance_skill_totals(self._skill_totals, self.control, entries)
        try:
            self._verify_model(frame, record, entries)
        except IntegrityError as error:
            raise IntegrityError(f"step={record.step}: {error}") from error
        self._record: StepRecord = record
        self.head: Head = create_head(record, frame.record)
        if self.head == self._missing_head:
            self._missing_head = None
        return entries

    def _verify_model(self, frame: StepFrame, record: StepRecord, entries: Entries) -> None:
        _verify_digest("weights", frame.weights, record.weights_sha256)
        _verify_digest("checkpoint", frame.checkpoint, record.checkpoint_sha256)
        parent_weights = self._weights
        self._weights = None if frame.weights is None else decode_weights(frame.weights)
        if record.step == GENESIS_STEP or has_model_change(record.events):
            manifest = self.control.manifest
            self._fingerprinter = Fingerprinter(manifest.seed, manifest.parameter_count)
        elif parent_weights is not None and self._weights is not None:
            verify_fingerprints(self._fingerprinter, entries, parent_weights, self._weights)
            self.fingerprinted_step_count += 1


def _read_steps(frames: Iterator[Frame], source: _Chain | MembersFrame, auditor: CreditAuditor) -> Balances:
    """Consume frames up to the balances, and return those."""
    for frame in frames:
        match frame:
            case StepFrame() if isinstance(source, _Chain):
                step = source.head.model_version
                auditor.add_entries(step, source.append_step(frame))
            case EntriesFrame(step, entries) if isinstance(source, MembersFrame):
                auditor.add_entries(step, decode_entries(entries))
            case AssetFrame(sha256, data):
                _verify_digest("asset", data, sha256)
            case BalancesFrame(balances):
                return decode_balances(balances)
            case _:
                raise IntegrityError(f"the export has a {type(frame).__name__} out of order")
    raise IntegrityError("the export has no balances")


def _verify_digest(name: str, data: bytes | None, expected: str | None) -> None:
    if data is not None and (actual := compute_sha256(data)) != expected:
        raise IntegrityError(f"{name} sha256={actual}; expected {expected}")


def _verify_treasury_retained(earlier: AuditReport, report: AuditReport) -> None:
    earlier_count, decimal_count = earlier.currency_decimal_count, report.currency_decimal_count
    if None not in (earlier_count, decimal_count) and earlier_count != decimal_count:
        raise IntegrityError(f"the currency has {decimal_count=}; the earlier export has {earlier_count}")
    end_steps = {month.month: month.end_step for month in report.months}
    for month in earlier.months[:-1]:
        if end_steps.get(month.month) != month.end_step:
            raise IntegrityError(f"month={month.month} no longer ends at end_step={month.end_step}")
    for name, settlement in earlier.settlements.items():
        if report.settlements.get(name) != settlement:
            raise IntegrityError(f"the earlier settlement of month={name} was lost or replaced")
    for payout_id, payout in earlier.payouts.items():
        if payout_id not in report.payouts or (payout.is_paid and report.payouts[payout_id] != payout):
            raise IntegrityError(f"the earlier payout_id={payout_id} was lost or replaced")

"""Offline verification of an export in one pass. Memory use does not grow with the number of steps."""

import itertools
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec import UNSET, Struct
from msgspec.structs import replace

from guildhall.accounting.audit.credit_audit import CreditAuditor
from guildhall.accounting.audit.pay_audit import PayAuditor
from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.events import Event, LedgerRestored, has_model_change
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import Entries, Status, decode_entries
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
from guildhall.accounting.pay.currencies import resolve_currency
from guildhall.accounting.pay.payouts import sum_transfers
from guildhall.accounting.pay.settlement import Payout, Settlement
from guildhall.accounting.records import (
    GENESIS_STEP,
    Head,
    StepRecord,
    compute_sha256,
    create_head,
    decode_record,
)
from guildhall.accounting.steps.balances import Balances, decode_balances
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.pinned_members import PinnedMembers
from guildhall.accounting.steps.skill_totals import SkillTotals, advance_skill_totals, verify_skill_gains
from guildhall.accounting.steps.treasury_facts import TreasuryFacts, describe_lost_facts
from guildhall.accounting.steps.verification import (
    verify_alignment,
    verify_entries,
    verify_fingerprints,
    verify_successor,
)
from guildhall.errors import GuildhallError, IntegrityError
from guildhall.formats.weights import Vector, decode_weights

# Releases that wrote earlier records let a month pay more than its revenue after a restore.
FIRST_RECORD_FORMAT_WITH_PAYMENT_LIMIT = 3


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
    # The first step after each restore from a backup. It need not have been committed.
    restored_steps: list[int] = []
    # The steps that replaced the model. They credit nothing, and no fingerprints cover their weights.
    model_change_steps: list[int] = []
    # Recomputed from the entries, and equal to the stored ones.
    settlements: dict[str, Settlement]
    # By payout_id.
    payouts: dict[str, Payout]
    # The acknowledged events that no record embeds yet, as far as the export has them.
    pending_events: tuple[Event, ...] = ()
    # What the export states without the evidence that a check needs.
    unverified: list[str] = []


def audit_export(path: Path, earlier: AuditReport | None = None) -> AuditReport:
    """Verify the export at path, and that it retains everything that the earlier audit covered.

    Raises IntegrityError that describes the first violation.
    """
    return LedgerAudit(earlier).verify_export(path)


def audit_frames(frames: Iterable[Frame], earlier: AuditReport | None = None) -> AuditReport:
    return LedgerAudit(earlier).verify_frames(frames)


class LedgerAudit:
    """Verifies a whole export, and then any number of exports that each start at the head of the last."""

    def __init__(self, earlier: AuditReport | None = None) -> None:
        self._earlier = earlier
        self._state: tuple[_Chain | MembersFrame, CreditAuditor] | None = None

    def verify_export(self, path: Path) -> AuditReport:
        frames = read_export(path)
        try:
            return self.verify_frames(frames)
        except GuildhallError:
            # Reach the file's digest, so that a damaged copy is not reported as a fault of the ledger.
            deque(frames, maxlen=0)
            raise

    def verify_frames(self, frames: Iterable[Frame]) -> AuditReport:
        remaining = iter(frames)
        header = next(remaining, None)
        if self._state and self._earlier and isinstance(header, HeaderFrame):
            source, auditor = self._state
            auditor.continue_export(header)
            if isinstance(source, _Chain):
                source.continue_export(self._earlier)
        else:
            first = next(remaining, None)
            if not (isinstance(header, HeaderFrame) and isinstance(first, StepFrame | MembersFrame)):
                raise IntegrityError("the export does not start with a header and the genesis record")
            source = _Chain(first, self._earlier) if isinstance(first, StepFrame) else first
            auditor = CreditAuditor(header)
            self._state = source, auditor
        balances = _read_steps(remaining, source, auditor)
        members = source.verify_end(header) if isinstance(source, _Chain) else source
        auditor.verify_totals(members, balances, remaining)
        if isinstance(source, _Chain):
            settlements = auditor.settlements.values()
            unverified = source.pay_auditor.verify_months(header.months, settlements, source.latest_control)
            unverified += source.verify_payouts(auditor)
        else:
            unverified = [
                "settlement rules, rate limits, transfers, batch sizes and the sums of update norms, because "
                "a treasurer's export has no step records"
            ]
        currency = resolve_currency(members.currency, members.currency_decimal_count)
        report = AuditReport(
            head=header.head,
            currency=currency.code,
            currency_decimal_count=currency.decimal_count,
            months=header.months,
            entry_counts={status.name.lower(): int(auditor.status_counts[status]) for status in Status},
            settlements=auditor.settlements,
            payouts=auditor.payouts,
            pending_events=header.pending_events or (),
            unverified=unverified + auditor.unverified,
        )
        if self._earlier:
            _verify_treasury_retained(self._earlier, report)
        self._earlier = source.extend_report(report) if isinstance(source, _Chain) else report
        return self._earlier


class _Chain:
    """The state after a verified prefix of the steps."""

    def __init__(self, genesis: StepFrame, earlier: AuditReport | None) -> None:
        record = decode_record(genesis.record)
        if (record.step, record.parent_hash) != (GENESIS_STEP, ""):
            raise IntegrityError(f"the first record has step={record.step}; expected the genesis record")
        self.control = apply_events(None, record.events)
        # Set by verify_end if the export has the pending events, which it includes.
        self.latest_control: ControlState | None = None
        self._missing_head = earlier.head if earlier else None
        self._missing_events = {event.sequence: event for event in earlier.pending_events} if earlier else {}
        self._has_payment_limit = True
        self.fingerprinted_step_count = 0
        self.restored_steps: list[int] = []
        self._weights: Vector | None = None
        self.pay_auditor = PayAuditor(self.control)
        self._skill_totals: SkillTotals = {}
        self._pinned_members = PinnedMembers()
        self._apply_step(genesis, record)

    def continue_export(self, earlier: AuditReport) -> None:
        """earlier is the report of the steps so far. The next export must have its pending events again."""
        self._missing_events = {event.sequence: event for event in earlier.pending_events}
        self.restored_steps = [step for step in self.restored_steps if step < self.head.model_version]

    def append_step(self, frame: StepFrame) -> tuple[Entries, int]:
        """Return the step's entries and batch size."""
        record = decode_record(frame.record)
        verify_successor(self._record, self.head.hash, record)
        self.control = self._apply_events(record.step, record.events)
        # Release 0.1.0 restored without an event.
        is_restored = get_generation(record.epoch) != get_generation(self._record.epoch)
        if is_restored and record.step not in self.restored_steps:
            self.restored_steps.append(record.step)
        if is_restored and self._record.format_version < FIRST_RECORD_FORMAT_WITH_PAYMENT_LIMIT:
            self._has_payment_limit = False
        parent_record, entries = self._record, self._apply_step(frame, record)
        verify_alignment(parent_record, record, entries, self.control)
        self.pay_auditor.verify_step(record, entries, self.control)
        return entries, record.batch_size

    def verify_end(self, header: HeaderFrame) -> MembersFrame:
        """Return the members at the head, where the chain must end."""
        if self.head != header.head:
            raise IntegrityError(f"the chain ends at {self.head}; the ledger is at {header.head}")
        if self._missing_head:
            raise IntegrityError(
                f"committed steps were lost: the chain lacks the earlier {self._missing_head}"
            )
        if header.pending_events is not None:
            self.latest_control = self._apply_events(self.head.model_version, header.pending_events)
        for sequence, event in self._missing_events.items():
            raise IntegrityError(
                f"the earlier {type(event.change).__name__} with {sequence=} was lost or replaced"
            )
        return create_members_frame(self.latest_control or self.control)

    def verify_payouts(self, auditor: CreditAuditor) -> list[str]:
        """Verify what depends on the members and the restores. Returns what is unverified."""
        unverified = []
        for anomaly in self._describe_unexplained_payouts(auditor.payouts.values()):
            if self.latest_control:
                raise IntegrityError(anomaly)
            unverified.append(f"{anomaly}; the export lacks the pending events that could explain it")
        for month, payouts in itertools.groupby(auditor.payouts.values(), lambda payout: payout.month):
            revenue_cents = auditor.settlements[month].revenue_cents
            if (transferred_cents := sum_transfers(payouts)) > revenue_cents:
                excess = f"month={month} has {transferred_cents=}, which exceeds {revenue_cents=}"
                if self._has_payment_limit:
                    raise IntegrityError(excess)
                unverified.append(f"{excess}; releases before 0.3.0 permitted that after a restore")
        return unverified

    def extend_report(self, report: AuditReport) -> AuditReport:
        return replace(
            report,
            has_chain=True,
            event_count=self.control.sequence,
            fingerprinted_step_count=self.fingerprinted_step_count,
            restored_steps=self.restored_steps,
            model_change_steps=[model.end_version - 1 for model in self.control.earlier_models],
        )

    def _describe_unexplained_payouts(self, payouts: Iterable[Payout]) -> Iterator[str]:
        for payout in payouts:
            if payout.member_id not in (self.latest_control or self.control).members:
                yield f"payout_id={payout.payout_id} is for a member that was not admitted"
            if payout.transferred_cents is not UNSET and not self.restored_steps:
                yield f"payout_id={payout.payout_id} has transferred_cents, but the ledger was not restored"

    def _apply_events(self, step: int, events: tuple[Event, ...]) -> ControlState:
        """Return the control state after events, which step has pinned or is to pin."""
        for event in events:
            if isinstance(event.change, LedgerRestored):
                self.restored_steps.append(step)
            if (earlier := self._missing_events.get(event.sequence)) and earlier.change == event.change:
                del self._missing_events[event.sequence]
        try:
            return apply_events(self.control, events)
        except GuildhallError as error:
            raise IntegrityError(f"{step=} pins an invalid event: {error}") from error

    def _apply_step(self, frame: StepFrame, record: StepRecord) -> Entries:
        entries = decode_entries(record.entries)
        verify_entries(record, entries, self.control, self._pinned_members)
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
            verify_fingerprints(
                self._fingerprinter, entries, parent_weights, self._weights, record.supplementary_noise
            )
            self.fingerprinted_step_count += 1


def _read_steps(frames: Iterator[Frame], source: _Chain | MembersFrame, auditor: CreditAuditor) -> Balances:
    """Consume frames up to the balances, and return those."""
    for frame in frames:
        match frame:
            case StepFrame() if isinstance(source, _Chain):
                step = source.head.model_version
                auditor.add_entries(step, *source.append_step(frame))
            case EntriesFrame(step, entries, batch_size, relative_norms) if isinstance(source, MembersFrame):
                auditor.add_entries(step, decode_entries(entries), batch_size, relative_norms)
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
    for loss in describe_lost_facts(_get_treasury_facts(earlier), _get_treasury_facts(report)):
        raise IntegrityError(loss)


def _get_treasury_facts(report: AuditReport) -> TreasuryFacts:
    return TreasuryFacts(report.months, report.head.model_version, report.settlements, report.payouts)

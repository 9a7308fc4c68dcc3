"""Offline verification of an export in one pass. Memory use does not grow with the number of steps."""

import math
from collections import Counter, deque
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.balances import Balances, decode_balances
from guildhall.accounting.control import apply_events
from guildhall.accounting.entries import Entries, Status, decode_entries
from guildhall.accounting.epochs import get_generation
from guildhall.accounting.export_format import (
    AssetFrame,
    BalancesFrame,
    Frame,
    HeaderFrame,
    SettlementFrame,
    StepFrame,
    read_export,
)
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.accounting.months import Month, find_month, get_next_month
from guildhall.accounting.records import (
    GENESIS_STEP,
    Head,
    StepRecord,
    compute_sha256,
    create_head,
    decode_record,
)
from guildhall.accounting.settlement import (
    Payout,
    Settlement,
    compute_settlement,
    compute_weights,
    create_payout,
)
from guildhall.accounting.verification import verify_entries, verify_fingerprints, verify_successor
from guildhall.accounting.weights import Vector, decode_weights
from guildhall.errors import GuildhallError, IntegrityError


class AuditReport(Struct, frozen=True, kw_only=True):
    """What an audit without violations covered."""

    head: Head
    currency: str
    months: tuple[Month, ...]
    # By status name, in lower case.
    entry_counts: dict[str, int]
    event_count: int
    # Steps for which the export holds both the parent weights and the resulting weights.
    fingerprinted_step_count: int
    # The first step after each restore from a backup.
    restored_steps: list[int]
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
    header, genesis = next(remaining, None), next(remaining, None)
    if not (isinstance(header, HeaderFrame) and isinstance(genesis, StepFrame)):
        raise IntegrityError("the export does not start with a header and the genesis record")
    chain = _Chain(genesis)
    auditor = _Auditor(header, chain)
    missing_head = earlier.head if earlier else None
    for frame in remaining:
        if chain.head == missing_head:
            missing_head = None
        auditor.verify_frame(frame)
    report = auditor.create_report()
    if missing_head:
        raise IntegrityError(f"committed steps were lost: the chain lacks the earlier {missing_head}")
    if earlier:
        _verify_treasury_retained(earlier, report)
    return report


class _Chain:
    """The state after a verified prefix of the steps."""

    def __init__(self, genesis: StepFrame) -> None:
        record = decode_record(genesis.record)
        if (record.step, record.parent_hash) != (GENESIS_STEP, ""):
            raise IntegrityError(f"the first record has step={record.step}; expected the genesis record")
        self.control = apply_events(None, record.events)
        self.balances = Balances.create_empty()
        self.status_counts = np.zeros(len(Status), np.int64)
        self.fingerprinted_step_count = 0
        self.restored_steps: list[int] = []
        self._weights: Vector | None = None
        manifest = self.control.manifest
        parameter_count = sum(map(math.prod, manifest.parameter_shapes.values()))
        self._fingerprinter = Fingerprinter(manifest.seed, parameter_count)
        self._apply_step(genesis, record)

    def append_step(self, frame: StepFrame) -> None:
        record = decode_record(frame.record)
        verify_successor(self._record, self.head.hash, record)
        if get_generation(record.epoch) != get_generation(self._record.epoch):
            self.restored_steps.append(record.step)
        try:
            self.control = apply_events(self.control, record.events)
        except GuildhallError as error:
            raise IntegrityError(f"step={record.step} pins an invalid event: {error}") from error
        self._apply_step(frame, record)

    def _apply_step(self, frame: StepFrame, record: StepRecord) -> None:
        entries = decode_entries(record.entries)
        verify_entries(record, entries, self.control)
        try:
            self._verify_model(frame, record, entries)
        except IntegrityError as error:
            raise IntegrityError(f"step={record.step}: {error}") from error
        self.balances = self.balances.add_entries(entries)
        self.status_counts += np.bincount(entries["status"], minlength=len(Status))
        self._record: StepRecord = record
        self.head: Head = create_head(record, frame.record)

    def _verify_model(self, frame: StepFrame, record: StepRecord, entries: Entries) -> None:
        _verify_digest("weights", frame.weights, record.weights_sha256)
        _verify_digest("checkpoint", frame.checkpoint, record.checkpoint_sha256)
        parent_weights = self._weights
        self._weights = None if frame.weights is None else decode_weights(frame.weights)
        if parent_weights is not None and self._weights is not None:
            verify_fingerprints(self._fingerprinter, entries, parent_weights, self._weights)
            self.fingerprinted_step_count += 1


class _Auditor:
    """Compares the head, balances, settlements and payouts that an export states with its chain."""

    def __init__(self, header: HeaderFrame, chain: _Chain) -> None:
        self._header = header
        self._chain = chain
        _verify_months(header.months, self._chain.control.manifest.first_month, header.head)
        self._start_steps = {month.start_step for month in header.months}
        self._boundary_balances = {0: self._chain.balances}
        self._is_chain_complete = False
        self._settlements: dict[str, Settlement] = {}
        self._payouts: dict[str, Payout] = {}

    def verify_frame(self, frame: Frame) -> None:
        match frame:
            case StepFrame() if not self._is_chain_complete:
                self._chain.append_step(frame)
                if self._chain.head.model_version in self._start_steps:
                    self._boundary_balances[self._chain.head.model_version] = self._chain.balances
            case AssetFrame(sha256, data):
                _verify_digest("asset", data, sha256)
            case BalancesFrame(balances):
                self._complete_chain(decode_balances(balances))
            case SettlementFrame() if self._is_chain_complete:
                self._verify_settlement(frame.settlement)
                _verify_payouts(frame)
                self._payouts |= {payout.payout_id: payout for payout in frame.payouts}
            case _:
                raise IntegrityError(f"the export has a {type(frame).__name__} out of order")

    def create_report(self) -> AuditReport:
        if not self._is_chain_complete:
            raise IntegrityError("the export has no balances")
        for month in self._header.months:
            if month.is_settled and month.month not in self._settlements:
                raise IntegrityError(f"the settlement of month={month.month} is missing")
        return AuditReport(
            head=self._chain.head,
            currency=self._chain.control.manifest.currency,
            months=self._header.months,
            entry_counts={status.name.lower(): int(self._chain.status_counts[status]) for status in Status},
            event_count=self._chain.control.sequence,
            fingerprinted_step_count=self._chain.fingerprinted_step_count,
            restored_steps=self._chain.restored_steps,
            settlements=self._settlements,
            payouts=self._payouts,
        )

    def _complete_chain(self, balances: Balances) -> None:
        if self._chain.head != self._header.head:
            raise IntegrityError(
                f"the chain ends at {self._chain.head}; the ledger is at {self._header.head}"
            )
        for member in self._chain.control.members.values():
            actual, expected = (
                balances.get_totals(member.index),
                self._chain.balances.get_totals(member.index),
            )
            if actual != expected:
                raise IntegrityError(
                    f"member_id={member.member_id!r} has the balance (credit, penalty)={actual}; "
                    f"its entries sum to {expected}"
                )
        self._is_chain_complete = True

    def _verify_settlement(self, settlement: Settlement) -> None:
        month = find_month(self._header.months, settlement.month)
        if month is None or month.end_step is None or not month.is_settled:
            raise IntegrityError(f"month={settlement.month} has a settlement but is not settled")
        if month.month in self._settlements:
            raise IntegrityError(f"month={month.month} has a second settlement")
        start, end = self._boundary_balances[month.start_step], self._boundary_balances[month.end_step]
        weights = compute_weights(self._chain.control.members, start, end)
        expected = compute_settlement(
            month.month, month.start_step, month.end_step, settlement.revenue_cents, weights
        )
        for name in Settlement.__struct_fields__:
            if getattr(settlement, name) != getattr(expected, name):
                raise IntegrityError(
                    f"the settlement of month={month.month} differs from its recomputation in {name}"
                )
        self._settlements[month.month] = expected


def _verify_digest(name: str, data: bytes | None, expected: str | None) -> None:
    if data is not None and (actual := compute_sha256(data)) != expected:
        raise IntegrityError(f"{name} sha256={actual}; expected {expected}")


def _verify_months(months: tuple[Month, ...], first_month: str, head: Head) -> None:
    """Verify that consecutive months partition the steps below head."""
    if not months or (months[0].month, months[0].start_step) != (first_month, 0):
        raise IntegrityError(f"the months do not start with first_month={first_month} at step=0")
    for month, successor in pairwise(months):
        is_contiguous = month.start_step <= successor.start_step == month.end_step
        if not is_contiguous or successor.month != get_next_month(month.month):
            raise IntegrityError(f"{successor} does not continue {month}")
    if months[-1].state != "open" or months[-1].start_step > head.model_version:
        raise IntegrityError(f"{months[-1]} is not open at model_version={head.model_version}")


def _verify_treasury_retained(earlier: AuditReport, report: AuditReport) -> None:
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


def _verify_payouts(frame: SettlementFrame) -> None:
    payout_counts = Counter(payout.member_id for payout in frame.payouts)
    for payout in frame.payouts:
        if payout_counts[payout.member_id] > 1:
            raise IntegrityError(f"member_id={payout.member_id!r} has two payouts for month={payout.month}")
        expected = create_payout(frame.settlement, payout.member_id)
        if replace(payout, payment_reference=None) != expected:
            raise IntegrityError(f"{payout} differs from the settlement; expected {expected}")

"""An exported ledger as tables indexed by step and member. Loading validates nothing; the checks do."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec
import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import ENTRY_DTYPE, Status, decode_entries
from guildhall.accounting.export_format import AssetFrame, Frame, HeaderFrame, SettlementFrame, StepFrame
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import StepRecord, decode_record

ChangeType = TypeVar("ChangeType", bound=events.BaseChange)


@dataclass(frozen=True)
class PinnedEvent:
    # The first step that pinned the event; -1 for the genesis.
    step: int
    event: events.Event


def get_revision_order(record: StepRecord, revision: int) -> int:
    """Return a number that orders revisions across restores, each of which resets etcd's revision."""
    return get_generation(record.epoch) << 48 | revision


def list_validation_losses(records: Iterable[StepRecord]) -> list[float]:
    """Return the latest measured loss at each of records, the first of which is the genesis."""
    losses: list[float] = []
    for record in records:
        losses.append(losses[-1] if record.validation_loss is None else record.validation_loss)
    return losses


class ExportedLedger:
    def __init__(self, frames: Iterable[Frame]) -> None:
        # Both by model version, so index 0 is the genesis.
        self.records: list[StepRecord] = []
        self.hashes: list[str] = []
        self.months: tuple[Month, ...] = ()
        self.settlements: list[SettlementFrame] = []
        self.assets: dict[str, bytes] = {}
        for frame in frames:
            self._add_frame(frame)
        self.validation_losses = list_validation_losses(self.records)
        self.steps = self.records[1:]
        self.step_count = len(self.steps)
        self.events = [PinnedEvent(record.step, event) for record in self.records for event in record.events]
        self.creation = next(change for _, change in self.select_changes(events.CooperativeCreated))
        admissions = self.select_changes(events.MemberAdmitted)
        self.member_ids = list(dict.fromkeys(change.member_id for _, change in admissions))
        self.member_indexes = {member_id: index for index, member_id in enumerate(self.member_ids)}
        enrollments = self.select_changes(events.NodeEnrolled)
        # (member_id, node_id) by node index.
        self.nodes = list(dict.fromkeys((change.member_id, change.node_id) for _, change in enrollments))
        # By member_id and version.
        self.profiles: defaultdict[str, dict[int, Profile]] = defaultdict(lambda: {0: Profile()})
        for pinned, edit in self.select_changes(events.ProfileEdited):
            profile = Profile(edit.version, edit.rules, pinned.event.effective_step)
            self.profiles[edit.member_id][edit.version] = profile
        # By step.
        self.policies = list(self._replay_policies())
        self.pay_rules = list(self._replay_pay_rules())[1:]
        self._create_tables()

    def select_changes(self, change_type: type[ChangeType]) -> Iterator[tuple[PinnedEvent, ChangeType]]:
        for pinned in self.events:
            if isinstance(pinned.event.change, change_type):
                yield pinned, pinned.event.change

    def get_month(self, step: int) -> str:
        return [month.month for month in self.months if month.start_step <= step][-1]

    def describe_entry(self, step: int, member_index: int) -> str:
        return f"the entry of member_id={self.member_ids[member_index]} in step={step}"

    def _add_frame(self, frame: Frame) -> None:
        match frame:
            case HeaderFrame():
                self.months = frame.months
            case StepFrame():
                self.records.append(decode_record(frame.record))
                self.hashes.append(hashlib.sha256(frame.record).hexdigest())
            case AssetFrame():
                self.assets[frame.sha256] = frame.data
            case SettlementFrame():
                self.settlements.append(frame)

    def _replay_policies(self) -> Iterator[TrainingPolicy]:
        policy = self.creation.policy
        for record in self.steps:
            for event in record.events:
                if isinstance(event.change, events.PolicyChanged):
                    policy = event.change.policy
            yield policy

    def _replay_pay_rules(self) -> Iterator[PayRules | None]:
        rules = scheduled_rules = None
        for record in self.records:
            for event in record.events:
                if isinstance(event.change, events.PayRulesScheduled):
                    scheduled_rules = _merge_tables(scheduled_rules, event.change)
                if isinstance(event.change, events.PayRulesAdopted):
                    rules = scheduled_rules
            yield rules

    def _create_tables(self) -> None:
        """Columns are members. Rows are model versions in credit and penalty, and steps elsewhere."""
        shape = self.step_count, len(self.member_ids)
        self.entries = np.zeros(shape, ENTRY_DTYPE)
        self.entry_counts = np.zeros(shape, np.int64)
        for step, record in enumerate(self.steps):
            rows = decode_entries(record.entries)
            self.entries[step, rows["member_index"]] = rows
            np.add.at(self.entry_counts[step], rows["member_index"], 1)
        self.is_applied = self.entries["status"] == Status.APPLIED
        scores = np.pad(self.entries["score"], ((1, 0), (0, 0)))
        self.credit = np.maximum(scores, 0).cumsum(axis=0)
        self.penalty = np.maximum(-scores, 0).cumsum(axis=0)


def _merge_tables(previous: PayRules | None, change: events.PayRulesScheduled) -> PayRules:
    if not isinstance(change.cleared_member_ids, tuple):
        return change.rules
    tables: dict[str, Any] = {}
    for name in "mean_token_counts", "member_tasks":
        entries = (getattr(previous, name, None) or {}).items()
        kept = {key: value for key, value in entries if key not in change.cleared_member_ids}
        tables[name] = kept | (getattr(change.rules, name) or {})
    return msgspec.structs.replace(change.rules, **tables)

"""The reference for periods, skips, step quotas and sample cursors.

The benchmark, the simulator and the tests all use it. It reads only records, and shares no logic with
accounting.steps.schedule or accounting.control.state.
"""

import enum
import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.entries import Entries, Reason, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, Rules, SkillRule
from guildhall.accounting.records import GENESIS_STEP, StepRecord
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.testing.checks.reference_quotas import (
    Integers,
    compute_quotas,
    compute_step_quota_bounds,
    rotate_quotas,
)
from guildhall.testing.checks.reference_training import adapts_language_model

# These follow from restores and model changes, and precede every other reason.
_WITHHOLDING_REASONS = {Reason.UNREVIEWED, Reason.UNCONFIRMED, Reason.MODEL_CHANGE}
# An entry has one of these if and only if the history requires it.
_SCHEDULED_REASONS = {Reason.DENY_ALL, Reason.NO_DATA, Reason.NOT_DUE, Reason.PROFILE_COST}
_REASONS_WITHOUT_VISIT = {*_WITHHOLDING_REASONS, *_SCHEDULED_REASONS, Reason.SLOW_NODES}
_MISSED_REASONS = {Reason.ABSENT, Reason.LATE, Reason.UNRESPONSIVE, Reason.SLOW_NODES, Reason.NO_CUSTODIAN}
_MISSED_REASONS_FROM_VERSION_6 = {*_MISSED_REASONS, Reason.SMALL_GROUP, Reason.UNDEFINED_LOSS}


class ScheduleRule(enum.Enum):
    PERIOD = enum.auto()
    REASON = enum.auto()
    QUOTA = enum.auto()
    CURSOR = enum.auto()
    FRESHNESS = enum.auto()


Violation = tuple[ScheduleRule, str]


@dataclass
class _Node:
    index: int
    is_usable: bool = False
    sample_count: int = 0
    dataset_digest: str = ""
    # Of nodes that share a part of dataset_digest, only that with the least value counts under pay rules.
    digest_sequence: int = 0
    model_index: int = 0
    # The sample_count, digest_sequence and model_index of each reported set of rows, by its digest.
    reports: dict[str, tuple[int, int, int]] = field(default_factory=dict)
    # The node whose rows this one has held, and under which model_index.
    original: tuple[int, int] | None = None
    # The last source_digest that it has reported, with its digest_sequence then.
    source: tuple[str, int] | None = None
    mean_token_count: int = 0
    # When its member first reported its rows and its source_digest. 0 before format version 6.
    first_sequence: int = 0
    first_source_sequence: int = 0


@dataclass
class _Member:
    member_id: str
    is_enrolled: bool = True
    sample_limit: int | None = None
    rules: Rules = ()
    period: int = 1
    backlog: int = 0
    # Whether a missed visit would add to backlog.
    has_started: bool = False
    # Whether the previous step has an entry of this member.
    has_entry: bool = False
    nodes: dict[str, _Node] = field(default_factory=dict)
    # By the digest of each set of rows that its nodes have reported.
    first_sequences: dict[str, int] = field(default_factory=dict)


class ReferenceSchedule:
    """Pass every record, in order and from the genesis on, to either check_step or skip_step."""

    def __init__(self) -> None:
        # By node index: where its next path must start.
        self.cursors: Counter[int] = Counter()
        # By member index. 0 for a member that is not enrolled or has no data.
        self.quotas: Integers = np.zeros(0, np.int64)
        self._rotation_groups: list[Integers] = []
        self._rotated_quotas = self.quotas
        self._members: dict[str, _Member] = {}
        self._is_aligned = False
        self._format_version = 0
        # With their owners, by node index.
        self._nodes: list[tuple[_Member, _Node]] = []
        self._probe_sizes: dict[tuple[str | None, str], int] = {}
        self._policy = TrainingPolicy()
        self._has_pay_rules = False
        # By member_id: the recorded lengths of the rules in force, and of the latest ones.
        self._paid_lengths: dict[str, int] = {}
        self._latest_lengths: dict[str, int] = {}
        self._sequence_length = 0
        self._model_index = 0
        # The step that began the latest model change.
        self._model_step = 0
        self._floor_sample_count = 0
        self._is_language_model = False

    def skip_step(self, record: StepRecord) -> None:
        """Apply the record's events, and ignore its entries."""
        self._is_aligned = record.is_aligned and record.format_version == 4
        self._format_version = record.format_version
        if any(isinstance(event.change, events.ModelChanged) for event in record.events):
            self._model_step = record.step
        for event in record.events:
            self._apply_event(event)
        if not all(isinstance(event.change, events.ProfileEdited) for event in record.events):
            self.quotas, self._rotation_groups = self._compute_quotas()

    def check_step(self, record: StepRecord, entries: Entries) -> list[Violation]:
        if self._format_version < 6 <= record.format_version:
            # The previous entries lack the column awaits_first_visit.
            for member in self._members.values():
                member.has_started = member.has_entry
        self.skip_step(record)
        groups = self._rotation_groups if record.has_rotated_quotas else []
        self._rotated_quotas = rotate_quotas(self.quotas, groups, record.step)
        members = list(self._members.values())
        violations = list(self._check_periods(record, entries))
        periods = self._list_periods()
        min_counts, max_counts = self.compute_quota_bounds(record.step)
        columns = ["member_index", "reason", "node_index", "sample_start", "sample_count", "lag", "backlog"]
        for member in members:
            member.has_entry = member.is_enrolled
            if not member.is_enrolled:
                member.backlog, member.has_started = 0, False
        rows = entries[[*columns, "awaits_first_visit"]].tolist()
        for index, reason, node_index, start, count, lag, backlog, awaits_first_visit in rows:
            member = members[index]
            found = list(self._check_reason(record.step, index, member, Reason(reason), count))
            if lag:
                found.append((ScheduleRule.FRESHNESS, f"has {lag=}"))
            catch_up_count = member.backlog - backlog
            if record.format_version >= 6:
                quota = int(min_counts[index])
                if reason in _MISSED_REASONS_FROM_VERSION_6:
                    # The visit failed, so its part of the backlog remains there.
                    catch_up_count = int(np.clip(count - quota, 0, min(member.backlog, math.ceil(quota / 4))))
                found += _check_backlog(member, Reason(reason), count, backlog, awaits_first_visit, quota)
            else:
                bounds = (min_counts[index], max_counts[index]) if record.format_version == 5 else (0, 0)
                found += _check_earlier_backlog(member, Reason(reason), count, backlog, *bounds)
            if count:
                found += self._check_cursor(member, node_index, start, count)
                count -= catch_up_count
                _, node = self._nodes[node_index]
                # A visit reads a small node at most once for each step of the period.
                available_count = node.is_usable * node.sample_count * member.period
                low, high = min(min_counts[index], available_count), min(max_counts[index], available_count)
                if not low <= count <= high:
                    text = f"has sample_count={count} beside {catch_up_count=}; expected {low} to {high}"
                    found.append((ScheduleRule.QUOTA, text))
                elif count < available_count:
                    min_counts[index] = max_counts[index] = count
            violations += [(rule, f"{_describe_entry(record, member)} {text}") for rule, text in found]
        if record.staleness:
            violations.append((ScheduleRule.FRESHNESS, f"step={record.step} has {record.staleness=}"))
        # The bounds remain for the members without a complete path, whose step quota no entry shows.
        is_overfilled = min_counts.sum() > record.batch_size
        is_underfilled = max_counts.sum() < record.batch_size
        # The members that could fill the batch can all leave in the middle of another member's period.
        can_fill = (self._rotated_quotas[periods == 1] > 1).any() or not (record.step % periods).any()
        has_wrong_sum = record.format_version < 6 and (is_overfilled or (can_fill and is_underfilled))
        if record.batch_size != self.quotas.sum() or has_wrong_sum:
            message = (
                f"step={record.step} has batch_size={record.batch_size}; the quotas sum to "
                f"{self.quotas.sum()}, and the step quotas to {min_counts.sum()} to {max_counts.sum()}"
            )
            violations.append((ScheduleRule.QUOTA, message))
        return violations

    def compute_quota_bounds(self, step: int) -> tuple[Integers, Integers]:
        """Return the bounds on the step quotas. step must be the one that check_step received last."""
        periods = self._list_periods()
        if self._format_version < 6:
            return compute_step_quota_bounds(self._rotated_quotas, periods, step)
        counts = np.where(step % periods, 0, self._rotated_quotas * periods)
        return counts, counts.copy()

    def _list_periods(self) -> Integers:
        return np.array([member.period for member in self._members.values()], np.int64)

    def _check_periods(self, record: StepRecord, entries: Entries) -> Iterator[Violation]:
        """A period may start only where the previous one ends, and at a multiple of its own length."""
        exponents = dict(entries[["member_index", "period_exponent"]].tolist())
        # Only the steps of a model change withhold every member.
        ends_all_periods = set(entries["reason"].tolist()) <= _WITHHOLDING_REASONS
        for index, member in enumerate(self._members.values()):
            previous_period = 1 if ends_all_periods else member.period
            period = member.period = 2 ** exponents.get(index, 0)
            if record.step % previous_period:
                is_legal = period == previous_period or index not in exponents
            else:
                share = self._policy.max_period_share
                is_small = (period - 1) * self.quotas[index] <= share * self.quotas.sum()
                model_step_count = record.step - self._model_step
                early_limit: float = 4 if model_step_count < 32 else model_step_count
                if record.format_version < 5:
                    early_limit = max(1, share * record.step)
                is_short = period <= min(self._policy.max_period, early_limit)
                is_legal = record.step % period == 0 and is_small and is_short
            if not is_legal:
                yield (
                    ScheduleRule.PERIOD,
                    f"{_describe_entry(record, member)} has {period=} after {previous_period=}, "
                    f"with max_period={self._policy.max_period} and "
                    f"max_period_share={self._policy.max_period_share}",
                )

    def _check_reason(
        self, step: int, index: int, member: _Member, reason: Reason, sample_count: int
    ) -> Iterator[Violation]:
        if sample_count and reason in _REASONS_WITHOUT_VISIT:
            yield ScheduleRule.REASON, f"has a path and reason={reason.name.lower()}"
        if reason in _WITHHOLDING_REASONS:
            return
        if DenyAll() in member.rules:
            expected = Reason.DENY_ALL
        elif not self.quotas[index]:
            expected = Reason.NO_DATA
        elif step % member.period:
            expected = Reason.NOT_DUE
        elif not self._is_profile_due(step, index, member):
            expected = Reason.PROFILE_COST
        else:
            expected = Reason.NONE
        if expected != (reason if reason in _SCHEDULED_REASONS else Reason.NONE):
            yield (
                ScheduleRule.REASON,
                f"has reason={reason.name.lower()} at period={member.period}; "
                f"expected {expected.name.lower() if expected else 'a visit'}",
            )

    def _check_cursor(self, member: _Member, node_index: int, start: int, count: int) -> Iterator[Violation]:
        """An overlap repeats an update, and a gap shows a cursor that an uncommitted visit advanced."""
        if self._nodes[node_index][0] is not member:
            yield ScheduleRule.CURSOR, f"uses another member's {node_index=}"
        if start != (cursor := self.cursors[node_index]):
            yield ScheduleRule.CURSOR, f"has sample_start={start}; the node's sample cursor is {cursor}"
        self.cursors[node_index] = start + count

    def _is_profile_due(self, step: int, index: int, member: _Member) -> bool:
        cycle_length = member.period * self._compute_profile_interval(member)
        due_offset = -index * member.period % cycle_length if self._format_version < 6 else 0
        return step % cycle_length == (due_offset // 256 * 256 if self._is_aligned else due_offset)

    def _compute_profile_interval(self, member: _Member) -> int:
        names = (rule.skill for rule in member.rules if isinstance(rule, SkillRule))
        sizes = (
            self._probe_sizes.get((member.member_id, each)) or self._probe_sizes[None, each] for each in names
        )
        budget_ratio = max(1, sum(max(64, size) for size in sizes) / self._policy.probe_sample_budget)
        return 1 << math.ceil(math.log2(budget_ratio**2))

    def _apply_event(self, event: events.Event) -> None:
        if isinstance(event.change, events.CooperativeCreated | events.ModelChanged):
            self._floor_sample_count = get_min_sample_count(event.change.manifest.model)
            self._is_language_model = adapts_language_model(event.change.manifest.model)
            self._sequence_length = event.change.manifest.model.sequence_length
        match event.change:
            case events.CooperativeCreated(policy=policy) | events.PolicyChanged(policy):
                self._policy = policy
            case events.PayRulesScheduled(rules=pay_rules, cleared_member_ids=cleared_ids):
                kept = self._latest_lengths.keys() - cleared_ids if isinstance(cleared_ids, tuple) else ()
                self._latest_lengths = {key: self._latest_lengths[key] for key in kept}
                self._latest_lengths |= pay_rules.mean_token_counts or {}
            case events.PayRulesAdopted():
                self._has_pay_rules, self._paid_lengths = True, self._latest_lengths
            case events.SkillRegistered(name, _, sample_count, owner_id, labels=labels):
                self._probe_sizes[owner_id, name] = 2 * sample_count if labels else sample_count
            case events.MemberAdmitted(member_id):
                self._members.setdefault(member_id, _Member(member_id)).is_enrolled = True
            case events.MemberRemoved(member_id):
                self._members[member_id].is_enrolled = False
            case events.SampleLimitChanged(member_id, limit):
                self._members[member_id].sample_limit = limit
            case events.ProfileEdited(member_id, _, rules):
                self._members[member_id].rules = rules
            case events.NodeEnrolled(member_id, node_id, certificate_serials):
                member = self._members[member_id]
                if node_id not in member.nodes:
                    member.nodes[node_id] = _Node(len(self._nodes))
                    self._nodes.append((member, member.nodes[node_id]))
                member.nodes[node_id].is_usable = bool(certificate_serials)
            case events.NodeDataChanged(member_id, node_id, sample_count, dataset_digest, source_digest):
                member = self._members[member_id]
                node, rows = member.nodes[node_id], dataset_digest.split(":")[-1]
                if self._has_pay_rules and dataset_digest != node.dataset_digest:
                    earlier = (
                        self._list_priorities(member, node, sample_count, rows)
                        if event.format_version > 3
                        else []
                    )
                    sources = filter(None, (each.source for each in member.nodes.values()))
                    earlier += (sequence for digest, sequence in sources if digest == source_digest)
                    node.digest_sequence, node.model_index = (
                        min([event.sequence, *earlier]),
                        self._model_index,
                    )
                node.sample_count, node.dataset_digest = sample_count, dataset_digest
                node.mean_token_count = event.change.mean_token_count
                sequence = event.sequence if self._has_pay_rules and event.format_version >= 6 else 0
                node.first_sequence = member.first_sequences.setdefault(rows, sequence)
                if source_digest:
                    holders = (each for each in member.nodes.values() if _get_source(each) == source_digest)
                    sequences = (each.first_source_sequence for each in holders)
                    node.first_source_sequence = min(sequences, default=sequence)
                    node.source = source_digest, node.digest_sequence
                if sample_count:
                    node.reports[rows] = sample_count, node.digest_sequence, node.model_index
            case events.ModelChanged():
                self._model_index += 1

    def _list_priorities(self, member: _Member, node: _Node, sample_count: int, rows: str) -> list[int]:
        """Return the earlier sequences to which node is entitled when it replaces its dataset with rows."""

        def list_holders(digest: str) -> list[_Node]:
            nodes = (each for _, each in self._nodes if each.dataset_digest.split(":")[-1] == digest)
            return sorted(
                (each for each in nodes if each.sample_count), key=lambda each: each.digest_sequence
            )

        priorities = [each.reports[rows][1] for each in member.nodes.values() if rows in each.reports]
        if node.sample_count:
            first, *copies = list_holders(node.dataset_digest.split(":")[-1])
            for copy in (each for each in copies if not _is_disputed(each, first)):
                copy.original = first.index, node.model_index
        if sample_count and node.original and node.original[1] == self._model_index:
            node.original = None
        own_indexes = {each.index for each in member.nodes.values()}
        for holder in list_holders(rows) if node.dataset_digest else ():
            if holder.original and holder.original[0] in own_indexes and holder.index not in own_indexes:
                priorities.append(holder.digest_sequence - 1)
        equal_reports = [report for report in node.reports.values() if report[0] == sample_count]
        if not node.source and self._model_index not in (report[2] for report in equal_reports):
            priorities += (report[1] for report in equal_reports)
        return priorities

    def _compute_quotas(self) -> tuple[Integers, list[Integers]]:
        sizes = dict.fromkeys(self._members, 0)
        holders: dict[str, _Node] = {}
        for member, node in sorted(self._nodes, key=lambda pair: pair[1].digest_sequence):
            if not (member.is_enrolled and node.is_usable):
                continue
            parts = set(node.dataset_digest.split(":"))
            earlier_nodes = (holders.setdefault(part, node) for part in parts)
            originals = [each for each in earlier_nodes if each is not node and not _is_disputed(node, each)]
            is_copy = self._has_pay_rules and bool(originals)
            sizes[member.member_id] += 0 if is_copy else node.sample_count
        for member_id, member in self._members.items():
            # A member that has only copies keeps the minimum quota.
            has_data = any(node.is_usable and node.sample_count for node in member.nodes.values())
            size = max(sizes[member_id], member.is_enrolled and has_data)
            sizes[member_id] = min(size, member.sample_limit or size)
        is_verified = np.array([member.sample_limit is not None for member in self._members.values()], bool)
        return compute_quotas(
            np.fromiter(sizes.values(), np.int64),
            is_verified,
            self._policy,
            self._has_pay_rules,
            self._floor_sample_count,
            self._is_language_model,
            self._list_length_ratios(),
        )

    def _list_length_ratios(self) -> list[Fraction]:
        lengths = dict.fromkeys(self._members, 0)
        for member_id, member in self._members.items():
            nodes = [node for node in member.nodes.values() if node.is_usable and node.mean_token_count]
            if member.is_enrolled and (sample_count := sum(node.sample_count for node in nodes)):
                token_count = sum(node.sample_count * node.mean_token_count for node in nodes)
                lengths[member_id] = min(token_count // sample_count, 2 * self._sequence_length)
        if not (ranking := sorted(filter(None, lengths.values()))):
            return []
        for member_id, member in self._members.items():
            if member_id in self._paid_lengths:
                lengths[member_id] = 0
            elif member.sample_limit is not None:
                lengths[member_id] = min(lengths[member_id], self._latest_lengths.get(member_id, 0))
        return [Fraction(length, ranking[(len(ranking) - 1) // 2]) for length in lengths.values()]


def _get_source(node: _Node) -> str:
    return node.source[0] if node.source else ""


def _is_disputed(node: _Node, holder: _Node) -> bool:
    """Return whether holder precedes node only by its own claim that its files are unchanged."""
    if node.first_sequence == holder.first_sequence or (node.original and node.original[0] == holder.index):
        return False
    sequences = [holder.first_sequence]
    if _get_source(node) == _get_source(holder) != "":
        sequences.append(holder.first_source_sequence)
    return min(sequences) > node.digest_sequence


def replay_schedule(records: Iterable[StepRecord], preloaded_step_count: int = 0) -> Iterator[Violation]:
    """Check every step after the preloaded ones. records starts with the genesis."""
    schedule = ReferenceSchedule()
    for record in records:
        if record.step == GENESIS_STEP or record.step < preloaded_step_count - 1:
            schedule.skip_step(record)
            continue
        violations = schedule.check_step(record, decode_entries(record.entries))
        # All preloaded steps visit the same nodes, so the last one only supplies their cursors.
        if record.step >= preloaded_step_count:
            yield from violations


def _check_backlog(
    member: _Member, reason: Reason, sample_count: int, backlog: int, awaits_first_visit: int, quota: int
) -> Iterator[Violation]:
    """quota is the member's step quota. backlog and awaits_first_visit become the member's."""
    low = high = previous = member.backlog
    has_started = member.has_started or sample_count > 0
    if reason in _WITHHOLDING_REASONS:
        low, high, has_started = 0, 0, False
    elif reason in _MISSED_REASONS_FROM_VERSION_6 and has_started:
        low = high = max(previous, min(previous + quota, quota * max(1, 64 // member.period), 65535))
    elif sample_count:
        low = max(0, previous - math.ceil(quota / 4))
    member.backlog, member.has_started = backlog, not awaits_first_visit
    if not low <= backlog <= high:
        yield ScheduleRule.QUOTA, f"has {backlog=} after {previous}; expected {low} to {high}"
    if member.has_started != has_started:
        yield ScheduleRule.QUOTA, f"has {awaits_first_visit=}; expected {int(not has_started)}"


def _check_earlier_backlog(
    member: _Member, reason: Reason, sample_count: int, backlog: int, min_quota: int, max_quota: int
) -> Iterator[Violation]:
    """The member's step quota lies between min_quota and max_quota. backlog becomes the member's."""
    previous, member.backlog = member.backlog, backlog
    low = high = 0 if reason in _WITHHOLDING_REASONS else previous
    if sample_count:
        low -= math.ceil(max_quota / 4)
    elif reason in _MISSED_REASONS and member.has_started:
        low, high = (
            max(previous, min(previous + quota, quota * max(1, 64 // member.period), 65535))
            for quota in (min_quota, max_quota)
        )
    member.has_started = backlog > 0 or reason not in {
        *_MISSED_REASONS,
        *_WITHHOLDING_REASONS,
        Reason.NO_DATA,
    }
    if not low <= backlog <= high:
        yield ScheduleRule.QUOTA, f"has {backlog=} after {previous}; expected {max(0, low)} to {high}"


def _describe_entry(record: StepRecord, member: _Member) -> str:
    return f"the entry of member_id={member.member_id} in step={record.step}"

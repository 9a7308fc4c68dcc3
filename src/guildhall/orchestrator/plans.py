"""Builds the messages with which workers run a step. No I/O."""

import itertools
import random
from collections import Counter
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.entries import Reason
from guildhall.accounting.pay.discounts import compute_discounts, compute_norm_discounts
from guildhall.accounting.steps.schedule import MAX_STEP_QUOTA, Integers
from guildhall.accounting.steps.validation_draw import create_draw
from guildhall.codecs.visits import prefers_local_visits
from guildhall.learning.update import get_learning_rate
from guildhall.orchestrator.assignment import Shards
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.noise_plans import plan_noise
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.step import Plan, PlannerState, scale_by_length
from guildhall.orchestrator.visit_limits import compute_size_limits
from guildhall.scheduling.deadlines import compute_grace_fraction
from guildhall.scheduling.planning import plan_step
from guildhall.wire.step_messages import AssignMembers, MemberState, StartStep, StepKey

# A local visit saves a round trip but moves more bytes. With a large trunk or in float32, it is used from
# this round trip on, if that is also this fraction of a step.
MIN_LOCAL_SECONDS = 0.025
MIN_LOCAL_STEP_FRACTION = 0.2
# The fields of Plan of which StartStep has a part.
_MEMBER_FIELDS = (
    "reasons",
    "quotas",
    "discounts",
    "period_exponents",
    "local_flags",
    "visit_seconds",
    "round_trip_seconds",
    "visit_sizes",
)


class Planner:
    """Plans the consecutive steps of one epoch. period_exponents are those of the last committed step."""

    def __init__(
        self, membership: Membership, period_exponents: bytes, draw_generator: random.Random
    ) -> None:
        self._membership = membership
        self._estimate = membership.pool.durations
        self._period_exponents = period_exponents
        self._draw_generator = draw_generator
        # By step in flight: the most that it can take from each member's backlog.
        self._backlog_claims: dict[int, Integers] = {}

    def build_plan(
        self,
        step: int,
        committed_version: int,
        reduced: tuple[int, PlannerState],
        now: float,
        head_factors: tuple[float, ...] = (),
    ) -> Plan:
        """reduced is the latest model version whose entries are known, with its state."""
        control = self._membership.control
        table = self._membership.table
        allocation = table.allocation
        indexes = allocation.member_indexes
        estimate = self._estimate
        estimate.add_members(len(control.members))
        reduced_version, reduced_state = reduced

        member_count = len(control.members)
        discounts = np.zeros(member_count, np.int64)
        inputs = control.pay_rules, allocation, reduced_state.checkpoint.standings, step - reduced_version
        discounts[indexes] = compute_discounts(*inputs)
        limits, can_contribute = compute_size_limits(self._membership), self._membership.can_contribute
        exponents = np.frombuffer(self._period_exponents.ljust(member_count, b"\0"), np.uint8)
        claims = {key: value for key, value in self._backlog_claims.items() if key >= reduced_version}
        backlogs = reduced_state.get_backlogs(member_count) * can_contribute
        for counts in claims.values():
            backlogs[: len(counts)] -= counts
        periods, quotas, catch_up_counts, reasons, has_rotated_quotas = plan_step(
            step, control, table, 1 << exponents.astype(np.int64), backlogs, limits, estimate, now
        )
        self._period_exponents = np.log2(periods).astype(np.uint8).tobytes()
        # A step clears the backlog of a member that it withholds or lacks.
        self._backlog_claims = claims | {step: np.where(can_contribute, catch_up_counts, MAX_STEP_QUOTA)}
        reasons = self._membership.pool.loss_bisection.override_reasons(step, reasons)
        is_visited = np.frombuffer(reasons, np.uint8) == Reason.NONE
        estimate.record_plan(is_visited, now)
        nodes = self._membership.nodes
        noise = plan_noise(nodes, is_visited & (quotas > 0))
        min_local_seconds = max(MIN_LOCAL_SECONDS, MIN_LOCAL_STEP_FRACTION * estimate.step_seconds)
        is_local = (estimate.round_trip_seconds >= min_local_seconds) | (periods > 1)
        is_local |= prefers_local_visits(control.manifest.parameter_shapes, control.policy.visit_codec)
        norm_discounts = np.zeros_like(discounts)
        if noise.session_key:
            is_local |= nodes.has_share_node
        if noise.session_key or control.manifest.model.has_task_heads:
            norm_discounts[indexes] = compute_norm_discounts(*inputs)
        batch_size = int(table.quotas.sum())
        mean_quota = batch_size / max(1, int(np.count_nonzero(table.quotas)))
        message = StartStep(
            key=StepKey(self._membership.epoch, step),
            control_sequence=control.sequence,
            committed_version=committed_version,
            learning_rate=get_learning_rate(control.policy, step),
            validation_draw=create_draw(control, self._draw_generator, estimate.step_seconds, mean_quota),
            batch_size=batch_size,
            typical_visit_seconds=estimate.typical_visit_seconds,
            noisy_member_count=noise.noisy_member_count,
            protected_member_count=noise.protected_member_count,
            session_key=noise.session_key,
            has_custodian=nodes.session_key is not None,
            typical_visit_size=estimate.typical_visit_size,
            scores_first=step < self._membership.pool.scores_first_end_step,
            has_rotated_quotas=has_rotated_quotas,
            head_factors=head_factors,
            grace_fraction=compute_grace_fraction(int(is_visited.sum())),
            silence_seconds=estimate.silence_seconds,
            silence_fraction=estimate.silence_fraction,
        )
        probe_counts = table.probe_counts * nodes.has_share_node
        return Plan(
            message,
            allocation=allocation,
            reasons=reasons,
            quotas=quotas,
            catch_up_counts=catch_up_counts,
            discounts=discounts,
            norm_discounts=norm_discounts,
            period_exponents=self._period_exponents,
            local_flags=is_local,
            visit_seconds=estimate.estimate_visit_seconds(periods),
            round_trip_seconds=estimate.estimate_round_trip_seconds(),
            probe_counts=probe_counts,
            relative_lengths=table.relative_lengths,
            visit_sizes=(scale_by_length(quotas, table.relative_lengths) + probe_counts)
            * is_visited
            // periods,
        )


def divide_plan(plan: Plan, membership: Membership, late_steps: dict[int, int]) -> Iterator[Send]:
    """Return each worker's part. late_steps has, by member index, the step in which a member was late."""
    table, shards = membership.table, membership.shards
    late_parts: dict[str, dict[int, int]] = {}
    for index, step in late_steps.items():
        for name in membership.routes.get(table.members[index].member_id, ()):
            late_parts.setdefault(name, {})[index] = step
    columns = {name: np.asarray(memoryview(getattr(plan, name))) for name in _MEMBER_FIELDS}
    if plan.norm_discounts.any():
        columns["norm_discounts"] = plan.norm_discounts

    def count_skills(names: tuple[str, ...]) -> Counter[str]:
        indexes = itertools.filterfalse(
            plan.reasons.__getitem__, itertools.chain(*map(shards.__getitem__, names))
        )
        return Counter(itertools.chain.from_iterable(map(table.skill_names.__getitem__, indexes)))

    host_counts = {host.worker_names[0]: count_skills(host.worker_names) for host in membership.hosts}
    totals = Counter[str]()
    for counts in host_counts.values():
        totals.update(counts)
    mean_quota = plan.message.batch_size / max(1, int(np.count_nonzero(columns["quotas"])))
    common_skills = tuple(
        name
        for name, count in sorted(totals.items())
        if (skill := membership.control.skills.get(name))
        and is_exchanged(count / len(host_counts), mean_quota, skill.sample_count)
    )
    for name, shard in shards.items():
        indexes = [*shard, *late_parts.get(name, ())]
        rows = np.array(indexes, np.intp)
        fields: dict[str, object] = {
            field: dict(zip(indexes, column[rows].tolist(), strict=True)) for field, column in columns.items()
        }
        if name in host_counts:
            fields |= {"host_skills": tuple(sorted(host_counts[name])), "common_skills": common_skills}
        yield Send((name,), replace(plan.message, late_steps=late_parts.get(name, {}), **fields))


def is_exchanged(holders_per_host: float, mean_quota: float, probe_sample_count: int) -> bool:
    """A host waits for another's probe only if that costs more than its holders' visits."""
    return holders_per_host >= 1 and holders_per_host * mean_quota < probe_sample_count


def build_assignments(
    membership: Membership, previous_shards: Shards, step: int, parent: PlannerState
) -> Iterator[Send]:
    """Return the messages for the workers whose members differ from those in previous_shards."""
    cursors = dict(enumerate(parent.checkpoint.cursors.tolist()))
    visits = parent.entries[parent.entries["sample_count"] > 0]
    node_indexes = dict(zip(visits["member_index"].tolist(), visits["node_index"].tolist(), strict=True))

    def build_state(index: int) -> MemberState:
        member = membership.table.members[index]
        member_cursors = {node.index: cursors.get(node.index, 0) for node in member.nodes.values()}
        skill_totals = parent.skill_totals.get(index, {})
        return MemberState(member.member_id, member_cursors, skill_totals, node_indexes.get(index))

    for name, shard in membership.shards.items():
        if shard != previous_shards.get(name):
            yield Send((name,), AssignMembers(step, tuple(map(build_state, shard))))

"""Builds the messages with which workers run a step. No I/O."""

import random
from collections.abc import Iterator

import numpy as np

from guildhall.accounting.discounts import compute_discounts
from guildhall.accounting.validation_draw import create_draw
from guildhall.formats.wire.step_messages import AssignMembers, MemberState, StartStep, StepKey
from guildhall.learning.update import get_learning_rate
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.sends import Send
from guildhall.orchestrator.step import PlannerState


def build_plan(
    membership: Membership,
    step: int,
    *,
    committed_version: int,
    reduced: tuple[int, PlannerState],
    step_seconds: float | None,
    draw_generator: random.Random,
) -> StartStep:
    """reduced is the latest model version whose entries are known, with its state."""
    control = membership.control
    allocation = membership.allocation
    reduced_version, reduced_state = reduced
    quotas, discounts = np.zeros((2, len(control.members)), np.int64)
    quotas[allocation.member_indexes] = list(allocation.quotas.values())
    discounts[allocation.member_indexes] = compute_discounts(
        control.pay_rules, allocation, reduced_state.checkpoint.standings, step - reduced_version
    )
    delay_budget = membership.pool.delay_budget
    lag_plan = membership.pool.lag_planner.plan_lags(
        step, quotas, control.policy, step_seconds, delay_budget.list_erratic_members()
    )
    return StartStep(
        key=StepKey(membership.epoch, step),
        control_sequence=control.sequence,
        committed_version=committed_version,
        learning_rate=get_learning_rate(control.policy, step),
        validation_draw=create_draw(control, draw_generator),
        quotas=tuple(quotas.tolist()),
        discounts=tuple(discounts.tolist()),
        lags=lag_plan.lags,
        spare_stale_share=lag_plan.spare_stale_share,
        early_visit_counts=lag_plan.early_visit_counts,
        typical_visit_seconds=delay_budget.typical_visit_seconds,
        suspended_indexes=delay_budget.list_suspended_members(),
    )


def build_assignments(membership: Membership, step: int, parent: PlannerState) -> Iterator[Send]:
    cursors = dict(enumerate(parent.checkpoint.cursors.tolist()))

    def build_state(member_id: str) -> MemberState:
        member = membership.control.members[member_id]
        member_cursors = {node.index: cursors.get(node.index, 0) for node in member.nodes.values()}
        return MemberState(member_id, member_cursors, parent.skill_totals.get(member.index, {}))

    for host in membership.hosts:
        host_member_ids = tuple(
            member_id for name in host.worker_names for member_id in membership.shards[name]
        )
        for index, name in enumerate(host.worker_names):
            states = tuple(map(build_state, membership.shards[name]))
            yield Send((name,), AssignMembers(step, states, () if index else host_member_ids))

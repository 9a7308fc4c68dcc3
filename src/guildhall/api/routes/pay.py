"""Pay rules, and the members' standings under them."""

import asyncio
from datetime import UTC, datetime

from msgspec.structs import replace

from guildhall.accounting.pay_rules import PayRules
from guildhall.api.access import READERS
from guildhall.api.context import RequestContext
from guildhall.api.explanations import explain_earnings
from guildhall.api.operations import OperationGroup
from guildhall.api.routes.credit import get_entries
from guildhall.api.standings import describe_standings
from guildhall.ledger.pay_schedule import schedule_next_pay_rules
from guildhall.ledger.training_state import load_planner_state
from guildhall.pay_schemas import Explanation, PayRulesInfo, Standing

group = OperationGroup("pay")

EXPLAINED_STEP_COUNT = 1000


@group.add_operation("GET", "/v1/pay-rules", READERS)
async def get_pay_rules(context: RequestContext) -> PayRulesInfo:
    """Return the pay rules in force, and any that are scheduled."""
    control = context.view.control
    schedule = control.scheduled_pay_rules
    return PayRulesInfo(
        current=control.pay_rules,
        scheduled=schedule.rules if schedule else None,
        first_scheduled_month=schedule.first_month if schedule else None,
    )


@group.add_operation("PUT", "/v1/pay-rules", ("operator",))
async def schedule_pay_rules(context: RequestContext, body: PayRules) -> PayRulesInfo:
    """Adopt pay rules when the next month opens, instead of any scheduled for that month."""
    await schedule_next_pay_rules(context.ledger.metadata, body, context.append_change)
    await context.refresh_view()
    return await get_pay_rules(context)


@group.add_operation("GET", "/v1/standings", READERS, is_bulk=True)
async def list_standings(context: RequestContext) -> list[Standing]:
    """Report each enrolled member's quota, discount and duplicate samples. A member receives only its own."""
    view = context.view
    checkpoint = await load_planner_state(context.ledger.replicas, view.head)
    standings = await asyncio.to_thread(describe_standings, view.control, checkpoint.standings)
    if (member_id := context.caller.member_id) is None:
        return standings
    return [replace(each, copied_member_id=None) for each in standings if each.member_id == member_id]


@group.add_operation("GET", "/v1/members/{member_id}/explanation", READERS, is_bulk=True)
async def get_explanation(context: RequestContext, member_id: str) -> Explanation:
    """Explain why the member is not earning, from its nodes, its discount and the last 1,000 steps."""
    view = context.view
    member = view.control.get_member(member_id)
    start_step = max(0, view.head.model_version - EXPLAINED_STEP_COUNT)
    page = await get_entries(context, member_id, start_step, EXPLAINED_STEP_COUNT)
    standing = next((each for each in await list_standings(context) if each.member_id == member_id), None)
    pause_reason = view.control.pause_reason or view.leader_status.pause_reason
    return explain_earnings(member, page.entries, standing, pause_reason, datetime.now(UTC))

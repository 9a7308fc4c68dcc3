"""Pay rules, and the members' standings under them."""

import asyncio
from datetime import UTC, datetime
from typing import Any

from msgspec.structs import replace

from guildhall.accounting.control.months import Month, get_started_month
from guildhall.accounting.control.pay_rules import MEMBER_TABLE_NAMES, PayRules, create_patch
from guildhall.api.access import PROFILE_READERS, READERS, can_access_member
from guildhall.api.context import RequestContext
from guildhall.api.explanations import explain_earnings
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.api.routes.credit import get_entries
from guildhall.api.setting_versions import compute_setting_version, require_base_version
from guildhall.api.standings import describe_standings
from guildhall.api.visibility import (
    INSPECTORS,
    MEMBER_STANDING_FIELDS,
    TREASURER_STANDING_FIELDS,
    select_fields,
)
from guildhall.errors import ConflictError, ExpiredError, InvalidInputError, UnavailableError
from guildhall.ledger.months.pay_schedule import schedule_next_pay_rules
from guildhall.ledger.training.training_state import load_planner_state
from guildhall.schemas.pay_schemas import Breakdown, Explanation, PayRulesInfo, Standing

group = OperationGroup("pay")

EXPLAINED_STEP_COUNT = 1000
# This holds a length and a task for every member.
MAX_RULES_BODY_BYTES = 2 << 20


@group.add_operation("GET", "/v1/pay-rules", READERS)
async def get_pay_rules(context: RequestContext) -> PayRulesInfo:
    """Return the pay rules in force, and any that are scheduled. A member sees only its own verified data."""
    control = context.view.control
    schedule = control.scheduled_pay_rules
    return PayRulesInfo(
        current=_select_visible_rules(context, control.pay_rules),
        scheduled=_select_visible_rules(context, schedule.rules) if schedule else None,
        first_scheduled_month=schedule.first_month if schedule else None,
        version=compute_setting_version(control.latest_pay_rules),
    )


@group.add_operation("PUT", "/v1/pay-rules", ("operator",), max_body_bytes=MAX_RULES_BODY_BYTES)
async def schedule_pay_rules(
    context: RequestContext, body: PayRules, base_version: str | None = None
) -> PayRulesInfo:
    """Adopt pay rules when the next month opens, instead of any scheduled for that month.

    A change gets 409 if base_version is given and is not the version of the pay rules.
    The body has the lengths and tasks of all members. One request changes those of at most 64 members, or of
    about 300 whose IDs are short.
    """
    if context.guard.is_repeated:
        return await get_pay_rules(context)
    control = context.view.control
    # An unchanged entry may name a task that a model change has removed.
    patch, _ = create_patch(control.latest_pay_rules, body)
    patch.validate_verified_data(control.manifest.model, control.members)
    if body != control.latest_pay_rules:
        require_base_version(control.latest_pay_rules, base_version)
    await schedule_next_pay_rules(context.ledger.metadata, body, context.append_change)
    await context.refresh_view()
    return await get_pay_rules(context)


@group.add_operation("GET", "/v1/standings", READERS)
async def list_standings(context: RequestContext) -> list[Standing]:
    """Report each enrolled member's quota, discount and duplicate samples. A member receives only its own."""
    return await _read_standings(context, context.caller.member_id)


@group.add_operation("GET", "/v1/members/{member_id}/explanation", READERS)
async def get_explanation(context: RequestContext, member_id: str) -> Explanation:
    """Explain why the member is not earning, from its nodes, its discount and the last 1,000 steps."""
    view = context.view
    member = view.control.get_member(member_id)
    start_step = max(0, view.head.model_version - EXPLAINED_STEP_COUNT)
    page = await get_entries(context, member_id, start_step, EXPLAINED_STEP_COUNT)
    standing = next(iter(await _read_standings(context, member_id)), None)
    pause_reason = view.control.pause_reason or context.services.monitor.get_pause_reason(view)
    has_task_heads = view.control.manifest.model.has_task_heads
    return explain_earnings(member, page.entries, standing, pause_reason, datetime.now(UTC), has_task_heads)


@group.add_operation("GET", "/v1/months/{month}/breakdowns/{member_id}", READERS)
async def get_breakdown(
    context: RequestContext,
    month: str,
    member_id: str,
    revenue_cents: int | None = None,
    end_step: UrlNumber | None = None,
) -> Breakdown:
    """Explain the member's amount in money. An open month covers the steps committed so far.

    revenue_cents defaults to that of the month's settlement, or else of the latest settled month.
    For a settled month, another revenue gets 409. With end_step, such as that of a preview, an open month
    covers only the steps below it.
    """
    view = context.view
    started_month, member = get_started_month(view.months, month), view.control.get_member(member_id)
    if end_step is not None and started_month.end_step is None:
        if not started_month.start_step <= end_step <= view.head.model_version:
            raise InvalidInputError(
                f"{end_step=} must be from {started_month.start_step} to {view.head.model_version}"
            )
        started_month = replace(started_month, end_step=end_step)
    revenue_cents = await _resolve_revenue(context, started_month, revenue_cents)
    return await context.services.breakdowns.create_breakdown(
        view, started_month, member, revenue_cents, names_subjects=context.caller.role in PROFILE_READERS
    )


async def _read_standings(context: RequestContext, member_id: str | None) -> list[Standing]:
    view = context.view
    try:
        checkpoint = await load_planner_state(context.ledger.replicas, view.head)
    except ExpiredError as error:
        raise UnavailableError(
            f"model_version={view.head.model_version} expired while this request was delayed"
        ) from error
    standings = await asyncio.to_thread(
        describe_standings, view.control, checkpoint.standings, view.head.model_version, member_id
    )
    if context.caller.role in INSPECTORS:
        return standings
    field_names = MEMBER_STANDING_FIELDS if context.caller.role == "member" else TREASURER_STANDING_FIELDS
    return [select_fields(each, field_names) for each in standings]


def _select_visible_rules(context: RequestContext, rules: PayRules | None) -> PayRules | None:
    tables = {name: getattr(rules, name, None) for name in MEMBER_TABLE_NAMES}
    visible_tables: dict[str, Any] = {
        name: {key: value for key, value in table.items() if can_access_member(context.caller, key)}
        for name, table in tables.items()
        if table
    }
    return rules and replace(rules, **visible_tables)


async def _resolve_revenue(context: RequestContext, month: Month, revenue_cents: int | None) -> int:
    if revenue_cents is not None and not month.is_settled:
        return revenue_cents
    settled_months = (
        [month] if month.is_settled else [each for each in context.view.months if each.is_settled]
    )
    if not settled_months:
        raise InvalidInputError(f"no month is settled yet, so month={month.month} needs an expected revenue")
    settled_cents = (await context.ledger.treasury.get_settlement(settled_months[-1].month)).revenue_cents
    if revenue_cents not in (None, settled_cents):
        raise ConflictError(
            f"month={month.month} is settled with revenue_cents={settled_cents}; received {revenue_cents=}"
        )
    return settled_cents

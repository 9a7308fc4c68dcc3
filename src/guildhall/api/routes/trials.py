"""Trials, which measure what draft rules would cost. A trial is no profile, and vetoes nothing."""

import secrets
import time
from collections.abc import Callable

from msgspec.structs import replace

from guildhall.accounting.control.state import validate_rules
from guildhall.accounting.profiles import Profile
from guildhall.api.access import PROFILE_READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.api.trial_reports import compute_forgone_cents, create_report
from guildhall.errors import InvalidInputError, NotFoundError
from guildhall.ledger.trials import Trial, change_trial, read_trial
from guildhall.schemas.trials import TrialReport, TrialRequest

group = OperationGroup("profiles")

MAX_TRIAL_SECONDS = 86_400


@group.add_operation("PUT", "/v1/members/{member_id}/trial", ("member",))
async def start_trial(context: RequestContext, member_id: str, body: TrialRequest) -> TrialReport:
    """Replace the member's trial, unless the same one is running. It ends by itself, within a day."""
    base_rules = context.view.control.get_enrolled_member(member_id).profile.rules
    if not body.rules:
        raise InvalidInputError("rules is empty; a trial needs at least one rule")
    validate_rules(context.view.control, member_id, body.rules)
    now = int(time.time())
    trial = Trial(
        secrets.token_hex(8),
        body.rules,
        body.update_count,
        now,
        now + MAX_TRIAL_SECONDS,
        base_rules=base_rules,
    )

    def replace_trial(stored: Trial | None) -> Trial | None:
        is_same = (
            stored and stored.is_running(now) and TrialRequest(stored.rules, stored.update_count) == body
        )
        return None if is_same or (stored and context.guard.is_repeated) else trial

    return await _change_trial(context, member_id, replace_trial)


@group.add_operation("GET", "/v1/members/{member_id}/trial", PROFILE_READERS)
async def get_trial(context: RequestContext, member_id: str, revenue_cents: int | None = None) -> TrialReport:
    """Report on the member's latest trial. revenue_cents defaults to that of the latest settled month."""
    view, treasury = context.view, context.ledger.treasury
    report = _create_report(context, member_id, await read_trial(context.store, member_id))
    if revenue_cents is None and (months := [each.month for each in view.months if each.is_settled]):
        revenue_cents = (await treasury.get_settlement(months[-1])).revenue_cents
    if revenue_cents is None:
        return report
    amount_cents = (await treasury.preview_settlement(view.open_month, revenue_cents)).amounts.get(
        member_id, 0
    )
    report = replace(report, revenue_cents=revenue_cents, amount_cents=amount_cents)
    if (fraction := report.forgone_pay_fraction) is None:
        return report
    cents = compute_forgone_cents(amount_cents, revenue_cents, fraction)
    fraction = cents / amount_cents if amount_cents else fraction
    return replace(report, forgone_cents=cents, forgone_pay_fraction=fraction)


@group.add_operation("DELETE", "/v1/members/{member_id}/trial", ("member",))
async def stop_trial(context: RequestContext, member_id: str) -> TrialReport:
    """Stop the member's trial, whose report remains. Idempotent."""

    def mark_stopped(stored: Trial | None) -> Trial | None:
        return replace(stored, is_stopped=True) if stored and stored.is_running(time.time()) else None

    return await _change_trial(context, member_id, mark_stopped)


async def _change_trial(
    context: RequestContext, member_id: str, change: Callable[[Trial | None], Trial | None]
) -> TrialReport:
    return _create_report(
        context, member_id, await change_trial(context.store, member_id, change, time.time())
    )


def _create_report(context: RequestContext, member_id: str, trial: Trial | None) -> TrialReport:
    member = context.view.control.get_member(member_id)
    if trial is None:
        raise NotFoundError(f"member_id={member_id!r} has no trial; start one with `guildhall trial start`")
    if trial.base_rules is not None:
        member = replace(member, profile=Profile(rules=trial.base_rules))
    return create_report(trial, context.view, member, time.time())

"""Schedules pay rules, and adopts them when their month has opened.

A month opens and its rules are adopted in separate transactions. Between the two, a new schedule must not
replace the one that is due.
"""

import contextlib
import functools
from collections.abc import Awaitable, Callable

from guildhall.accounting.control.events import Change, PayRulesAdopted, PayRulesScheduled
from guildhall.accounting.control.months import get_next_month
from guildhall.accounting.control.pay_rules import PayRules, create_patch
from guildhall.accounting.control.state import ControlState
from guildhall.errors import ConflictError
from guildhall.ledger.control.admission import Precondition
from guildhall.ledger.control.metadata import LedgerView, MetadataStore
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import RevisionCondition
from guildhall.ledger.keyspace.write_guard import StaleReadError


async def adopt_due_pay_rules(metadata: MetadataStore, view: LedgerView) -> bool:
    """Adopt the scheduled rules if their month has opened in view, and return whether it has."""
    schedule = view.control.scheduled_pay_rules
    if schedule is None or schedule.first_month > view.open_month:
        return False
    # A conflict means that another process was first.
    with contextlib.suppress(ConflictError):
        await metadata.append_change(PayRulesAdopted(schedule.first_month))
    return True


async def schedule_next_pay_rules(
    metadata: MetadataStore,
    rules: PayRules,
    append_change: Callable[[Change, Precondition, RevisionCondition], Awaitable[object]],
) -> None:
    """Schedule rules for the next month. append_change adds the caller's authorization."""
    while True:
        view = await metadata.read_view()
        if await adopt_due_pay_rules(metadata, view):
            continue
        change = PayRulesScheduled(rules, get_next_month(view.open_month))
        if rules.mean_token_counts or rules.member_tasks:
            patch, cleared_member_ids = create_patch(view.control.latest_pay_rules, rules)
            change = PayRulesScheduled(patch, change.first_month, cleared_member_ids)
        # Without it, a delayed append could change the rules of a month that has opened.
        is_same_calendar = RevisionCondition(keys.CALENDAR, view.calendar_revision)
        try:
            await append_change(
                change, functools.partial(_require_same_rules, view.control), is_same_calendar
            )
            return
        except ConflictError:
            continue
        except StaleReadError as error:
            if error.key != keys.CALENDAR:
                raise


def _require_same_rules(expected: ControlState, control: ControlState) -> None:
    if (control.pay_rules, control.scheduled_pay_rules) != (expected.pay_rules, expected.scheduled_pay_rules):
        raise ConflictError(f"the pay rules have changed since sequence={expected.sequence}")

"""PUT /pay-rules while a month ends."""

from types import SimpleNamespace
from unittest.mock import ANY

import pytest

from guildhall.accounting.control.events import PayRulesScheduled, TokenIssued
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.api.context import RequestContext
from guildhall.api.routes.pay import schedule_pay_rules
from guildhall.ledger.months.calendar import start_month_end
from guildhall.schemas.pay_schemas import PayRulesInfo
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

EARLIER_RULES, LATER_RULES = PayRules(max_rate_percent=150), PayRules(max_rate_percent=250)
EXPECTED_INFO = PayRulesInfo(
    current=EARLIER_RULES, scheduled=LATER_RULES, first_scheduled_month="2027-03", version=ANY
)


async def create_context():
    ledger, caller = MemoryLedger(), TokenIssued("a" * 64, "operator")
    for change in (caller, PayRulesScheduled(EARLIER_RULES, "2027-02")):
        await ledger.metadata.append_change(change)
    return RequestContext(SimpleNamespace(ledger=ledger), caller, await ledger.metadata.read_view())


@pytest.mark.parametrize("is_view_current", [False, True])
@run_async
async def test_rules_that_are_due_are_adopted_before_the_next_schedule(is_view_current):
    context = await create_context()
    await start_month_end(context.ledger.store, context.view.months)
    if is_view_current:
        await context.refresh_view()
    assert await schedule_pay_rules(context, LATER_RULES) == EXPECTED_INFO


@run_async
async def test_schedule_that_a_month_end_precedes_moves_to_the_next_month():
    context = await create_context()
    append_change = context.append_change

    async def append_after_month_end(*arguments):
        await context.ledger.treasury.end_month(FIRST_MONTH)
        return await append_change(*arguments)

    context.append_change = append_after_month_end
    assert await schedule_pay_rules(context, LATER_RULES) == EXPECTED_INFO

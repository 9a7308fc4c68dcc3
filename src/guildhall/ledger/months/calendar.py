"""Transactions that end a month while commits continue.

One compare-and-swap on the head would starve when commits arrive faster than a round trip. Instead, a first
transaction marks the calendar as ending, and a second records any head that was read together with that mark.
Whoever reads the mark completes the second before answering, so no reported step ever changes its month.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from guildhall.accounting.control.months import Month, get_next_month
from guildhall.accounting.pay.valuation import RULE_VERSION
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Put,
    TransactionResult,
    TransactionStore,
    ValueCondition,
)


def decode_calendar(result: TransactionResult) -> keys.Calendar:
    return msgspec.json.decode(keys.get_required(result, keys.CALENDAR).value, type=keys.Calendar)


async def replace_calendar(
    store: TransactionStore,
    previous: keys.Calendar,
    calendar: keys.Calendar,
    *writes: Put,
    conditions: Sequence[Condition] = (),
) -> None:
    """Store calendar and writes if previous is current and conditions hold.

    A calendar never returns to an earlier value.
    """
    await store.run_transaction(
        [ValueCondition(keys.CALENDAR, keys.encode_value(previous)), *conditions],
        [Put(keys.CALENDAR, keys.encode_value(calendar)), *writes],
    )


async def start_month_end(store: TransactionStore, months: tuple[Month, ...]) -> None:
    await replace_calendar(store, keys.Calendar(months), keys.Calendar(months, is_ending=True))


async def finish_month_end(store: TransactionStore, calendar: keys.Calendar, end_step: int) -> None:
    """End the last month at end_step, the model version that was read together with calendar."""
    *earlier, last = calendar.months
    months = (*earlier, replace(last, end_step=end_step), Month(get_next_month(last.month), end_step))
    rule_version = Put(keys.RULE_VERSIONS + last.month, keys.encode_number(RULE_VERSION))
    await replace_calendar(store, calendar, keys.Calendar(months), rule_version)

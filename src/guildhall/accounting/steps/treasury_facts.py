"""Whether a later state of a ledger still has the month ends, settlements and payouts of an earlier one."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from guildhall.accounting.control.months import Month, find_month
from guildhall.accounting.pay.settlement import Payout, Settlement


class TreasuryFacts(NamedTuple):
    """What a ledger has acknowledged outside of its hash chain."""

    months: Sequence[Month]
    # Each step below this one belongs to its month permanently.
    assigned_step_count: int
    # By month: the settlements, or their digests.
    settlements: Mapping[str, Settlement | str]
    # By payout_id.
    payouts: Mapping[str, Payout]


def describe_lost_facts(earlier: TreasuryFacts, later: TreasuryFacts) -> Iterator[str]:
    for month in earlier.months:
        if (later_month := find_month(later.months, month.month)) is None:
            yield f"month={month.month} no longer exists"
        elif month.end_step is not None and later_month.end_step != month.end_step:
            yield f"month={month.month} no longer ends at end_step={month.end_step}"
        elif month.end_step is None and _ends_before(later_month, earlier.assigned_step_count):
            yield (
                f"month={month.month} ends at end_step={later_month.end_step}, "
                f"but it already contained step={earlier.assigned_step_count - 1}"
            )
    for name, settlement in earlier.settlements.items():
        if later.settlements.get(name) != settlement:
            yield f"the earlier settlement of month={name} was lost or replaced"
    for payout_id, payout in earlier.payouts.items():
        if payout_id not in later.payouts or (payout.is_paid and later.payouts[payout_id] != payout):
            yield f"the earlier payout_id={payout_id} was lost or replaced"


def _ends_before(month: Month, step_count: int) -> bool:
    return month.end_step is not None and month.end_step < step_count

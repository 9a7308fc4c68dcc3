"""Checks of months, settlements and payouts, with amounts recomputed in rational arithmetic."""

import math
from collections import Counter
from collections.abc import Iterator
from datetime import UTC, datetime
from fractions import Fraction
from itertools import pairwise
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.control.events import PayRulesScheduled
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.pay.settlement import Settlement
from guildhall.schemas import PayoutReceipt, SettlementRequest
from guildhall.testing.checks.evidence import Check, Evidence, Observation, find_regressions
from guildhall.testing.checks.ledger import ExportedLedger
from guildhall.testing.checks.reference_weights import ReferenceStep, compute_reference_weights


def check_months_partition_the_steps(evidence: Evidence) -> Iterator[str]:
    months = evidence.ledger.months
    if months[0].start_step != 0 or months[-1].end_step is not None:
        yield f"months={months} do not cover every step"
    for month, successor in pairwise(months):
        if not month.start_step <= successor.start_step == month.end_step:
            yield f"{successor} does not start where {month} ends"
    ranges = {(month.month, month.start_step, month.end_step) for month in months}
    for frame in evidence.ledger.settlements:
        if (frame.settlement.month, frame.settlement.start_step, frame.settlement.end_step) not in ranges:
            yield f"the settlement of month={frame.settlement.month} covers other steps than its month"


def check_each_month_has_one_settlement(evidence: Evidence) -> Iterator[str]:
    """Every settlement in a response must be the one in the final ledger, with the revenue requested."""
    stored = [frame.settlement for frame in evidence.ledger.settlements]
    for month, count in Counter(settlement.month for settlement in stored).items():
        if count > 1:
            yield f"{month=} has {count} settlements"
    for operation, settlement in evidence.select_responses(Settlement, "settle", "settlement"):
        if settlement not in stored or settlement.month != operation.request.month:
            yield f"{operation} received a settlement of month={settlement.month} that the final ledger lacks"
    for operation, settlement in evidence.select_responses(Settlement, "settle"):
        if operation.decode_body(SettlementRequest).revenue_cents != settlement.revenue_cents:
            yield f"{operation} succeeded with another revenue than revenue_cents={settlement.revenue_cents}"


def check_amounts_follow_from_the_entries(evidence: Evidence) -> Iterator[str]:
    for settlement in (frame.settlement for frame in evidence.ledger.settlements):
        expected = _allocate_revenue(evidence.ledger, settlement)
        for member_id in expected.keys() | settlement.amounts.keys():
            if (cents := settlement.amounts.get(member_id, 0)) != expected[member_id]:
                yield f"month={settlement.month} pays {member_id=} {cents=}; expected {expected[member_id]}"
        if sum(settlement.amounts.values()) + settlement.unallocated_cents != settlement.revenue_cents:
            yield f"month={settlement.month} does not sum to revenue_cents={settlement.revenue_cents}"


def check_months_end_only_when_due(evidence: Evidence) -> Iterator[str]:
    """Neither a retried close nor a minority of skewed clocks may end a month."""
    skewed_counts = (
        sum(name.startswith("ledger-") for name in fault.targets)
        for fault in evidence.faults
        if "clock" in fault.kind
    )
    if not evidence.statuses or max(skewed_counts, default=0) > evidence.workload.service.replica_count // 2:
        return
    requested = {operation.request.month for operation in evidence.select_operations("settle")}
    calendar_month = f"{datetime.fromtimestamp(evidence.operations[-1].response_time, UTC):%Y-%m}"
    for month in evidence.ledger.months[:-1]:
        if (
            month.month >= max(calendar_month, evidence.statuses[0][1].open_month)
            and month.month not in requested
        ):
            yield f"month={month.month} ended before its calendar end without a request"


def check_closes_take_effect_in_real_time(evidence: Evidence) -> Iterator[str]:
    """A closed month is never reported as open, and includes every step reported while it was open."""
    months = {month.month: (index, month) for index, month in enumerate(evidence.ledger.months)}
    observations = []
    for operation, status in evidence.statuses:
        index, month = months.get(status.open_month, (len(months), None))
        observations.append(Observation(operation, index, index))
        if month is None or (month.end_step is not None and month.end_step < status.model_version):
            yield f"{operation} received {status}; the final ledger has {month}"
    for operation, settlement in evidence.select_responses(Settlement, "settle", "settlement"):
        if settlement.month in months:
            observations.append(Observation(operation, months[settlement.month][0] + 1, math.inf))
    yield from find_regressions(observations, "open_month_index")


def check_payouts_are_unique_and_exact(evidence: Evidence) -> Iterator[str]:
    stored = {}
    for frame in evidence.ledger.settlements:
        for payout in frame.payouts:
            key = frame.settlement.month, payout.member_id
            if key in stored or payout.amount_cents != frame.settlement.amounts.get(payout.member_id, 0):
                yield f"{payout} is a duplicate or differs from the settlement"
            stored[key] = payout.payout_id, payout.amount_cents
    for operation, receipt in evidence.select_responses(PayoutReceipt, "payout"):
        key = operation.request.month, operation.request.member_id
        if stored.get(key) != (receipt.payout_id, receipt.amount_cents):
            yield f"{operation} received {receipt}; the final ledger has {stored.get(key)}"


def check_open_months_refuse_payouts(evidence: Evidence) -> Iterator[str]:
    closes = evidence.select_operations("settle")
    for operation, _ in evidence.select_responses(PayoutReceipt, "payout"):
        times = (close.invocation_time for close in closes if close.request.month == operation.request.month)
        if operation.response_time < min(times, default=math.inf):
            yield f"{operation} succeeded before any close of month={operation.request.month} was invoked"


def check_payouts_come_from_accepted_requests(evidence: Evidence) -> Iterator[str]:
    """Covers the months that this run settled, because the history holds all of their payout requests."""
    months = {operation.request.month for operation in evidence.select_operations("settle")}
    accepted = {
        (operation.request.month, operation.request.member_id)
        for operation in evidence.select_operations("payout")
        if not operation.is_refusal
    }
    for frame in evidence.ledger.settlements:
        for payout in frame.payouts if frame.settlement.month in months else ():
            if (frame.settlement.month, payout.member_id) not in accepted:
                yield f"{payout} is in the ledger, but was refused or never requested"


def check_members_act_only_for_themselves(evidence: Evidence) -> Iterator[str]:
    for operation in evidence.select_operations("edit", "payout"):
        if operation.is_success and operation.request.client != operation.request.member_id:
            yield f"{operation} succeeded for member_id={operation.request.member_id}"


def _allocate_revenue(ledger: ExportedLedger, settlement: Settlement) -> Counter[str]:
    """Apply the largest remainder method to the month's weights. Ties favor the lower member_id."""
    months = [_list_steps(ledger, month) for month in ledger.months if month.month <= settlement.month]
    rules = ledger.pay_rules[settlement.end_step - 1] if settlement.end_step else None
    if settlement.rule_version >= 4:
        rules = _find_pay_rules(ledger, settlement.month)
    weights = compute_reference_weights(
        settlement,
        ledger.member_ids,
        months,
        _find_rule(ledger, settlement),
        rules.max_rate_percent if rules else None,
        rules,
    )
    weights = {member_id: weight for member_id, weight in weights.items() if weight}
    total_weight = sum(weights.values())
    shares = {
        member_id: Fraction(weight, total_weight) * settlement.revenue_cents
        for member_id, weight in weights.items()
    }
    amounts = Counter({member_id: math.floor(share) for member_id, share in shares.items()})
    ranking = sorted(shares, key=lambda member_id: (amounts[member_id] - shares[member_id], member_id))
    amounts.update(ranking[: settlement.revenue_cents - amounts.total()])
    return amounts


def _list_steps(ledger: ExportedLedger, month: Month) -> list[ReferenceStep]:
    records = ledger.steps[month.start_step : month.end_step]
    return [ReferenceStep(decode_entries(record.entries), record.batch_size) for record in records]


def _find_pay_rules(ledger: ExportedLedger, month: str) -> PayRules | None:
    """Return those in force by the calendar. A schedule that has cleared_member_ids extends the last one."""
    rules = None
    for _, change in ledger.select_changes(PayRulesScheduled):
        if change.first_month > month:
            break
        tables: dict[str, Any] = {}
        if rules and change.cleared_member_ids is not UNSET:
            for name in "mean_token_counts", "member_tasks":
                earlier = (getattr(rules, name) or {}).items()
                kept = {key: value for key, value in earlier if key not in change.cleared_member_ids}
                tables[name] = kept | (getattr(change.rules, name) or {})
        rules = replace(change.rules, **tables)
    return rules


def _find_rule(ledger: ExportedLedger, settlement: Settlement) -> str:
    """A later schedule for the same first month replaces an earlier one."""
    schedules = {change.first_month: change.rules for _, change in ledger.select_changes(PayRulesScheduled)}
    rules = (
        each.settlement_rule for first_month, each in schedules.items() if first_month <= settlement.month
    )
    return ["monthly", *(rule for rule in rules if isinstance(rule, str))][-1]


CHECKS: tuple[Check, ...] = (
    check_months_partition_the_steps,
    check_each_month_has_one_settlement,
    check_amounts_follow_from_the_entries,
    check_months_end_only_when_due,
    check_closes_take_effect_in_real_time,
    check_payouts_are_unique_and_exact,
    check_open_months_refuse_payouts,
    check_payouts_come_from_accepted_requests,
    check_members_act_only_for_themselves,
)

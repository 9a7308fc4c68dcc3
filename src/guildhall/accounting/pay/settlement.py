"""Division of a month's revenue among members, in exact integer arithmetic."""

from collections.abc import Mapping, Sequence
from fractions import Fraction

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from guildhall.accounting.control.adjustments import Adjustment, select_effective_adjustments
from guildhall.accounting.control.pay_rules import SettlementRule, VerifiedData
from guildhall.accounting.pay.month_totals import MonthTotals
from guildhall.accounting.pay.month_values import SINGLE_TASK, ModelTasks, compute_weight
from guildhall.accounting.pay.valuation import RULE_VERSION, value_months
from guildhall.errors import IntegrityError, InvalidInputError

MAX_REVENUE_CENTS = 10**30

# By month: every decision of the operator on that month, in order.
AdjustmentLogs = dict[str, tuple[Adjustment, ...]]


class Settlement(Struct, frozen=True, kw_only=True):
    """The division of revenue over steps [start_step, end_step). Cents are the currency's minor units."""

    month: str
    start_step: int
    end_step: int
    revenue_cents: int
    unallocated_cents: int
    # Both by member_id, for every member with an entry before end_step, departed members included.
    amounts: dict[str, int]
    weights: dict[str, int]
    # The limit of the month's pay rules, and by member_id the weight that it removed.
    max_rate_percent: int | None = None
    excess_scores: dict[str, int] = {}
    settlement_rule: SettlementRule = "monthly"
    # See valuation.RULE_VERSION.
    rule_version: int = 1
    # Every decision of the operator on this month, in order. weights reflect each member's last one.
    adjustments: tuple[Adjustment, ...] = ()
    # This month's credit - penalty by member_id. Empty under the monthly rule without adjustments, where
    # a positive net score is the weight plus the excess score.
    net_scores: dict[str, int] = {}
    # The result of get_verified_data for the month's pay rules, unless that is empty.
    verified_data: dict[str, VerifiedData] | UnsetType = UNSET
    # These two are set only from version 4 of the smoothed rule on. The second has the counted earlier months
    # that had adjustments when this one was settled, unless there are none.
    model_tasks: ModelTasks | UnsetType = UNSET
    earlier_adjustments: AdjustmentLogs | UnsetType = UNSET

    def get_positive_net_score(self, member_id: str) -> int:
        if self.net_scores:
            return max(0, self.net_scores.get(member_id, 0))
        return self.weights.get(member_id, 0) + self.excess_scores.get(member_id, 0)


class Payout(Struct, frozen=True, kw_only=True):
    """The one payment of a member's settled amount for a month."""

    payout_id: str
    month: str
    member_id: str
    amount_cents: int
    # The treasurer's reference of the transfer; None until the payout is marked as paid.
    payment_reference: str | None = None
    # Set only if the transfer differs from the settled amount, after a restore; see payouts.py.
    transferred_cents: int | UnsetType = UNSET

    @property
    def is_paid(self) -> bool:
        return self.payment_reference is not None

    @property
    def payment_cents(self) -> int:
        """What the bank has transferred, or is to transfer."""
        return self.amount_cents if self.transferred_cents is UNSET else self.transferred_cents


class Payment(Struct, frozen=True, forbid_unknown_fields=True):
    """A transfer as the bank has recorded it."""

    month: str
    member_id: str
    amount_cents: int
    payment_reference: str


def validate_revenue(revenue_cents: int) -> None:
    if type(revenue_cents) is not int or not 0 <= revenue_cents <= MAX_REVENUE_CENTS:
        raise InvalidInputError(
            f"revenue_cents={revenue_cents!r} must be an integer from 0 to {MAX_REVENUE_CENTS}"
        )


def allocate_revenue(revenue_cents: int, weights: Mapping[str, int]) -> dict[str, int]:
    """Divide revenue_cents in proportion to nonnegative weights, by largest remainder.

    Equal remainders favor the lower member_id. Every amount is 0 if no weight is positive.
    """
    total_weight = sum(weights.values())
    if total_weight == 0:
        return dict.fromkeys(weights, 0)
    amounts, remainders = {}, {}
    for member_id, weight in weights.items():
        amounts[member_id], remainders[member_id] = divmod(revenue_cents * weight, total_weight)
    ranking = sorted(weights, key=lambda member_id: (-remainders[member_id], member_id))
    for member_id in ranking[: revenue_cents - sum(amounts.values())]:
        amounts[member_id] += 1
    return amounts


def compute_settlement(
    month: str, start_step: int, end_step: int, revenue_cents: int, weights: dict[str, int]
) -> Settlement:
    validate_revenue(revenue_cents)
    settlement = Settlement(
        month=month,
        start_step=start_step,
        end_step=end_step,
        revenue_cents=revenue_cents,
        unallocated_cents=0 if any(weights.values()) else revenue_cents,
        amounts=allocate_revenue(revenue_cents, weights),
        weights=weights,
    )
    verify_total(settlement)
    return settlement


def compute_adjustment_factors(
    adjustments: tuple[Adjustment, ...], earlier_adjustments: AdjustmentLogs
) -> dict[str, dict[str, Fraction]]:
    """Return, by earlier month and member_id, what that month's adjustment leaves beyond the settled one's.

    So the larger of the two discounts applies to a month's samples, and a repeated decision counts once.
    """
    current = {key: each.discount_percent for key, each in select_effective_adjustments(adjustments).items()}
    return {
        month: {
            key: Fraction(100 - each.discount_percent, 100 - current.get(key, 0))
            for key, each in select_effective_adjustments(log).items()
            if each.discount_percent > current.get(key, 0)
        }
        for month, log in earlier_adjustments.items()
    }


def settle_totals(
    history: Sequence[MonthTotals],
    revenue_cents: int,
    rule: SettlementRule,
    max_rate_percent: int | None,
    adjustments: tuple[Adjustment, ...] = (),
    rule_version: int = RULE_VERSION,
    verified_data: Mapping[str, VerifiedData] | None = None,
    model_tasks: ModelTasks = SINGLE_TASK,
    earlier_adjustments: AdjustmentLogs | None = None,
) -> Settlement:
    """Settle the month of history[0]; see value_months."""
    totals = history[0]
    uses_version_4 = rule == "smoothed" and rule_version >= 4
    logs = (earlier_adjustments or {}) if uses_version_4 else {}
    logs = {month: log for month, log in sorted(logs.items()) if log and month < totals.month}
    factors = compute_adjustment_factors(adjustments, logs)
    months = value_months(history, rule, max_rate_percent, rule_version, verified_data, model_tasks, factors)
    counted_names = {each.totals.month for each in months}
    effective_adjustments = select_effective_adjustments(adjustments)
    weights, excess_scores = {}, {}
    for member_id in sorted(totals.net_scores):
        weight = compute_weight(months, member_id)
        if excess_score := compute_weight(months, member_id, is_limited=False) - weight:
            excess_scores[member_id] = excess_score
        if adjustment := effective_adjustments.get(member_id):
            weight = weight * (100 - adjustment.discount_percent) // 100
        weights[member_id] = weight
    return replace(
        compute_settlement(totals.month, totals.start_step, totals.end_step, revenue_cents, weights),
        max_rate_percent=max_rate_percent,
        excess_scores=excess_scores,
        settlement_rule=rule,
        rule_version=rule_version,
        adjustments=adjustments,
        net_scores=totals.net_scores if rule == "smoothed" or adjustments else {},
        verified_data=dict(verified_data or {}) or UNSET,
        model_tasks=model_tasks if uses_version_4 else UNSET,
        earlier_adjustments={month: log for month, log in logs.items() if month in counted_names} or UNSET,
    )


def verify_total(settlement: Settlement) -> None:
    """Raise IntegrityError unless the amounts are nonnegative and sum to the revenue."""
    amounts = [settlement.unallocated_cents, *settlement.amounts.values()]
    if min(amounts) < 0 or sum(amounts) != settlement.revenue_cents:
        raise IntegrityError(
            f"the amounts of month={settlement.month} have sum={sum(amounts)} and minimum={min(amounts)}; "
            f"expected revenue_cents={settlement.revenue_cents} and no negative amount"
        )


def create_payout(settlement: Settlement, member_id: str) -> Payout:
    """Return the unpaid payout of member_id. A member that joined after the month has amount 0."""
    return Payout(
        payout_id=f"payout-{settlement.month}-{member_id}",
        month=settlement.month,
        member_id=member_id,
        amount_cents=settlement.amounts.get(member_id, 0),
    )

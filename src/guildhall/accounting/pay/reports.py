"""The treasurer's CSV files: payments, and statements that trace a member's amount to steps."""

import csv
import io
from collections.abc import Iterable, Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

from guildhall.accounting.control.pay_rules import SettlementRule
from guildhall.accounting.pay.bank_identifiers import escape_reference, format_transfer_id
from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_decimal
from guildhall.accounting.pay.settlement import Payout, Settlement
from guildhall.errors import IntegrityError

PAYMENT_COLUMNS = (
    "payout_id",
    "member_id",
    "currency",
    "amount",
    "amount_cents",
    "transfer_id",
    "payment_reference",
)
STATEMENT_COLUMNS = ("step", "status", "reason", "profile_version", "credit", "penalty", "share_cents")
SUMMARY_COLUMNS = ("start_step", "end_step", "credit", "penalty", "share_cents")
# Both kinds of statement end with these columns. The time zone is the one in which the month ends.
PERIOD_COLUMNS = ("month", "time_zone")
SUMMARY_ROW_COUNT = 100
_SHARE_DIGITS = 6


class StatementLine(NamedTuple):
    """One entry, or the entries of a range of steps."""

    # The cells that precede credit.
    labels: tuple[int | str | None, ...]
    credit: int
    penalty: int
    # Of the applied updates, in the units of SampleCounts.
    sample_count: int


def format_payments(payments: Iterable[Payout], currency: Currency) -> bytes:
    digit_count = currency.require_decimal_count()
    rows = (
        (
            payment.payout_id,
            payment.member_id,
            currency.code,
            format_decimal(payment.payment_cents, digit_count),
            payment.payment_cents,
            format_transfer_id(payment.payout_id),
            escape_reference(payment.payment_reference or ""),
        )
        for payment in payments
    )
    return _format_csv(PAYMENT_COLUMNS, rows)


def format_statement(
    settlement: Settlement,
    member_id: str,
    cents_by_month: Mapping[str, int],
    columns: Sequence[str],
    lines_by_month: Mapping[str, Sequence[StatementLine]],
    time_zone: str,
) -> bytes:
    """Return one row for each line, then a row of totals. columns is STATEMENT_COLUMNS or SUMMARY_COLUMNS.

    The shares of each month sum exactly to its part of the member's amount, which cents_by_month gives.
    Raises IntegrityError unless the lines give the member's net score and account for its whole amount.
    """
    net_score = _sum_net_scores(lines_by_month[settlement.month])
    if max(0, net_score) != (expected_score := settlement.get_positive_net_score(member_id)):
        raise IntegrityError(
            f"the entries of member_id={member_id!r} sum to {net_score}; "
            f"the settlement of month={settlement.month} has net_score={expected_score}"
        )
    rows: list[Sequence[object]] = []
    total_credit = total_penalty = total_share = 0
    for month, lines in lines_by_month.items():
        shares = _divide_cents(cents_by_month.get(month, 0), lines, settlement.settlement_rule)
        for line, share in zip(lines, shares, strict=True):
            total_credit += line.credit
            total_penalty += line.penalty
            total_share += share
            rows.append(
                (
                    *line.labels,
                    line.credit,
                    line.penalty,
                    format_decimal(share, _SHARE_DIGITS),
                    month,
                    time_zone,
                )
            )
    amount_cents = settlement.amounts.get(member_id, 0)
    if total_share != amount_cents * 10**_SHARE_DIGITS:
        raise IntegrityError(
            f"the applied updates of member_id={member_id!r} do not account for {amount_cents=}"
        )
    empty_cells = [""] * (columns.index("credit") - 1)
    rows.append(
        ("total", *empty_cells, total_credit, total_penalty, amount_cents, settlement.month, time_zone)
    )
    return _format_csv((*columns, *PERIOD_COLUMNS), rows)


def list_range_boundaries(steps: range) -> list[int]:
    """Return the model versions that divide steps into at most SUMMARY_ROW_COUNT ranges."""
    return sorted(
        {steps.start + len(steps) * row // SUMMARY_ROW_COUNT for row in range(SUMMARY_ROW_COUNT + 1)}
    )


def _sum_net_scores(lines: Iterable[StatementLine]) -> int:
    return sum(line.credit - line.penalty for line in lines)


def _divide_cents(cents: int, lines: Sequence[StatementLine], rule: SettlementRule) -> list[int]:
    """Return each line's share, with _SHARE_DIGITS decimals, in proportion to what rule pays for."""
    weights = [line.sample_count for line in lines]
    # The balances have no sample counts for the steps of release 0.1.0.
    if rule == "monthly" or not any(weights):
        weights = [line.credit - line.penalty for line in lines]
    total_weight = max(1, sum(weights))
    # Rounding the running total, not each share, keeps rounding errors from accumulating.
    totals = (cents * 10**_SHARE_DIGITS * weight // total_weight for weight in accumulate(weights, initial=0))
    return [end - start for start, end in pairwise(totals)]


def _format_csv(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(columns)
    writer.writerows(rows)
    text = output.getvalue()
    # Excel needs a byte order mark to read UTF-8; banks' importers often refuse one.
    return text.encode("ascii" if text.isascii() else "utf-8-sig")

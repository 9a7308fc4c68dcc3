"""The treasurer's CSV files: payments, and statements that trace a member's amount to steps."""

import csv
import io
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import Protocol

from guildhall.accounting.currencies import Currency
from guildhall.accounting.money import format_decimal
from guildhall.accounting.settlement import Payout, Settlement
from guildhall.errors import IntegrityError

PAYMENT_COLUMNS = ("payout_id", "member_id", "currency", "amount", "amount_cents", "payment_reference")
STATEMENT_COLUMNS = ("step", "status", "reason", "profile_version", "credit", "penalty", "share_cents")
SUMMARY_COLUMNS = ("start_step", "end_step", "credit", "penalty", "share_cents")
# Both kinds of statement end with these columns. The time zone is the one in which the month ends.
PERIOD_COLUMNS = ("month", "time_zone")
SUMMARY_ROW_COUNT = 100
_SHARE_DIGITS = 6

# The leading cells of a statement's row, its credit and its penalty.
_Line = tuple[Sequence[object], int, int]


class StatementEntry(Protocol):
    @property
    def step(self) -> int: ...
    @property
    def status(self) -> str: ...
    @property
    def reason(self) -> str | None: ...
    @property
    def profile_version(self) -> int: ...
    @property
    def score(self) -> int: ...


def format_payments(payments: Iterable[Payout], currency: Currency) -> bytes:
    digit_count = currency.require_decimal_count()
    rows = (
        (
            payment.payout_id,
            payment.member_id,
            currency.code,
            format_decimal(payment.payment_cents, digit_count),
            payment.payment_cents,
            _escape_formula(payment.payment_reference or ""),
        )
        for payment in payments
    )
    return _format_csv(PAYMENT_COLUMNS, rows)


def format_statement(
    settlement: Settlement, member_id: str, entries: Iterable[StatementEntry], time_zone: str
) -> bytes:
    """Return one row for each of the member's entries in the month, then a row of totals.

    The shares sum exactly to the member's amount. Raises IntegrityError unless entries give its net score.
    """
    lines = (
        (
            (entry.step, entry.status, entry.reason, entry.profile_version),
            max(entry.score, 0),
            max(-entry.score, 0),
        )
        for entry in entries
    )
    rows = _generate_statement_rows(settlement, member_id, lines, ("total", "", "", ""))
    return _format_period_csv(STATEMENT_COLUMNS, rows, settlement.month, time_zone)


def list_range_boundaries(settlement: Settlement) -> list[int]:
    """Return the model versions that divide the month into at most SUMMARY_ROW_COUNT step ranges."""
    start_step, step_count = settlement.start_step, settlement.end_step - settlement.start_step
    return sorted(
        {start_step + step_count * row // SUMMARY_ROW_COUNT for row in range(SUMMARY_ROW_COUNT + 1)}
    )


def format_summary(
    settlement: Settlement, member_id: str, totals: Mapping[int, tuple[int, int]], time_zone: str
) -> bytes:
    """Like format_statement, with one row per step range. totals has (credit, penalty) at each boundary."""
    lines = (
        ((start, end), totals[end][0] - totals[start][0], totals[end][1] - totals[start][1])
        for start, end in pairwise(totals)
    )
    rows = _generate_statement_rows(settlement, member_id, lines, ("total", ""))
    return _format_period_csv(SUMMARY_COLUMNS, rows, settlement.month, time_zone)


def _generate_statement_rows(
    settlement: Settlement, member_id: str, lines: Iterable[_Line], total_labels: Sequence[str]
) -> Iterator[Sequence[object]]:
    amount_cents = settlement.amounts.get(member_id, 0)
    net_score = settlement.get_positive_net_score(member_id)
    # Under the smoothed rule, a month without a positive net score can still have an amount.
    scored_cents = amount_cents if net_score else 0
    total_credit = total_penalty = total_share = 0
    for labels, credit, penalty in lines:
        total_credit += credit
        total_penalty += penalty
        # Rounding the running total, not each share, keeps rounding errors from accumulating.
        running_share = scored_cents * 10**_SHARE_DIGITS * (total_credit - total_penalty) // max(net_score, 1)
        share, total_share = format_decimal(running_share - total_share, _SHARE_DIGITS), running_share
        yield *labels, credit, penalty, share
    if max(0, total_credit - total_penalty) != net_score:
        raise IntegrityError(
            f"the entries of member_id={member_id!r} sum to credit={total_credit} and "
            f"penalty={total_penalty}; the settlement of month={settlement.month} has net_score={net_score}"
        )
    if amount_cents != scored_cents:
        yield "samples", *total_labels[1:], 0, 0, amount_cents
    yield *total_labels, total_credit, total_penalty, amount_cents


def _escape_formula(text: str) -> str:
    """Keep a spreadsheet from evaluating text. Identifiers cannot start with any of these characters."""
    return f"'{text}" if text.lstrip().startswith(("=", "+", "-", "@")) else text


def _format_period_csv(
    columns: Sequence[str], rows: Iterable[Sequence[object]], month: str, time_zone: str
) -> bytes:
    return _format_csv((*columns, *PERIOD_COLUMNS), ((*row, month, time_zone) for row in rows))


def _format_csv(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    output = io.StringIO()
    writer = csv.writer(output)
    writer.writerow(columns)
    writer.writerows(rows)
    text = output.getvalue()
    # Excel needs a byte order mark to read UTF-8; banks' importers often refuse one.
    return text.encode("ascii" if text.isascii() else "utf-8-sig")

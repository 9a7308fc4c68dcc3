import csv
import io
from fractions import Fraction
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from guildhall.accounting.pay.currencies import Currency, resolve_currency
from guildhall.accounting.pay.payouts import complete_payouts
from guildhall.accounting.pay.reports import (
    STATEMENT_COLUMNS,
    SUMMARY_COLUMNS,
    StatementLine,
    format_payments,
    format_statement,
    list_range_boundaries,
)
from guildhall.accounting.pay.settlement import compute_settlement, create_payout
from guildhall.errors import IntegrityError

SETTLEMENT = compute_settlement("2027-01", 0, 2, 100005, {"alder": 20000, "birch": 1, "cedar": 0})


def read_rows(data):
    return list(csv.DictReader(io.StringIO(data.decode("utf-8-sig"))))


def format_scores(settlement, scores):
    lines = [
        StatementLine((step, "applied", None, 0), max(score, 0), max(-score, 0), 1)
        for step, score in enumerate(scores)
    ]
    cents_by_month = {settlement.month: settlement.amounts["alder"]}
    return format_statement(
        settlement, "alder", cents_by_month, STATEMENT_COLUMNS, {settlement.month: lines}, "UTC"
    )


@pytest.mark.parametrize(
    ("currency", "expected"),
    [("USD", ["1000.00", "0.05"]), ("JPY", ["100000", "5"]), ("KWD", ["100.000", "0.005"])],
)
def test_payments_list_positive_amounts_in_the_currency(currency, expected):
    rows = read_rows(
        format_payments(complete_payouts(SETTLEMENT, []).values(), resolve_currency(currency, None))
    )
    assert [row["amount"] for row in rows] == expected


@pytest.mark.parametrize(
    ("reference", "expected"),
    [("=1+1", "'=1+1"), (" @SUM(A1)", "' @SUM(A1)"), ('Überweisung, "1"', 'Überweisung, "1"')],
)
def test_payment_reference_stays_text(reference, expected):
    paid = replace(create_payout(SETTLEMENT, "birch"), payment_reference=reference)
    rows = read_rows(format_payments(complete_payouts(SETTLEMENT, [paid]).values(), Currency("USD", 2)))
    assert [row["payment_reference"] for row in rows] == ["", expected]


@given(st.lists(st.integers(-(10**6), 10**7), max_size=30), st.integers(0, 2**60))
def test_statement_shares_are_proportional_and_sum_to_the_amount(scores, revenue_cents):
    weight = max(0, sum(scores))
    settlement = compute_settlement("2027-01", 0, len(scores), revenue_cents, {"alder": weight, "birch": 77})
    amount_cents = settlement.amounts["alder"]
    *rows, total = read_rows(format_scores(settlement, scores))
    shares = [Fraction(row["share_cents"]) for row in rows]
    assert sum(shares) == int(total["share_cents"]) == amount_cents
    for share, score in zip(shares, scores, strict=True):
        assert abs(share - Fraction(amount_cents * score, weight or 1)) < Fraction(1, 10**6)


def test_statement_with_a_missing_entry_is_refused():
    with pytest.raises(IntegrityError, match="net_score=20000"):
        format_scores(SETTLEMENT, [15000])


def test_summary_of_millions_of_steps_covers_the_month_and_sums_to_the_amount():
    settlement = compute_settlement("2027-02", 7, 6_000_010, 100001, {"alder": 2 * 6_000_003, "birch": 5})
    lines = [
        StatementLine((start, end), 3 * (end - start), end - start, 1)
        for start, end in pairwise(list_range_boundaries(range(7, 6_000_010)))
    ]
    arguments = {"2027-02": settlement.amounts["alder"]}, SUMMARY_COLUMNS, {"2027-02": lines}
    *rows, total = read_rows(format_statement(settlement, "alder", *arguments, "Europe/Oslo"))
    assert {(row["month"], row["time_zone"]) for row in (*rows, total)} == {("2027-02", "Europe/Oslo")}
    assert (len(rows), rows[0]["start_step"], rows[-1]["end_step"]) == (100, "7", "6000010")
    share_total = sum(Fraction(row["share_cents"]) for row in rows)
    assert share_total == int(total["share_cents"]) == settlement.amounts["alder"]

import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.pay.currencies import resolve_currency
from guildhall.accounting.pay.money import format_amount, parse_amount
from guildhall.accounting.pay.settlement import MAX_REVENUE_CENTS
from guildhall.errors import InvalidInputError


@pytest.mark.parametrize(
    ("text", "currency", "expected"),
    [
        ("1234", "USD", 123400),
        ("0", "USD", 0),
        (" $1,234.5 ", "USD", 123450),
        ("usd 19.99", "USD", 1999),
        ("1,234,567", "USD", 123456700),
        ("1.234,56 €", "EUR", 123456),
        ("1\u202f234\u00a0567,89 EUR", "EUR", 123456789),
        ("12,50", "EUR", 1250),
        ("CHF 1'234.50", "CHF", 123450),
        ("12,34,567.80", "INR", 123456780),
        ("1200", "JPY", 1200),
        ("1,200.00", "JPY", 1200),
        ("0.125", "KWD", 125),
        ("1.2340", "KWD", 1234),
        ("1234.567", "KWD", 1234567),
        ("90071992547409.93", "USD", 2**53 + 1),
    ],
)
def test_amount_is_parsed_exactly(text, currency, expected):
    assert parse_amount(text, resolve_currency(currency, None)) == expected


@pytest.mark.parametrize(
    ("text", "currency", "message"),
    [
        ("1,234", "USD", "ambiguous"),
        ("1.234", "EUR", "ambiguous"),
        ("125.000", "JPY", "ambiguous"),
        ("1.234", "KWD", "write 1234 or 1.2340"),
        ("1234,000", "USD", "3 decimal places"),
        ("1,250000", "USD", "6 decimal places"),
        ("125,0000", "USD", "4 decimal places"),
        ("1250,0000", "JPY", "4 decimal places"),
        ("1250,0000", "KWD", "4 decimal places"),
        ("1,250000", "KWD", "6 decimal places"),
        ("0.001", "USD", "3 decimal places"),
        ("10.5", "JPY", "1 decimal places"),
        ("1" * 65, "USD", "65 characters"),
        ("1" * 40, "USD", "revenue_cents"),
        *(
            (text, "USD", "not a nonnegative amount in USD")
            for text in ("", "-5", "(5)", "1e3", "nan", "5k", "5 EUR", "€5", "1,23,4", "1,234.567,8", "1_000")
        ),
    ],
)
def test_unclear_amount_is_refused(text, currency, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_amount(text, resolve_currency(currency, None))


@given(
    st.integers(0, MAX_REVENUE_CENTS),
    st.sampled_from([resolve_currency(code, None) for code in ("USD", "JPY")]),
)
def test_formatted_amount_parses_again(cents, currency):
    assert parse_amount(format_amount(cents, currency), currency) == cents

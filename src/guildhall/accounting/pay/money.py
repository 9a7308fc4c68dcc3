"""Conversion between amounts as people type them and integer minor units, which the ledger calls cents."""

import re
import unicodedata
from fractions import Fraction

import babel.numbers

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.settlement import validate_revenue
from guildhall.errors import InvalidInputError

_MAX_AMOUNT_LENGTH = 64
_DIGITS_PER_GROUP = 3
# One pattern per decimal separator. Inner groups have three digits, or two in the Indian system.
_NUMBER_PATTERNS = [
    re.compile(
        rf"(?P<whole>\d+|[1-9]\d{{0,2}}(?P<group>[{group} '\u2019])"
        rf"(?:(?:\d{{3}}(?P=group))*|(?<!\d{{3}}.)(?:\d{{2}}(?P=group))+)\d{{3}})"
        rf"(?:[{decimal}](?P<fraction>\d+))?",
        re.ASCII,
    )
    for decimal, group in ((".", ","), (",", "."))
]


def validate_currency_code(code: str) -> None:
    if not babel.numbers.is_currency(code):
        raise InvalidInputError(f"currency={code!r} is not an ISO 4217 code such as EUR")


def format_decimal(units: int, digit_count: int) -> str:
    """Return units / 10**digit_count exactly, with a decimal point and without grouping."""
    whole, fraction = divmod(abs(units), 10**digit_count)
    return ("-" if units < 0 else "") + (f"{whole}.{fraction:0{digit_count}}" if digit_count else str(whole))


def format_amount(cents: int, currency: Currency) -> str:
    """Return text such as '1234.50 USD'."""
    if currency.decimal_count is None:
        return f"{cents} minor units of {currency.code}"
    return f"{format_decimal(cents, currency.decimal_count)} {currency.code}"


def parse_amount(text: str, currency: Currency) -> int:
    """Return the minor units of an amount such as '1234.50', '$1,234.50' or '1.234,50 EUR'.

    Either '.' or ',' may be the decimal separator. Raises InvalidInputError if the two readings differ,
    or if the amount is negative, in another currency or finer than a minor unit.
    """
    digit_count = currency.require_decimal_count()
    whole, fraction = _split_number(text, currency)
    cents = Fraction(int(whole + fraction), 10 ** len(fraction)) * 10**digit_count
    # Further decimals are probably mistyped groups of thousands, as in 1234,000 or 1,250000. The exceptions
    # are a spreadsheet's 1200.00 in a currency without decimals, and 1.2340 for the ambiguous 1.234.
    can_be_ambiguous = len(whole) <= _DIGITS_PER_GROUP == digit_count
    if cents.denominator != 1 or len(fraction) > (
        digit_count + 1 if can_be_ambiguous else max(digit_count, 2)
    ):
        raise InvalidInputError(
            f"amount={text!r} has {len(fraction)} decimal places; currency={currency.code} has {digit_count}"
        )
    validate_revenue(int(cents))
    return int(cents)


def _split_number(text: str, currency: Currency) -> tuple[str, str]:
    """Return the digits before and after the decimal separator."""
    if len(text) > _MAX_AMOUNT_LENGTH:
        raise InvalidInputError(f"amount has {len(text)} characters; the limit is {_MAX_AMOUNT_LENGTH}")
    unit = f"{currency.code}|{re.escape(babel.numbers.get_currency_symbol(currency.code, 'en'))}"
    normalized = unicodedata.normalize("NFKC", text).strip()
    number = re.sub(f"^(?:{unit})|(?:{unit})$", "", normalized, flags=re.IGNORECASE).strip()
    matches = [match for pattern in _NUMBER_PATTERNS if (match := pattern.fullmatch(number))]
    readings = sorted({(re.sub(r"\D", "", match["whole"]), match["fraction"] or "") for match in matches})
    if not readings:
        example = format_amount(1234500, currency)
        raise InvalidInputError(
            f"amount={text!r} is not a nonnegative amount in {currency.code}, such as {example}"
        )
    if len(readings) > 1:
        (whole, fraction), (thousands, _) = readings
        alternative = (
            f"{whole}.{fraction}0" if currency.require_decimal_count() >= len(fraction) else "fewer decimals"
        )
        raise InvalidInputError(
            f"amount={text!r} is ambiguous: the separator may group thousands or start the decimals; "
            f"write {thousands} or {alternative}"
        )
    return readings[0]

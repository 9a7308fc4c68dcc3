"""The size of a currency's minor unit. A ledger records it once, so no library can change an amount."""

from msgspec import Struct

from guildhall.errors import ConflictError

# Never edit these tables: they also interpret the ledgers that recorded no decimal count.
_CODES_BY_DECIMAL_COUNT = {
    0: "ADP BIF BYR CLP DJF ESP GNF ISK ITL JPY KMF KRW LUF MGF PYG RWF TRL UGX UYI VND VUV XAF XOF XPF",
    3: "BHD IQD JOD KWD LYD OMR TND",
    4: "CLF UYW",
}
# Unlike ISO 4217, releases up to 0.3.0 gave these no decimal places, and their ledgers keep that.
_FORMERLY_WHOLE_CODES = "AFN ALL IQD IRR KPW LAK LBP MGA MMK MRO SLL SOS STD SYP TMM YER ZMK ZWD"
# Releases up to 0.2.0 asked Babel, whose version 2.19 changed these between 0 and 2 decimal places.
_AMBIGUOUS_CODES = ("COP", "HUF", "IDR", "RSD")


class Currency(Struct, frozen=True):
    """One unit is 10 ** decimal_count cents. None means that the treasurer has yet to confirm the count."""

    code: str
    decimal_count: int | None

    def require_decimal_count(self) -> int:
        if self.decimal_count is None:
            raise ConflictError(
                f"the ledger has not recorded whether currency={self.code} has 0 or 2 decimal places; "
                "the treasurer must run `guildhall month confirm-currency` once"
            )
        return self.decimal_count


def get_default_decimal_count(code: str) -> int:
    """Return the count of ISO 4217, which a new ledger records: 2 for USD, 0 for JPY, 3 for KWD."""
    return next((count for count, codes in _CODES_BY_DECIMAL_COUNT.items() if code in codes.split()), 2)


def resolve_currency(code: str, recorded_count: int | None) -> Currency:
    """recorded_count is None in a ledger or an export without a CurrencyDecimalsRecorded event."""
    if recorded_count is None and code not in _AMBIGUOUS_CODES:
        return Currency(code, 0 if code in _FORMERLY_WHOLE_CODES.split() else get_default_decimal_count(code))
    return Currency(code, recorded_count)

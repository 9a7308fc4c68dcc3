"""Reads a file of `guildhall payout export` to which the treasurer has added the bank's references."""

import codecs
import csv
import io
import re
from pathlib import Path

from guildhall.accounting.pay.bank_identifiers import may_be_damaged_reference, unescape_reference
from guildhall.accounting.pay.settlement import Payment
from guildhall.errors import InvalidInputError

REQUIRED_COLUMNS = ("payout_id", "amount_cents", "payment_reference")
_SEPARATORS = ",;\t"
_PAYOUT_ID = re.compile(r"payout-(?P<month>[0-9]{4}-[0-9]{2})-(?P<member_id>.+)")


def read_payments(path: Path) -> list[Payment]:
    """Raises InvalidInputError that names the row of an invalid value."""
    payments = []
    for row_number, cells in _read_rows(path):
        location = f"{path}, row {row_number}"
        payout_id, amount_cents, reference = (cells.get(column, "").strip() for column in REQUIRED_COLUMNS)
        if not (match := _PAYOUT_ID.fullmatch(payout_id.lower())):
            raise InvalidInputError(f"{location}: payout_id={payout_id!r} is not payout-YYYY-MM-MEMBER")
        if not re.fullmatch("[0-9]{1,31}", amount_cents):
            raise InvalidInputError(f"{location}: amount_cents={amount_cents!r} must have only digits")
        if not reference:
            raise InvalidInputError(
                f"{location}: payment_reference is empty; enter the bank's, or delete an unpaid row"
            )
        if may_be_damaged_reference(reference):
            raise InvalidInputError(
                f"{location}: payment_reference={reference!r} looks like a value that a spreadsheet has "
                "changed; format the column as text and enter the bank's reference again. If it is the "
                "bank's, put an apostrophe before it in the file"
            )
        reference = unescape_reference(reference)
        payments.append(Payment(match["month"], match["member_id"], int(amount_cents), reference))
    return payments


def read_treasurer_file(path: Path) -> str:
    """Return the text of a file that an editor or a spreadsheet has saved."""
    data = path.read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return data.decode("utf-16" if is_utf16 else "utf-8-sig")
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"{path} is not a UTF-8 file: {error}") from error


def _read_rows(path: Path) -> list[tuple[int, dict[str, str]]]:
    """Return the number and the cells by column of each nonempty row below the header."""
    text = read_treasurer_file(path)
    try:
        tables = [list(csv.reader(io.StringIO(text, newline=""), delimiter=each)) for each in _SEPARATORS]
    except csv.Error as error:
        raise InvalidInputError(f"{path} is not a CSV file: {error}") from error
    for rows in tables:
        for header_number, header in enumerate(rows, 1):
            columns = [name.strip().lower() for name in header]
            if set(REQUIRED_COLUMNS) <= set(columns):
                return _name_cells(path, columns, rows, header_number)
    raise InvalidInputError(f"{path} has no header row with the columns {', '.join(REQUIRED_COLUMNS)}")


def _name_cells(
    path: Path, columns: list[str], rows: list[list[str]], header_number: int
) -> list[tuple[int, dict[str, str]]]:
    named_rows = []
    for row_number, row in enumerate(rows[header_number:], header_number + 1):
        # A stray quote would otherwise hide the following payments inside one cell.
        if any(row[len(columns) :]) or any("\n" in cell for cell in row):
            raise InvalidInputError(f"{path}, row {row_number} has an unmatched quote or too many cells")
        if "".join(row).strip():
            named_rows.append((row_number, dict(zip(columns, row, strict=False))))
    return named_rows

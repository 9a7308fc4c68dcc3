"""The identifiers that pass between the ledger, the treasurer's spreadsheet and the bank."""

import hashlib
import re

# The limit of the end-to-end identifier of a SEPA credit transfer, whose character set has no underscore.
MAX_TRANSFER_ID_LENGTH = 35
_HASH_LENGTH = 12
# A rounded number in scientific notation, a column that was too narrow, or an error value such as #NAME?.
_DAMAGED_PATTERN = re.compile(r"-?[0-9]([.,][0-9]+)?[Ee][+-][0-9]+|#+|#[A-Z/0]+[!?]|#N/A|Err:[0-9]{3}")
# Spreadsheets keep 15 significant digits. A number format adds decimal places or thousands separators.
# A reference such as 2027-01 or 12/3 becomes a date.
_MONTH = "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"
_AMBIGUOUS_PATTERN = re.compile(
    r"[1-9][0-9]{14}0+|[0-9]+[.,]0{1,2}|[0-9]{1,3}([,.\s'\u2019][0-9]{3})+([.,]00)?|[0-9][.,][0-9]+[Ee][0-9]+"
    rf"|[0-9]{{1,2}}-{_MONTH}(-[0-9]{{2}})?|{_MONTH}-[0-9]{{2}}"
)
_FORMULA_PREFIXES = ("=", "+", "-", "@")


def format_transfer_id(payout_id: str) -> str:
    """Return payout_id if a SEPA transfer can carry it, and otherwise its beginning with its hash."""
    if len(payout_id) <= MAX_TRANSFER_ID_LENGTH and "_" not in payout_id:
        return payout_id
    digest = hashlib.sha256(payout_id.encode()).hexdigest()[:_HASH_LENGTH]
    # Without the prefix, the result cannot equal another member's payout_id.
    name = payout_id.removeprefix("payout-").replace("_", "-")
    return f"{name[: MAX_TRANSFER_ID_LENGTH - _HASH_LENGTH - 1]}-{digest}"


def is_damaged_reference(reference: str) -> bool:
    """Return whether reference is what a spreadsheet shows in place of a cell's text."""
    return _DAMAGED_PATTERN.fullmatch(reference.strip()) is not None


def may_be_damaged_reference(reference: str) -> bool:
    """Return whether a spreadsheet writes reference for some other text that it took for a number or date."""
    return is_damaged_reference(reference) or _AMBIGUOUS_PATTERN.fullmatch(reference) is not None


def escape_reference(reference: str) -> str:
    """Put an apostrophe before text that a spreadsheet would evaluate or that a payment file would refuse."""
    return f"'{reference}" if _needs_apostrophe(reference) else reference


def unescape_reference(cell: str) -> str:
    """Reverse escape_reference. The apostrophe that keeps a number as text is no part of it either."""
    text = cell.removeprefix("'")
    return text if _needs_apostrophe(text) or text.isdecimal() else cell


def _needs_apostrophe(reference: str) -> bool:
    return reference.lstrip().startswith(_FORMULA_PREFIXES) or may_be_damaged_reference(reference)

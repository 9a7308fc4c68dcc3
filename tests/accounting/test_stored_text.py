import sys

import pytest

from guildhall.accounting.control.adjustments import Adjustment, validate_adjustment
from guildhall.accounting.control.stored_text import validate_stored_text
from guildhall.accounting.pay.payouts import validate_reference
from guildhall.errors import InvalidInputError


# A character of Unicode 15, and one that no version has assigned yet.
@pytest.mark.parametrize("text", ["\U0001fae8", "\U00050000"])
def test_text_from_a_newer_python_is_valid(text):
    validate_reference(text)
    validate_adjustment(
        Adjustment(member_id="a", discount_percent=1, reason=text, timestamp=0, token_sha256="")
    )


def test_everything_that_earlier_releases_stored_is_valid():
    text = "".join(filter(str.isprintable, map(chr, range(sys.maxunicode + 1))))
    validate_stored_text("reason", text, len(text))


@pytest.mark.parametrize("character", "\n\t\x1b\x85\xa0\u200b\u2028\u202e\u2066\ufeff\ue000")
def test_invisible_character_is_refused(character):
    with pytest.raises(InvalidInputError, match="printable"):
        validate_reference(f"Wire{character}1")

"""The free text that the ledger stores. Audits repeat this test, so it must not depend on their Python."""

import re

from guildhall.errors import InvalidInputError

# The control, format, separator, surrogate and private-use characters of Unicode 14, except for the space.
# str.isprintable also refuses the unassigned characters, which differ between Python versions.
_UNPRINTABLE_PATTERN = re.compile(
    r"[\x00-\x1f\x7f-\xa0\xad\u0600-\u0605\u061c\u06dd\u070f\u0890\u0891\u08e2\u1680\u180e\u2000-\u200f"
    r"\u2028-\u202f\u205f-\u2064\u2066-\u206f\u3000\ud800-\uf8ff\ufeff\ufff9-\ufffb\U000110bd\U000110cd"
    r"\U00013430-\U00013438\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0001\U000e0020-\U000e007f"
    r"\U000f0000-\U0010ffff]"
)


def validate_stored_text(name: str, text: str, max_length: int) -> None:
    if len(text) > max_length or not text.strip() or _UNPRINTABLE_PATTERN.search(text):
        raise InvalidInputError(
            f"{name}={text[:max_length]!r} must have 1 to {max_length} printable characters"
        )

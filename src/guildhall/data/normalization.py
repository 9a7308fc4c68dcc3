"""Unicode normalization whose duration is nearly linear in the length of any text."""

import itertools
import re
import unicodedata

# Includes every character whose decomposition begins with a combining mark.
_MARK_RUN_PATTERN = re.compile(r"(?:[^\w\0-\x7f]|[\uff9e\uff9f]){32,}+")


def normalize_text(text: str) -> str:
    """Return exactly unicodedata.normalize("NFKC", text).

    CPython puts adjacent marks in canonical order with an insertion sort, and holds the GIL meanwhile. That
    takes minutes for a megabyte of marks, so long runs are sorted here first.
    """
    if text.isascii():
        return text
    return unicodedata.normalize("NFKC", _MARK_RUN_PATTERN.sub(_sort_marks, text))


def _sort_marks(run: re.Match[str]) -> str:
    characters = (each for character in run[0] for each in unicodedata.normalize("NFKD", character))
    groups = itertools.groupby(characters, lambda each: unicodedata.combining(each) > 0)
    return "".join(each for _, group in groups for each in sorted(group, key=unicodedata.combining))

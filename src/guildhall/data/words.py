"""Groups tokens into words, each of which has one tag. The groups depend on the text alone."""

import re
import unicodedata
from typing import NamedTuple

from guildhall.data.rows import UNSPACED_LETTERS
from guildhall.data.tokenizer import Tokenizer

# In these scripts an entity can end at any letter. Korean attaches particles to names.
_UNSPACED_PATTERN = re.compile(rf"[{UNSPACED_LETTERS}\uac00-\ud7af]")


class Word(NamedTuple):
    start: int
    end: int
    # The first has the word's tag.
    tokens: list[int]


def split_words(tokenizer: Tokenizer, text: str) -> list[Word]:
    """Each token is in one word. A token of white space joins the word before it."""
    words: list[Word] = []
    for token, start, end in tokenizer.locate_tokens(text):
        piece = text[start:end]
        start += len(piece) - len(piece.lstrip())
        end = start + len(piece.strip())
        if not words or (start < end and start >= words[-1].end and not is_within_word(text, start)):
            words.append(Word(start, end, [token]))
        else:
            words[-1].tokens.append(token)
            if start < end:
                words[-1] = words[-1]._replace(end=max(end, words[-1].end))
    return words


def is_within_word(text: str, offset: int) -> bool:
    if not 0 < offset < len(text):
        return False
    before, after = text[offset - 1], text[offset]
    if before.isspace() or not after.isalnum():
        return is_mark(after) and not before.isspace()
    is_letter = before.isalnum() or (is_mark(before) and before != "\N{VARIATION SELECTOR-16}")
    return is_letter and not _UNSPACED_PATTERN.search(before + after)


def is_mark(character: str) -> bool:
    return unicodedata.category(character).startswith("M")

"""Conversion of text to token indexes."""

import functools
import itertools
import re
import unicodedata
import zlib
from typing import Protocol

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError


class Tokenizer(Protocol):
    # Equal digests mean equal tokens for every text.
    digest: str

    def encode_text(self, text: str) -> list[int]:
        """Return at most sequence_length tokens, and at least one unless text is blank."""


class HashingTokenizer:
    """Hashes each case-folded word or punctuation mark into [1, vocabulary_size)."""

    digest = "hashing-1"
    # Chinese and Japanese have no spaces between words, so each of their characters is one token.
    _WORD_PATTERN = re.compile(r"[^\W\u3040-\u30ff\u3400-\u9fff]+|\S")
    # Word processors substitute these for ASCII quotes, and NFKC leaves them unchanged.
    _QUOTES = {"\u2018": "'", "\u2019": "'", "\u201c": '"', "\u201d": '"'}

    def __init__(self, vocabulary_size: int, sequence_length: int) -> None:
        self._vocabulary_size = vocabulary_size
        self._sequence_length = sequence_length

    def encode_text(self, text: str) -> list[int]:
        words = self._WORD_PATTERN.finditer(unicodedata.normalize("NFKC", text).casefold())
        return [
            1
            + zlib.crc32(self._QUOTES.get(word[0], word[0]).encode(errors="replace"))
            % (self._vocabulary_size - 1)
            for word in itertools.islice(words, self._sequence_length)
        ]


def load_tokenizer(spec: ModelSpec) -> Tokenizer:
    return _load_cached_tokenizer(spec.tokenizer, spec.vocabulary_size, spec.sequence_length)


@functools.lru_cache(maxsize=4)
def _load_cached_tokenizer(name: str, vocabulary_size: int, sequence_length: int) -> Tokenizer:
    if name == "hashing":
        return HashingTokenizer(vocabulary_size, sequence_length)
    try:
        from guildhall.data.huggingface import HuggingFaceTokenizer
    except ImportError as error:
        raise InvalidInputError(
            f"tokenizer={name!r} requires the huggingface extra: pip install 'guildhall[huggingface]'"
        ) from error
    return HuggingFaceTokenizer(name, vocabulary_size, sequence_length)

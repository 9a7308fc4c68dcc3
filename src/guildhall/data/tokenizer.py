"""Conversion of text to token indexes."""

import functools
import importlib
import re
import unicodedata
import zlib
from pathlib import Path
from types import ModuleType
from typing import Protocol

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.errors import InvalidInputError
from guildhall.system.slices import split_range


class Tokenizer(Protocol):
    # Equal digests mean equal tokens for every text.
    digest: str
    # The numbers of tokens that precede and follow the text in each sample.
    special_token_counts: tuple[int, int]

    def get_mask_token(self) -> int:
        """Raises InvalidInputError if the tokenizer has none."""

    def encode_text(self, text: str) -> list[int]:
        """Return at most sequence_length tokens, and at least one unless text is blank."""

    def split_text(self, text: str) -> list[list[int]]:
        """Return all tokens of text, in one or more samples of at most sequence_length tokens."""

    def count_samples(self, text: str) -> int:
        """Return len(split_text(text))."""


def count_parts(token_count: int, max_length: int) -> int:
    return -(-token_count // max_length) or 1


def split_tokens(tokens: list[int], max_length: int) -> list[list[int]]:
    """Return parts of nearly equal length, because a short remainder would say nothing about its label."""
    part_count = count_parts(len(tokens), max_length)
    return [tokens[part] for part in split_range(0, len(tokens), part_count)]


class HashingTokenizer:
    """Hashes each case-folded word or punctuation mark into [1, vocabulary_size)."""

    digest = "hashing-1"
    special_token_counts = (0, 0)
    # Chinese and Japanese have no spaces between words, so each of their characters is one token.
    _WORD_PATTERN = re.compile(r"[^\W\u3040-\u30ff\u3400-\u9fff]+|\S")
    # Word processors substitute these for ASCII quotes, and NFKC leaves them unchanged.
    _QUOTES = {"\u2018": "'", "\u2019": "'", "\u201c": '"', "\u201d": '"'}
    _ASCII_WORD_MASK = re.sub(rb"\W", b" ", re.sub(rb"\w", b"w", bytes(range(256))))
    _ASCII_WORD_AND_SPACE_BYTES = re.sub(r"[^\w\s]", "", bytes(range(128)).decode()).encode()

    def __init__(self, vocabulary_size: int, sequence_length: int) -> None:
        self._vocabulary_size = vocabulary_size
        self._sequence_length = sequence_length

    def get_mask_token(self) -> int:
        return 0

    def encode_text(self, text: str) -> list[int]:
        return self._hash_words(self._find_words(text)[: self._sequence_length])

    def split_text(self, text: str) -> list[list[int]]:
        return split_tokens(self._hash_words(self._find_words(text)), self._sequence_length)

    def count_samples(self, text: str) -> int:
        if not text.isascii():
            return count_parts(len(self._find_words(text)), self._sequence_length)
        # Indexing spends most of its time here, and this is several times as fast as _WORD_PATTERN.
        data = b" " + text.encode()
        word_count = data.translate(self._ASCII_WORD_MASK).count(b" w")
        punctuation_count = len(data.translate(None, self._ASCII_WORD_AND_SPACE_BYTES))
        return count_parts(word_count + punctuation_count, self._sequence_length)

    def _find_words(self, text: str) -> list[str]:
        return self._WORD_PATTERN.findall(unicodedata.normalize("NFKC", text).casefold())

    def _hash_words(self, words: list[str]) -> list[int]:
        modulus = self._vocabulary_size - 1
        return [
            1 + zlib.crc32(self._QUOTES.get(word, word).encode(errors="replace")) % modulus for word in words
        ]


def load_tokenizer(spec: ModelSpec) -> Tokenizer:
    revision = spec.revision or None
    return _load_cached_tokenizer(spec.tokenizer, spec.vocabulary_size, spec.sequence_length, revision)


def pin_revision(spec: ModelSpec) -> ModelSpec:
    """Return spec with a commit hash as its revision, if its tokenizer names a Hugging Face repository."""
    name = spec.tokenizer
    if name != "hashing" and not Path(name).is_dir():
        return replace(spec, revision=_import_huggingface(name).resolve_commit(name, spec.revision or None))
    if spec.revision:
        raise InvalidInputError(
            f"revision={spec.revision!r} requires a Hugging Face repository; received tokenizer={name!r}"
        )
    return spec


@functools.lru_cache(maxsize=4)
def _load_cached_tokenizer(
    name: str, vocabulary_size: int, sequence_length: int, revision: str | None
) -> Tokenizer:
    if name == "hashing":
        return HashingTokenizer(vocabulary_size, sequence_length)
    module = _import_huggingface(name)
    tokenizer: Tokenizer = module.HuggingFaceTokenizer(name, vocabulary_size, sequence_length, revision)
    return tokenizer


def _import_huggingface(name: str) -> ModuleType:
    try:
        return importlib.import_module("guildhall.data.huggingface")
    except ImportError as error:
        raise InvalidInputError(
            f"tokenizer={name!r} requires the huggingface extra: pip install 'guildhall[huggingface]'"
        ) from error

"""Conversion of text to token indexes."""

import functools
import importlib
import re
import unicodedata
import zlib
from pathlib import Path
from types import ModuleType
from typing import Protocol

from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.normalization import normalize_text
from guildhall.data.rows import UNSPACED_LETTERS
from guildhall.data.token_parts import count_parts, split_tokens
from guildhall.errors import InvalidInputError


class Tokenizer(Protocol):
    # Equal digests mean equal tokens for every text.
    digest: str
    # The numbers of tokens that precede and follow the text in each sample.
    special_token_counts: tuple[int, int]

    def get_mask_token(self) -> int:
        """Raises InvalidInputError if the tokenizer has none."""

    def decode_token(self, token: int) -> str | None:
        """Return None if tokens have no text."""

    def encode_text(self, text: str) -> list[int]:
        """Return at most sequence_length tokens, and at least one unless text is blank."""

    def split_text(self, text: str) -> list[list[int]]:
        """Return all tokens of text, in one or more samples of at most sequence_length tokens."""

    def count_samples(self, text: str) -> int:
        """Return len(split_text(text))."""

    def encode_pair(self, first: str, second: str) -> list[int]:
        """Return all tokens of both texts as one sequence, which may exceed sequence_length."""

    def locate_tokens(self, text: str) -> list[tuple[int, int, int]]:
        """Return each token of text with its start and end in code points. No special token is added."""

    def add_special_tokens(self, tokens: list[int]) -> list[int]:
        """Return the sample whose text has tokens."""


class HashingTokenizer:
    """Hashes each case-folded word or punctuation mark into [1, vocabulary_size).

    This is revision 1, which splits words at combining marks. Stored models depend on its exact tokens.
    """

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

    def decode_token(self, token: int) -> None:
        return None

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

    def encode_pair(self, first: str, second: str) -> list[int]:
        # No word has the token 0.
        return [*self._hash_words(self._find_words(first)), 0, *self._hash_words(self._find_words(second))]

    def locate_tokens(self, text: str) -> list[tuple[int, int, int]]:
        """Normalization moves offsets, so it follows the division into words here."""
        pattern = self._WORD_PATTERN if text.isascii() else _compile_word_pattern()
        return [
            (token, *match.span())
            for match in pattern.finditer(text)
            for token in self._hash_words(
                [match[0].lower()] if text.isascii() else self._find_words(match[0])
            )
        ]

    def add_special_tokens(self, tokens: list[int]) -> list[int]:
        return tokens

    def _find_words(self, text: str) -> list[str]:
        return self._WORD_PATTERN.findall(normalize_text(text).casefold())

    def _hash_words(self, words: list[str]) -> list[int]:
        modulus = self._vocabulary_size - 1
        return [
            1 + zlib.crc32(self._QUOTES.get(word, word).encode(errors="replace")) % modulus for word in words
        ]


class MarkAwareHashingTokenizer(HashingTokenizer):
    """Revision 2: a combining mark stays in its word, and invisible formatting characters are ignored."""

    digest = "hashing-2"
    # The soft hyphen, joiners, direction controls, variation selectors and the byte order mark.
    _IGNORED_PATTERN = re.compile(
        r"[\xad\u034f\u061c\u180b-\u180f\u200c-\u200f\u202a-\u202e\u2060-\u206f\ufe00-\ufe0f\ufeff"
        r"\U000e0000-\U000e0fff]"
    )

    def _find_words(self, text: str) -> list[str]:
        if text.isascii():
            return super()._find_words(text)
        text = self._IGNORED_PATTERN.sub("", text).replace("\N{ZERO WIDTH SPACE}", " ")
        # Case folding turns the Turkish capital U+0130 into an i with a second dot.
        text = normalize_text(text).casefold().replace("i\N{COMBINING DOT ABOVE}", "i")
        return _compile_word_pattern().findall(text)


class Unicode14HashingTokenizer(MarkAwareHashingTokenizer):
    """Revision 3: a character that Python 3.11 does not know is one token in every version of Python."""

    digest = "hashing-3"
    # The characters that Unicode 15.0 to 16.0 added. Python 3.14 has Unicode 16.0.
    _NEW_CHARACTER_PATTERN = re.compile(
        r"([\u0897\u0cf3\u0ece\u1b4e-\u1b4f\u1b7f\u1c89-\u1c8a\u2427-\u2429\u2ffc-\u2fff\u31e4-\u31e5"
        r"\u31ef\ua7cb-\ua7cd\ua7da-\ua7dc\U000105c0-\U000105f3\U00010d40-\U00010d65\U00010d69-\U00010d85"
        r"\U00010d8e-\U00010d8f\U00010ec2-\U00010ec4\U00010efc-\U00010eff\U0001123f-\U00011241"
        r"\U00011380-\U00011389\U0001138b\U0001138e\U00011390-\U000113b5\U000113b7-\U000113c0\U000113c2"
        r"\U000113c5\U000113c7-\U000113ca\U000113cc-\U000113d5\U000113d7-\U000113d8\U000113e1-\U000113e2"
        r"\U000116d0-\U000116e3\U00011b00-\U00011b09\U00011bc0-\U00011be1\U00011bf0-\U00011bf9"
        r"\U00011f00-\U00011f10\U00011f12-\U00011f3a\U00011f3e-\U00011f5a\U0001342f\U00013439-\U00013455"
        r"\U00013460-\U000143fa\U00016100-\U00016139\U00016d40-\U00016d79\U00018cff\U0001b132\U0001b155"
        r"\U0001cc00-\U0001ccf9\U0001cd00-\U0001ceb3\U0001d2c0-\U0001d2d3\U0001df25-\U0001df2a"
        r"\U0001e030-\U0001e06d\U0001e08f\U0001e4d0-\U0001e4f9\U0001e5d0-\U0001e5fa\U0001e5ff\U0001f6dc"
        r"\U0001f774-\U0001f776\U0001f77b-\U0001f77f\U0001f7d9\U0001f8b2-\U0001f8bb\U0001f8c0-\U0001f8c1"
        r"\U0001fa75-\U0001fa77\U0001fa87-\U0001fa89\U0001fa8f\U0001faad-\U0001faaf\U0001fabb-\U0001fabf"
        r"\U0001fac6\U0001face-\U0001facf\U0001fada-\U0001fadc\U0001fadf\U0001fae8-\U0001fae9"
        r"\U0001faf7-\U0001faf8\U0001fbcb-\U0001fbef\U0002b739\U0002ebf0-\U0002ee5d\U00031350-\U000323af])"
    )

    def _find_words(self, text: str) -> list[str]:
        if text.isascii():
            return super()._find_words(text)
        words: list[str] = []
        for index, part in enumerate(self._NEW_CHARACTER_PATTERN.split(text)):
            words += [part] if index % 2 else super()._find_words(part)
        return words


_HASHING_TOKENIZERS = {"1": HashingTokenizer, "2": MarkAwareHashingTokenizer, "3": Unicode14HashingTokenizer}


@functools.cache
def _compile_word_pattern() -> re.Pattern[str]:
    # The re module has no class for marks. Above plane 1, the only ones are variation selectors.
    basic_marks, supplementary_marks = (
        "".join(each for each in map(chr, plane) if unicodedata.category(each).startswith("M"))
        for plane in (range(0x10000), range(0x10000, 0x20000))
    )
    skin_tones = r"\U0001f3fb-\U0001f3ff"
    # The lookahead avoids the linear search that re makes in a class of supplementary characters.
    mark = rf"(?:[{basic_marks}]|(?=[^\0-\uffff])[{supplementary_marks}{skin_tones}])"
    # Each letter of a script without spaces is one token, because a whole sentence would otherwise be one.
    letter = rf"[^\W{UNSPACED_LETTERS}]"
    return re.compile(rf"{letter}+(?:{mark}{letter}*)*|\S{mark}*")


def load_tokenizer(spec: ModelSpec) -> Tokenizer:
    revision = spec.revision or None
    return _load_cached_tokenizer(spec.tokenizer, spec.vocabulary_size, spec.sequence_length, revision)


def pin_revision(spec: ModelSpec) -> ModelSpec:
    """Return spec with the revision to store: a commit hash, or a revision of the hashing tokenizer."""
    name = spec.tokenizer
    if name == "hashing":
        # Every ledger stores revision 1 as an absent revision.
        return replace(
            spec, revision=UNSET if spec.revision == "1" else _check_revision(spec.revision or "3")
        )
    if not Path(name).is_dir():
        return replace(spec, revision=_import_huggingface(name).resolve_commit(name, spec.revision or None))
    if spec.revision:
        raise InvalidInputError(
            f"revision={spec.revision!r} requires a Hugging Face repository; received tokenizer={name!r}"
        )
    return spec


def _check_revision(revision: str) -> str:
    if revision not in _HASHING_TOKENIZERS:
        raise InvalidInputError(
            f"revision={revision!r} requires a Hugging Face repository; "
            f"tokenizer='hashing' has the revisions {list(_HASHING_TOKENIZERS)}"
        )
    return revision


@functools.lru_cache(maxsize=4)
def _load_cached_tokenizer(
    name: str, vocabulary_size: int, sequence_length: int, revision: str | None
) -> Tokenizer:
    if name == "hashing":
        return _HASHING_TOKENIZERS[_check_revision(revision or "1")](vocabulary_size, sequence_length)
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

"""Divides a text into the samples and words that `guildhall model predict` uses.

Exports contain a copy of this file, which must therefore import nothing from guildhall.
tests/models/test_export_predictions.py compares it with the readers.
"""

import bisect
import itertools
import re
import unicodedata
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from torch import Tensor

MIN_PASSAGE_LIMIT, PASSAGE_CHARACTERS_PER_TOKEN = 1024, 32
# In these scripts an entity can end at any letter.
UNSPACED_PATTERN = re.compile(
    r"[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff\uac00-\ud7af\U00020000-\U0003ffff]"
)


class Word(NamedTuple):
    start: int
    end: int
    # The first has the word's tag.
    tokens: list[int]


class TextSplitter:
    """Takes the tokenizer and the model configuration of an export."""

    def __init__(self, tokenizer: Any, config: Any) -> None:
        self._tokenizer, self._config = tokenizer, config
        encoding = tokenizer("a")
        tokens, sequence_ids = encoding["input_ids"], encoding.sequence_ids()
        start = sequence_ids.index(0) if 0 in sequence_ids else 0
        self.prefix, self.suffix = tokens[:start], tokens[start + sequence_ids.count(0) :]
        self._max_length = config.sequence_length - len(self.prefix) - len(self.suffix)

    def split_passages(self, text: str) -> Iterator[tuple[int, str]]:
        """Yield the offset and the text of each passage. Passages are tokenized independently."""
        max_length = max(MIN_PASSAGE_LIMIT, PASSAGE_CHARACTERS_PER_TOKEN * self._config.sequence_length)
        start, text_end = len(text) - len(text.lstrip()), len(text.rstrip())
        while (remaining_length := text_end - start) > 0:
            end = text_end
            if remaining_length > max_length:
                length = remaining_length // -(-remaining_length // max_length)
                space_index = text.rfind(" ", start + length // 2, start + length)
                end = space_index if space_index > 0 else start + length
            if passage := text[start:end].strip():
                yield text.index(passage, start), passage
            start = end

    def split_text(self, text: str) -> list[list[int]]:
        """Return samples of nearly equal length."""
        tokens = self._tokenizer(text.strip(), add_special_tokens=False, verbose=False)["input_ids"]
        part_count = -(-len(tokens) // self._max_length) or 1
        bounds = [len(tokens) * index // part_count for index in range(part_count + 1)]
        return [self.prefix + tokens[start:end] + self.suffix for start, end in itertools.pairwise(bounds)]

    def split_windows(self, text: str) -> Iterator[tuple[list[int], list[tuple[int, int, int]]]]:
        """Yield each sample of a tagger, with each word's token position, and its start and end in text."""
        for offset, passage in self.split_passages(text):
            for words in self._divide_words(self._split_words(passage)):
                tokens, ranges = list(self.prefix), []
                for word in words:
                    ranges.append((len(tokens), offset + word.start, offset + word.end))
                    tokens += word.tokens[: self._max_length]
                if words:
                    yield tokens + self.suffix, ranges

    def create_inputs(self, samples: list[list[int]]) -> dict[str, Tensor]:
        """Return the encoder's arguments, padded on the right."""
        tokens = torch.nn.utils.rnn.pad_sequence([torch.tensor(each).long() for each in samples], True)
        mask = torch.arange(tokens.shape[1]) < torch.tensor(list(map(len, samples)))[:, None]
        inputs = {"input_ids": tokens, "attention_mask": mask.long()}
        if (separator := self._config.segment_separator_token) is not None:
            is_separator = (tokens == separator).long()
            inputs["token_type_ids"] = (is_separator.cumsum(1) - is_separator).clamp(max=1)
        return inputs

    def _split_words(self, text: str) -> list[Word]:
        encoding = self._tokenizer(text, add_special_tokens=False, return_offsets_mapping=True, verbose=False)
        words: list[Word] = []
        for token, (start, end) in zip(encoding["input_ids"], encoding["offset_mapping"], strict=True):
            piece = text[start:end]
            start += len(piece) - len(piece.lstrip())
            end = start + len(piece.strip())
            if not words or (start < end and start >= words[-1].end and not _is_within_word(text, start)):
                words.append(Word(start, end, [token]))
            else:
                words[-1].tokens.append(token)
                if start < end:
                    words[-1] = words[-1]._replace(end=max(end, words[-1].end))
        return words

    def _divide_words(self, words: list[Word]) -> Iterator[list[Word]]:
        max_length, start = self._max_length, 0
        offsets = [0, *itertools.accumulate(min(len(word.tokens), max_length) for word in words)]
        while (remaining_length := offsets[-1] - offsets[start]) > max_length:
            last_end = bisect.bisect(offsets, offsets[start] + max_length) - 1
            length = remaining_length / -(-remaining_length // max_length)
            end = min(last_end, bisect.bisect_left(offsets, offsets[start] + length))
            yield words[start:end]
            start = end
        yield words[start:]


def _is_within_word(text: str, offset: int) -> bool:
    if not 0 < offset < len(text):
        return False
    before, after = text[offset - 1], text[offset]
    if before.isspace() or not after.isalnum():
        return _is_mark(after) and not before.isspace()
    is_letter = before.isalnum() or (_is_mark(before) and before != "\N{VARIATION SELECTOR-16}")
    return is_letter and not UNSPACED_PATTERN.search(before + after)


def _is_mark(character: str) -> bool:
    return unicodedata.category(character).startswith("M")

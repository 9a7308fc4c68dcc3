"""A text with its entities, from tokens with tags or from character spans."""

import bisect
import functools
import itertools
import re
from typing import NamedTuple, cast

from msgspec.structs import replace

from guildhall.data.annotations import require_complete_list
from guildhall.data.batch import NO_TARGET
from guildhall.data.cells import convert_to_string, has_content
from guildhall.data.documents import MIN_PASSAGE_LIMIT, Document, Example, Sample, Span, split_passages
from guildhall.data.names import NameIndex
from guildhall.data.readers.base import ExampleReader, Fit, fold_text
from guildhall.data.rows import Values
from guildhall.data.spans import (
    SPAN_COLUMN_NAMES,
    convert_tags,
    is_span_list,
    locate_spans,
    normalize_spans,
    parse_spans,
    require_accepted_spans,
    require_whole_words,
)
from guildhall.data.token_parts import count_parts
from guildhall.data.words import Word, split_words
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

OUTSIDE_TAG = 0


class Window(NamedTuple):
    """A sample, and for each of its words the position of the first token and the range in the passage."""

    sample: Sample
    words: list[tuple[int, int, int]]


class EntityReader(ExampleReader):
    """The start of an entity of type i has the tag 1 + 2 * i, and its other words have 2 + 2 * i."""

    list_type = "spans"

    def get_schema(self) -> RowSchema:
        return RowSchema(
            ("tokens", "ner_tags", "tags", "spans", "entities", "labels"),
            (("tokens",),),
            ("conll",),
            tuple(name.casefold() for name in self.task.labels),
        )

    def rate_row(self, values: Values) -> Fit:
        if _find_tag_column(values):
            return Fit.SPECIFIC
        name = _find_span_column(values)
        if name in ("label", "labels") and values[name]:
            return Fit.SPECIFIC
        return Fit.TYPICAL if name else Fit.NONE

    def find_evident_list(self, values: Values) -> str:
        return next((name for name in ("label", "labels") if is_span_list(values.get(name))), "")

    def read_row(self, values: Values) -> Document | None:
        find_type = self._types.find_index
        if name := _find_tag_column(values):
            tokens = _list_strings(values.get("tokens", values["text"]), "tokens")
            if len(tokens) == 1 and isinstance(values[name], str):
                raise InvalidInputError("has one token; put a whole sentence in each row, or use CoNLL")
            text, spans = convert_tags(tokens, _list_strings(values[name], name), find_type)
        elif name := _find_span_column(values):
            text = convert_to_string(values.get("original_text", values["text"]), "text")
            items, is_cell = cast(list[object], values[name]), "original_text" in values
            if self.reader_version >= 5:
                require_complete_list(values, self.list_type)
                require_accepted_spans(items)
            spans = locate_spans(text, parse_spans(items, find_type), name == "spans", is_cell)
            if "has_indent" in values:
                require_whole_words(text, spans)
        elif has_content(values.get("spans")):
            raise InvalidInputError("spans is not a list")
        else:
            return None
        text, normalized_spans = normalize_spans(text, spans)
        if not text:
            raise InvalidInputError("text is empty")
        return Document(text, self.task_index, spans=normalized_spans)

    def create_example(self, document: Document) -> Example:
        spans = tuple((start, end, self.task.labels[index]) for start, end, index in document.spans)
        return Example(document.text, self.task.name, spans=spans)

    def split_document(self, document: Document) -> list[Document]:
        """A passage that would end within an entity includes the rest of it."""
        text, spans = document.text, document.spans
        if len(text) <= MIN_PASSAGE_LIMIT:
            return [document]
        passages, start, split_end, span_index = [], 0, 0, 0
        for part in split_passages(text, self.spec.sequence_length):
            split_end = text.index(part, split_end) + len(part)
            span_end = bisect.bisect_left(spans, (split_end,))
            end = max(split_end, spans[span_end - 1][1] if span_end else 0)
            if passage_text := text[start:end].lstrip():
                offset = end - len(passage_text)
                moved_spans = tuple(
                    (a - offset, b - offset, index) for a, b, index in spans[span_index:span_end]
                )
                passages.append(replace(document, text=passage_text, spans=moved_spans))
            start, span_index = end, span_end
        return passages

    def encode_passage(self, passage: Document) -> list[Sample]:
        return [window.sample for window in self.list_windows(passage)]

    def inspect_passage(self, passage: Document) -> tuple[int, bool]:
        text = f" {passage.text} "
        # This is several times as fast as the rest, and covers most sentences of a CoNLL file.
        has_whole_words = all(text[start] == text[end + 1] == " " for start, end, _ in passage.spans)
        if has_whole_words and text.isascii() and self.tokenizer.count_samples(passage.text) == 1:
            return 1, False
        words = split_words(self.tokenizer, passage.text)
        tags, has_unaligned_span = _tag_words(passage.text, words, passage.spans)
        return len(self._divide_words(words, tags)), has_unaligned_span

    def create_key(self, passage: Document) -> bytes:
        entities = [
            b"%d %b" % (index, fold_text(passage.text[start:end])) for start, end, index in passage.spans
        ]
        return b"\n".join([super().create_key(passage), *entities])

    def list_windows(self, passage: Document) -> list[Window]:
        tokenizer, windows = self.tokenizer, []
        words = split_words(tokenizer, passage.text)
        tags, _ = _tag_words(passage.text, words, passage.spans)
        prefix_length = tokenizer.special_token_counts[0]
        for indexes in self._divide_words(words, tags):
            tokens: list[int] = []
            targets, ranges = [NO_TARGET] * self.spec.sequence_length, []
            for index in indexes:
                targets[prefix_length + len(tokens)] = tags[index]
                ranges.append((prefix_length + len(tokens), words[index].start, words[index].end))
                # Only the first token has a target, so a word that exceeds a sample can lose its last ones.
                tokens += words[index].tokens[: self._max_text_length]
            windows.append(
                Window(Sample(tokenizer.add_special_tokens(tokens), self.task_index, 0, targets), ranges)
            )
        return windows

    @functools.cached_property
    def _types(self) -> NameIndex:
        return NameIndex(
            f"an entity type of task={self.task.name!r}", self.task.labels, compares_numbers=False
        )

    @functools.cached_property
    def _max_text_length(self) -> int:
        return self.spec.sequence_length - sum(self.tokenizer.special_token_counts)

    def _divide_words(self, words: list[Word], tags: list[int]) -> list[range]:
        """Return windows of similar length. One ends within an entity only if that exceeds a sample."""
        max_length = self._max_text_length
        offsets = [0, *itertools.accumulate(min(len(word.tokens), max_length) for word in words)]
        windows, start = [], 0
        while (remaining_length := offsets[-1] - offsets[start]) > max_length:
            last_end = bisect.bisect(offsets, offsets[start] + max_length) - 1
            length = remaining_length / count_parts(remaining_length, max_length)
            even_end = min(last_end, bisect.bisect_left(offsets, offsets[start] + length))
            ends = itertools.chain(range(even_end, last_end + 1), range(even_end - 1, start, -1))
            end = next((each for each in ends if tags[each] == OUTSIDE_TAG or tags[each] % 2), last_end)
            windows.append(range(start, end))
            start = end
        return [*windows, range(start, len(words))]


def _tag_words(text: str, words: list[Word], spans: tuple[Span, ...]) -> tuple[list[int], bool]:
    """Return each word's tag, and whether an entity has none because it begins or ends within a word."""
    tags, has_unaligned_span = [OUTSIDE_TAG] * len(words), False
    starts, ends = [word.start for word in words], [word.end for word in words]
    previous = range(0)
    for start, end, type_index in spans:
        indexes = range(bisect.bisect(ends, start), bisect.bisect_left(starts, end))
        # One token can hold the last punctuation mark of an entity and the mark after it.
        excess = text[starts[indexes[0]] : start] + text[end : ends[indexes[-1]]] if indexes else ""
        is_shared = bool(indexes) and indexes[0] in previous
        if not indexes or is_shared or any(map(str.isalnum, excess)):
            has_unaligned_span = True
            for index in itertools.chain(indexes, previous if is_shared else ()):
                tags[index] = NO_TARGET
        else:
            tags[indexes.start : indexes.stop] = [1 + 2 * type_index] + [2 + 2 * type_index] * (
                len(indexes) - 1
            )
        previous = indexes or previous
    return tags, has_unaligned_span


def _find_tag_column(values: Values) -> str:
    """Beside a text of its own, a column such as "tags" or "labels" more often describes the whole row."""
    has_only_tokens = values.get("tokens") == values["text"]
    for name in ("ner_tags", "tags", "labels", "label") if has_only_tokens else ("ner_tags",):
        if name in values and has_content(values[name]) and not is_span_list(values[name]):
            return name
    return ""


def _find_span_column(values: Values) -> str:
    """Prefer the first list of spans to the first empty list."""
    empty_name = ""
    for name in SPAN_COLUMN_NAMES:
        if name in values:
            if is_span_list(values[name]):
                return name
            if not empty_name and values[name] == []:
                empty_name = name
    return empty_name


def _list_strings(value: object, column_name: str) -> list[str]:
    if isinstance(value, list):
        return [convert_to_string(item, column_name) for item in value]
    if re.search(r"""\[['"]""", cell := convert_to_string(value, column_name)):
        raise InvalidInputError(f"{column_name} is a malformed list")
    return cell.split()

"""Two texts with a label, with a score, or as translations of each other. A pair is never truncated."""

import functools
import re
from collections.abc import Iterable
from typing import cast

from guildhall.accounting.manifest import Task
from guildhall.data.cells import convert_to_mapping, convert_to_string, get_text, has_content
from guildhall.data.documents import Document, Example, LongExampleError, RejectedRowError, Sample
from guildhall.data.names import list_numbers
from guildhall.data.readers.base import ExampleReader, Fit, fold_text
from guildhall.data.readers.labels import LabelReader, get_single_label
from guildhall.data.rows import Values, convert_to_column_name
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowSchema

SCORE_STEPS = 1_000_000
PAIR_NAMES = (
    *(("text", name) for name in ("text_pair", "textpair", "pair_text", "text_b", "hypothesis")),
    *(
        (f"{name}{separator}1", f"{name}{separator}2")
        for name in ("sentence", "text", "question")
        for separator in ("", "_")
    ),
    *((f"{name}_a", f"{name}_b") for name in ("sentence", "text")),
    ("premise", "hypothesis"),
    ("anchor", "positive"),
    ("english", "non_english"),
    *((name, "translation") for name in ("source", "original")),
    ("source", "target"),
    ("source_text", "target_text"),
    *(("src", name) for name in ("tgt", "trg", "mt")),
)
# Of those, the names that indicate texts with one meaning, and those that never do.
_TRANSLATION_NAMES = ("anchor", "english", "source", "source_text", "tgt", "trg")
_JUDGED_NAMES = ("hypothesis", "question1", "question_1", "mt")
# A graph's edges or a mail log can have the columns "source" and "target" too.
_IDENTIFIER_PATTERN = re.compile(r"(?=.*[@\d/_])[!-~]+")
SCORE_NAMES = ("score", "similarity", "similarity_score", "relatedness_score")
# With one of these, the texts of a pair may be unrelated.
_TARGET_NAMES = (
    *SCORE_NAMES,
    "label",
    "labels",
    "gold_label",
    "is_duplicate",
    "entailment_judgment",
    "z_mean",
    "hter",
)


class PairReader(ExampleReader):
    """Both texts form one sequence."""

    def get_schema(self) -> RowSchema:
        return RowSchema(text_names=PAIR_NAMES)

    def split_document(self, document: Document) -> list[Document]:
        return [document]

    def encode_passage(self, passage: Document) -> list[Sample]:
        tokens = self.tokenizer.encode_pair(passage.text, passage.text_pair)
        if len(tokens) > self.spec.sequence_length:
            raise self.create_length_error(f"the pair has {len(tokens)} tokens")
        return [Sample(tokens, self.task_index, passage.label_index, self.list_targets(passage))]

    def inspect_passage(self, passage: Document) -> tuple[int, bool]:
        return len(self.encode_passage(passage)), False

    def create_key(self, passage: Document) -> bytes:
        return b"%b\n%b\n%a" % (super().create_key(passage), fold_text(passage.text_pair), passage.score)

    def create_length_error(self, cause: str) -> LongExampleError:
        return LongExampleError(
            f"{cause}, but sequence_length={self.spec.sequence_length}, and truncating it could make its "
            "target wrong; shorten or remove the row, or have the operator raise sequence_length"
        )


class PairLabelReader(PairReader, LabelReader):
    def rate_row(self, values: Values) -> Fit:
        if not has_content(values.get("label")):
            return Fit.NONE
        return Fit.SPECIFIC if has_content(values.get("text_pair")) else Fit.MISMATCH

    def read_row(self, values: Values) -> Document | None:
        if (label_index := self.find_label_index(values)) is None:
            return None
        return Document(
            get_text(values), self.task_index, label_index, text_pair=get_text(values, "text_pair")
        )

    def require_texts(self, values: Values) -> None:
        get_text(values, "text_pair")


class PairScoreReader(PairReader):
    """The score is in the first of SCORE_NAMES that the row has, or in "label" as in GLUE."""

    def get_schema(self) -> RowSchema:
        return RowSchema(SCORE_NAMES, PAIR_NAMES)

    def rate_row(self, values: Values) -> Fit:
        if "text_pair" not in values or not has_content(
            value := values.get(name := _find_score_column(values))
        ):
            return Fit.NONE
        is_score = name != "label" or list_numbers(str(value).strip("[']"))
        return Fit.SPECIFIC if is_score and has_content(values["text_pair"]) else Fit.MISMATCH

    def read_row(self, values: Values) -> Document | None:
        name = _find_score_column(values)
        value = get_single_label(values, self.reader_version) if name == "label" else values[name]
        if not has_content(value):
            return None
        low, high = cast(tuple[float, float], self.task.score_range)
        numbers = {value} if isinstance(value, float) else list_numbers(convert_to_string(value, "score"))
        scores = {float(number) for number in numbers if low <= number <= high}
        if len(scores) != 1:
            cause = "could mean two numbers" if scores else "is out of range" if numbers else "is no number"
            raise InvalidInputError(
                f"score {cause}; task={self.task.name!r} expects one from {low:g} to {high:g}, without "
                "thousands separators"
            )
        return Document(
            get_text(values), self.task_index, text_pair=get_text(values, "text_pair"), score=scores.pop()
        )

    def create_example(self, document: Document) -> Example:
        return Example(document.text, self.task.name, text_pair=document.text_pair, score=document.score)

    def list_targets(self, passage: Document) -> list[int]:
        low, high = cast(tuple[float, float], self.task.score_range)
        return [round(SCORE_STEPS * (passage.score - low) / (high - low))]


class TranslationReader(PairReader):
    """Two texts with one meaning, each in a sequence of its own. The targets are the second one's tokens."""

    def get_schema(self) -> RowSchema:
        languages = _list_language_columns(self.task)
        text_names = (*PAIR_NAMES, *[languages] * bool(languages), ("translation",))
        return RowSchema(("translation", *_TARGET_NAMES), text_names, ("pair-table",))

    def rate_row(self, values: Values) -> Fit:
        if (variants := self._list_variants(values)) is not None:
            if not self.task.languages:
                return Fit.TYPICAL
            return Fit.SPECIFIC if len(self._select_texts(variants)) == 2 else Fit.MISMATCH
        if "text_pair" not in values:
            return Fit.NONE
        if values.keys().isdisjoint(_TARGET_NAMES):
            is_named = not values.keys().isdisjoint(_TRANSLATION_NAMES)
            is_judged = not values.keys().isdisjoint(_JUDGED_NAMES) or (
                self._has_judged_pairs and not is_named
            )
            has_identifiers = all(
                _IDENTIFIER_PATTERN.fullmatch(str(values[name])) for name in ("text", "text_pair")
            )
            return Fit.NONE if is_judged or has_identifiers else Fit.TYPICAL
        # A blank label or score leaves it open whether the texts are related.
        has_target = any(has_content(values.get(name)) for name in _TARGET_NAMES)
        return Fit.MISMATCH if has_target and has_content(values["text_pair"]) else Fit.NONE

    def may_lack_target(self, values: Values) -> bool:
        if self.reader_version < 5:
            return self._has_judged_pairs and self._list_variants(values) is None
        # A table with a column for each language can have a score in another.
        return self._has_judged_pairs and convert_to_mapping(values.get("translation")) is None

    def read_row(self, values: Values) -> Document | None:
        if name := next((name for name in _TARGET_NAMES if has_content(values.get(name))), None):
            raise InvalidInputError(
                f"has a value in the column {name!r}, so its texts may differ in meaning; keep only the "
                f"pairs with one meaning for task={self.task.name!r}, and remove that column"
            )
        if (variants := self._list_variants(values)) is None:
            return Document(get_text(values), self.task_index, text_pair=get_text(values, "text_pair"))
        texts = self._select_texts(variants)
        if len(texts) < 2:
            raise RejectedRowError(
                f"lacks a text in {' or '.join(self.task.languages or ['a second language'])}"
            )
        if len(texts) > 2:
            raise InvalidInputError(
                f"has {len(texts)} languages; export two, or have the operator set languages for "
                f"task={self.task.name!r}"
            )
        return Document(texts[0], self.task_index, text_pair=texts[1])

    def create_example(self, document: Document) -> Example:
        return Example(document.text, self.task.name, text_pair=document.text_pair)

    def encode_passage(self, passage: Document) -> list[Sample]:
        first, second = map(self.tokenizer.split_text, (passage.text, passage.text_pair))
        if len(first) > 1 or len(second) > 1:
            raise self.create_length_error(
                f"a text has about {max(sum(map(len, each)) for each in (first, second))} tokens"
            )
        # A tokenizer may discard every character.
        return [Sample(first[0], self.task_index, 0, second[0] or [0])]

    def create_key(self, passage: Document) -> bytes:
        """The loss is symmetric, so a reversed pair is a duplicate."""
        first, second = sorted(map(fold_text, (passage.text, passage.text_pair)))
        return b"%d %b\n%b" % (self.task_index, first, second)

    @functools.cached_property
    def _has_judged_pairs(self) -> bool:
        return any(task.kind in ("pair-classification", "pair-regression") for task in self.spec.tasks)

    @functools.cached_property
    def _language_columns(self) -> set[str]:
        return {name for task in self.spec.tasks for name in _list_language_columns(task)}

    def _list_variants(self, values: Values) -> list[tuple[str, str]] | None:
        """Return the language tag and the text of each nonblank variant, if the row names languages."""
        if (value := values.get("translation")) is None and self._language_columns.isdisjoint(values):
            return None
        pairs: Iterable[tuple[str, object]] = [
            each for each in values.items() if each[0] in self._language_columns
        ]
        if (mapping := convert_to_mapping(value)) is not None:
            # A translation unit can have two variants in one language.
            pairs = value if isinstance(value, tuple) else mapping.items()
        elif not pairs:
            return None
        variants = [
            (_normalize_tag(tag), convert_to_string(text, "translation").strip()) for tag, text in pairs
        ]
        return [(tag, text) for tag, text in variants if text]

    def _select_texts(self, variants: list[tuple[str, str]]) -> list[str]:
        """Prefer the exact language tag. Otherwise "en" and "en-US" match, but "en-GB" and "en-US" do not."""
        if not self.task.languages:
            return [text for _, text in variants]
        remaining, texts = list(variants), []
        for tag in map(_normalize_tag, self.task.languages):
            matches = [each for each in remaining if each[0].startswith(tag) or tag.startswith(each[0])]
            if match := next((each for each in matches if each[0] == tag), matches[0] if matches else None):
                remaining.remove(match)
                texts.append(match[1])
        return texts


def _find_score_column(values: Values) -> str:
    return next((name for name in SCORE_NAMES if name in values), "label")


def _list_language_columns(task: Task) -> tuple[str, ...]:
    return tuple(map(convert_to_column_name, task.languages or ()))


def _normalize_tag(tag: str) -> str:
    """The final hyphen keeps "en" from being a prefix of "enm"."""
    return tag.strip().lower().replace("_", "-") + "-"

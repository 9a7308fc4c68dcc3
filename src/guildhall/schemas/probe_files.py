"""JSON bodies with which a client that lacks the file readers has a probe's file parsed."""

from typing import Literal

from msgspec import Struct

from guildhall.data.examples import Example
from guildhall.schemas import RequestBody


class ProbeFormat(Struct, frozen=True, kw_only=True):
    """What the server reads of a probe's file, so that a client can withhold everything else.

    A row's texts are in the first group of text_names whose columns it has. With a column "text", only groups
    with that name count. A column in values_by_name matters only if it has one of those values.
    Names are in lowercase. With folds_separators, a space or hyphen in a name stands for an underscore.

    A row whose "answer", or that of one of its spans, is in rejecting_answers is omitted. Of an object within
    a cell, only span_keys are read, and another key outside ignored_span_keys makes its row invalid.
    A "translation" has one key per language instead. A text that begins with one of file_prefixes is invalid.
    """

    # The values of ProbeFile.format that can hold such a probe.
    formats: list[str]
    column_names: list[str]
    text_names: list[tuple[str, ...]]
    values_by_name: dict[str, tuple[str, ...]]
    rejecting_answers: tuple[str, ...]
    span_keys: tuple[str, ...]
    ignored_span_keys: tuple[str, ...]
    # The tags that the tasks select. Empty if a task takes any two.
    languages: list[str]
    file_prefixes: tuple[str, ...]
    folds_separators: bool
    max_line_length: int
    max_content_bytes: int
    max_example_count: int
    recommended_example_count: int


class ProbeFile(RequestBody, frozen=True):
    """content is the text of a file with the extension format."""

    format: Literal["jsonl", "conll", "txt"]
    content: str
    has_own_labels: bool = False


class ProbeExamples(Struct, frozen=True):
    """examples is for PUT /v1/skills/{name}. It omits duplicate_count repeated ones."""

    examples: list[Example]
    duplicate_count: int

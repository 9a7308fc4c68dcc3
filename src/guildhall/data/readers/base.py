"""The reader of unlabelled text, which the others extend."""

import enum
import functools

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.cells import get_text
from guildhall.data.documents import MIN_PASSAGE_LIMIT, Document, Example, Sample, split_passages
from guildhall.data.names import NameIndex
from guildhall.data.rows import BASIC_SCHEMA, Values
from guildhall.data.tokenizer import Tokenizer, load_tokenizer
from guildhall.formats.indexes import READER_VERSION, RowSchema


class Fit(enum.IntEnum):
    """How well a row's columns suit a task. A row that names no task goes to the one with the best fit."""

    NONE = 0
    # read_row explains why the row does not suit the task.
    MISMATCH = 1
    POSSIBLE = 2
    TYPICAL = 3
    SPECIFIC = 4


class ExampleReader:
    """Serves one task. Its results determine stored indexes, so a change needs a new READER_VERSION."""

    # What the reader finds in a list, if an empty one is a target. See FileLayout.list_types.
    list_type = ""

    def __init__(self, spec: ModelSpec, task_index: int, reader_version: int = READER_VERSION) -> None:
        self.spec = spec
        self.task_index = task_index
        self.task = spec.tasks[task_index]
        self.reader_version = reader_version
        self.labels = NameIndex(f"label of task={self.task.name!r}", self.task.labels, reader_version >= 2)

    @functools.cached_property
    def tokenizer(self) -> Tokenizer:
        return load_tokenizer(self.spec)

    def get_schema(self) -> RowSchema:
        return BASIC_SCHEMA

    def rate_row(self, values: Values) -> Fit:
        return Fit.NONE

    def find_evident_list(self, values: Values) -> str:
        """Return the name of a column whose list in this row can only have list_type, or an empty string."""
        return ""

    def is_whole_cell(self, column_name: str, cell: str) -> bool:
        """Return whether no continuation of a cell that may be cut gives the row another meaning."""
        return False

    def may_lack_target(self, values: Values) -> bool:
        """Return whether the row could be one of another task, whose writer omitted a null target."""
        return self.task.is_for_text

    def read_row(self, values: Values) -> Document | None:
        """Return None if the row has no target for the task. Raises InvalidInputError."""
        return Document(get_text(values), self.task_index)

    def create_example(self, document: Document) -> Example:
        """Return an example from which read_row gives document."""
        return Example(document.text, self.task.name)

    def split_document(self, document: Document) -> list[Document]:
        """Return passages that are short enough to tokenize for each of their samples."""
        if len(document.text) <= MIN_PASSAGE_LIMIT:
            return [document]
        return [
            replace(document, text=text) for text in split_passages(document.text, self.spec.sequence_length)
        ]

    def encode_passage(self, passage: Document) -> list[Sample]:
        """Raises LongExampleError."""
        targets = self.list_targets(passage)
        parts = self.tokenizer.split_text(passage.text)
        return [Sample(tokens, self.task_index, passage.label_index, targets) for tokens in parts]

    def list_targets(self, passage: Document) -> list[int]:
        return []

    def inspect_passage(self, passage: Document) -> tuple[int, bool]:
        """Return the number of samples, and whether a part of the target is lost. Raises LongExampleError."""
        return self.tokenizer.count_samples(passage.text), False

    def create_key(self, passage: Document) -> bytes:
        """Passages with equal keys are duplicates."""
        return b"%d %d %b" % (self.task_index, passage.label_index, fold_text(passage.text))


class ProseReader(ExampleReader):
    """A line of a text file may have any length."""

    def get_schema(self) -> RowSchema:
        return RowSchema(formats=("prose",))


def fold_text(text: str) -> bytes:
    """Texts that differ only in letter case or spacing give the same result, which has no line feed."""
    return b" ".join(text.casefold().encode().split())

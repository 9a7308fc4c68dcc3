"""An example as a member uploads it, as an index holds it, and as tokens."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from guildhall.errors import InvalidInputError

# These determine the samples of a long text, so a change needs a new version of the index format.
PASSAGE_CHARACTERS_PER_TOKEN = 32
MIN_PASSAGE_LIMIT = 1024

# The start and end of an entity in code points, and the index of its type.
Span = tuple[int, int, int]


class Example(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The kind of the task decides which of the fields after task it needs. Unlabelled text needs none."""

    text: str
    task: str = ""
    label: str = ""
    text_pair: str = ""
    labels: tuple[str, ...] | None = None
    score: float | None = None
    # The start, end and type of each entity, such that text[start:end] is the entity in Python.
    spans: tuple[tuple[int, int, str], ...] | None = None


class Document(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A valid example, or one passage of it. Copied blocks of an index store these fields."""

    text: str
    task_index: int
    label_index: int = 0
    # Release 0.4.0's narrower may_have_target: the row has a blank label and no task column.
    lacks_default_label: bool = False
    text_pair: str = ""
    label_indexes: tuple[int, ...] = ()
    score: float = 0.0
    # In order, and without overlaps.
    spans: tuple[Span, ...] = ()
    # Whether the row names no task, and could have another task's target in a form that no reader knows.
    may_have_target: bool = False


class Sample(NamedTuple):
    tokens: list[int]
    task_index: int
    label_index: int
    # The first columns of its row of Batch.targets.
    targets: Sequence[int] = ()


class UnlabelledExampleError(InvalidInputError):
    """The example is well-formed but has no label, and the model has no task for unlabelled text."""


class RejectedRowError(InvalidInputError):
    """The row is well-formed, but its annotator rejected or ignored it, or it is in other languages."""


class LongExampleError(InvalidInputError):
    """The example is well-formed, but exceeds sequence_length and cannot be divided."""


def split_passages(text: str, sequence_length: int) -> list[str]:
    """Divide text at spaces into passages of similar length, which are tokenized independently.

    Reading one sample of a long document then costs the tokenization of one passage.
    """
    max_length = max(MIN_PASSAGE_LIMIT, PASSAGE_CHARACTERS_PER_TOKEN * sequence_length)
    passages = []
    start = 0
    while (remaining_length := len(text) - start) > max_length:
        length = remaining_length // math.ceil(remaining_length / max_length)
        space_index = text.rfind(" ", start + length // 2, start + length)
        end = space_index if space_index > 0 else start + length
        if passage := text[start:end].strip():
            passages.append(passage)
        start = end
    return [*passages, text[start:].lstrip()]

"""What the readers of all file formats have in common. No error message quotes a file's content."""

import functools

from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION

COLUMN_NAMES = ("text", "task", "label")
# These never train, but they can change what a row means; see data/annotations.py.
SECOND_TEXT_NAMES = (
    *("text_pair", "text-pair", "textpair", "pair_text", "text_b", "text2", "text_2"),
    *("sentence2", "sentence_2", "sentence_b", "premise", "hypothesis"),
)
LABEL_SPELLING_NAMES = ("label_text", "label_name")
OTHER_LABEL_NAMES = (
    "labels",
    "label_id",
    "label_ids",
    "label_names",
    "cats",
    "accept",
    *LABEL_SPELLING_NAMES,
)
QUALIFIER_NAMES = ("answer", *SECOND_TEXT_NAMES, *OTHER_LABEL_NAMES)
# A crash or an unfinished copy leaves such runs in place of parts of rows.
NUL_RUN = b"\0" * 4
NUL_RUN_PROBLEM = "has a run of NUL bytes, so the file may be damaged"

# The values of those COLUMN_NAMES and QUALIFIER_NAMES that are present.
Values = dict[str, object]
# The end offset of the row's record and the row's line index, both relative to the chunk, and either its
# values or the reason why it cannot be parsed. Rows with one end offset can only be parsed together.
Row = tuple[int, int, Values | str]


@functools.lru_cache(maxsize=64)
def find_columns(names: tuple[str, ...], reader_version: int = READER_VERSION) -> tuple[tuple[str, int], ...]:
    """Return each key of Values that is in names, with its index there. Raises InvalidInputError."""
    if reader_version >= 3:
        # A converter can leave the byte order mark of its input in the first name.
        names = tuple(name.removeprefix("\ufeff") for name in names)
    indexes: dict[str, int] = {}
    for index, name in enumerate(map(normalize_column_name, names)):
        if name in COLUMN_NAMES and indexes.setdefault(name, index) != index:
            raise InvalidInputError(f"has more than one {name!r} column")
        if name in QUALIFIER_NAMES and reader_version >= 4:
            indexes.setdefault(name, index)
    if "text" not in indexes:
        raise InvalidInputError("has no 'text' column")
    return tuple(indexes.items())


def normalize_column_name(name: str) -> str:
    return name.strip().lower()


def decode_line(line: bytes) -> str:
    """Keep invalid bytes as surrogates, because they matter only in a column that is used."""
    return line.decode(errors="surrogateescape").removeprefix("\ufeff").rstrip("\r\n")


def replace_invalid_bytes(text: str) -> str:
    """Return a result of decode_line or a path in a form that can be stored and printed."""
    return text.encode(errors="surrogateescape").decode(errors="replace")


def count_line_breaks(data: bytes) -> int:
    return data.count(b"\n") + (data.count(b"\r") - data.count(b"\r\n") if b"\r" in data else 0)

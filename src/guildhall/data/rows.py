"""What the readers of all file formats have in common. No error message quotes a file's content."""

import functools
import json

from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, RowSchema

MAX_ROW_BYTES = 64 << 20
READ_SIZE = 1 << 20
COLUMN_NAMES = ("text", "task", "label")
BASIC_SCHEMA = RowSchema()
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
# Prodigy and Label Studio add these to an annotated row. Reader version 4 ignored them.
TOOL_NAMES = ("_view_id", "annotation_id")
# A review of Prodigy names the reviewed interface in view_id.
_VERSION_5_NAMES = (*TOOL_NAMES, "view_id")
QUALIFIER_NAMES = ("answer", *SECOND_TEXT_NAMES, *OTHER_LABEL_NAMES, *_VERSION_5_NAMES)
# A crash or an unfinished copy leaves such runs in place of parts of rows.
NUL_RUN = b"\0" * 4
NUL_RUN_PROBLEM = "has a run of NUL bytes, so the file may be damaged"
UNTERMINATED_ROW_PROBLEM = (
    "no line break ends the last row, so it may be incomplete; if it is whole, append one"
)
# Thai, Lao, Burmese, Khmer, Japanese and Chinese have no spaces between words. Stored tokens depend on this.
UNSPACED_LETTERS = r"\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u30ff\u3400-\u9fff\U00020000-\U0003ffff"
# Pairs preserve duplicate keys. Unlike msgspec, this decoder accepts NaN, which Python's encoder writes.
JSON_DECODER = json.JSONDecoder(object_pairs_hook=tuple, parse_int=str, strict=False)

# The values of those COLUMN_NAMES, QUALIFIER_NAMES and columns of the RowSchema that are present.
Values = dict[str, object]
# The end offset of the row's record and the row's line index, both relative to the chunk, and either its
# values or the reason why it cannot be parsed. Rows with one end offset can only be parsed together.
Row = tuple[int, int, Values | str]
# A row of a file that is addressed by row, with its size in the file.
Record = tuple[Values | str, int]


@functools.lru_cache(maxsize=64)
def find_columns(
    names: tuple[str, ...], schema: RowSchema = BASIC_SCHEMA, reader_version: int = READER_VERSION
) -> tuple[tuple[str, int], ...]:
    """Return each key of Values that is in names, with its index there. Raises InvalidInputError."""
    if reader_version >= 3:
        # A converter can leave the byte order mark of its input in the first name.
        names = tuple(name.removeprefix("\ufeff") for name in names)
    indexes: dict[str, int] = {}
    names = tuple(normalize_column_name(name, schema) for name in names)
    text_keys = dict(zip(find_text_names(set(names), schema), ("text", "text_pair"), strict=False))
    for index, name in enumerate(names):
        if name in text_keys or name in COLUMN_NAMES or name in schema.column_names:
            # A column that replaces "text" also keeps its own name.
            for key in text_keys.get(name, name), name:
                if indexes.setdefault(key, index) != index:
                    raise InvalidInputError(f"has more than one {name!r} column")
        elif name in QUALIFIER_NAMES and reader_version >= (5 if name in _VERSION_5_NAMES else 4):
            indexes.setdefault(name, index)
    if "text" not in indexes:
        raise InvalidInputError(f"has no 'text' column{describe_text_names(schema)}")
    return tuple(indexes.items())


def find_text_names(names: set[str], schema: RowSchema) -> tuple[str, ...]:
    """Return the names of the one or two columns that hold a row's texts, or nothing."""
    candidates = (each for each in (*schema.text_names, ("text",)) if "text" in each or "text" not in names)
    return next(filter(names.issuperset, candidates), ())


def describe_text_names(schema: RowSchema) -> str:
    """Return the end of a sentence that lists the usual alternatives to the column "text"."""
    names = [each for each in schema.text_names if each[0] in ("tokens", "sentence1")]
    names += [("en", "de")] * ("pair-table" in schema.formats)
    return "".join(f", or {' and '.join(map(repr, each))}" for each in names)


def normalize_column_name(name: str, schema: RowSchema = BASIC_SCHEMA) -> str:
    # Stored indexes of other models distinguish spaces, hyphens and underscores.
    return name.strip().lower() if schema == BASIC_SCHEMA else convert_to_column_name(name)


def convert_to_column_name(name: str) -> str:
    return name.strip().lower().replace(" ", "_").replace("-", "_")


def decode_line(line: bytes) -> str:
    """Keep invalid bytes as surrogates, because they matter only in a column that is used."""
    return line.decode(errors="surrogateescape").removeprefix("\ufeff").rstrip("\r\n")


def replace_invalid_bytes(text: str) -> str:
    """Return a result of decode_line or a path in a form that can be stored and printed."""
    return text.encode(errors="surrogateescape").decode(errors="replace")


def count_line_breaks(data: bytes) -> int:
    return data.count(b"\n") + (data.count(b"\r") - data.count(b"\r\n") if b"\r" in data else 0)

"""Parquet, Arrow and compressed files. Import this only when needed: PyArrow has threads and is large."""

import contextlib
import json
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO

import pyarrow  # type: ignore[import-untyped, unused-ignore]
import pyarrow.compute  # type: ignore[import-untyped, unused-ignore]
import pyarrow.parquet  # type: ignore[import-untyped, unused-ignore]

from guildhall.data.rows import NUL_RUN_PROBLEM, Values, find_columns
from guildhall.data.tables import TABLE_FOOTER_KEYS
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, FileLayout

# Small, because the metadata does not tell how long dictionary-encoded texts are.
BATCH_ROW_COUNT = 256
# A Parquet batch has fewer rows if the metadata shows that it would exceed this many chunks.
MAX_CHUNKS_PER_BATCH = 16

# Each message of an Arrow stream begins with these bytes, and so does its end marker.
_CONTINUATION = b"\xff" * 4


@contextlib.contextmanager
def open_compressed_file(stream: BinaryIO, codec: str) -> Iterator[BinaryIO]:
    """Reads raise OSError if the file is damaged or truncated."""
    with pyarrow.CompressedInputStream(stream, codec) as decompressed_stream:
        yield decompressed_stream


def read_class_names(stream: BinaryIO, layout: FileLayout) -> dict[str, tuple[str, ...]]:
    """Return the names of the indexes in each column, as Hugging Face datasets and Spark ML record them."""
    with _convert_errors(layout):
        schema = pyarrow.parquet.read_schema(stream) if layout.format == "parquet" else _open_ipc(stream)[0]
    columns = {schema.names[index]: name for name, index in find_columns(tuple(schema.names), layout.schema)}
    # The metadata also describes a column that partitioning has moved into a directory name.
    columns |= {name: name for name in ("task", "label") if name not in columns.values()}
    metadata = schema.metadata or {}
    for key, format_name in TABLE_FOOTER_KEYS.items():
        if key in metadata:
            raise InvalidInputError(
                f"its metadata shows that it belongs to a table in {format_name} format, whose files can "
                "hold deleted rows; export the table's current rows"
            )
    try:
        features = json.loads(metadata.get(b"huggingface", "{}")).get("info", {}).get("features") or {}
        names = {column: _find_feature_names(features[column]) for column in columns if column in features}
        spark_schema = json.loads(metadata.get(b"org.apache.spark.sql.parquet.row.metadata", "{}"))
        for field in spark_schema.get("fields", ()):
            if field["name"] in columns and (
                values := field.get("metadata", {}).get("ml_attr", {}).get("vals")
            ):
                names[field["name"]] = values
        return {columns[column]: tuple(map(str, values)) for column, values in names.items() if values}
    except (ValueError, AttributeError, LookupError, TypeError, RecursionError):
        raise InvalidInputError(
            "has malformed metadata of Hugging Face datasets or Spark, which may name its labels"
        ) from None


def _find_feature_names(feature: Any) -> Any:
    """Return the names of a ClassLabel, or of a list of them."""
    if isinstance(feature, list):
        return _find_feature_names(feature[0])
    if feature.get("_type") == "ClassLabel":
        return feature.get("names")
    return _find_feature_names(feature["feature"]) if "feature" in feature else None


def read_rows(
    stream: BinaryIO, layout: FileLayout, start_row: int, chunk_bytes: int, reader_version: int
) -> Iterator[list[Values | str]]:
    """Yield the rows from start_row on, in lists of about chunk_bytes."""
    rows: list[Values | str] = []
    byte_count = 0
    with _convert_errors(layout):
        is_parquet = layout.format == "parquet"
        for batch, is_damaged in (
            _read_parquet_batches(stream, layout, chunk_bytes)
            if is_parquet
            else _read_ipc_batches(stream, layout, reader_version)
        ):
            remainder = batch.slice(min(start_row, len(batch)))
            start_row = max(0, start_row - len(batch))
            for part in _divide_batch(remainder, chunk_bytes):
                rows += [NUL_RUN_PROBLEM] * len(part) if is_damaged else _widen_floats(part).to_pylist()
                byte_count += part.nbytes
                if rows and byte_count >= chunk_bytes:
                    yield rows
                    rows = []
                    byte_count = 0
    if rows:
        yield rows


def _divide_batch(batch: Any, max_bytes: int) -> list[Any]:
    """Return consecutive slices that each have at most max_bytes, or one row."""
    if len(batch) < 2 or batch.nbytes <= max_bytes:
        return [batch]
    halves = batch.slice(0, len(batch) // 2), batch.slice(len(batch) // 2)
    # Every slice counts a dictionary in full, so it would be divided into single rows.
    if sum(half.nbytes for half in halves) > 1.5 * batch.nbytes:
        return [batch]
    return [part for half in halves for part in _divide_batch(half, max_bytes)]


@contextlib.contextmanager
def _convert_errors(layout: FileLayout) -> Iterator[None]:
    try:
        yield
    except MemoryError:
        # ArrowMemoryError is also an ArrowException, but the file may be valid.
        raise
    except (pyarrow.ArrowException, UnicodeDecodeError) as error:
        raise InvalidInputError(f"is not a valid {layout.format.title()} file: {error}") from None
    except (ValueError, OverflowError):
        # These messages quote the value.
        raise InvalidInputError(
            "has a date, time or duration as a text, task or label; expected strings"
        ) from None


def _widen_floats(batch: Any) -> Any:
    """Convert float32 through its shortest decimal form, so that 0.1 does not become 0.10000000149."""
    for index, field in enumerate(batch.schema):
        if pyarrow.types.is_float32(field.type):
            batch = batch.set_column(index, field.name, batch[index].cast("string").cast("float64"))
    return batch


def _read_parquet_batches(
    stream: BinaryIO, layout: FileLayout, chunk_bytes: int
) -> Iterator[tuple[Any, bool]]:
    file = pyarrow.parquet.ParquetFile(
        stream, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
    )
    names = file.schema_arrow.names
    columns = {name: names[index] for name, index in find_columns(tuple(names), layout.schema)}
    groups = map(file.metadata.row_group, range(file.num_row_groups))
    row_bytes = max((each.total_byte_size // each.num_rows for each in groups if each.num_rows), default=0)
    batch_size = max(1, min(BATCH_ROW_COUNT, MAX_CHUNKS_PER_BATCH * chunk_bytes // max(1, row_bytes)))
    for batch in file.iter_batches(batch_size, columns=dict.fromkeys(columns.values()), use_threads=False):
        yield batch.select(list(columns.values())).rename_columns(list(columns)), False


def _read_ipc_batches(
    stream: BinaryIO, layout: FileLayout, reader_version: int
) -> Iterator[tuple[Any, bool]]:
    """Yield each slice, and whether its batch is damaged."""
    schema, batches = _open_ipc(stream, reader_version)
    columns = dict(find_columns(tuple(schema.names), layout.schema))
    for batch in batches:
        selection = batch.select(list(columns.values())).rename_columns(list(columns))
        # The IPC reader does not check offsets, and the format has no checksums.
        selection.validate(full=True)
        # Zeros that begin in one column can continue in the next, where they are valid class indexes.
        is_damaged = reader_version >= 5 and any(map(_has_nul_run, selection.columns))
        for start in range(0, len(selection), BATCH_ROW_COUNT):
            yield selection.slice(start, BATCH_ROW_COUNT), is_damaged


def _has_nul_run(column: Any) -> bool:
    if not pyarrow.types.is_string(column.type) and not pyarrow.types.is_large_string(column.type):
        return False
    return bool(pyarrow.compute.any(pyarrow.compute.match_substring_regex(column, r"\x00{4}")).as_py())


def _open_ipc(stream: BinaryIO, reader_version: int = READER_VERSION) -> tuple[Any, Iterable[Any]]:
    """Return the schema and the batches. Hugging Face datasets writes the streaming format."""
    has_file_format = stream.read(6) == b"ARROW1"
    stream.seek(0)
    if has_file_format:
        file = pyarrow.ipc.open_file(stream)
        return file.schema, map(file.get_batch, range(file.num_record_batches))
    reader = pyarrow.ipc.open_stream(stream)
    return reader.schema, _read_streams(stream, reader) if reader_version >= 5 else reader


def _read_streams(stream: BinaryIO, reader: Any) -> Iterator[Any]:
    """Yield the batches of reader, and of the streams after it.

    PyArrow takes zeros or the end of the file for an end marker, so only the marker after a batch shows that
    the batch is whole.
    """
    schema = reader.schema
    while True:
        _require_marker(stream)
        for batch in reader:
            _require_marker(stream)
            yield batch
        if not _peek_bytes(stream, 1):
            return
        _require_marker(stream)
        reader = pyarrow.ipc.open_stream(stream)
        if not reader.schema.equals(schema, check_metadata=True):
            raise InvalidInputError(
                "has a later Arrow stream with another schema; save it in a file of its own"
            )


def _require_marker(stream: BinaryIO) -> None:
    if _peek_bytes(stream, len(_CONTINUATION)) != _CONTINUATION:
        raise InvalidInputError(
            "is an Arrow stream without its end marker, so it is incomplete or damaged; close its writer, or "
            "copy the file again"
        )


def _peek_bytes(stream: BinaryIO, size: int) -> bytes:
    data = stream.read(size)
    stream.seek(stream.tell() - len(data))
    return data

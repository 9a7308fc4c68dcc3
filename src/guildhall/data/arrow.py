"""Parquet and compressed files. Import this only when needed: PyArrow uses threads and tens of megabytes."""

import contextlib
from collections.abc import Iterator
from typing import Any, BinaryIO

import pyarrow  # type: ignore[import-untyped, unused-ignore]
import pyarrow.parquet  # type: ignore[import-untyped, unused-ignore]

from guildhall.data.rows import Values, find_columns
from guildhall.errors import InvalidInputError

# Small, because the metadata does not tell how long dictionary-encoded texts are.
BATCH_ROW_COUNT = 256


@contextlib.contextmanager
def open_compressed_file(stream: BinaryIO, codec: str) -> Iterator[BinaryIO]:
    """Reads raise OSError if the file is damaged or truncated."""
    with pyarrow.CompressedInputStream(stream, codec) as decompressed_stream:
        yield decompressed_stream


def read_parquet_rows(stream: BinaryIO, start_row: int, chunk_bytes: int) -> Iterator[list[Values]]:
    """Yield the rows from start_row on, in lists of about chunk_bytes."""
    rows: list[Values] = []
    byte_count = 0
    try:
        for batch in _read_batches(stream):
            remainder = batch.slice(min(start_row, len(batch)))
            start_row = max(0, start_row - len(batch))
            rows += _widen_floats(remainder).to_pylist()
            byte_count += remainder.nbytes
            if rows and byte_count >= chunk_bytes:
                yield rows
                rows = []
                byte_count = 0
    except MemoryError:
        # ArrowMemoryError is also an ArrowException, but the file may be valid.
        raise
    except (pyarrow.ArrowException, UnicodeDecodeError) as error:
        raise InvalidInputError(f"is not a valid Parquet file: {error}") from None
    except (ValueError, OverflowError):
        # These messages quote the value.
        raise InvalidInputError(
            "has a date, time or duration as a text, task or label; expected strings"
        ) from None
    if rows:
        yield rows


def _widen_floats(batch: Any) -> Any:
    """Convert float32 through its shortest decimal form, so that 0.1 does not become 0.10000000149."""
    for index, field in enumerate(batch.schema):
        if pyarrow.types.is_float32(field.type):
            batch = batch.set_column(index, field.name, batch[index].cast("string").cast("float64"))
    return batch


def _read_batches(stream: BinaryIO) -> Iterator[Any]:
    file = pyarrow.parquet.ParquetFile(
        stream, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
    )
    names = file.schema_arrow.names
    columns = {name: names[index] for name, index in find_columns(tuple(names))}
    for batch in file.iter_batches(BATCH_ROW_COUNT, columns=columns.values(), use_threads=False):
        yield batch.select(list(columns.values())).rename_columns(list(columns))

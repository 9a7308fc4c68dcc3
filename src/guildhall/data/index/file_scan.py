"""Decides which of the unread chunks of one file enter the index."""

import functools
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor, Executor, Future
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.examples import ExampleParser, describe_location
from guildhall.data.formats import Chunk, LineContinuedError, parse_rows, read_chunks
from guildhall.data.index.blocks import MAX_STORED_INVALID_ROWS, IndexedChunk, index_chunk
from guildhall.data.index.catalog import read_signature
from guildhall.data.index.changes import compute_checksum, has_copied_content
from guildhall.data.index.writer import IndexWriter
from guildhall.data.rows import replace_invalid_bytes
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import READER_VERSION, TAIL_BYTES, FileLayout, FileState, Signature

# An append to an indexed line rebuilds the index, so a whole last row without a line break is used only once
# its file has not been modified for this long.
NEW_FILE_IDLE_SECONDS = 6.0
GROWING_FILE_IDLE_SECONDS = 3600.0
# Chunks are withheld while most rows of their file are invalid. After this many, the rest is not read.
MAX_WITHHELD_CHUNK_COUNT = 256


class FileScan:
    def __init__(
        self,
        path: Path,
        file_index: int,
        state: FileState,
        signature: Signature,
        dialect: str,
        writer: IndexWriter,
    ) -> None:
        """state is the committed one. Under signature, the file begins with the content of state."""
        self._path = path
        self._file_index = file_index
        self._writer = writer
        self._committed_state = state
        self._is_new = not state.end
        self._withheld_chunks: list[IndexedChunk] = []
        # Without and with the withheld chunks.
        self._accepted_state = replace(
            state,
            signature=signature,
            is_complete=False,
            checksum=None,
            tail_checksum=None,
            problem="",
            reader_version=READER_VERSION,
            dialect=dialect,
        )
        self._state = self._accepted_state
        self._is_finished = False
        # Why a chunk could not be indexed. No later chunk is used.
        self._chunk_problem = ""

    @property
    def remaining_bytes(self) -> int:
        """A file that is not seekable counts in full until it is finished."""
        state = self._state
        position = state.end if state.layout and state.layout.is_seekable else 0
        return 0 if self._is_finished else max(0, state.signature.size - position)

    @property
    def _is_refused(self) -> bool:
        return bool(self._chunk_problem) or len(self._withheld_chunks) >= MAX_WITHHELD_CHUNK_COUNT

    def submit_chunks(self, spec: ModelSpec, executor: Executor) -> Iterator[Callable[[], None]]:
        """Yield callbacks that pass results to the writer. Call each once, in order, at any later time."""
        problem = ""
        is_complete = True
        dialect, parser = self._state.dialect, ExampleParser(spec)
        try:
            # read_layout fails on a small compressed file while a stream is being appended to it.
            known_layout = self._state.layout if self._state.row_counts.valid else None
            layout = known_layout or parser.read_layout(self._path, dialect)
            file_size = None
            if not layout.is_seekable:
                file_size = self._identify_content()
                # A layout that predates the checksum could be that of a replaced file.
                layout = known_layout or parser.read_layout(self._path, dialect)
            start, start_layout = self._state.end or layout.start, self._state.end_layout or layout
            for chunk in read_chunks(self._path, start_layout, start, dialect, file_size, not self._is_new):
                if self._is_refused:
                    break
                parser.require_whole_row(chunk)
                if not chunk.is_terminated and not self._wait_for_last_row(layout, chunk):
                    problem = "the last row is incomplete; it is used once a line break ends it"
                    is_complete = not layout.is_seekable
                    break
                result = executor.submit(index_chunk, spec, chunk)
                yield functools.partial(self._add_chunk, layout, result)
        except LineContinuedError:
            raise
        except (InvalidInputError, OSError) as error:
            problem = str(error)
            # An error of the operating system may end without a change of the file.
            is_complete = getattr(error.__cause__ or error, "errno", None) is None
        except Exception as error:
            problem = _describe_unexpected_error(error)
        yield functools.partial(self._finish_file, problem, is_complete)

    def _identify_content(self) -> int:
        """Record the current signature and checksums of a file that is not seekable, and return its size.

        Call this before reading rows, and read no further than that size. A row that the checksum does not
        cover would pass every check after a rewrite, which would count as an append.
        """
        signature = read_signature(self._path)
        checksum = compute_checksum(self._path, 0, signature.size)
        tail_checksum = compute_checksum(self._path, max(0, signature.size - TAIL_BYTES), signature.size)
        is_verified = self._is_new or read_signature(self._path) == self._state.signature
        if not is_verified and not has_copied_content(self._path, self._committed_state):
            raise InvalidInputError("was edited while it was being indexed")
        self._state = replace(
            self._state, signature=signature, checksum=checksum, tail_checksum=tail_checksum
        )
        self._accepted_state = self._state
        return signature.size

    def _wait_for_last_row(self, layout: FileLayout, chunk: Chunk) -> bool:
        """Return whether the writer of the unterminated chunk is unlikely to continue its line."""
        if layout.format == "json":
            return not any(isinstance(values, str) for _, _, values in parse_rows(chunk.content, layout))
        signature = self._state.signature
        idle_seconds = max(0.0, time.time() - signature.mtime_ns / 1e9)
        if self._is_new:
            time.sleep(max(0.0, NEW_FILE_IDLE_SECONDS - idle_seconds))
        elif idle_seconds < GROWING_FILE_IDLE_SECONDS:
            return False
        return read_signature(self._path) == signature

    def _add_chunk(self, layout: FileLayout, result: Future[IndexedChunk]) -> None:
        if self._is_refused:
            return
        try:
            chunk = result.result()
        except Exception as error:
            self._chunk_problem = _describe_unexpected_error(error)
            return
        state = self._state
        line_count = state.line_count or layout.header_line_count
        invalid_rows = tuple((line_count + index + 1, cause) for index, cause in chunk.invalid_rows)
        counts = state.row_counts + chunk.row_counts
        self._state = replace(
            state,
            layout=layout,
            end_layout=chunk.layout if layout.format == "delimited" else None,
            end=chunk.end,
            line_count=line_count + chunk.line_count,
            row_counts=counts,
            task_row_counts=dict(Counter(state.task_row_counts) + chunk.task_row_counts),
            invalid_rows=(state.invalid_rows + invalid_rows)[:MAX_STORED_INVALID_ROWS],
        )
        self._withheld_chunks.append(chunk)
        if counts.invalid <= counts.valid + counts.unlabelled + counts.rejected:
            self._accepted_state = self._state
            self._writer.update_file(self._file_index, self._state, self._withheld_chunks)
            self._withheld_chunks = []

    def _finish_file(self, problem: str, is_complete: bool) -> None:
        if self._withheld_chunks:
            counts = self._state.row_counts
            line_number, cause = self._state.invalid_rows[0]
            row_count = counts.invalid + counts.valid + counts.unlabelled + counts.rejected
            problem = (
                f"{counts.invalid:,} of {row_count:,} rows are "
                f"invalid, such as {describe_location(self._state.layout, line_number)}: {cause}"
            )
            self._withheld_chunks = []
        problem = replace_invalid_bytes(self._chunk_problem or problem)
        state = replace(self._accepted_state, is_complete=is_complete, problem=problem)
        self._writer.update_file(self._file_index, state, [])
        self._is_finished = True


def _describe_unexpected_error(error: Exception) -> str:
    """Raises error if it is a failure of the process, such as a tokenizer that cannot be loaded."""
    if isinstance(error, MemoryError | BrokenExecutor | ImportError | OSError | InvalidInputError):
        raise error
    # The message may quote the file's content.
    return f"reading it raised {type(error).__name__}"

"""Text files for a language model, in which a line that was wrapped within a sentence continues."""

import re
import zlib
from collections.abc import Iterator

from guildhall.data.rows import NUL_RUN, NUL_RUN_PROBLEM, Row, decode_line

# These determine the rows of a file, so a change needs a new READER_VERSION. A shorter line is a heading or
# the end of a paragraph, and a longer one was not wrapped.
WRAPPED_LINE_BYTES = range(40, 256)
# One line in this many ends a text regardless, which bounds the texts of a file without punctuation.
MEAN_MAX_LINE_COUNT = 64

_SENTENCE_END_PATTERN = re.compile(r"[.!?\u2026\u061f\u06d4\u0964\u3002\uff01\uff1f]\W{0,3}\Z")


def find_last_text_end(data: bytes) -> int:
    """data ends with a line break."""
    end = len(data)
    for line in reversed(data.splitlines(keepends=True)):
        if not _is_wrapped(decode_line(line).strip()):
            break
        end -= len(line)
    return end


def parse_texts(data: bytes) -> Iterator[Row]:
    """Whether a text ends depends on its last line alone, so chunks and appends do not move its end."""
    end, texts = 0, []
    for index, line in enumerate([*data.splitlines(keepends=True), b""]):
        end += len(line)
        texts.append(decode_line(line).strip())
        if not _is_wrapped(texts[-1]):
            if text := " ".join(texts).strip():
                yield (
                    end,
                    index + 1 - len(texts),
                    NUL_RUN_PROBLEM if NUL_RUN.decode() in text else {"text": text},
                )
            texts = []


def _is_wrapped(line: str) -> bool:
    data = line.encode(errors="surrogateescape")
    return (
        len(data) in WRAPPED_LINE_BYTES
        and not _SENTENCE_END_PATTERN.search(line[-4:])
        and zlib.crc32(data) % MEAN_MAX_LINE_COUNT != 0
    )

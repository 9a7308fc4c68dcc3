"""The rules of release 0.5.0 that later readers replaced, to verify the entries of its indexes.

These rules can train a row that its member did not mean. Nothing trains on their result, and they must not
change.
"""

import re
import zlib
from collections.abc import Iterator
from typing import Any

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.rows import (
    NUL_RUN,
    NUL_RUN_PROBLEM,
    Row,
    Values,
    decode_line,
    find_columns,
    normalize_column_name,
)
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import FileLayout, RowSchema

_WRAPPED_LINE_BYTES = range(40, 256)
_MEAN_MAX_LINE_COUNT = 64
_SENTENCE_END_PATTERN = re.compile(r"[.!?\u2026\u061f\u06d4\u0964\u3002\uff01\uff1f]\W{0,3}\Z")
_INVALID_TASK = "is an invalid task of Label Studio"


def needs_task_name(spec: ModelSpec, layout: FileLayout) -> bool:
    """Return whether an exclusion omitted the unlabelled rows of a file even if they had no tab."""
    if "task" in (*layout.partition_values, *map(normalize_column_name, layout.header)):
        return False
    if spec.has_task_heads or layout.format not in ("text", "delimited"):
        return True
    return "label" in layout.partition_values or len(layout.header) > 1


def parse_joined_lines(data: bytes) -> Iterator[Row]:
    """Yield the texts of a language model's file, in which a line without final punctuation continued."""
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
        len(data) in _WRAPPED_LINE_BYTES
        and not _SENTENCE_END_PATTERN.search(line[-4:])
        and zlib.crc32(data) % _MEAN_MAX_LINE_COUNT != 0
    )


def convert_task(task: dict[str, Any], schema: RowSchema) -> Values | str | None:
    """Like label_studio.convert_task."""
    annotations = task.get("annotations", task.get("completions"))
    if not isinstance(task.get("data"), tuple) or not isinstance(annotations, list):
        return None
    try:
        columns = find_columns(tuple(key for key, _ in task["data"]), schema)
        values = {
            name: task["data"][index][1] for name, index in columns if name in ("text", "text_pair", "task")
        }
        submitted = [each for each in map(dict, annotations) if not each.get("was_cancelled")]
        results = [
            _convert_results(each["result"])
            for each in [each for each in submitted if each.get("ground_truth")] or submitted
        ]
    except (InvalidInputError, TypeError, ValueError, LookupError):
        return _INVALID_TASK
    if any(each != results[0] for each in results):
        return _INVALID_TASK
    return values | (results[0] if results else {"lacks_annotation": True})


def _convert_results(results: list[Any]) -> Values:
    spans, labels, scores = [], [], []
    for result in map(dict, results):
        value = dict(result.get("value", ()))
        if (kind := result["type"]) == "labels":
            spans.append({key: value.get(key) for key in ("start", "end", "text", "labels")})
        elif kind == "choices":
            labels += value["choices"]
        elif kind == "taxonomy":
            labels += [path[-1] for path in value["taxonomy"]]
        elif kind in ("rating", "number"):
            scores.append(value[kind])
        elif kind not in ("relation", "textarea"):
            raise InvalidInputError(_INVALID_TASK)
    values: Values = {"entities" if labels else "label": sorted(spans, key=str)} if spans else {}
    if scores:
        values["score"] = scores[0] if len(scores) == 1 else scores
    return values | {"label": sorted(labels)} if labels or not values else values

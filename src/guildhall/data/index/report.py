"""Tells a member how its files are used. Nothing here quotes their content."""

import time
from collections import Counter
from collections.abc import Callable, Iterator

from guildhall.data.examples import describe_location
from guildhall.data.index.catalog import Catalog
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import RowCounts

MAX_LISTED_PROBLEMS = 20
PROGRESS_INTERVAL_SECONDS = 10.0


def describe_usage(catalog: Catalog) -> str:
    states = catalog.files.values()
    counts = sum((state.row_counts for state in states), RowCounts())
    # With several kinds, a row's columns or its file's format can decide its task.
    task_row_counts = sum((Counter(state.task_row_counts) for state in states), Counter[int]())
    tasks = catalog.spec.tasks if catalog.spec.has_task_heads else ()
    details = {
        **{f"rows of task={task.name!r}": task_row_counts[index] for index, task in enumerate(tasks)},
        "rows that any exclude_task rule omits, unless they name a task or their directory is "
        "named task=NAME": counts.unnamed if len(catalog.spec.tasks) > 1 else 0,
        f"rows split at sequence_length={catalog.spec.sequence_length}": counts.split,
        "duplicate samples left out": sum(segment.duplicate_sample_count for segment in catalog.segments),
        "invalid rows left out": counts.invalid,
        "unlabelled rows left out": counts.unlabelled,
        "rows left out as rejected, not annotated or in other languages": counts.rejected,
        f"pairs left out because they exceed sequence_length={catalog.spec.sequence_length}": counts.too_long,
        "passages with an entity that cuts a word and so does not train": counts.unaligned,
        "files refused in whole or part": sum(bool(state.problem) for state in states),
        "files of other types ignored": catalog.progress.ignored_file_count,
    }
    file_count = sum(state.row_counts.valid > 0 for state in states)
    files = "1 file" if file_count == 1 else f"{file_count:,} files"
    summary = f"{catalog.sample_count:,} samples from {counts.valid:,} rows in {files}"
    return "; ".join([summary, *(f"{name}: {count:,}" for name, count in details.items() if count)])


def describe_progress(catalog: Catalog) -> str:
    progress = catalog.progress
    if not progress.total_bytes:
        return "nothing is indexed"
    return (
        f"indexed {progress.indexed_bytes / 1e6:,.0f} of {progress.total_bytes / 1e6:,.0f} MB "
        f"({100 * progress.indexed_bytes // progress.total_bytes}%), {catalog.sample_count:,} samples"
    )


def create_progress_reporter(write_line: Callable[[str], object]) -> Callable[[Catalog], None]:
    """Return a callback for Indexer that writes at most one line per PROGRESS_INTERVAL_SECONDS."""
    report_time = time.monotonic()

    def report_progress(catalog: Catalog) -> None:
        nonlocal report_time
        if time.monotonic() - report_time >= PROGRESS_INTERVAL_SECONDS:
            report_time = time.monotonic()
            write_line(describe_progress(catalog))

    return report_progress


def list_problems(catalog: Catalog) -> list[str]:
    """Return at most MAX_LISTED_PROBLEMS and the number of the others. Whole files come before rows."""
    problems = [*catalog.progress.problems, *_describe_files(catalog), *_describe_rows(catalog)]
    if (omitted_count := len(problems) - MAX_LISTED_PROBLEMS) > 0:
        problems[MAX_LISTED_PROBLEMS:] = [f"{omitted_count:,} more; run `guildhall node data --left-out`"]
    return problems


def require_samples(catalog: Catalog) -> None:
    if not catalog.sample_count:
        raise InvalidInputError("; ".join(list_problems(catalog)) or f"{catalog.paths[0]}: has no examples")


def _describe_files(catalog: Catalog) -> Iterator[str]:
    for state in catalog.files.values():
        path = state.path.decode(errors="replace")
        if state.problem:
            extent = f" from {describe_location(state.layout, state.line_count + 1)} on" if state.end else ""
            yield f"{path}: refused{extent}: {state.problem}"
        if count := state.row_counts.unlabelled:
            cause = "have no label, and the model has no task for unlabelled text"
            if catalog.spec.has_task_heads:
                cause = "have no target that a task reads; run `guildhall node data --left-out`"
            yield f"{path}: {count:,} rows {cause}"
        if count := state.row_counts.too_long:
            yield (
                f"{path}: {count:,} pairs exceed sequence_length={catalog.spec.sequence_length}, "
                "and are left out, because truncation could make their targets wrong"
            )


def _describe_rows(catalog: Catalog) -> Iterator[str]:
    for state in catalog.files.values():
        path = state.path.decode(errors="replace")
        for line_number, cause in state.invalid_rows:
            yield f"{path}: {describe_location(state.layout, line_number)}: {cause}"
        if count := state.row_counts.invalid - len(state.invalid_rows):
            yield f"{path}: {count:,} more invalid rows; run `guildhall node data --left-out`"

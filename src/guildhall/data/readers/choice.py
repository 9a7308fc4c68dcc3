"""Finds the task of a row that names none."""

from collections.abc import Sequence

from guildhall.data.cells import has_content
from guildhall.data.readers.base import ExampleReader, Fit
from guildhall.data.rows import Values
from guildhall.errors import InvalidInputError
from guildhall.formats.indexes import ListTypes


def choose_reader(
    readers: Sequence[ExampleReader], values: Values, list_types: ListTypes, reader_version: int
) -> ExampleReader | None:
    """Return the only one of readers that suits the row, or the default among several.

    Returns None for a row without a target. Raises InvalidInputError if the row must name its task.
    """
    fits = [reader.rate_row(values) for reader in readers]
    if not (best_fit := max(fits, default=Fit.NONE)):
        return None
    if fits.count(Fit.NONE) == len(fits) - 1 and values.get("label") != []:
        return readers[fits.index(best_fit)]
    candidates = [reader for reader, fit in zip(readers, fits, strict=True) if fit == best_fit]
    types = {list_type for name, list_type in list_types if isinstance(values.get(name), list)}
    if not any(has_content(values.get(name)) for name in ("spans", "entities")):
        candidates = [reader for reader in candidates if reader.list_type in types] or candidates
    if best_fit == Fit.MISMATCH:
        return candidates[0]
    if reader_version < 5:
        return _choose_default(candidates, may_be_empty=True)
    has_other_list = any(isinstance(values.get(name), list) for name in ("spans", "entities", "labels"))
    if (
        values.get("label") == []
        and readers[1:]
        and candidates[0].list_type
        and not (types or has_other_list)
    ):
        # A project of any kind exports this for a row without a result.
        raise create_task_error([reader.task.name for reader in readers])
    others = [
        reader
        for reader, fit in zip(readers, fits, strict=True)
        if Fit.POSSIBLE <= fit < best_fit and _can_read_row(reader, values)
    ]
    if others:
        evident_readers = [reader for reader in others if ("label", reader.list_type) in list_types]
        if any(_can_read_row(reader, values) for reader in candidates):
            candidates += others
            # The default task would take only those rows of a multi-label file that have one label.
            if evident_readers and not any(reader.task.is_default for reader in evident_readers):
                raise create_task_error([reader.task.name for reader in candidates])
        else:
            # A misspelled label alone must not move its row to another task.
            candidates = evident_readers or [each for each in others if each.task.is_default] or candidates
    return _choose_default(candidates, may_be_empty=[] in values.values())


def create_task_error(names: list[str]) -> InvalidInputError:
    return InvalidInputError(
        f"task is missing, and the row's columns suit each of {names}; add the column 'task', or move "
        f"the file to a directory with a name such as 'task={names[0]}'"
    )


def _choose_default(candidates: list[ExampleReader], may_be_empty: bool) -> ExampleReader:
    if len(candidates) == 1:
        return candidates[0]
    default_reader = next((reader for reader in candidates if reader.task.is_default is True), None)
    has_several_kinds = len(set(map(type, candidates))) > 1
    # An empty list of another kind's file would be a valid target of the default task.
    if default_reader and not (may_be_empty and default_reader.list_type and has_several_kinds):
        return default_reader
    raise create_task_error([reader.task.name for reader in candidates])


def _can_read_row(reader: ExampleReader, values: Values) -> bool:
    try:
        return reader.read_row(values) is not None
    except InvalidInputError:
        return False

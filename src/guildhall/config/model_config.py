"""Edits the configuration file of a worker or an agent as TOML, which keeps comments and relative paths."""

import itertools
import statistics
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomlkit
from tomlkit.items import AoT, Table

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.manifest import ModelSpec
from guildhall.config import Endpoint, load_config
from guildhall.system.durable_files import write_file_with_status


class _ModelConfig(msgspec.Struct, frozen=True):
    """Other keys are ignored."""

    model: ModelSpec


def read_model(path: Path) -> ModelSpec:
    return load_config(path, _ModelConfig).model


def replace_model(path: Path, model: ModelSpec, first_version: int) -> Path | None:
    """Return the path of a copy of the previous file, or None if path already has model."""
    previous_model = read_model(path)
    if previous_model == model:
        return None
    data = path.read_bytes()
    fields: dict[str, Any] = tomlkit.parse(data.decode("utf-8-sig"))
    _update_table(fields["model"], msgspec.to_builtins(previous_model), msgspec.to_builtins(model))
    # A synthetic source has one weight per task.
    if task_weights := fields.get("data", {}).get("task_weights"):
        weights = dict(zip((task.name for task in previous_model.tasks), task_weights, strict=False))
        mean_weight = statistics.fmean(task_weights)
        fields["data"]["task_weights"] = [weights.get(task.name, mean_weight) for task in model.tasks]
    copy_path = _choose_copy_path(path, first_version, previous_model)
    write_file_with_status(copy_path, data, path.stat())
    write_file_with_status(path, tomlkit.dumps(fields).encode(), path.stat())
    return copy_path


def replace_workers(path: Path, workers: Sequence[Endpoint]) -> None:
    fields = tomlkit.parse(path.read_bytes().decode("utf-8-sig"))
    _set_value(fields, "workers", msgspec.to_builtins(workers))
    write_file_with_status(path, tomlkit.dumps(fields).encode(), path.stat())


def replace_profile(path: Path, profile: EnforcedProfile) -> None:
    fields = tomlkit.parse(path.read_bytes().decode("utf-8-sig"))
    if isinstance(previous := fields.get("profile"), Table):
        # _set_value cannot empty an array of tables.
        previous.pop("rules", None)
    _set_value(fields, "profile", msgspec.to_builtins(profile))
    write_file_with_status(path, tomlkit.dumps(fields).encode(), path.stat())


def _set_value(table: Any, key: str, value: Any) -> None:
    """Edit a section in place, because tomlkit assigns to it the comments that precede the next section."""
    previous = table.get(key)
    if isinstance(previous, AoT):
        # The last section stays the last.
        del previous[len(value) - 1 : -1]
        while len(previous) < len(value):
            previous.insert(len(previous) - 1, tomlkit.table())
        for section, values in zip(previous, value, strict=True):
            _update_table(section, section.unwrap(), values)
    elif isinstance(previous, Table):
        _update_table(previous, previous.unwrap(), value)
    else:
        table[key] = _format_inline(value)


def _update_table(table: Any, previous_values: dict[str, Any], values: dict[str, Any]) -> None:
    for key in previous_values | values:
        if key not in values:
            del table[key]
        elif msgspec.json.encode(values[key]) != msgspec.json.encode(previous_values.get(key)):
            _set_value(table, key, values[key])


def _format_inline(value: Any) -> Any:
    """Return value in a form that is valid under a header, in an inline table and after a dotted key."""
    if isinstance(value, dict):
        table = tomlkit.inline_table()
        table.update(value)
        return table
    if isinstance(value, list | tuple):
        array = tomlkit.array()
        array.extend(map(_format_inline, value))
        return array.multiline(True)
    return value


def _choose_copy_path(path: Path, first_version: int, model: ModelSpec) -> Path:
    """After a restore, first_version recurs, and its earlier copy is still needed to verify entries."""
    suffixes = itertools.chain([""], (f"-{number}" for number in itertools.count(2)))
    paths = (path.with_suffix(f".before-{first_version}{suffix}{path.suffix}") for suffix in suffixes)
    return next(each for each in paths if not each.exists() or read_model(each) == model)

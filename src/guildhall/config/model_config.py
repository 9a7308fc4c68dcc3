"""Replaces the model in the configuration file of a worker or an agent."""

import itertools
import stat
import statistics
from pathlib import Path
from typing import Any

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import load_config
from guildhall.system.durable_files import write_file_atomically


class _ModelConfig(msgspec.Struct, frozen=True):
    """Other keys are ignored."""

    model: ModelSpec


def read_model(path: Path) -> ModelSpec:
    return load_config(path, _ModelConfig).model


def replace_model(path: Path, model: ModelSpec, first_version: int) -> Path | None:
    """Return the path of a copy of the previous file, or None if path already has model.

    The file is edited as TOML, because loading it would make its relative paths absolute.
    """
    previous_model = read_model(path)
    if previous_model == model:
        return None
    data = path.read_bytes()
    fields: dict[str, Any] = msgspec.toml.decode(data.decode("utf-8-sig"))
    fields["model"] = model
    # A synthetic source has one weight per task.
    if task_weights := fields.get("data", {}).get("task_weights"):
        weights = dict(zip((task.name for task in previous_model.tasks), task_weights, strict=False))
        mean_weight = statistics.fmean(task_weights)
        fields["data"]["task_weights"] = [weights.get(task.name, mean_weight) for task in model.tasks]
    mode = stat.S_IMODE(path.stat().st_mode)
    copy_path = _choose_copy_path(path, first_version, previous_model)
    write_file_atomically(copy_path, data, mode)
    write_file_atomically(path, msgspec.toml.encode(fields), mode)
    return copy_path


def _choose_copy_path(path: Path, first_version: int, model: ModelSpec) -> Path:
    """After a restore, first_version recurs, and its earlier copy is still needed to verify entries."""
    suffixes = itertools.chain([""], (f"-{number}" for number in itertools.count(2)))
    paths = (path.with_suffix(f".before-{first_version}{suffix}{path.suffix}") for suffix in suffixes)
    return next(each for each in paths if not each.exists() or read_model(each) == model)

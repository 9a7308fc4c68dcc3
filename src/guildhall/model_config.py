"""Replaces the model in the configuration file of a worker or an agent."""

import stat
import statistics
from pathlib import Path
from typing import Any

import msgspec

from guildhall.accounting.manifest import ModelSpec
from guildhall.config import load_config
from guildhall.durable_files import write_file_atomically


class _ModelConfig(msgspec.Struct, frozen=True):
    """Other keys are ignored."""

    model: ModelSpec


def replace_model(path: Path, model: ModelSpec, first_version: int) -> Path | None:
    """Return the path of a copy of the previous file, or None if path already has model.

    The file is edited as TOML, because loading it would make its relative paths absolute.
    """
    previous_model = load_config(path, _ModelConfig).model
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
    copy_path = path.with_suffix(f".before-{first_version}{path.suffix}")
    write_file_atomically(copy_path, data, mode)
    write_file_atomically(path, msgspec.toml.encode(fields), mode)
    return copy_path

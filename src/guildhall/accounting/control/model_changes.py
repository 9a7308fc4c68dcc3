"""What a change of the model keeps, and which rules it cannot carry over. See journal/model-changes.md."""

from collections.abc import Container, Sequence

from msgspec import UNSET, Struct
from msgspec.structs import replace

from guildhall.accounting.control.events import ModelChanged
from guildhall.accounting.manifest import Manifest, ModelSpec
from guildhall.accounting.profiles import (
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Rule,
    get_omitted_task_names,
    get_skill_names,
)
from guildhall.errors import InvalidInputError

PERMANENT_MANIFEST_FIELDS = ("name", "seed", "first_month", "time_zone", "currency")


class EarlierModel(Struct, frozen=True, kw_only=True):
    manifest: Manifest
    # The first version of the next model.
    end_version: int
    # The SHA-256 of each skill's probe.
    probes: dict[str, str]


def require_same_cooperative(manifest: Manifest, next_manifest: Manifest) -> None:
    for name in PERMANENT_MANIFEST_FIELDS:
        if (value := getattr(next_manifest, name)) != (expected := getattr(manifest, name)):
            raise InvalidInputError(f"a model change has {name}={value!r}; expected {expected!r}")


def carry_default_task(model: ModelSpec, previous: ModelSpec) -> ModelSpec:
    """Return model, in which rows without a task keep that of previous, unless a task sets is_default."""
    if model.default_task_name or any(task.is_default is not UNSET for task in model.tasks):
        return model
    tasks = (
        replace(task, is_default=True) if task.labels and task.name == previous.default_task_name else task
        for task in model.tasks
    )
    return replace(model, tasks=tuple(tasks))


def has_new_outputs(model: ModelSpec, next_model: ModelSpec) -> bool:
    """Return whether next_model has a task or label that no rule or probe could name under model."""
    labels = {task.name: set(task.labels) for task in model.tasks}
    return any(
        task.name not in labels or not labels[task.name].issuperset(task.labels) for task in next_model.tasks
    )


def can_carry_rules(
    rules: Sequence[Rule],
    manifest: Manifest,
    change: ModelChanged,
    outdated_skills: Container[str],
    format_version: int,
) -> bool:
    """Return whether rules, which were in force under manifest, restrict as much after change."""
    if any(name in outdated_skills for name in get_skill_names(rules)):
        return False
    omitted_names = get_omitted_task_names(rules) & {task.name for task in manifest.model.tasks}
    # Nodes start to use their unlabelled text, which can have the subject of an omitted task.
    if omitted_names and change.manifest.model.has_text_task and not manifest.model.has_text_task:
        return False
    # Rows that name no task move to the new default task, or become valid.
    is_default_changed = change.manifest.model.default_task_name != manifest.model.default_task_name
    if omitted_names and is_default_changed and format_version >= 4:
        return False
    # With several kinds, such a row goes to the task that its columns suit best, which any task can change.
    has_task_heads = manifest.model.has_task_heads or change.manifest.model.has_task_heads
    if omitted_names and has_task_heads and change.manifest.model.tasks != manifest.model.tasks:
        return False
    # The rows of a removed task or label can return under another task's name.
    next_labels = {task.name: set(task.labels) for task in change.manifest.model.tasks}
    for task in manifest.model.tasks:
        is_intact = task.name in next_labels and next_labels[task.name].issuperset(task.labels)
        if task.name in omitted_names and not is_intact:
            return False
    # A norm and a total, which is an allowance if negative, refer to the weights that were trained so far.
    return change.keeps_weights or not any(isinstance(r, MaxUpdateNorm | MaxTotalSkillGain) for r in rules)

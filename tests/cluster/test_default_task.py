import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.cluster import genesis
from guildhall.cluster.generation import complete_existing_model
from guildhall.cluster.model_change import ModelChange
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import FileSource
from guildhall.data.sources import open_dataset
from guildhall.errors import InvalidInputError
from guildhall.models.factory import build_model
from guildhall.models.options import complete_options

URGENT, SPAM, REFUND = (Task(name, ("no", "yes")) for name in ("urgent", "spam", "refund"))
FIRST_MODEL = complete_options(ModelSpec(tasks=(URGENT,), vocabulary_size=64, sequence_length=8))


@pytest.fixture
def source(tmp_path):
    path = tmp_path / "tickets.csv"
    path.write_text("text,label\nthe server is down,yes\nthank you,no\n")
    return FileSource(paths=(path,))


def change_tasks(previous, *tasks):
    return complete_existing_model(replace(FIRST_MODEL, tasks=tasks), previous)


def read_task_names(source, model, directory):
    batch = open_dataset(source, model, directory).read_batch([0, 1])
    return {model.tasks[index].name for index in batch.tasks}


def test_file_without_a_task_column_keeps_its_task_when_tasks_are_added(source, tmp_path):
    second_model = change_tasks(FIRST_MODEL, SPAM, URGENT)
    third_model = change_tasks(second_model, REFUND, SPAM, URGENT)
    for model in (FIRST_MODEL, second_model, third_model):
        assert read_task_names(source, model, tmp_path / "index") == {"urgent"}


def test_repeated_change_with_the_same_file_is_recognized(source):
    spec = ClusterSpec(model=replace(FIRST_MODEL, tasks=(SPAM, URGENT)), validation=source)
    model = change_tasks(FIRST_MODEL, SPAM, URGENT)
    manifest = genesis.create_manifest(replace(spec, model=model), build_model(model))
    assert ModelChange(spec, manifest).is_committed


def test_change_is_refused_if_the_validation_file_lacks_the_new_task(source):
    spec = ClusterSpec(model=FIRST_MODEL, validation=source)
    manifest = genesis.create_manifest(spec, build_model(FIRST_MODEL))
    change = ModelChange(replace(spec, model=replace(FIRST_MODEL, tasks=(SPAM, URGENT))), manifest)
    with pytest.raises(InvalidInputError, match=r"no sample of tasks=\['spam'\]"):
        asyncio.run(change.commit_change(ledger=None))


def test_operator_chooses_another_default_task_or_none(source, tmp_path):
    model = change_tasks(FIRST_MODEL, replace(SPAM, is_default=True), URGENT)
    assert read_task_names(source, model, tmp_path / "index") == {"spam"}
    for tasks in [(SPAM, replace(URGENT, is_default=False)), (SPAM, REFUND)]:
        with pytest.raises(InvalidInputError, match="task is missing"):
            read_task_names(source, change_tasks(FIRST_MODEL, *tasks), tmp_path / "index")


@pytest.mark.parametrize(
    ("tasks", "expected_message"),
    [
        ([{"name": name, "labels": ["no", "yes"], "is_default": True} for name in "ab"], "at most one"),
        ([{"name": "text", "kind": "masked-token", "is_default": True}], "requires labels"),
    ],
)
def test_invalid_default_task_is_refused(tasks, expected_message):
    with pytest.raises(msgspec.ValidationError, match=expected_message):
        msgspec.convert({"tasks": tasks}, ModelSpec)

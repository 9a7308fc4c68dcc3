from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import ExcludeTask, MaxUpdateNorm
from guildhall.agent.visits import VisitRunner
from guildhall.config import FileSource
from guildhall.data.sources import open_dataset
from guildhall.learning.exclusion import count_tasks
from guildhall.member import preview
from guildhall.member.recomputation import UpdateRecomputer
from guildhall.models.factory import build_model
from guildhall.trials.measurement import AppliedUpdate, measure_update
from guildhall.wire.agent_messages import LocalRequest, VisitIdentity, VisitKey
from guildhall.wire.trial_messages import TrialQuery
from tests.support.masked_tokens import MASKED_SPEC

SPEC = replace(MASKED_SPEC, tasks=MASKED_SPEC.tasks[:2])
FILES = {
    "default.csv": "text,label\nlabelled,positive\nnot yet labelled,\n",
    "explicit.csv": "text,task,label\nwithout a task,,\n",
    "task=text/prose.txt": "plain text\n",
}
JSON_FILES = {
    "default.jsonl": '{"text": "labelled", "label": "positive"}\n{"text": "its null label is omitted"}\n',
    "explicit.jsonl": '{"text": "without a task", "task": ""}\n',
}


def create_config(directory, names):
    for name in names:
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text((FILES | JSON_FILES)[name])
    source = FileSource(paths=tuple(directory / name for name in names))
    return SimpleNamespace(name="node", model=SPEC, data=source, data_directory=directory / "index")


@pytest.mark.parametrize(
    ("names", "excluded_tasks", "expected_count"),
    [
        (FILES, (), 4),
        (FILES, (0,), 1),
        (["default.csv"], (0,), 0),
        (JSON_FILES, (), 3),
        (JSON_FILES, (0,), 0),
    ],
)
def test_excluded_default_task_includes_its_rows_with_a_blank_label(
    tmp_path, names, excluded_tasks, expected_count
):
    config, model = create_config(tmp_path, names), build_model(SPEC)
    dataset = open_dataset(config.data, SPEC, config.data_directory)
    key = VisitKey(VisitIdentity(0, 0), 0)
    profile = ClaimedProfile(tuple(ExcludeTask(SPEC.tasks[index].name) for index in excluded_tasks))
    request = LocalRequest(key, 0, 0, 0, 0, dataset.sample_count, profile, model.initial_weights.data)
    assert VisitRunner(model, dataset, region="").run_request(request).row_count == expected_count


@pytest.mark.parametrize("excluded_count", [1, 2], ids=["earlier agent", "current agent"])
def test_verification_reads_the_rows_that_the_agent_used(tmp_path, excluded_count):
    config, model = create_config(tmp_path, FILES), build_model(SPEC)
    digest = open_dataset(config.data, SPEC, config.data_directory).digest
    member = Mock(nodes={"node": Mock(node_id="node", index=0, sample_count=4, dataset_digest=digest)})
    manifest = Mock(
        model_digest=model.digest, reference_output=model.reference_output, precise_output=(), seed=0
    )
    recomputer = UpdateRecomputer(
        Mock(get_member=lambda _: member), "clinic", [config], Mock(manifest=manifest)
    )
    entry = Mock(path=[Mock(node_id="node", sample_start=0, sample_count=4, excluded_count=excluded_count)])
    state = Mock(step=Mock(epoch=0, format_version=3), inputs=Mock(member=member))
    assert len(recomputer.read_visit(entry, state, [ExcludeTask("sentiment")])) == 4 - excluded_count
    assert len(recomputer.read_visit(entry, state, [ExcludeTask("sentiment")], is_draft=True)) == 1


def test_preview_reads_the_rows_that_its_draft_would_keep(monkeypatch):
    recomputer = Mock(**{"read_visit.return_value": []})
    entry = Mock(status="applied", score=1, path=[Mock(sample_count=4, excluded_count=0)])
    client = Mock(
        get_status=lambda: Mock(model_version=1), get_model_manifest=lambda _: Mock(first_version=0)
    )
    monkeypatch.setattr(preview, "validate_draft", Mock())
    monkeypatch.setattr(preview, "UpdateRecomputer", lambda *_: recomputer)
    monkeypatch.setattr(preview, "prefetch_step_states", lambda *_: [(entry, Mock())])
    preview.preview_draft(client, Mock(rules=(ExcludeTask("sentiment"),)), [], 1)
    assert recomputer.read_visit.call_args.kwargs == {"is_draft": True}


@pytest.mark.parametrize(
    ("names", "expected_count"), [(["default.csv"], 2), (["explicit.csv"], 1), (["task=text/prose.txt"], 0)]
)
def test_trial_counts_the_rows_without_a_task_that_its_exclusion_would_omit(tmp_path, names, expected_count):
    config, model = create_config(tmp_path, names), build_model(SPEC)
    dataset = open_dataset(config.data, SPEC, config.data_directory)
    task_counts = count_tasks(SPEC, dataset.read_batch(range(dataset.sample_count)).tasks)
    fractions, weights = VisitRunner(model, dataset, region="").hello.unnamed_fractions, model.initial_weights
    update = AppliedUpdate(0 * weights, weights, weights, TrainingPolicy(), task_counts, fractions)
    for rule, count in (ExcludeTask(SPEC.tasks[0].name), expected_count), (MaxUpdateNorm(1), 0):
        assert measure_update(model, TrialQuery((rule,), {}, {}, 7), update).excluded_count == count

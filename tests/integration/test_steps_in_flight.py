import contextlib
import itertools
from typing import NamedTuple

import pytest

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxUpdateNorm
from guildhall.schemas import ClusterStatus, ProfileReceipt
from guildhall.testing.faults.hooks import pause_scoring
from guildhall.testing.workload.launch import HOST_DIRECTORY_VARIABLE
from tests.support.cluster import run_cluster, wait_for_status
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_members

PROFILES = [(DenyAll(),), (MaxSkillGain("insurance-risk"),), (MaxUpdateNorm(0),), ()]
EDITOR_IDS = ["member-001", "member-002", "member-003"]


class Edit(NamedTuple):
    member_id: str
    status_before: ClusterStatus
    receipt: ProfileReceipt


@contextlib.contextmanager
def pause_scoring_of_new_steps(cluster):
    """Empty the pipeline, and then let steps begin and traverse while none can commit."""
    with cluster.create_client("operator") as client:
        client.set_paused(True)
        wait_for_status(cluster, lambda status: status.steps_in_flight == 0)
        with pause_scoring(cluster.directory, cluster.list_names("worker")):
            client.set_paused(False)
            yield


def edit_profiles_while_the_pipeline_fills(cluster):
    edits, profiles = [], itertools.cycle(PROFILES)
    for base_version, depth in enumerate([5, 20, 35, 50]):
        status = wait_for_status(cluster, lambda status, depth=depth: status.steps_in_flight >= depth)
        for member_id in EDITOR_IDS:
            with cluster.create_client(member_id) as client:
                edits.append(
                    Edit(member_id, status, client.edit_profile(member_id, base_version, next(profiles)))
                )
    return edits


@pytest.mark.parametrize("scoring", ["direct", "sampled"])
def test_profile_edits_are_honored_with_fifty_steps_in_flight(tmp_path, monkeypatch, scoring):
    monkeypatch.setenv(HOST_DIRECTORY_VARIABLE, str(tmp_path))
    spec = create_training_spec(
        4,
        policy=TrainingPolicy(target_batch_size=48, scoring=scoring),
        orchestrator={"min_steps_in_flight": 50, "min_step_interval_seconds": 0.1},
    )
    with run_cluster(tmp_path, spec, main_module="guildhall.testing.faults.instrumented") as cluster:
        wait_for_members(cluster)
        with pause_scoring_of_new_steps(cluster):
            edits = edit_profiles_while_the_pipeline_fills(cluster)
            held_status = wait_for_status(cluster, lambda status: status.steps_in_flight >= 50)
        wait_for_status(cluster, lambda status: status.model_version > held_status.model_version + 60)
        run = RecordedRun(cluster, spec)

    assert edits[-1].status_before.steps_in_flight == held_status.steps_in_flight == 50
    for member_id, status, receipt in edits:
        for step, entry in zip(run.steps, run.list_entries(member_id), strict=True):
            if step.step >= min(receipt.effective_step, held_status.model_version + 50):
                assert entry.profile_version >= receipt.version
            if step.epoch == status.epoch and step.step < status.model_version + status.steps_in_flight:
                assert entry.profile_version < receipt.version
    held_steps = run.steps[held_status.model_version :][:50]
    assert len({entry.profile_version for step in held_steps for entry in step.entries[1:]}) > 1
    veto_reasons = {entry.reason for entry in run.list_entries() if entry.status == "vetoed"}
    assert veto_reasons == {"deny_all", "max_skill_gain", "max_update_norm"}
    run.verify_steps()

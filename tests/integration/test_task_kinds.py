"""Protected and consenting members of every kind of task train one model on a real cluster."""

import numpy as np
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain
from guildhall.cluster.spec import MemberSpec, SkillSpec, SyntheticProbe, SyntheticValidation
from guildhall.config import SyntheticSource
from tests.e2e.test_ethics_officer import pause_training, verify_forged_entry
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.replay import RecordedRun
from tests.support.task_kinds import CAUSAL_SPEC, MIXED_SPEC
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members

TAGGING_INDEX, EMBEDDING_INDEX = 1, 5


def create_member(member_id, disclosure, rules=(), task_index=None):
    task_weights = () if task_index is None else tuple(np.eye(len(MIXED_SPEC.tasks))[task_index].tolist())
    source = SyntheticSource(seed=len(member_id), sample_count=4096, task_weights=task_weights, min_length=3)
    return MemberSpec(member_id=member_id, nodes=(source,), disclosure=disclosure, rules=rules)


def test_steps_match_the_float64_reference_and_pass_verification_and_the_audit(tmp_path):
    members = (
        create_member("open", "members"),
        create_member("hidden", "protected"),
        create_member("clinic", "protected", (MaxSkillGain("entities"),), TAGGING_INDEX),
        create_member("translator", "members", (MaxSkillGain("memory"),), EMBEDDING_INDEX),
        create_member("archive", "operator", (ExcludeTask("archive"),), len(MIXED_SPEC.tasks) - 1),
    )
    skills = tuple(
        SkillSpec(name=MIXED_SPEC.tasks[index].name, probe=SyntheticProbe(task_index=index, sample_count=16))
        for index in (TAGGING_INDEX, EMBEDDING_INDEX)
    )
    validation = SyntheticValidation(sample_count=48, min_length=3)
    spec = create_training_spec(
        len(members), model=MIXED_SPEC, members=members, skills=skills, validation=validation
    )
    spec = replace(spec, policy=replace(spec.policy, target_batch_size=24 * len(members)), custodian_count=1)
    with run_cluster(tmp_path, spec) as cluster:
        wait_for_members(cluster)
        entries = [
            wait_for_entry(cluster, member_id, lambda entry, status=status: entry.status == status)
            for member_id, status in {
                "open": "applied",
                "hidden": "applied",
                "clinic": "vetoed",
                "translator": "vetoed",
            }.items()
        ]
        wait_for_steps(cluster, 2)
        with pause_training(cluster):
            run = RecordedRun(cluster, spec)
            for entry in entries:
                assert verify_forged_entry(cluster, entry) == set()
            forged_path = (replace(entries[0].path[0], sample_start=1),)
            assert "fingerprint" in verify_forged_entry(cluster, entries[0], path=forged_path)
            with cluster.create_client("auditor") as auditor:
                auditor.download_export(export_path := tmp_path / "export")

    assert audit_export(export_path).fingerprinted_step_count >= len(run.steps)
    run.verify_steps({entry.step for entry in entries})
    assert run.protected_scores
    assert {entry.reason for entry in run.list_entries("archive") if entry.path} == {"all_excluded"}


def test_causal_step_matches_the_float64_reference_and_passes_verification(tmp_path):
    """A model has at most one task for unlabelled text, so the other test cannot include this kind."""
    members = create_member("open", "members"), create_member("hidden", "protected")
    validation = SyntheticValidation(sample_count=16, min_length=3)
    spec = create_training_spec(
        len(members), model=CAUSAL_SPEC, members=members, skills=(), validation=validation
    )
    with run_cluster(tmp_path, replace(spec, custodian_count=1)) as cluster:
        entries = [
            wait_for_entry(cluster, each.member_id, lambda entry: entry.status == "applied")
            for each in members
        ]
        with pause_training(cluster):
            run = RecordedRun(cluster, spec)
            assert [verify_forged_entry(cluster, entry) for entry in entries] == [set(), set()]

    run.verify_steps({entry.step for entry in entries})
    assert run.protected_scores

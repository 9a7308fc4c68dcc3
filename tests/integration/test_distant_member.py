"""A distant member sends one fresh, local visit per period, with the quota of the whole period."""

import re

from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.config import AgentConfig, load_config
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster
from tests.support.interceptors import DISTANT_MEMBER_ID
from tests.support.members import get_failures
from tests.support.models import create_small_spec
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry

NODE_ID = f"{DISTANT_MEMBER_ID}-node-0"
MEMBER_COUNT = 6
RUN_AGENT = "tests.support.interceptors:run_distant_agent"


def wait_for_local_entry_with_period(cluster, status):
    def is_local_with_period(entry):
        if entry.status != status or entry.period == 1:
            return False
        starts = re.findall(r"local visit with sample_start=(\d+)", cluster.get_log_path(NODE_ID).read_text())
        return str(entry.path[0].sample_start) in starts

    return wait_for_entry(cluster, DISTANT_MEMBER_ID, is_local_with_period)


def create_spec_with_periods(**options):
    spec = create_training_spec(MEMBER_COUNT, **options)
    return replace(spec, policy=replace(spec.policy, max_period_share=1))


def count_samples(entries):
    return sum(visit.sample_count for entry in entries for visit in entry.path)


def test_distant_member_supplies_its_whole_quota_and_changes_no_other_quota(tmp_path):
    spec = create_spec_with_periods()
    distant_member = replace(spec.members[0], rules=(MaxSkillGain("insurance-risk"),))
    spec = replace(spec, members=(distant_member, *spec.members[1:]))
    with run_cluster(tmp_path, spec, RUN_AGENT) as cluster, cluster.create_client("auditor") as client:
        first_step = min(
            wait_for_local_entry_with_period(cluster, each).step for each in ("applied", "vetoed")
        )
        end_step = wait_for_entry(cluster, DISTANT_MEMBER_ID, start_step=first_step + 32).step
        run = RecordedRun(cluster, spec)
        client.download_export(tmp_path / "ledger.export")

    run.verify_steps()
    audit_export(tmp_path / "ledger.export")
    steps = run.steps[first_step:end_step]
    assert {entry.period for step in steps for entry in step.entries[1:]} == {1}
    assert {step.entries[0].reason for step in steps} == {None, "max_skill_gain", "not_due"}
    # Any step in which all members have period 1 shows their quotas.
    quotas = next(
        [entry.path[0].sample_count for entry in step.entries]
        for step in run.steps
        if all(entry.path and entry.period == 1 for entry in step.entries)
    )
    means = [count_samples(step.entries[row] for step in steps) / len(steps) for row in range(MEMBER_COUNT)]
    assert means[0] == quotas[0]
    assert all([count_samples([each]) for each in step.entries[1:]] == quotas[1:] for step in steps)


def test_distant_member_verifies_its_entry(tmp_path):
    spec = create_spec_with_periods(model=create_small_spec(dropout=0.3))
    with (
        run_cluster(tmp_path, spec, RUN_AGENT) as cluster,
        cluster.create_client(DISTANT_MEMBER_ID) as client,
    ):
        configs = [load_config(cluster.get_config_path(NODE_ID), AgentConfig)]
        entry = wait_for_local_entry_with_period(cluster, "applied")
        assert get_failures(verify_entry(client, DISTANT_MEMBER_ID, entry.step, configs)) == {}

        step = client.get_step(entry.step)
        (visit,) = entry.path
        for altered_visit in (
            replace(visit, model_version=entry.step - 1),
            replace(visit, sample_count=visit.sample_count // entry.period),
        ):
            client.get_step = {entry.step: replace(step, entries=[replace(entry, path=(altered_visit,))])}.get
            assert "fingerprint" in get_failures(verify_entry(client, DISTANT_MEMBER_ID, entry.step, configs))

"""A distant member's gradients come from local visits, and join steps after the model that they used."""

import re

from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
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
POLICY = TrainingPolicy(target_batch_size=48, max_staleness=3, max_stale_share=0.5)
RUN_AGENT = "tests.support.interceptors:run_distant_agent"


def wait_for_late_local_entry(cluster, status):
    def is_late_and_local(entry):
        if entry.status != status or entry.step - entry.path[0].model_version < 2:
            return False
        starts = re.findall(r"local visit with sample_start=(\d+)", cluster.get_log_path(NODE_ID).read_text())
        return str(entry.path[0].sample_start) in starts

    return wait_for_entry(cluster, DISTANT_MEMBER_ID, is_late_and_local)


def test_late_gradients_are_filtered_and_scored_at_the_model_that_they_change(tmp_path):
    spec = create_training_spec(4, policy=POLICY)
    distant_member = replace(spec.members[0], rules=(MaxSkillGain("insurance-risk"),))
    spec = replace(spec, members=(distant_member, *spec.members[1:]))
    with run_cluster(tmp_path, spec, RUN_AGENT) as cluster:
        wait_for_late_local_entry(cluster, "applied")
        wait_for_late_local_entry(cluster, "vetoed")
        run = RecordedRun(cluster, spec)
    run.verify_steps()


def test_member_verifies_a_late_entry_only_with_its_own_model_and_dropout_seed(tmp_path):
    spec = create_training_spec(4, policy=POLICY, model=create_small_spec(dropout=0.3))
    with (
        run_cluster(tmp_path, spec, RUN_AGENT) as cluster,
        cluster.create_client(DISTANT_MEMBER_ID) as client,
    ):
        configs = [load_config(cluster.get_config_path(NODE_ID), AgentConfig)]
        entry = wait_for_late_local_entry(cluster, "applied")
        assert get_failures(verify_entry(client, DISTANT_MEMBER_ID, entry.step, configs)) == {}

        step = client.get_step(entry.step)
        fresh_entry = replace(entry, path=(replace(entry.path[0], model_version=entry.step),))
        for altered_step in (replace(step, entries=[fresh_entry]), replace(step, format_version=1)):
            client.get_step = {entry.step: altered_step}.get
            assert "fingerprint" in get_failures(verify_entry(client, DISTANT_MEMBER_ID, entry.step, configs))

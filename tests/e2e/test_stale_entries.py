"""A member verifies entries whose gradients were computed at an earlier model."""

from msgspec.structs import replace

from guildhall.config import AgentConfig, load_config
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster
from tests.support.members import get_failures
from tests.support.training import create_training_spec, wait_for_entry

MEMBER_ID = "member-000"


def test_stale_entry_verifies_only_at_its_recorded_staleness(tmp_path):
    def is_stale(entry):
        return entry.status == "applied" and client.get_step(entry.step).staleness == 1

    spec = create_training_spec(2, 1, orchestrator={"min_step_interval_seconds": 0})
    spec = replace(spec, policy=replace(spec.policy, max_staleness=1))
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client(MEMBER_ID) as client:
        configs = [load_config(cluster.get_config_path(f"{MEMBER_ID}-node-0"), AgentConfig)]
        first_step = wait_for_entry(cluster, MEMBER_ID, lambda entry: entry.status == "applied", 0).step
        step = client.get_step(wait_for_entry(cluster, MEMBER_ID, is_stale, first_step + 1).step)
        assert get_failures(verify_entry(client, MEMBER_ID, step.step, configs)) == {}

        client.get_step = lambda _: replace(step, staleness=0)
        assert "fingerprint" in get_failures(verify_entry(client, MEMBER_ID, step.step, configs))

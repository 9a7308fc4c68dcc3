"""A member that confirms its profile after the others have converged still trains."""

from msgspec.structs import replace

from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.config import write_config
from tests.e2e.test_convergence import MEMBERS, wait_for_convergence
from tests.support.cluster import run_cluster
from tests.support.commands import run_guildhall
from tests.support.training import create_training_spec, wait_for_entry


def test_confirmation_ends_a_pause_that_the_other_member_reached_alone(tmp_path):
    members = MEMBERS[0], replace(MEMBERS[1], rules=(MaxUpdateNorm(limit=100),))
    spec = create_training_spec(
        2, orchestrator={"min_step_interval_seconds": 0}, members=members, worker_count=1
    )
    spec = replace(spec, policy=replace(spec.policy, pause_on_convergence=True, validation_draw_size=16))
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        write_config(tmp_path / "next.toml", replace(spec, model=replace(spec.model, seed=1)))
        run_guildhall("model", "change", cluster.directory, "--cooperative", tmp_path / "next.toml", "--yes")
        wait_for_entry(cluster, "member-1", lambda entry: entry.reason == "unconfirmed")
        paused = wait_for_convergence(cluster)
        with cluster.create_client("member-1") as client:
            client.confirm_profile("member-1", 1)

        entry = wait_for_entry(cluster, "member-1", start_step=paused.model_version + 100)

    assert entry.status == "applied"

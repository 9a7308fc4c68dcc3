"""A cooperative with little data overfits, pauses by itself, and resumes."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.cluster.spec import MemberSpec, SyntheticValidation
from guildhall.config import SyntheticSource
from guildhall.errors import ExpiredError
from guildhall.models.export import read_model_export
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.training import create_training_spec
from tests.support.waiting import wait_until

MEMBERS = tuple(
    MemberSpec(member_id=f"member-{index}", nodes=(SyntheticSource(seed=index, sample_count=200),))
    for index in range(2)
)


def wait_for_convergence(cluster, min_epoch=0):
    def has_converged(status):
        is_paused = "has not improved" in (status.pause_reason or "")
        return is_paused and not status.steps_in_flight and status.epoch >= min_epoch

    return wait_for_status(cluster, has_converged, timeout_seconds=400)


def is_expired(client, version):
    try:
        return not client.download_weights(version)
    except ExpiredError:
        return True


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    spec = create_training_spec(
        len(MEMBERS),
        orchestrator={"min_step_interval_seconds": 0},
        members=MEMBERS,
        validation=SyntheticValidation(sample_count=128),
        retention=RetentionPolicy(keep_latest=1),
        worker_count=1,
    )
    spec = replace(spec, policy=replace(spec.policy, pause_on_convergence=True, validation_draw_size=16))
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        monkeypatch.setenv("GUILDHALL_API_URL", cluster.admin.api_urls[0])
        monkeypatch.setenv("GUILDHALL_CA_FILE", str(cluster.admin.ca_file))
        monkeypatch.setenv("GUILDHALL_TOKEN_FILE", str(cluster.admin.get_token_file("operator")))
        yield cluster


def test_converged_cooperative_pauses_keeps_its_best_version_and_resumes(cluster, tmp_path):
    paused = wait_for_convergence(cluster)
    with cluster.create_client("operator") as client:
        best, latest = client.get_best_model(), client.get_latest_model()
        assert best.version < latest.version - 100 and best.validation_loss < latest.validation_loss
        assert f"best version is {best.version};" in run_guildhall("status").stdout
        assert "has not improved" in run_guildhall("explain", "--member", "member-0").stdout

        wait_until(lambda: is_expired(client, best.version - 1) and is_expired(client, best.version + 1))
        run_guildhall("model", "export", tmp_path / "export")
        assert read_model_export(tmp_path / "export")[0].model_version == best.version

        cluster.kill_process(paused.leader)
        cluster.start([paused.leader])
        assert wait_for_convergence(cluster, paused.epoch + 1).model_version == paused.model_version

        run_guildhall("training", "resume")
        wait_for_steps(cluster, 20)
        assert client.get_best_model() == best

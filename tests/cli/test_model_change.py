import pytest
from msgspec.structs import replace

from guildhall.cli.model_change import change_model
from guildhall.cluster.host import Host
from guildhall.config import write_config
from guildhall.errors import ConflictError
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status
from tests.support.waiting import wait_until


def test_interrupted_reset_completes_when_repeated_and_a_later_reset_fails(tmp_path, monkeypatch):
    def interrupt_command(*_):
        raise KeyboardInterrupt

    def reset_model():
        change_model(cluster.directory, tmp_path / "next.toml", reset_weights=True, is_confirmed=True)

    spec = create_test_spec(1, 1, orchestrator_count=1, worker_count=1, api_count=1)
    write_config(tmp_path / "next.toml", replace(spec, model=replace(spec.model, sequence_length=40)))
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("auditor") as client:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Host, "start_processes", interrupt_command)
            reset_model()
        assert cluster.get_pid("worker-0") is None
        version = wait_for_status(cluster).model_version
        reset_model()
        assert all(map(cluster.get_pid, cluster.list_names()))
        wait_until(
            lambda: any(each.status == "applied" for each in client.iterate_entries("member-000", version))
        )

        cluster.stop(["worker-0"])
        with pytest.raises(ConflictError, match=r"--reset-weights had no effect .* since version \d+ remain"):
            reset_model()
        assert cluster.get_pid("worker-0") is None

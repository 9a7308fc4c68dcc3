"""The ledger commands against replica processes with real etcd members."""

import asyncio
import contextlib
import json

import pytest

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.readiness import wait_for_replicas
from guildhall.errors import ExpiredError
from guildhall.ledger.maintenance.restore import restore_replica
from guildhall.testing.workload.preload import preload_history
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.released import RELEASE_0_3
from tests.support.replica_set import read_store_files
from tests.support.waiting import wait_until

PRELOADED_STEP_COUNT = 600


def run_ledger_command(cluster, name, *arguments, expected_exit_code=0):
    config_path = cluster.get_config_path(name)
    return run_guildhall("ledger", *arguments, "--config", config_path, expected_exit_code=expected_exit_code)


@contextlib.contextmanager
def run_preloaded_cluster(directory):
    with LocalCluster.create(directory, create_test_spec()) as cluster:
        preload_history(
            list(map(cluster.get_data_directory, cluster.list_names("ledger"))),
            PRELOADED_STEP_COUNT,
            key_directories=cluster.admin.key_directories,
        )
        cluster.start()
        assert wait_for_steps(cluster, 3) > PRELOADED_STEP_COUNT
        yield cluster


def test_replaced_replica_copies_the_whole_ledger(tmp_path):
    with run_preloaded_cluster(tmp_path) as cluster:
        refusal = run_ledger_command(cluster, "ledger-1", "replace", expected_exit_code=1)
        assert "stop it first" in refusal.stderr
        cluster.stop(["ledger-1"])
        assert "Moved the old data" in run_ledger_command(cluster, "ledger-1", "replace").stdout
        data_directory = cluster.get_data_directory("ledger-1")
        assert read_store_files(data_directory) == {}
        cluster.start(["ledger-1"])
        expected_paths = set(read_store_files(cluster.get_data_directory("ledger-0")))
        wait_until(lambda: set(read_store_files(data_directory)) >= expected_paths)
        statuses = json.loads(run_ledger_command(cluster, "ledger-0", "status", "--json").stdout)
        assert statuses["ledger-1"]["model_version"] > PRELOADED_STEP_COUNT
        wait_for_steps(cluster, 3)
        cluster.stop()
        status = run_ledger_command(cluster, "ledger-0", "status", expected_exit_code=1)
        assert status.stdout.count("unreachable") == 3


def test_training_pauses_at_max_storage_bytes_until_retention_frees_space(tmp_path):
    spec = create_test_spec(overrides={"ledger": {"max_storage_bytes": 20_000_000}})
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("operator") as client:
        status = wait_for_status(cluster, lambda status: "max_storage_bytes" in (status.pause_reason or ""))
        assert "guildhall training retention" in status.pause_reason
        client.set_retention(RetentionPolicy(keep_latest=1))
        wait_for_steps(cluster, 40)
        with pytest.raises(ExpiredError):
            client.download_weights(1)


def test_upgraded_ledger_is_ready_and_backs_up_without_a_model_that_its_release_lost(tmp_path):
    with RELEASE_0_3.extract_cluster(tmp_path) as cluster:
        names = cluster.list_names("ledger")
        for name in names:
            (path,) = cluster.get_data_directory(name).rglob("weights-100.*")
            path.unlink()
        cluster.start_processes(names)
        assert not asyncio.run(wait_for_replicas(cluster.admin_config, names, timeout_seconds=120))
        run_ledger_command(cluster, names[0], "backup", tmp_path / "new-backup")
    assert restore_replica(tmp_path / "new-backup", tmp_path / "restored").lost_versions == [100]

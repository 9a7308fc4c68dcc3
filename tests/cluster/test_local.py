import json
import os
import signal
import subprocess
import sys
from collections import Counter
from unittest.mock import Mock

import psutil
import pytest
from cryptography import x509

from guildhall.cli.host import start_processes
from guildhall.cluster.local import LocalCluster, create_local_host, reserve_disk_space
from guildhall.cluster.spec import create_synthetic_spec
from guildhall.config import LedgerConfig, WorkerConfig, load_config
from guildhall.errors import UnavailableError
from guildhall.testing.faults.processes import has_exited
from guildhall.transport.certificates import read_certificates
from tests.support.cluster import create_test_spec, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.waiting import wait_until

OWNER_SCRIPT = """
import os, pathlib, signal, sys
from guildhall.cluster.local import LocalCluster

with LocalCluster(pathlib.Path(sys.argv[1])) as cluster:
    cluster.start(["api-0"], wait=False)
    print(cluster.get_pid("api-0"), flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
"""


def get_pids(cluster):
    return {process.name: process.pid for process in cluster.list_processes()}


@pytest.mark.parametrize(
    ("member_count", "core_count", "multiplication_count", "expected_workers", "expected_cores"),
    [
        (4, 32, 4_500_000, 2, 2),
        (400, 2, 4_500_000, 2, 2),
        (200, 32, 4_500_000, 11, 32),
        (400, 32, 4_500_000, 16, 32),
        (15, 8, 340_000_000, 2, 8),
        (400, 32, 340_000_000, 16, 32),
    ],
)
def test_process_counts_follow_cores_members_and_model(
    member_count, core_count, multiplication_count, expected_workers, expected_cores
):
    host = create_local_host(create_synthetic_spec(member_count, 1), core_count, multiplication_count)
    assert (host.roles.count("worker"), host.cores) == (expected_workers, expected_cores)


def test_hosts_of_workers_have_their_own_address_certificate_and_scoring_queue(tmp_path):
    cluster = LocalCluster.create(tmp_path, create_synthetic_spec(2, 1, worker_count=3), worker_host_count=2)
    configs = [
        load_config(cluster.get_config_path(name), WorkerConfig) for name in cluster.list_names("worker")
    ]

    assert [config.endpoint.host for config in configs] == ["127.0.1.1", "127.0.1.2", "127.0.1.1"]
    assert configs[0].cache_directory == configs[2].cache_directory != configs[1].cache_directory
    for config in configs:
        extensions = read_certificates(config.tls.certificate_file)[0].extensions
        addresses = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        assert config.listen_host == config.endpoint.host in [str(address.value) for address in addresses]


def test_cluster_commands_start_restart_and_stop_every_process(tmp_path):
    run_guildhall("cluster", "init", tmp_path, "--members", 2, "--nodes-per-member", 2)
    with LocalCluster(tmp_path) as cluster:
        run_guildhall("cluster", "up", tmp_path)
        status = json.loads(run_guildhall("cluster", "status", tmp_path, "--json").stdout)
        role_counts = Counter(process["role"] for process in status["processes"])
        assert role_counts == {"ledger": 3, "orchestrator": 2, "worker": 2, "api": 2, "agent": 4}
        assert set(status["token_files"]) == {"operator", "treasurer", "auditor", *status["member_ids"]}
        assert all(os.path.isdir(process["data_directory"]) for process in status["processes"])
        pids = {process["name"]: process["pid"] for process in status["processes"]}
        assert len(set(pids.values()) - {None}) == 13

        killed_names = {"worker-1", "member-001-node-0"}
        for name in killed_names:
            cluster.kill_process(name)
        run_guildhall("cluster", "up", tmp_path)
        assert {
            name for name, pid in get_pids(cluster).items() if pid not in (None, pids[name])
        } == killed_names
        version = wait_for_steps(cluster, 3)

        parents = [psutil.Process(pid) for pid in get_pids(cluster).values()]
        children = [child for parent in parents for child in parent.children(recursive=True)]
        assert "etcd" in {child.name() for child in children}
        for name in ("ledger-0", "worker-0", "member-000-node-0"):
            os.killpg(cluster.get_pid(name), signal.SIGSTOP)
        run_guildhall("cluster", "down", tmp_path)
        assert all(map(has_exited, parents + children))

        run_guildhall("cluster", "up", tmp_path)
        assert wait_for_steps(cluster, 1) > version


def test_agents_started_by_a_library_user_have_one_compute_thread(tmp_path, monkeypatch):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "4")
    with LocalCluster.create(tmp_path, create_test_spec()) as cluster:
        name = cluster.list_names("agent")[0]
        cluster.start([name], wait=False)
        # This is the environment with which the launcher started, and so imported NumPy.
        assert psutil.Process(cluster.get_pid(name)).environ()["OPENBLAS_NUM_THREADS"] == "1"


def test_start_reports_the_error_of_a_process_that_exits(tmp_path):
    with LocalCluster.create(tmp_path, create_test_spec()) as cluster:
        cluster.get_config_path("api-0").write_text("prot = 1")
        with pytest.raises(UnavailableError, match=r"api-0 exited.*unknown field `prot`"):
            cluster.start(["api-0"])


def test_processes_stop_when_the_owning_process_is_killed(tmp_path):
    with LocalCluster.create(tmp_path, create_test_spec()) as cluster:
        owner = subprocess.run([sys.executable, "-c", OWNER_SCRIPT, tmp_path], stdout=subprocess.PIPE)
        assert owner.returncode == -signal.SIGKILL
        assert int(owner.stdout) > 0
        assert wait_until(lambda: cluster.get_pid("api-0") is None)


def test_up_fails_if_a_worker_exits_before_it_listens(tmp_path):
    with LocalCluster.create(tmp_path, create_test_spec()) as cluster:
        load_config(cluster.get_config_path("worker-0"), WorkerConfig).cache_directory.write_text("a file")
        with pytest.raises(UnavailableError, match=r"worker-0 exited.*cache"):
            start_processes(tmp_path, ["worker-0"])


def test_storage_is_limited_by_the_disk_instead_of_a_fixed_size(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=10**12))
    cluster = LocalCluster.create(tmp_path, create_test_spec())
    config = load_config(cluster.get_config_path("ledger-0"), LedgerConfig)
    assert (config.max_storage_bytes, config.min_free_bytes) == (None, 10**11)

    spec = create_test_spec(overrides={"ledger": {"min_free_bytes": 5}})
    assert reserve_disk_space(spec, 10**12) == spec

"""Follows docs/operations.md on a real cluster."""

import json
import re

import httpx
import pytest
from msgspec.structs import replace

from guildhall.cluster.local import LocalCluster
from guildhall.errors import ExpiredError
from guildhall.ledger.store.retention import SAMPLE_VERSION_COUNT
from tests.support.cluster import wait_for_status, wait_for_steps
from tests.support.docs import REPOSITORY_DIRECTORY, DocumentRunner
from tests.support.waiting import wait_until

PAGE = "docs/operations.md"


@pytest.fixture
def runner(tmp_path):
    yield DocumentRunner(PAGE, tmp_path)
    LocalCluster(tmp_path / "cluster").stop()


def check_documented_metrics(cluster):
    page_text = (REPOSITORY_DIRECTORY / PAGE).read_text()
    targets = json.loads((cluster.admin.directory / "prometheus-targets.json").read_text())
    assert len(targets) == 9
    expositions = []
    for target in targets:
        with httpx.Client(base_url=f"http://{target['targets'][0]}", trust_env=False, timeout=60) as client:
            assert client.get("/healthz").status_code == 200
            expositions.append(client.get("/metrics").text)
        (metric_cell,) = re.findall(rf"\| ([^|]+) \| {target['labels']['role']} \|", page_text)
        documented_names = re.findall(r"guildhall_\w+", metric_cell)
        assert documented_names
        assert set(documented_names) <= set(re.findall(r"# TYPE (\w+)", expositions[-1]))
    alert_rules = (REPOSITORY_DIRECTORY / "examples/deployment/alerts.yml").read_text()
    assert set(re.findall(r"guildhall_\w+", alert_rules)) <= set(re.findall(r"\w+", "".join(expositions)))
    assert all(f"`{alert}`" in page_text for alert in re.findall(r"alert: (\w+)", alert_rules))


def is_expired(client, version):
    try:
        client.download_weights(version)
    except ExpiredError:
        return True
    return False


def are_replicas_complete(client, version):
    return all(
        replica.is_reachable and replica.model_version >= version and not replica.pending_repair_count
        for replica in client.get_health().replicas
    )


def test_operator_follows_the_runbook(tmp_path, runner):
    runner.run_section("Start a cluster")
    with LocalCluster(tmp_path / "cluster") as cluster, cluster.create_client("operator") as client:
        client.set_policy(replace(client.get_cooperative().policy, pause_on_convergence=False))
        wait_for_steps(cluster, 3)
        first_step = client.get_step(0)
        assert "Open month:" in runner.run_section("Check health")
        assert all(map(cluster.admin.is_api_ready, cluster.admin.api_urls))
        check_documented_metrics(cluster)
        first_line = json.loads(runner.run_section("Logs").splitlines()[0])
        assert set(first_line) == {"time", "level", "process", "logger", "message"}

        worker_pid = cluster.get_pid("worker-0")
        runner.run_section("Renew certificates")
        runner.run_section("Restart a process")
        assert cluster.get_pid("worker-0") not in (None, worker_pid)
        version = wait_for_steps(cluster, 3)

        runner.run_section("Free storage")
        wait_until(lambda: is_expired(client, SAMPLE_VERSION_COUNT))
        assert not is_expired(client, SAMPLE_VERSION_COUNT - 1)

        runner.run_section("Replace a replica's disk")
        wait_until(lambda: are_replicas_complete(client, version))

        assert "Backed up model version" in runner.run_section("Back up and stop for maintenance")
        assert not any(process.pid for process in cluster.list_processes())
        runner.run_section("Resume after maintenance")
        assert not wait_for_status(cluster).is_paused
        wait_for_steps(cluster, 3)
        assert client.get_step(0) == first_step
    assert runner.remaining_headings == []

"""A member verifies old months after retention has deleted most of their models."""

import json

import pytest

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.errors import ExpiredError
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.waiting import wait_until


def test_member_verifies_a_sample_of_each_expired_month(tmp_path):
    retention = RetentionPolicy(keep_latest=1, keep_sample_every=10_000)
    spec = create_test_spec(2, 1, retention=retention, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("treasurer") as treasurer:
        for _ in range(2):
            wait_for_steps(cluster, 30)
            month = treasurer.end_month(treasurer.get_status().open_month)
        expired_version = month.end_step - 1
        wait_until(lambda: not any((tmp_path / "data").glob(f"*/store/**/weights-{expired_version}.*")))
        with pytest.raises(ExpiredError):
            treasurer.download_weights(expired_version)
        admin = cluster.admin
        result = run_guildhall(
            *("entry", "verify-month", month.month, "--entry-count", 8, "--json"),
            *("--config", cluster.get_config_path("member-000-node-0"), "--api-url", admin.api_urls[0]),
            *("--ca-file", admin.ca_file, "--token-file", admin.get_token_file("member-000")),
        )
    checks = [check for check in json.loads(result.stdout) if check["name"].endswith("fingerprint")]
    assert {check["status"] for check in checks} == {"ok"}
    assert all(month.start_step <= int(check["name"].split()[1]) < month.end_step for check in checks)

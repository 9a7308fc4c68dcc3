"""Evaluates the example alerting rules with Prometheus's own rule tester."""

import json
import shutil
import subprocess

import pytest

from tests.support.docs import REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")

COMMITS = "guildhall_committed_steps_total"
# One sample per minute: 1 for five minutes, and then 0.
FAILING = "1x5 0x15"


def get_up_series(role):
    return f'up{{job="guildhall", role="{role}"}}'


HEALTHY = {get_up_series(role): "1x20" for role in ("ledger", "orchestrator", "worker", "api")} | {
    COMMITS: "0+60x20"
}


@pytest.mark.parametrize(
    ("changes", "expected_alerts"),
    [
        ({}, []),
        ({COMMITS: "0+60x5 300x15"}, ["NoCommits"]),
        ({COMMITS: "0+60x5 300x15", "guildhall_ledger_converged": "0x5 1x15"}, []),
        ({COMMITS: "0+60x5 stale", get_up_series("orchestrator"): FAILING}, ["NoCommits", "ProcessDown"]),
        ({get_up_series("api"): FAILING}, ["ApiUnavailable", "ProcessDown"]),
        ({get_up_series("ledger"): "1x5 stale"}, ["ProcessDown"]),
        (dict.fromkeys(HEALTHY, "stale"), ["ApiUnavailable", "NoCommits", "ProcessDown"]),
        ({"guildhall_certificate_expiry_timestamp_seconds": f"{59 * 86400}x20"}, ["CertificateExpiring"]),
        ({"guildhall_certificate_expiry_timestamp_seconds": f"{61 * 86400}x20"}, []),
        ({"guildhall_node_certificate_expiry_timestamp_seconds": "0x20"}, ["NodeCertificateExpiring"]),
        ({"guildhall_stopped_members": "3x7 0 3x12", "guildhall_stopped_tasks": "0x20"}, ["MemberStopped"]),
        ({"guildhall_stopped_members": "1x5 0x15", "guildhall_stopped_tasks": "1x20"}, ["TaskStopped"]),
    ],
    ids=[
        "healthy",
        "stalled",
        "converged",
        "orchestrators-down",
        "api-down",
        "no-ledger-targets",
        "no-targets",
        "expiring",
        "valid",
        "node-expired",
        "member-stopped",
        "task-stopped",
    ],
)
def test_alerts_fire_although_series_are_absent(tmp_path, changes, expected_alerts):
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "15m",
        "exp_samples": [{"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts],
    }
    series = [{"series": name, "values": values} for name, values in (HEALTHY | changes).items()]
    document = {
        "rule_files": [str(REPOSITORY_DIRECTORY / "examples/deployment/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}],
    }
    path = tmp_path / "test.yml"
    path.write_text(json.dumps(document))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr

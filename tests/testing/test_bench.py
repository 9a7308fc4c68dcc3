"""The bench command, run as a user runs it."""

import json
import os
import signal
import subprocess
import time

import psutil
import pytest

from guildhall.cluster.local import LocalCluster
from guildhall.config import write_config
from guildhall.testing.workload.spec import Cohort, MonthClose, Service, Stragglers
from tests.support.commands import GUILDHALL_COMMAND, run_guildhall
from tests.support.scenarios import create_test_workload

SUMMARY_FIGURES = (
    "steps_per_second",
    "applied_per_step",
    "commit_gap_p99_seconds",
    "commit_gap_max_seconds",
    "read_p99_ms",
    "edit_p99_ms",
    "applied_samples_per_step",
    "download_bytes_per_visit",
    "upload_bytes_per_visit",
    "complete_step_gap_max_seconds",
)


@pytest.fixture
def workload_file(tmp_path):
    # Long deadlines keep the run valid on an overloaded machine.
    overrides = {"orchestrator": {"min_step_interval_seconds": 0.1}, "worker": {"min_deadline_seconds": 10}}
    workload = create_test_workload(
        duration_seconds=10,
        requires_learning=False,
        service=Service(overrides=overrides),
        stragglers=Stragglers(absent_fraction=0, delayed_fraction=0),
        cohorts=(
            Cohort(member_count=3, nodes_per_member=2, jitter_seconds=0.002, upload_megabits_per_second=200),
            Cohort(name="invalid", member_count=1, nodes_per_member=1, invalid_reply_fraction=0.5),
            Cohort(name="temporary", member_count=1, nodes_per_member=1, join_seconds=1, leave_seconds=6),
        ),
        month_closes=(MonthClose(at_seconds=3),),
    )
    write_config(tmp_path / "workload.toml", workload)
    return tmp_path / "workload.toml"


def run_bench(*arguments, expected_exit_code=0):
    """Return the last line of output as JSON, and the whole output."""
    text = run_guildhall("bench", *arguments, expected_exit_code=expected_exit_code).stdout
    return json.loads(text.splitlines()[-1]), text


def test_local_run_is_valid_until_its_history_shows_a_lost_step(tmp_path, workload_file):
    output = tmp_path / "output"
    summary, text = run_bench("--workload", workload_file, "--seed", "7", "--output-directory", output)
    assert (summary["valid"], summary["scoring"]) == (True, "sampled")
    assert (summary["member_count"], summary["agent_process_count"]) == (5, 8)
    assert all(summary[name] > 0 for name in SUMMARY_FIGURES)
    assert "Seed: 7" in text
    assert {"steps_to_loss_target", "seconds_to_loss_target"} <= summary.keys()

    history = (output / "history.jsonl").read_text()
    (output / "history.jsonl").write_text('"model_version":9'.join(history.rsplit('"model_version":', 1)))
    summary, text = run_bench("verify", output, expected_exit_code=1)
    assert summary["valid"] is False
    assert "VIOLATION check_observed_steps_are_retained" in text


def test_run_on_a_deployment_reports_external_faults(tmp_path, workload_file):
    deployment, output = tmp_path / "deployment", tmp_path / "output"
    run_guildhall("bench", "init", deployment, "--workload", workload_file)
    with LocalCluster(deployment):
        run_guildhall("bench", "up", deployment)
        fault = {"kind": "external-restart", "targets": ["api-0"], "start_time": time.time()}
        summary, _ = run_bench("--cluster", deployment, "--output-directory", output)
    assert (summary["valid"], summary["download_bytes_per_visit"]) == (True, None)
    (output / "faults.jsonl").write_text(json.dumps(fault | {"end_time": time.time()}))
    assert "external-restart" in run_bench("verify", output)[1]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_run_leaves_no_process_or_data(tmp_path, workload_file, signal_number):
    def list_processes():
        processes = psutil.process_iter(["cmdline"])
        return [process for process in processes if str(tmp_path) in " ".join(process.info["cmdline"] or ())]

    command = [*GUILDHALL_COMMAND, "bench", "--workload", workload_file]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        assert any("timed interval" in line for line in process.stderr)
        assert len(list_processes()) > 15
        process.send_signal(signal_number)
        assert "Traceback" not in process.stderr.read()
    assert process.returncode != 0
    assert list_processes() == []
    assert list(tmp_path.glob("guildhall-*")) == []


def test_invalid_option_is_refused_before_any_process_starts():
    result = run_guildhall("bench", "--duration-seconds", "-1", expected_exit_code=1)
    assert "duration_seconds=-1.0" in result.stderr

"""Times each operation whose cost grows with the members, during synthetic steps and without other traffic.

The cluster in DIRECTORY is created and given three ended months if it does not exist. Later runs reuse it.
"""

import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from functools import partial
from pathlib import Path

import httpx
import typer

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.cluster.local import LocalCluster
from guildhall.config import load_config
from guildhall.errors import GuildhallError
from guildhall.testing.workload.spec import Workload
from tests.ledger.load.__main__ import create_cluster, run_module
from tests.support.chromium import launch_chromium, submit_token

# Each month ends shortly before a snapshot, where the replay of its last state is longest.
MONTH_END_STEPS = (245, 500, 755)
HISTORY_STEPS_PER_SECOND = 20
REVENUE_CENTS = 10**9
PROBE_INTERVAL_SECONDS = 0.02
DASHBOARD_SECONDS = 20
DASHBOARD_PANELS = ("members", "share", "explanation", "step", "settlement", "breakdown")
COUNT_BUSY_TIME_SCRIPT = """() => {
    window.busyMs = 0;
    const addDurations = (list) => list.getEntries().forEach((task) => (window.busyMs += task.duration));
    new PerformanceObserver(addDurations).observe({ entryTypes: ["longtask"] });
}"""


def wait_for_version(client, model_version):
    while client.get_status().model_version < model_version:
        time.sleep(0.1)


def write_history(cluster):
    with (
        cluster.create_client("operator") as operator,
        cluster.create_client("treasurer") as treasurer,
        run_module("trainer", cluster.directory / "admin/operator.toml", HISTORY_STEPS_PER_SECOND),
    ):
        operator.set_retention(RetentionPolicy(keep_latest=64))
        for end_step in MONTH_END_STEPS:
            wait_for_version(operator, end_step)
            treasurer.end_month(treasurer.get_status().open_month)


@contextlib.contextmanager
def probe_latency(cluster):
    """Yield a list that receives the durations of status reads on both API servers."""
    durations, is_done = [], threading.Event()
    headers = {"Authorization": f"Bearer {cluster.admin.read_token(cluster.admin.member_ids[-1])}"}

    def read_statuses():
        with httpx.Client(verify=str(cluster.admin.ca_file), headers=headers, trust_env=False) as client:
            while not is_done.wait(PROBE_INTERVAL_SECONDS):
                durations.extend(client.get(f"{url}/v1/status").elapsed for url in cluster.admin.api_urls)

    (thread := threading.Thread(target=read_statuses)).start()
    try:
        yield durations
    finally:
        is_done.set()
        thread.join()


def restart_replica(cluster, client):
    """Return once the replica holds a step that was committed after its start."""
    cluster.kill_process("ledger-2")
    cluster.start_processes(["ledger-2"])
    next_version = client.get_status().model_version + 1
    while (client.get_health().replicas[2].model_version or 0) < next_version:
        time.sleep(0.1)


def list_client_calls(cluster, month):
    auditor, treasurer = map(cluster.create_client, ("auditor", "treasurer"))
    member_id = cluster.admin.member_ids[7]
    member, open_month = cluster.create_client(member_id), auditor.get_status().open_month
    return {
        "status": auditor.get_status,
        "health": auditor.get_health,
        "history": auditor.get_history,
        "balances": auditor.get_balances,
        "old balance": partial(member.get_balance, member_id, MONTH_END_STEPS[0] - 1),
        "step": partial(auditor.get_step, 300),
        "step inputs": partial(member.get_step_inputs, member_id, 510),
        "members": auditor.list_members,
        "standings": auditor.list_standings,
        "explanation": partial(member.explain_earnings, member_id),
        "settle": partial(treasurer.settle_month, month, REVENUE_CENTS),
        "member's settlement": partial(member.get_settlement, month),
        "member's preview": partial(member.preview_settlement, open_month, REVENUE_CENTS),
        "breakdown": partial(member.get_breakdown, month, member_id),
        "member's payouts": partial(member.list_payouts, month, include_unrequested=True),
        "payouts": partial(treasurer.list_payouts, month, include_unrequested=True),
        "signed checkpoint": member.sign_checkpoint,
        "replica restart": partial(restart_replica, cluster, auditor),
    }


def list_commands(cluster, month, output_directory):
    def run_command(role, line):
        admin = cluster.admin
        environment = os.environ | {
            "GUILDHALL_API_URL": ",".join(admin.api_urls),
            "GUILDHALL_TOKEN_FILE": str(admin.get_token_file(role)),
            "GUILDHALL_CA_FILE": str(admin.ca_file),
        }
        command = [sys.executable, "-m", "guildhall", *line.split()]
        subprocess.run(command, env=environment, cwd=output_directory, stdout=subprocess.DEVNULL, check=True)

    roles_by_line = {
        "status": "operator",
        "balance": "auditor",
        "member list": "operator",
        "step show 300": "auditor",
        "pay standings": "operator",
        f"month show {month}": "treasurer",
        f"payout list {month}": "treasurer",
        f"payout export {month} payments.csv": "treasurer",
        f"payout mark-paid {month} --all --reference batch": "treasurer",
        "proof verify proofs": cluster.admin.member_ids[7],
        "export ledger.export": "auditor",
        "audit ledger.export": "auditor",
        f"payout statements {month} statements": "treasurer",
    }
    return {f"guildhall {line}": partial(run_command, role, line) for line, role in roles_by_line.items()}


def time_dashboard(cluster, role):
    with launch_chromium() as browser, browser.new_context(ignore_https_errors=True) as context:
        page = context.new_page()
        page.goto(cluster.admin.api_urls[0])
        start_time = time.monotonic()
        submit_token(page, cluster.admin.read_token(role))
        for panel in DASHBOARD_PANELS[role in cluster.admin.member_ids :]:
            page.wait_for_function(f"() => document.getElementById('{panel}').hasChildNodes()", timeout=0)
        load_seconds, sizes = time.monotonic() - start_time, []
        page.evaluate(COUNT_BUSY_TIME_SCRIPT)
        page.on("response", lambda response: sizes.append(int(response.headers.get("content-length", 0))))
        page.wait_for_timeout(1000 * DASHBOARD_SECONDS)
        busy_share = page.evaluate("window.busyMs") / 1000 / DASHBOARD_SECONDS
    print(
        f"  complete after {load_seconds:.1f} s; then unresponsive for {busy_share:.0%} of the time, with "
        f"{len(sizes)} requests and {sum(sizes) / 1e6:.1f} MB in {DASHBOARD_SECONDS} s"
    )


def time_operation(cluster, name, run_operation, repeat_count):
    durations = []
    with probe_latency(cluster) as latencies:
        for _ in range(repeat_count):
            start_time = time.monotonic()
            try:
                run_operation()
                durations.append(f"{time.monotonic() - start_time:.2f}")
            except (GuildhallError, subprocess.CalledProcessError) as error:
                durations.append(f"{type(error).__name__} after {time.monotonic() - start_time:.2f}")
    longest_seconds = max((latency.total_seconds() for latency in latencies), default=0)
    print(f"{name}: {', '.join(durations)} s; slowest other read {longest_seconds:.2f} s", flush=True)


def main(
    directory: Path,
    workload_file: Path = Path("workloads/4000-members.toml"),
    pattern: str = "",
    month_index: int = 2,
    steps_per_second: float = 3.0,
):
    """--pattern selects operations by name. The month of --month-index is settled, which needs `settle`."""
    if is_new := not directory.exists():
        create_cluster(directory, load_config(workload_file, Workload), round_trip_seconds=0)
    with LocalCluster(directory) as cluster, tempfile.TemporaryDirectory() as output_directory:
        cluster.start(cluster.list_names("ledger") + cluster.list_names("api"))
        if is_new:
            write_history(cluster)
        with run_module("trainer", cluster.directory / "admin/operator.toml", steps_per_second):
            client = cluster.create_client("auditor")
            wait_for_version(client, client.get_status().model_version + 10)
            month = client.list_months()[month_index].month
            dashboards = {
                f"dashboard of {role}": partial(time_dashboard, cluster, role)
                for role in (cluster.admin.member_ids[7], "operator")
            }
            for operations, repeat_count in (
                (list_client_calls(cluster, month), 2),
                (dashboards | list_commands(cluster, month, output_directory), 1),
            ):
                for name, run_operation in operations.items():
                    if re.search(pattern, name):
                        time_operation(cluster, name, run_operation, repeat_count)


if __name__ == "__main__":
    typer.run(main)

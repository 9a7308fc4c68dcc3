"""A short-lived process that starts a host's processes in the background and writes their pid files.

Usage: python -m guildhall.cluster.launcher DIRECTORY AGENT_ENTRY_POINT MAIN_MODULE < PROCESS_NAMES

Each process gets its own process group but stays in the caller's session: with scheduler autogroups, the
scorers' low priority applies only among the processes of one session.
"""

import contextlib
import gc
import math
import os
import pkgutil
import subprocess
import sys
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from guildhall.cluster.layout import HostLayout
from guildhall.cluster.processes import write_pid_file
from guildhall.config import AgentConfig, load_config
from guildhall.errors import GuildhallError
from guildhall.system.limits import count_available_cores, describe_error

AGENT_NICENESS = 10
# On a host with this many agents, the workers and their scorers have the agents' niceness. Steps are then
# shorter, and the other services answer sooner. No gain was measured with fewer agents, whose visits may be
# long enough to starve the scorers. See journal/dispatch-order.md.
MIN_AGENTS_FOR_EQUAL_NICENESS = 1000
MIN_AGENTS_PER_SHARE = 8


def spawn_service(host: HostLayout, name: str, main_module: str) -> None:
    command = [
        sys.executable,
        "-m",
        main_module,
        host.get_role(name),
        "run",
        "--config",
        str(host.get_config_path(name)),
    ]
    with host.get_log_path(name).open("ab") as log_file:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, process_group=0
        )
    write_pid_file(host.get_pid_path(name), process.pid)
    if host.get_role(name) == "worker" and len(host.list_names("agent")) >= MIN_AGENTS_FOR_EQUAL_NICENESS:
        os.setpriority(os.PRIO_PROCESS, process.pid, os.nice(0) + AGENT_NICENESS)


def fork_agents(host: HostLayout, names: Sequence[str], entry_point: str) -> None:
    """Fork one agent per name. The agents share this process's copy of PyTorch and the model."""
    # Imported here, so that starting only services does not load PyTorch.
    from guildhall.agent.main import preload_agent

    run_agent = pkgutil.resolve_name(entry_point)
    preload_agent(load_config(host.get_config_path(names[0]), AgentConfig))
    # A collection in a child would write to every tracked object, and so copy the shared pages.
    gc.freeze()
    # A fork takes about 10 ms, so each core gets a copy of this process that forks a share of the agents.
    share_count = min(count_available_cores(), math.ceil(len(names) / MIN_AGENTS_PER_SHARE))
    copy_pids = []
    for index in range(1, share_count):
        if (pid := os.fork()) == 0:
            _fork_share(host, names[index::share_count], run_agent)
            os._exit(0)
        copy_pids.append(pid)
    _fork_share(host, names[::share_count], run_agent)
    # A copy that failed has printed its error.
    if [pid for pid in copy_pids if os.waitpid(pid, 0)[1]]:
        sys.exit(1)


def _fork_share(host: HostLayout, names: Sequence[str], run_agent: Callable[[Path], None]) -> None:
    for name in names:
        pid = os.fork()
        if pid == 0:
            run_forked_agent(host, name, run_agent)
        os.setpgid(pid, pid)
        write_pid_file(host.get_pid_path(name), pid)


def run_forked_agent(host: HostLayout, name: str, run_agent: Callable[[Path], None]) -> NoReturn:
    exit_code = 1
    try:
        with host.get_log_path(name).open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        # A step wakes hundreds of agents at once. They must not delay the ledger and the API.
        # gVisor rejects the policy.
        with contextlib.suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(AGENT_NICENESS)
        run_agent(host.get_config_path(name))
        exit_code = 0
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def launch_processes(directory: Path, names: Sequence[str], agent_entry_point: str, main_module: str) -> None:
    host = HostLayout(directory)
    for name in names:
        if host.get_role(name) != "agent":
            spawn_service(host, name, main_module)
    if agent_names := [name for name in names if host.get_role(name) == "agent"]:
        fork_agents(host, agent_names, agent_entry_point)


if __name__ == "__main__":
    try:
        launch_processes(Path(sys.argv[1]), sys.stdin.read().split(), sys.argv[2], sys.argv[3])
    except (GuildhallError, OSError, MemoryError) as error:
        sys.exit(describe_error(error))

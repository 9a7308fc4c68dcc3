"""Starts, stops and lists the processes of one host directory."""

import contextlib
import fcntl
import os
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, Self

import psutil
from msgspec import Struct

from guildhall.cluster.layout import HostLayout, Role
from guildhall.cluster.processes import (
    kill_process_groups,
    list_running_config_paths,
    read_running_pid,
    terminate_process_groups,
)
from guildhall.config import ApiConfig, CustodianConfig, WorkerConfig, load_config
from guildhall.errors import ConflictError, NotFoundError, UnavailableError
from guildhall.system.runtime import SINGLE_THREAD_ENVIRONMENT

DEFAULT_AGENT_ENTRY_POINT = "guildhall.agent.main:run_agent"
# A file with this suffix, beside a pid file, marks a process that is stopped only for a restart.
RESTART_SUFFIX = ".restart"
LOG_TAIL_BYTES = 2000
WORKER_POLL_INTERVAL_SECONDS = 0.5


class ProcessStatus(Struct, frozen=True):
    name: str
    role: Role
    # None unless the process is running or paused.
    pid: int | None
    # Stays empty for a role that keeps no state.
    data_directory: Path


class Host(HostLayout):
    """As a context manager, stops all processes on exit, even if the calling process is killed."""

    def __enter__(self) -> Self:
        command = [sys.executable, "-m", "guildhall.cluster.watchdog", str(self.directory)]
        self._watchdog = subprocess.Popen(command, stdin=subprocess.PIPE, process_group=0)
        return self

    def __exit__(self, *exception_info: object) -> None:
        try:
            self.stop()
        finally:
            self._watchdog.communicate(b"\n")

    def get_pid(self, name: str) -> int | None:
        """Return the pid, which is also the identifier of the group of the process and its children."""
        return read_running_pid(self.get_pid_path(name))

    def list_processes(self) -> list[ProcessStatus]:
        return [
            ProcessStatus(name, self.get_role(name), self.get_pid(name), self.get_data_directory(name))
            for name in self.list_names()
        ]

    def list_retired_names(self) -> list[str]:
        """Return the running processes that only an earlier version of the host's files lists."""
        names = {path.stem for path in self.run_directory.glob("*.pid")}.difference(self.list_names())
        return sorted(filter(self.get_pid, names))

    def start_processes(
        self,
        names: Iterable[str] | None = None,
        run_agent: str = DEFAULT_AGENT_ENTRY_POINT,
        main_module: str = "guildhall",
    ) -> list[str]:
        """Start each of names (default: all) that is not running, and return the names started.

        run_agent is the "module:function" that each forked agent calls with its config path. Services run as
        `python -m MAIN_MODULE ROLE run --config FILE`.
        """
        self.log_directory.mkdir(exist_ok=True)
        with self._lock_directory() as lock_file:
            stopped_names = [name for name in self._select_names(names) if self.get_pid(name) is None]
            # The launcher holds the lock as its standard output and receives no terminal signal. If this
            # process is interrupted, stop therefore waits until every started process has a pid file.
            launcher = subprocess.Popen(
                [sys.executable, "-m", "guildhall.cluster.launcher", self.directory, run_agent, main_module],
                stdin=subprocess.PIPE,
                stdout=lock_file,
                stderr=subprocess.PIPE,
                # NumPy reads these when the launcher imports it.
                env=os.environ | SINGLE_THREAD_ENVIRONMENT,
                text=True,
                process_group=0,
            )
            _, error_text = launcher.communicate("\n".join(stopped_names))
        if launcher.returncode != 0:
            raise UnavailableError(
                f"cannot start the processes of directory={self.directory}: {error_text.strip()}"
            )
        return stopped_names

    def stop(self, names: Iterable[str] | None = None) -> None:
        """End names (default: all) and their children, paused or not, and wait until they have exited."""
        with self._lock_directory():
            if names is None:
                # This includes a process that was started under another version of the host's files.
                pid_paths = list(self.run_directory.glob("*.pid"))
            else:
                names = list(names)
                self._select_names(set(names).difference(self.list_retired_names()))
                pid_paths = [self.get_pid_path(name) for name in names]
            for path in pid_paths:
                path.with_suffix(RESTART_SUFFIX).unlink(missing_ok=True)
            terminate_process_groups(filter(None, map(read_running_pid, pid_paths)))

    def restart_processes(self, names: Sequence[str]) -> list[str]:
        """Restart those of names that run, or that an interrupted call has stopped. Return their names."""
        marker_paths = {name: self.get_pid_path(name).with_suffix(RESTART_SUFFIX) for name in names}
        if pids := {name: pid for name in names if (pid := self.get_pid(name))}:
            with self._lock_directory():
                for name in pids:
                    marker_paths[name].touch()
                terminate_process_groups(pids.values())
        if marked_names := [name for name in names if marker_paths[name].exists()]:
            self.start_processes(marked_names)
        for name in marked_names:
            marker_paths[name].unlink(missing_ok=True)
        return marked_names

    def kill_process(self, name: str) -> None:
        """Crash the running process and its children with SIGKILL, and wait until they have exited."""
        pid = self.get_pid(name)
        if pid is None:
            raise NotFoundError(f"process name={name!r} is not running")
        kill_process_groups({pid})

    def check_no_other_supervisor(self, names: Iterable[str] | None) -> None:
        """Raise ConflictError if one of names (default: all) runs, but start_processes has not started it."""
        running_paths = list_running_config_paths()
        for name in names or self.list_names():
            if self.get_config_path(name).resolve() in running_paths and self.get_pid(name) is None:
                raise ConflictError(
                    f"{name} runs under another supervisor, so stop or restart it there, for example with "
                    f"`systemctl restart guildhall@{name}`"
                )

    def check_running(self, names: Iterable[str]) -> None:
        """Raise UnavailableError with the last log line of the first of names that is not running."""
        for name in names:
            if self.get_pid(name) is None:
                last_line = self.read_log_tail(name).strip().rpartition("\n")[2]
                raise UnavailableError(f"{name} exited; {self.get_log_path(name)} ends with: {last_line}")

    def wait_for_workers(self, names: Sequence[str], timeout_seconds: float) -> list[str]:
        """Return the workers among names that do not listen after timeout_seconds.

        A worker listens once it has its model and shared memory. Raises UnavailableError if one exits before.
        """
        deadline = time.monotonic() + timeout_seconds
        pending_names = [name for name in names if self.get_role(name) == "worker"]
        while pending_names := [name for name in pending_names if not self.is_listening(name)]:
            self.check_running(pending_names)
            if time.monotonic() >= deadline:
                break
            time.sleep(WORKER_POLL_INTERVAL_SECONDS)
        return pending_names

    def is_listening(self, name: str) -> bool:
        """name is a worker, an API server or a custodian."""
        if (pid := self.get_pid(name)) is None:
            return False
        path = self.get_config_path(name)
        match self.get_role(name):
            case "worker":
                port = load_config(path, WorkerConfig).endpoint.port
            case "api":
                port = load_config(path, ApiConfig).port
            case _:
                port = load_config(path, CustodianConfig).port
        try:
            sockets = psutil.Process(pid).net_connections("tcp")
        except psutil.Error:
            return False
        return any(each.status == psutil.CONN_LISTEN and each.laddr.port == port for each in sockets)

    def read_log_tail(self, name: str) -> str:
        path = self.get_log_path(name)
        if not path.exists():
            return ""
        with path.open("rb") as log_file:
            log_file.seek(max(0, path.stat().st_size - LOG_TAIL_BYTES))
            return log_file.read().decode(errors="replace")

    def _select_names(self, names: Iterable[str] | None) -> list[str]:
        """Return names without duplicates. Raises NotFoundError for an unknown name."""
        return self.list_names() if names is None else list({name: self.get_role(name) for name in names})

    @contextlib.contextmanager
    def _lock_directory(self) -> Iterator[BinaryIO]:
        self.run_directory.mkdir(exist_ok=True)
        with (self.run_directory / "lock").open("wb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield lock_file

import os
import re
import shutil
import signal
import subprocess
import sys

import psutil
import pytest

from guildhall.cluster import processes
from guildhall.cluster.processes import read_running_pid, terminate_process_groups, write_pid_file
from tests.support.waiting import wait_until

MAIN_THREAD_EXIT_SCRIPT = """
import ctypes, os, threading

threading.Thread(target=lambda: (os.read(0, 1), os._exit(0))).start()
ctypes.CDLL(None).pthread_exit(None)
"""


@pytest.fixture
def parent(tmp_path):
    """A process and its child that both ignore SIGTERM, with pid files named parent and child."""
    script = "trap '' TERM; sleep 600 & echo $!; wait"
    with subprocess.Popen(["sh", "-c", script], stdout=subprocess.PIPE, process_group=0) as process:
        write_pid_file(tmp_path / "parent", process.pid)
        write_pid_file(tmp_path / "child", int(process.stdout.readline()))
        yield process
        os.killpg(process.pid, signal.SIGKILL)


def test_zombie_is_not_running(tmp_path, parent):
    assert read_running_pid(tmp_path / "parent") == parent.pid
    parent.kill()
    wait_until(lambda: psutil.Process(parent.pid).status() == psutil.STATUS_ZOMBIE)
    assert read_running_pid(tmp_path / "parent") is None


def test_process_is_running_until_its_last_thread_exits(tmp_path):
    """After SIGKILL, a thread in fsync can outlast the main thread, and keeps the locks and ports."""
    with psutil.Popen([sys.executable, "-c", MAIN_THREAD_EXIT_SCRIPT], stdin=subprocess.PIPE) as process:
        write_pid_file(tmp_path / "process", process.pid)
        wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE)
        assert read_running_pid(tmp_path / "process") == process.pid
        process.kill()
        wait_until(lambda: read_running_pid(tmp_path / "process") is None)


def test_reused_pid_is_not_running(tmp_path, parent):
    _, identity = (tmp_path / "parent").read_text().split()
    (tmp_path / "reused").write_text(f"{os.getpid()}\n{identity}\n")
    assert read_running_pid(tmp_path / "reused") is None


def test_missing_or_empty_pid_file_is_not_running(tmp_path):
    (tmp_path / "empty").touch()
    assert read_running_pid(tmp_path / "empty") is None
    assert read_running_pid(tmp_path / "missing") is None


def test_termination_ends_a_paused_group_that_ignores_sigterm(tmp_path, parent, monkeypatch):
    monkeypatch.setattr(processes, "TERMINATION_TIMEOUT_SECONDS", 0.2)
    os.killpg(parent.pid, signal.SIGSTOP)
    assert read_running_pid(tmp_path / "child") is not None
    terminate_process_groups([parent.pid])
    assert read_running_pid(tmp_path / "parent") is None
    assert read_running_pid(tmp_path / "child") is None


def test_pid_file_follows_a_renamed_directory_but_not_a_copy(tmp_path):
    (tmp_path / "original").mkdir()
    write_pid_file(tmp_path / "original/process", os.getpid())
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    (tmp_path / "original").rename(tmp_path / "renamed")
    assert read_running_pid(tmp_path / "copy/process") is None
    assert read_running_pid(tmp_path / "renamed/process") == os.getpid()


def test_pid_file_keeps_the_content_that_earlier_releases_read_and_write(tmp_path):
    write_pid_file(tmp_path / "current.pid", os.getpid())
    content = (tmp_path / "current.pid").read_text()
    assert re.fullmatch(rf"{os.getpid()}\n[0-9a-f-]+/[0-9]+\n", content)
    (tmp_path / "earlier.pid").write_text(content)
    assert read_running_pid(tmp_path / "earlier.pid") == os.getpid()

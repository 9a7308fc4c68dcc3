import json
import subprocess
import sys

from guildhall.cluster.processes import read_running_pid, write_pid_file
from tests.support.waiting import wait_until

SERVER_SCRIPT = """
import asyncio, logging
from guildhall.system.runtime import configure_process, run_until_signal

async def serve_forever():
    try:
        print("ready", flush=True)
        await asyncio.Event().wait()
    finally:
        logging.getLogger("guildhall.test").info("closing port=%d", 7400)

configure_process("api-0")
run_until_signal(serve_forever())
"""
EXHAUSTED_DESCRIPTORS_SCRIPT = """
import asyncio, contextlib, os, resource
from guildhall.system import runtime

async def exhaust_descriptors():
    with contextlib.suppress(OSError):
        while True:
            os.dup(1)
    for _ in range(10):
        await asyncio.sleep(0)

resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
runtime.DESCRIPTOR_CHECK_INTERVAL_SECONDS = 0
runtime.configure_process("worker-0")
runtime.run_until_signal(exhaust_descriptors())
"""
PARENT_SCRIPT = """
import os, time
from guildhall.system.runtime import exit_with_parent

parent_pid = os.getpid()
if os.fork() == 0:
    exit_with_parent(parent_pid)
    print(os.getpid(), flush=True)
time.sleep(600)
"""


def start_script(script):
    return subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def test_sigterm_runs_cleanup_and_exits_successfully():
    with start_script(SERVER_SCRIPT) as process:
        process.stdout.readline()
        process.terminate()
        log_line = json.loads(process.stderr.read())
    assert process.returncode == 0
    assert (log_line["process"], log_line["message"]) == ("api-0", "closing port=7400")


def test_child_exits_with_a_killed_parent(tmp_path):
    with start_script(PARENT_SCRIPT) as process:
        write_pid_file(tmp_path / "child", int(process.stdout.readline()))
        process.kill()
    assert wait_until(lambda: read_running_pid(tmp_path / "child") is None)


def test_process_at_its_descriptor_limit_logs_that():
    command = [sys.executable, "-c", EXHAUSTED_DESCRIPTORS_SCRIPT]
    assert b"64 of RLIMIT_NOFILE=64" in subprocess.run(command, capture_output=True, check=True).stderr

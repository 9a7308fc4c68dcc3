"""The fault mechanisms affect exactly what they state."""

import asyncio
import contextlib
import os
import random
import signal
import socket
import sys
from types import SimpleNamespace

import psutil
import pytest

from guildhall.testing.faults.disks import discard_unsynced_writes
from guildhall.testing.faults.hooks import Breakpoint
from guildhall.testing.faults.injector import FaultInjector
from guildhall.testing.faults.network import Link, Partition
from guildhall.testing.faults.processes import is_stopped
from guildhall.testing.faults.sockets import find_socket_inode
from tests.support.waiting import wait_until

# posix_spawn blocks its thread uninterruptibly, like fsync, until the child has opened the FIFO.
BLOCKED_THREAD_SCRIPT = """
import os, sys, threading

actions = [(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)]
threading.Thread(target=lambda: os.posix_spawnp("true", ["true"], os.environ, file_actions=actions)).start()
threading.Event().wait()
"""
DELAYED_STOP_SCRIPT = """
import os, pathlib, signal, sys, time
from guildhall.testing.faults.hooks import Breakpoint, open_hook_state

signal.raise_signal = lambda number: (time.sleep(0.2), os.kill(os.getpid(), number))
state = open_hook_state(pathlib.Path(sys.argv[1]), "leader")
while True:
    state.stop_if_armed(Breakpoint.BEFORE_COMMIT)
    time.sleep(0.01)
"""


@contextlib.contextmanager
def run_script(script, argument):
    with psutil.Popen([sys.executable, "-c", script, argument], process_group=0) as process:
        try:
            yield process
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def test_process_is_not_stopped_while_a_thread_is_in_a_system_call(tmp_path):
    os.mkfifo(path := tmp_path / "fifo")
    with run_script(BLOCKED_THREAD_SCRIPT, path) as process:
        wait_until(process.children)
        process.suspend()
        wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
        assert not is_stopped(process)
        path.write_bytes(b"")
        wait_until(lambda: is_stopped(process))


def test_process_has_stopped_when_its_breakpoint_is_reported(tmp_path):
    (tmp_path / "run").mkdir()
    injector = FaultInjector(SimpleNamespace(directory=tmp_path), None, None, None)
    with run_script(DELAYED_STOP_SCRIPT, tmp_path) as process:
        assert asyncio.run(injector.stop_at_breakpoint(["leader"], Breakpoint.BEFORE_COMMIT)) == ["leader"]
        assert is_stopped(process)


@pytest.mark.parametrize(("blocks_inbound", "blocks_outbound"), [(True, True), (True, False), (False, True)])
def test_partition_blocks_only_its_directions_across_its_boundary(blocks_inbound, blocks_outbound):
    def list_blocked_directions(pids, server_name):
        """Return whether the client's bytes are blocked, and whether the server's are."""
        partition, link = (
            Partition(["inside"], pids, blocks_inbound, blocks_outbound),
            Link(inode, server_name),
        )
        return [asyncio.run(partition.is_blocked(link, is_from_client)) for is_from_client in (True, False)]

    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as client,
    ):
        inode = find_socket_inode(client.getsockname(), server.getsockname())
        assert list_blocked_directions([os.getpid()], "outside") == [blocks_outbound, blocks_inbound]
        assert list_blocked_directions([], "inside") == [blocks_inbound, blocks_outbound]
        assert list_blocked_directions([os.getpid()], "inside") == [False, False]
        assert list_blocked_directions([], "outside") == [False, False]


def test_power_loss_keeps_synchronized_bytes_and_truncates_the_rest(tmp_path):
    synced, appended, new = (tmp_path / name for name in ("synced", "appended", "new"))
    for path in synced, appended, new:
        path.write_bytes(bytes(100))
    synced_sizes = {synced.stat().st_ino: 100, appended.stat().st_ino: 90}
    lost_byte_count = discard_unsynced_writes(tmp_path, synced_sizes, random.Random(0))
    assert synced.stat().st_size == 100
    assert 90 <= appended.stat().st_size < 100
    assert new.stat().st_size < 100
    assert lost_byte_count == 200 - appended.stat().st_size - new.stat().st_size

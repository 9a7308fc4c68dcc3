"""The fault mechanisms affect exactly what they state."""

import asyncio
import os
import random
import socket

import pytest

from guildhall.testing.faults.disks import discard_unsynced_writes
from guildhall.testing.faults.network import Link, Partition
from guildhall.testing.faults.sockets import find_socket_inode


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

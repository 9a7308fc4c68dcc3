"""Delays the connections between three regions of a local cluster.

The process NAME-i is in region i modulo 3, and every other process in region 0.
Usage: python -m tests.ledger.load.regions CLUSTER_DIRECTORY
"""

import asyncio
import contextlib
import sys
from pathlib import Path

from guildhall.cluster.local import LOOPBACK_ADDRESS, LocalCluster
from guildhall.system.runtime import exit_with_parent, run_until_signal
from guildhall.testing.faults.network import CHUNK_BYTES, LISTEN_ADDRESS, ProxyNetwork
from guildhall.testing.faults.sockets import find_socket_inode, list_socket_inodes

REGION_COUNT = 3


def get_region(name):
    return int(name.rpartition("-")[2]) % REGION_COUNT


class RegionalNetwork(ProxyNetwork):
    async def _relay_connection(self, server_name, port, client_reader, client_writer):
        with (
            contextlib.closing(client_writer),
            contextlib.suppress(OSError, TypeError, asyncio.CancelledError),
        ):
            inode = find_socket_inode(client_writer.get_extra_info("peername"), (LOOPBACK_ADDRESS, port))
            is_local = self._find_region(inode) == get_region(server_name)
            round_trip_seconds = 0 if is_local else self._cluster.admin_config.topology.round_trip_seconds
            # The TCP handshake.
            await asyncio.sleep(round_trip_seconds)
            server_reader, server_writer = await asyncio.open_connection(LISTEN_ADDRESS, port)
            await asyncio.gather(
                copy_stream(client_reader, server_writer, round_trip_seconds / 2),
                copy_stream(server_reader, client_writer, round_trip_seconds / 2),
            )

    def _find_region(self, inode):
        for name in self._cluster.list_names("ledger") + self._cluster.list_names("api"):
            if (pid := self._cluster.get_pid(name)) and inode in list_socket_inodes([pid]):
                return get_region(name)
        return 0


async def copy_stream(reader, writer, delay_seconds):
    loop, chunks = asyncio.get_running_loop(), asyncio.Queue()

    async def write_chunks():
        with contextlib.closing(writer):
            while chunk := await chunks.get():
                await asyncio.sleep(chunk[0] - loop.time())
                if not writer.is_closing():
                    writer.write(chunk[1])

    writing = asyncio.create_task(write_chunks())
    with contextlib.suppress(OSError):
        while data := await reader.read(CHUNK_BYTES):
            chunks.put_nowait((loop.time() + delay_seconds, data))
    chunks.put_nowait(None)
    await writing


async def serve_regions(cluster):
    async with RegionalNetwork(cluster).serve_proxies():
        await asyncio.Event().wait()


if __name__ == "__main__":
    exit_with_parent()
    run_until_signal(serve_regions(LocalCluster(Path(sys.argv[1]))))

"""etcd processes that keep running, but serve no client."""

import asyncio
import contextlib
import functools
import shlex

import pytest

from guildhall.ledger.etcd.supervisor.binary import find_etcd_binary
from guildhall.ledger.etcd.supervisor.guard import MEMBER_TIMEOUT, OUTAGE_TIMEOUT, Guard, Wait
from guildhall.ledger.etcd.supervisor.messages import GetStatus
from guildhall.testing.faults.network import LISTEN_ADDRESS
from guildhall.testing.faults.processes import has_exited
from tests.ledger.etcd.test_recovery import TOPOLOGY
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster, with_etcd_cluster
from tests.support.signals import suspend_processes
from tests.support.waiting import wait_until_async


def write_etcd_wrapper(path):
    """Return an etcd command that leaves its client address to a proxy."""
    option = "--listen-client-urls=https://"
    path.write_text(
        f"#!/bin/bash\nexec {shlex.quote(str(find_etcd_binary(None)))} "
        f'"${{@/#"{option}127.0.0.1"/{option}{LISTEN_ADDRESS}}}"\n'
    )
    path.chmod(0o700)
    return path


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            writer.write(data)


@run_async
async def test_leader_that_serves_only_its_open_connections_is_replaced(tmp_path):
    stalled_processes = {}

    async def relay_connection(port, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if port in stalled_processes and not has_exited(stalled_processes[port]):
                await reader.read()
                return
            server_reader, server_writer = await asyncio.open_connection(LISTEN_ADDRESS, port)
            await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    async with contextlib.AsyncExitStack() as stack:
        cluster = EtcdCluster(tmp_path, etcd_binary=write_etcd_wrapper(tmp_path / "etcd"))
        ports = [replica.etcd_client_port for replica in cluster.topology.replicas]
        for port in ports:
            proxy = await asyncio.start_server(functools.partial(relay_connection, port), "127.0.0.1", port)
            stack.callback(proxy.close)
        await stack.enter_async_context(cluster)
        await cluster.start_and_wait(*cluster.indexes)
        await cluster.increment_counter()
        leader = await cluster.find_leader()
        await cluster.wait_for_output(leader, "is serving")
        (stalled_processes[ports[leader]],) = cluster.processes[leader].children()
        await wait_until_async(lambda: has_exited(stalled_processes[ports[leader]]))
        await cluster.wait_until_serving(leader)
        assert await cluster.read_counter() == 1


@with_etcd_cluster()
async def test_members_that_stop_committing_are_replaced_while_every_guard_answers(cluster):
    await cluster.increment_counter()
    for index in cluster.indexes:
        await cluster.wait_for_output(index, "is serving")
    suspend_processes(*(child for index in (0, 1) for child in cluster.processes[index].children()))
    assert await cluster.read_counter() == 1


@pytest.mark.parametrize(("reachable_names", "is_stop_expected"), [("abc", True), ("ab", False)])
def test_outage_stops_a_member_only_if_a_recovery_is_possible(reachable_names, is_stop_expected):
    guards = {name: Guard(TOPOLOGY, name, "first", promised_generation=1) for name in reachable_names}
    for name, guard in guards.items():
        guard.handle_registration(cluster_id=1, member_id=5)
        guard.handle_probe(is_committed=True)
        guard.handle_probe(is_committed=False)
        guards["a"].handle_response(name, GetStatus(), guard.handle_request(GetStatus()))
    guards["a"].advance_time(2 * MEMBER_TIMEOUT * TOPOLOGY.failure_timeout_seconds)
    assert guards["a"].task != Wait()
    guards["a"].advance_time(OUTAGE_TIMEOUT * TOPOLOGY.failure_timeout_seconds)
    assert (guards["a"].task == Wait()) == is_stop_expected

import asyncio
import contextlib
import copy
from unittest.mock import patch

import pytest

from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, get_client_url
from guildhall.ledger.etcd.client.local_reads import LocalReadClient
from guildhall.ledger.etcd.client.store import EtcdClient
from guildhall.ledger.etcd.supervisor.membership import CLAIM_KEY
from guildhall.ledger.keyspace.configuration import refresh_configuration
from guildhall.ledger.keyspace.transactions import Get, Put
from tests.support.coroutines import run_async
from tests.support.etcd import COUNTER_KEY, EtcdCluster, retry_until_available, with_etcd_cluster


@with_etcd_cluster()
async def test_read_without_the_log_needs_every_member_and_is_never_outdated(cluster):
    async def read_counter():
        return int((await client.run_transaction([], [Get(COUNTER_KEY)])).values[COUNTER_KEY].value)

    async def read_without_log():
        with patch.object(EtcdClient, "run_transaction", side_effect=UnavailableError("slow log")):
            return await read_counter()

    async with contextlib.AsyncExitStack() as stack:
        client = LocalReadClient(cluster.topology, cluster.tls)
        stack.push_async_callback(client.close)
        follower = (await cluster.find_leader() + 1) % 3
        for _ in range(5):
            with cluster.pause_replicas(follower):
                await cluster.increment_counter()
                assert await retry_until_available(read_counter) == cluster.acknowledged_count
            assert await retry_until_available(read_without_log) == cluster.acknowledged_count

        cluster.kill_replicas(follower)
        await cluster.increment_counter()
        with pytest.raises(UnavailableError, match="slow log"):
            await read_without_log()

        cluster.start_replicas(follower)
        gateway = cluster.create_gateway(follower)
        _, first_result = await retry_until_available(
            lambda: gateway.read_locally([], [Get(COUNTER_KEY)], [])
        )
        assert int(first_result.values[COUNTER_KEY].value) == cluster.acknowledged_count


@with_etcd_cluster()
async def test_replaced_member_that_still_answers_does_not_count_as_its_successor(cluster):
    """Models an old machine that clients reach and its peers do not, so its state never changes."""
    read_locally = Gateway.read_locally
    old_answers = []

    async def read_old_machine(gateway, *transaction):
        answer = await read_locally(gateway, *transaction)
        if gateway._url != get_client_url(cluster.topology.replicas[2]):
            return answer
        old_answers.append(answer)
        return copy.deepcopy(old_answers[0])

    async def read_without_log():
        with (
            patch.object(EtcdClient, "run_transaction", side_effect=UnavailableError("slow log")),
            patch.object(Gateway, "read_locally", read_old_machine),
        ):
            return await client.run_transaction([], [Get(COUNTER_KEY)])

    async def check_read_is_refused():
        await cluster.wait_until_serving(*cluster.indexes)
        with pytest.raises(UnavailableError, match="slow log"):
            await read_without_log()

    async with contextlib.AsyncExitStack() as stack:
        tracker = ConfigurationTracker(cluster.topology)
        client = LocalReadClient(cluster.topology, cluster.tls, tracker)
        stack.push_async_callback(client.close)
        await retry_until_available(lambda: refresh_configuration(client, tracker))
        await retry_until_available(read_without_log)
        cluster.kill_replicas(2)
        await cluster.start_and_wait(2)
        await check_read_is_refused()

        old_answers.clear()
        assert list((await retry_until_available(read_without_log)).values) == [COUNTER_KEY]

        # The old member can also have applied the claim of its own removal.
        status = await cluster.post_request(2, "maintenance/status")
        await cluster.run_transaction([], [Put(CLAIM_KEY, status["header"]["member_id"].encode())])
        old_answers.clear()
        await check_read_is_refused()


@with_etcd_cluster()
async def test_read_avoids_the_log_and_uses_the_member_that_is_furthest_ahead(cluster):
    """The member that is asked for the values answers from before the last write."""
    read_locally = Gateway.read_locally
    outdated_answers = []

    async def read_lagging_member(gateway, conditions, success, failure):
        if list(success[:2]) != [Get(COUNTER_KEY), Get(CLAIM_KEY)]:
            return await read_locally(gateway, conditions, success, failure)
        outdated_answers.append(await read_locally(gateway, conditions, success, failure))
        return copy.deepcopy(outdated_answers[0])

    async with contextlib.AsyncExitStack() as stack:
        client = LocalReadClient(cluster.topology, cluster.tls)
        stack.push_async_callback(client.close)
        # No hedge starts, however slow the machine is.
        client._min_delay_seconds = 3600
        await client.run_transaction([], [Get(COUNTER_KEY)])
        for expected_count in range(3):
            await cluster.wait_until_serving(*cluster.indexes)
            with (
                patch.object(EtcdClient, "run_transaction", side_effect=AssertionError),
                patch.object(Gateway, "read_locally", read_lagging_member),
            ):
                result = await client.run_transaction([], [Get(COUNTER_KEY)])
            assert int(result.values[COUNTER_KEY].value) == expected_count
            await cluster.increment_counter()


@with_etcd_cluster()
async def test_reads_do_not_accumulate_at_a_paused_member(cluster):
    async with contextlib.AsyncExitStack() as stack:
        client = LocalReadClient(cluster.topology, cluster.tls)
        stack.push_async_callback(client.close)
        stalled_reads = []

        async def stall_read(*_):
            stalled_reads.append(asyncio.Future())
            await stalled_reads[-1]

        with patch.object(client, "_read_all_members", stall_read):
            for _ in range(10):
                await retry_until_available(lambda: client.run_transaction([], [Get(COUNTER_KEY)]))
        assert len(stalled_reads) == 1


@run_async
async def test_concurrent_reads_all_leave_a_member_that_is_cut_off(tmp_path):
    """The second read is still waiting for its hedge when the first one has finished through the log."""
    cluster = EtcdCluster(tmp_path)
    client = LocalReadClient(cluster.topology, cluster.tls)

    async def stall_read(*_):
        await asyncio.Future()

    with (
        patch.object(client, "_read_all_members", stall_read),
        patch.object(EtcdClient, "run_transaction", return_value="logged"),
    ):
        client._min_delay_seconds = 0.01
        first_read = asyncio.create_task(client.run_transaction([], [Get(COUNTER_KEY)]))
        await asyncio.sleep(0)
        client._min_delay_seconds = 0.3
        async with asyncio.timeout(20):
            assert await client.run_transaction([], [Get(COUNTER_KEY)]) == await first_read == "logged"
    await client.close()

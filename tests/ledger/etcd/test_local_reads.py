import contextlib
from unittest.mock import patch

import pytest

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client import EtcdClient
from guildhall.ledger.etcd.local_reads import LocalReadClient
from guildhall.ledger.transactions import Get
from tests.support.etcd import COUNTER_KEY, retry_until_available, with_etcd_cluster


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

"""A replica whose etcd is older than the cluster's series names the remedy, and changes no membership."""

from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, patch

import pytest

from guildhall.config import LedgerConfig, load_config
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import ConflictError
from guildhall.ledger.etcd.client.gateway import Gateway
from guildhall.ledger.etcd.supervisor.binary import check_version, find_etcd_binary
from guildhall.ledger.etcd.supervisor.guard import Guard, Register
from guildhall.ledger.etcd.supervisor.member import MemberRunner
from tests.support.etcd import with_etcd_cluster
from tests.support.waiting import wait_until_async


@with_etcd_cluster()
async def test_older_etcd_registers_no_member_until_it_is_upgraded(cluster):
    gateway, series = cluster.create_gateway(1), check_version(find_etcd_binary(None))

    async def has_decided_series():
        return await gateway.read_cluster_series() == series

    await wait_until_async(has_decided_series)
    cluster.kill_replicas(0)
    await cluster.wait_until_serving(1, 2)
    listing = await cluster.post_request(1, "cluster/member/list")
    replica, peer, _ = cluster.topology.replicas
    task = Register(peer, int(listing["header"]["cluster_id"]), is_address_known=True, timeout_seconds=60)
    config = load_config(cluster.directory / "ledger-0.toml", LedgerConfig)
    binary = cluster.directory / "etcd"
    binary.touch(0o755)

    with ThreadPoolExecutor(1) as executor, patch.object(Gateway, "read_cluster_series", AsyncMock()) as read:
        read.return_value = (3, 5)
        runner = MemberRunner(
            config,
            Guard(config.topology, replica.name, "second", 1),
            ConfigurationTracker(config.topology),
            binary,
            executor,
        )
        binary.write_text("#!/bin/sh\necho 'etcd Version: 3.4.23'")
        with pytest.raises(ConflictError, match=rf"install etcd 3\.5 instead of {binary}"):
            await runner.register_member(task)
        assert (await cluster.post_request(1, "cluster/member/list"))["members"] == listing["members"]

        binary.write_text("#!/bin/sh\necho 'etcd Version: 3.5.16'")
        assert str(await runner.register_member(task)) not in {each["ID"] for each in listing["members"]}

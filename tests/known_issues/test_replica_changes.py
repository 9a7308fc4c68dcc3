"""Open bugs of replica changes and of the recovery. Each test asserts the promised behavior."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.ledger.etcd.client.gateway import ResponseHeader
from guildhall.ledger.etcd.supervisor.generations import (
    LogPosition,
    create_cluster_id,
    create_peer_url,
    get_first_term,
    get_replica_name,
)
from guildhall.ledger.etcd.supervisor.membership import MembershipEditor
from guildhall.ledger.etcd.supervisor.messages import Report
from guildhall.ledger.etcd.supervisor.recovery import RecoveryBlockedError, choose_seed
from guildhall.ledger.keyspace.configuration import create_configuration_writes
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.testing.memory_store import MemoryStore
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_configuration, create_topology
from tests.support.replica_set import ReplicaSet, run_with_replicas
from tests.support.waiting import wait_until_async

CLUSTER_ID = create_cluster_id(1, 1)


class QuorumGateway:
    """An etcd member whose requests commit only while a majority of the members runs."""

    def __init__(self, configuration, member_names, running_names):
        self.peer_urls = [create_peer_url(each, 1) for each in configuration.select_replicas(member_names)]
        self.running_names = set(running_names)
        self._header = ResponseHeader(CLUSTER_ID, member_id=2)
        self._store = MemoryStore({put.key: put.value for put in create_configuration_writes(configuration)})

    @property
    def has_quorum(self):
        running_count = sum(get_replica_name(url) in self.running_names for url in self.peer_urls)
        return 2 * running_count > len(self.peer_urls)

    async def commit_transaction(self, *arguments):
        if not self.has_quorum:
            raise UnavailableError("no quorum")
        return self._header, await self._store.run_transaction(*arguments)

    async def post_request(self, path, body, _):
        if path == "cluster/member/add":
            self.peer_urls += body["peerURLs"]
        members = [
            SimpleNamespace(member_id=index, peer_urls=(url,)) for index, url in enumerate(self.peer_urls, 1)
        ]
        return SimpleNamespace(header=self._header, members=members, member=members[-1])


@pytest.mark.parametrize(
    "running_names",
    [
        "abc",
        pytest.param(
            "bc",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="an added member starts only after another read"
            ),
        ),
    ],
)
@run_async
async def test_growth_from_three_replicas_to_five_keeps_a_quorum_despite_one_failure(running_names):
    configuration = replace(create_configuration(5), joint_voters=("a", "b", "c"), version=3)
    gateway, topology = QuorumGateway(configuration, "abc", running_names), create_topology(5)
    editor = MembershipEditor(gateway, lambda _: gateway, topology, topology.replicas[3], CLUSTER_ID)

    with contextlib.suppress(UnavailableError):
        await editor.register_member(configuration.version, allow_address_change=False)
        gateway.running_names.add("d")
    assert gateway.has_quorum


@pytest.mark.xfail(strict=True, raises=RecoveryBlockedError, reason="it needs the lost name and address")
def test_two_intact_disks_of_three_recover_with_a_replacement_machine():
    position = LogPosition(get_first_term(1), index=9, ledger_id=1)
    reports = {"a": Report(position), "b": Report(position), "d": Report(None, is_new=True)}

    assert choose_seed(create_configuration(3), reports)[1] == position


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any pending copy makes a replica incomplete")
def test_replica_that_still_copies_the_newest_model_is_complete_for_the_earlier_configuration(
    tmp_path, monkeypatch
):
    """A distant replica is always in this state while training is fast."""

    async def scenario(replicas):
        async def get_status():
            return (await replicas.client.get_statuses())["ledger-2"]

        async def delay_copy(*_):
            is_copying.set()
            await asyncio.Future()

        async def is_complete():
            return (await get_status()).complete_configuration_version == 1

        is_copying = asyncio.Event()
        for server in servers:
            server.follow_configuration(
                replace(ClusterConfiguration.from_topology(replicas.topology), version=1)
            )
        await replicas.commit_steps(2)
        await wait_until_async(is_complete)
        # The replica misses one write, as it does when the writes outpace its round trip.
        monkeypatch.setattr(Writer, "copy_blob", delay_copy)
        await replicas.begin_steps(1)
        tls = replicas.certificates.create_service_tls("leader", "orchestrator")
        async with ReplicaClient(replicas.topology.exclude_replica("ledger-2"), tls) as near_replicas:
            incarnations = await near_replicas.store_payloads(
                replicas.epoch, replicas.head, replicas.chain.payloads[-1:]
            )
        await replicas.leadership.commit_steps(
            replicas.epoch, replicas.head, replicas.chain.head, incarnations
        )
        await asyncio.wait_for(is_copying.wait(), 120)
        assert await is_complete()

    def record_server(*arguments, create_server=ReplicaSet.create_server):
        servers.append(create_server(*arguments))
        return servers[-1]

    servers = []
    monkeypatch.setattr(ReplicaSet, "create_server", record_server)
    run_with_replicas(tmp_path, scenario)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replica checks only the authority and role")
def test_certificate_of_a_removed_host_cannot_write_to_the_ledger(tmp_path):
    async def scenario(replicas):
        await replicas.begin_steps(1)
        # The topology lists no replica of this name.
        tls, incarnations = replicas.certificates.create_service_tls("ledger-3", "ledger"), {}
        async with ReplicaClient(replicas.topology, tls) as client:
            with contextlib.suppress(GuildhallError):
                incarnations = await client.store_payloads(
                    replicas.epoch, replicas.head, replicas.chain.payloads[1:]
                )
        assert not incarnations

    run_with_replicas(tmp_path, scenario)

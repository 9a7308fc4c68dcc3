"""The addition of the fourth etcd member, which raises the quorum from two to three."""

import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import ResponseHeader
from guildhall.ledger.etcd.supervisor.generations import create_cluster_id, create_peer_url, get_replica_name
from guildhall.ledger.etcd.supervisor.membership import MembershipEditor
from guildhall.ledger.keyspace.configuration import create_configuration_writes
from guildhall.testing.memory_store import MemoryStore
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_configuration, create_topology

CLUSTER_ID = create_cluster_id(1, 1)
GROWING_CONFIGURATION = replace(create_configuration(5), joint_voters=("a", "b", "c"), version=3)


class QuorumGateway:
    """An etcd member whose requests commit only while a majority of the members runs.

    failing_name stops when a member is added.
    """

    def __init__(self, running_names, failing_name):
        self.peer_urls = [create_peer_url(each, 1) for each in GROWING_CONFIGURATION.select_replicas("abc")]
        self.running_names = set(running_names)
        self._failing_name = failing_name
        self._header = ResponseHeader(CLUSTER_ID, member_id=2)
        writes = create_configuration_writes(GROWING_CONFIGURATION)
        self._store = MemoryStore({put.key: put.value for put in writes})

    @property
    def has_quorum(self):
        running_count = sum(get_replica_name(url) in self.running_names for url in self.peer_urls)
        return 2 * running_count > len(self.peer_urls)

    def create_peer_gateway(self, replica):
        async def read_status():
            if replica.name not in self.running_names:
                raise UnavailableError("connection refused")
            return SimpleNamespace(header=ResponseHeader(CLUSTER_ID, "abc".index(replica.name) + 1))

        return SimpleNamespace(read_status=read_status)

    async def commit_transaction(self, *arguments):
        if not self.has_quorum:
            raise UnavailableError("no quorum")
        return self._header, await self._store.run_transaction(*arguments)

    async def post_request(self, path, body, _):
        if path == "cluster/member/add":
            self.peer_urls += body["peerURLs"]
            self.running_names.discard(self._failing_name)
        members = [
            SimpleNamespace(member_id=index, peer_urls=(url,)) for index, url in enumerate(self.peer_urls, 1)
        ]
        return SimpleNamespace(header=self._header, members=members, member=members[-1])


async def add_fourth_member(running_names, failing_name=None):
    gateway, topology = QuorumGateway(running_names, failing_name), create_topology(5)
    editor = MembershipEditor(
        gateway, gateway.create_peer_gateway, topology, topology.replicas[3], CLUSTER_ID
    )
    with contextlib.suppress(UnavailableError):
        await editor.register_member(GROWING_CONFIGURATION.version, allow_address_change=False)
        gateway.running_names.add("d")
    return gateway


@pytest.mark.parametrize(("running_names", "member_count"), [("abc", 4), ("bc", 3), ("ab", 3)])
@run_async
async def test_fourth_member_is_added_only_while_the_others_would_be_a_quorum(running_names, member_count):
    gateway = await add_fourth_member(running_names)

    assert (gateway.has_quorum, len(gateway.peer_urls)) == (True, member_count)

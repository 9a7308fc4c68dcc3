import asyncio
import contextlib
from unittest.mock import AsyncMock, MagicMock, Mock

from guildhall.ledger.etcd.log_files.protobuf import Fields
from guildhall.ledger.etcd.supervisor.first_election import start_first_election
from guildhall.ledger.etcd.supervisor.generations import (
    create_cluster_id,
    create_first_members,
    get_first_term,
)
from guildhall.ledger.etcd.supervisor.guard import RunMember
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster


@run_async
async def test_seed_campaigns_once_it_has_its_members_and_a_majority_answers(tmp_path):
    replicas, cluster_id = EtcdCluster(tmp_path).topology.replicas, create_cluster_id(5, 2)
    member_ids = list(create_first_members(cluster_id, replicas))
    # etcd encodes an empty list as null.
    listings = [None, [{"id": member_ids[0]}], [{"id": each} for each in member_ids]]

    @contextlib.asynccontextmanager
    async def get(url, **_):
        if f":{replicas[2].etcd_peer_port}/" in url:
            raise ConnectionRefusedError
        body = listings.pop(0) if url.endswith("/members") else {"etcdserver": "3.4.23"}
        yield Mock(json=AsyncMock(return_value=body))

    session = MagicMock(get=get)
    await asyncio.wait_for(start_first_election(session, RunMember(cluster_id, 7, replicas), "seed:1"), 30)

    assert not listings
    ((_, options),) = session.post.call_args_list
    assert [Fields(options["data"]).get_integer(number) for number in (2, 4)] == [7, get_first_term(2)]

import pytest

from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.keyspace.transactions import Delete, Get, Put, RevisionCondition, ValueCondition
from tests.support.etcd import with_etcd_cluster


@with_etcd_cluster(replica_count=1)
async def test_transactions_follow_the_store_contract(cluster):
    gateway = cluster.create_gateway(0, timeout_seconds=60)
    created = await gateway.run_transaction([], [Put("k/1", b"0005"), Put("k/2", b""), Put("k/3", b"\0\xff")])
    expected_outcomes = {
        ValueCondition("k/1", b"0005"): True,
        ValueCondition("k/1", b"0005", "LESS"): False,
        ValueCondition("k/1", b"0004", "LESS"): False,
        ValueCondition("k/1", b"0006", "LESS"): True,
        ValueCondition("k/1", b"00050", "LESS"): True,
        ValueCondition("k/2", b""): True,
        ValueCondition("missing", b""): False,
        RevisionCondition("missing", 0): True,
        RevisionCondition("k/1", 0): False,
        RevisionCondition("k/1", created.revision): True,
    }
    for condition, expected in expected_outcomes.items():
        result = await cluster.run_transaction([condition], [Get("k/1")], [Get("k/2")])
        assert (result.succeeded, list(result.values)) == (expected, ["k/1" if expected else "k/2"]), (
            condition
        )
        assert result.revision == created.revision

    result = await cluster.run_transaction([], [Delete("k/0", "k/2"), Get("k/", "k0", limit=2)])
    assert {key: stored.value for key, stored in result.values.items()} == {"k/2": b"", "k/3": b"\0\xff"}


@with_etcd_cluster(replica_count=1)
async def test_reads_go_through_the_raft_log(cluster):
    first_status = await cluster.post_request(0, "maintenance/status")
    for _ in range(100):
        await cluster.read_counter()
    last_status = await cluster.post_request(0, "maintenance/status")
    assert int(last_status["raftIndex"]) - int(first_status["raftIndex"]) >= 100


@with_etcd_cluster(replica_count=1)
async def test_oversized_transactions_are_refused(cluster):
    many_puts = [Put(f"k/{index}", b"") for index in range(129)]
    for operations in (many_puts, [Put("k", bytes(1600 << 10))], [Put("k", bytes(3 << 20))]):
        with pytest.raises(InvalidInputError, match="etcd refused the request"):
            await cluster.run_transaction([], operations)


@with_etcd_cluster(replica_count=1)
async def test_response_may_exceed_the_default_grpc_limit(cluster):
    for index in range(6):
        await cluster.run_transaction([], [Put(f"k/{index}", bytes(1 << 20))])
    assert len((await cluster.run_transaction([], [Get("k/", "k0")])).values) == 6


@with_etcd_cluster()
async def test_writes_continue_while_the_leader_or_any_member_is_paused(cluster):
    for index in (await cluster.find_leader(), *cluster.indexes):
        with cluster.pause_replicas(index):
            await cluster.increment_counter()
        await cluster.wait_until_serving(index)
    assert await cluster.read_counter() == 4


@with_etcd_cluster(started_indexes=[])
async def test_unreachable_cluster_raises_unavailable_error(cluster):
    with pytest.raises(UnavailableError, match=r"timeout_seconds=5; last error: https://127\.0\.0\.1"):
        await cluster.client.run_transaction([], [])

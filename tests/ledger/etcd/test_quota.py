from guildhall.ledger.keyspace.transactions import Put
from tests.support.etcd import with_etcd_cluster


async def activate_alarm(cluster):
    body = {"action": "ACTIVATE", "memberID": "18000000000000000001", "alarm": "NOSPACE"}
    assert (await cluster.post_request(0, "maintenance/alarm", body))["alarms"]


@with_etcd_cluster(replica_count=1)
async def test_stored_alarm_is_deactivated_without_defragmentation(cluster):
    database = cluster.list_member_directories(0)[-1] / "member/snap/db"
    # Defragmentation replaces the file.
    expected_inode = database.stat().st_ino
    await activate_alarm(cluster)
    await cluster.increment_counter()
    assert database.stat().st_ino == expected_inode


@with_etcd_cluster(replica_count=1)
async def test_compaction_alone_bounds_the_database_size(cluster):
    for _ in range(16):
        for _ in range(4):
            result = await cluster.run_transaction([], [Put("large", bytes(1 << 18))])
        await cluster.post_request(0, "kv/compaction", {"revision": result.revision, "physical": True})
    status = await cluster.post_request(0, "maintenance/status")
    assert int(status["dbSize"]) < 8 << 20

from guildhall.ledger.etcd.quota import resolve_space_alarm
from guildhall.ledger.transactions import Put
from tests.support.etcd import with_etcd_cluster


async def activate_alarm(cluster):
    body = {"action": "ACTIVATE", "memberID": "18000000000000000001", "alarm": "NOSPACE"}
    assert (await cluster.post_request(0, "maintenance/alarm", body))["alarms"]


@with_etcd_cluster(replica_count=1)
async def test_supervisor_deactivates_the_alarm_of_a_former_member(cluster):
    await activate_alarm(cluster)
    await cluster.increment_counter()
    assert "compacting and defragmenting" in cluster.read_output(0)


@with_etcd_cluster(replica_count=1)
async def test_alarm_is_deactivated_only_if_the_current_values_fit(cluster):
    for _ in range(8):
        await cluster.run_transaction([], [Put("large", bytes(1 << 20))])
    # Only the supervisor is suspended, so that it does not resolve the alarm itself.
    cluster.processes[0].suspend()
    await activate_alarm(cluster)
    gateway = cluster.create_gateway(0, timeout_seconds=60)
    assert not await resolve_space_alarm(gateway, quota_bytes=1 << 20)
    assert await cluster.read_counter() == 0
    assert await resolve_space_alarm(gateway, quota_bytes=4 << 20)
    await cluster.increment_counter()

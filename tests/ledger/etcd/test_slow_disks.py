"""The members are mocks whose mean fsync times the tests set. Member 0 leads."""

from unittest.mock import AsyncMock

import pytest

from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import MemberStatus, ResponseHeader, SyncTotals
from guildhall.ledger.etcd.supervisor.slow_disks import SlowDiskMonitor
from tests.support.coroutines import run_async
from tests.support.etcd import EtcdCluster

SYNCS_PER_WINDOW = 10
FAST, SLOW = 0.002, 0.2


async def list_successors(directory, windows, local_index=0):
    """Each window has every member's mean fsync time, or None for a member that is down."""
    topology = EtcdCluster(directory).topology
    gateways = {replica: AsyncMock() for replica in topology.replicas}
    for index, gateway in enumerate(gateways.values()):
        gateway.read_status.return_value = MemberStatus(ResponseHeader(member_id=index + 1), "3.4", leader=1)
        gateway.read_sync_totals.return_value = SyncTotals(0, 0)
    local = topology.replicas[local_index]
    monitor = SlowDiskMonitor(local.name, gateways[local], gateways.get, ConfigurationTracker(topology))
    for means in windows:
        for gateway, mean in zip(gateways.values(), means, strict=True):
            sync_count, seconds = gateway.read_sync_totals.return_value
            gateway.read_sync_totals.side_effect = None if mean else UnavailableError("the member is down")
            gateway.read_sync_totals.return_value = SyncTotals(
                sync_count + SYNCS_PER_WINDOW, seconds + SYNCS_PER_WINDOW * (mean or 0)
            )
        await monitor.end_window()
    return [call.args[0] - 1 for call in gateways[local].transfer_leadership.await_args_list]


@run_async
async def test_leader_whose_disk_is_slow_hands_over_to_the_fastest_member(tmp_path):
    assert await list_successors(tmp_path, [(FAST, FAST, FAST), *3 * [(SLOW, 2 * FAST, FAST)]]) == [2]


@pytest.mark.parametrize(
    "windows",
    [
        pytest.param([(SLOW, SLOW / 2, SLOW / 2)], id="all disks are slow"),
        pytest.param([(SLOW, SLOW, FAST)], id="every majority has a slow disk"),
        pytest.param([(SLOW, None, FAST)], id="a member is down"),
        pytest.param([(10 * FAST, FAST, FAST)], id="the difference is small"),
        pytest.param([(SLOW, FAST, FAST), (SLOW, FAST, FAST), (FAST, FAST, FAST)], id="short stalls"),
    ],
)
@run_async
async def test_leader_stays_if_a_transfer_would_gain_little(tmp_path, windows):
    assert await list_successors(tmp_path, 10 * windows) == []


@run_async
async def test_follower_whose_disk_is_slow_requests_no_transfer(tmp_path):
    assert await list_successors(tmp_path, 10 * [(FAST, SLOW, FAST)], local_index=1) == []

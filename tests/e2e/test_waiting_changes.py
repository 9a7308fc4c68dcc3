"""Training resumes although the waiting changes are at their limit and every node has unrecorded data."""

import asyncio

import pytest

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.cli.ledger import AccessConfig
from guildhall.config import load_config
from guildhall.errors import RateLimitError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.admission import MAX_PENDING_EVENTS_PER_MEMBER
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status, wait_for_steps

MEMBER_ID, NODE_ID = "member-000", "member-000-node-0"


async def fill_log(config):
    """Record data that the node does not have, as if its files had changed since."""
    change = NodeDataChanged(MEMBER_ID, NODE_ID, 1, "0" * 64)
    async with LedgerClient(config.topology, config.tls) as ledger:
        await asyncio.gather(*map(ledger.metadata.append_change, [change] * MAX_PENDING_EVENTS_PER_MEMBER))
        with pytest.raises(RateLimitError):
            await ledger.metadata.append_change(change)


def test_node_with_unrecorded_data_trains_when_the_log_is_full(tmp_path):
    spec = create_test_spec(1, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        wait_for_steps(cluster, 1)
        cluster.stop([NODE_ID])
        wait_for_status(cluster, lambda status: status.pause_reason and not status.steps_in_flight)
        asyncio.run(fill_log(load_config(cluster.directory / "admin/operator.toml", AccessConfig)))
        cluster.start([NODE_ID])
        wait_for_steps(cluster, 1)

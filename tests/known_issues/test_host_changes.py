"""The README's known issues of `guildhall host restart` and `guildhall deploy generate`."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.cluster import stop_check
from guildhall.cluster.inventory import HostSpec, Inventory
from guildhall.cluster.placement import PreviousService, place_processes
from guildhall.cluster.readiness import Readiness
from guildhall.cluster.spec import create_synthetic_spec
from guildhall.errors import ConflictError
from tests.support.replica_set import REPLICA_NAMES, run_with_replicas


@pytest.mark.xfail(strict=True, raises=ConflictError, reason="a full replica counts as not ready")
def test_replica_may_restart_while_all_are_at_their_storage_limit(tmp_path, monkeypatch):
    async def run_scenario(replicas):
        async def fetch_readiness(*_):
            statuses = await replicas.client.get_statuses()
            return {name: Readiness(status, is_member_serving=True) for name, status in statuses.items()}

        for name in REPLICA_NAMES:
            await replicas.wait_for_pause_reason(name)
        monkeypatch.setattr(stop_check, "fetch_readiness", fetch_readiness)
        monkeypatch.setattr(stop_check, "REJOIN_TIMEOUT", 1)
        await stop_check.check_replicas_may_stop(Mock(topology=replicas.topology), ["ledger-0"])

    run_with_replicas(tmp_path, run_scenario, max_storage_bytes=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host's ports are numbered by its roles")
def test_running_api_server_keeps_its_address_when_an_earlier_role_is_removed():
    spec = create_synthetic_spec(0, 0)
    hosts = [
        HostSpec(name=name, address=name, roles=("ledger", "orchestrator", "api", "worker")) for name in "abc"
    ]
    first = place_processes(spec, Inventory(hosts=tuple(hosts)))
    previous = [
        PreviousService(each.name, each.role, each.host.address, each.metrics_port) for each in first.services
    ]
    hosts[0] = replace(hosts[0], roles=("ledger", "api", "worker"))

    assert place_processes(spec, Inventory(hosts=tuple(hosts)), previous=previous).api_urls == first.api_urls

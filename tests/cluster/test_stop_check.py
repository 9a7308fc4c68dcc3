import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from guildhall.cluster import stop_check
from guildhall.cluster.readiness import Readiness
from guildhall.errors import ConflictError


def test_replicas_of_another_release_count_as_running_while_their_etcd_members_serve(monkeypatch):
    states = {f"ledger-{index}": Readiness(None, is_member_serving=index < 2) for index in range(3)}
    monkeypatch.setattr(stop_check, "fetch_readiness", AsyncMock(return_value=states))
    config = Mock(topology=Mock(quorum_size=2, failure_timeout_seconds=0))
    with pytest.raises(ConflictError, match="--force"):
        asyncio.run(stop_check.check_replicas_may_stop(config, ["ledger-1"]))

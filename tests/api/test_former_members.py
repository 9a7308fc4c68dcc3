"""Two consecutive model versions show the sum of the members' updates, which only members may see."""

from unittest.mock import AsyncMock

import numpy as np
import pytest

from guildhall.accounting.control import events
from guildhall.api.routes import models
from guildhall.formats.weights import Checkpoint
from tests.api.test_delayed_writes import Write, create_api
from tests.support.coroutines import run_async


@pytest.mark.parametrize("name", ["weights", "optimizer-state"])
@run_async
async def test_former_member_downloads_only_the_versions_of_its_own_steps(name, monkeypatch):
    async def list_readable_versions(role):
        requests = (Write(f"GET /v1/models/{version}/{name}", role) for version in range(5))
        statuses = [(await (await api.prepare_request(each))()).status_code for each in requests]
        assert set(statuses) <= {200, 403}
        return [version for version, status in enumerate(statuses) if status == 200]

    checkpoint = Checkpoint(np.zeros(1, np.float32), np.zeros(1, np.int64))
    monkeypatch.setattr(models, "load_training_state", AsyncMock(return_value=(None, checkpoint)))
    api = await create_api()
    await api.ledger.commit_step()
    await api.ledger.metadata.append_change(events.MemberRemoved("alder"))
    for _ in range(2):
        await api.ledger.commit_step()

    assert await list_readable_versions("member") == [0, 1, 2]
    assert await list_readable_versions("auditor") == [0, 1, 2, 3, 4]
    await api.ledger.metadata.append_change(events.MemberAdmitted("alder"))
    assert await list_readable_versions("member") == [0, 1, 2, 3, 4]

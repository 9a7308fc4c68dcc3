import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import PolicyChanged
from guildhall.accounting.manifest import ModelSpec, Task, TrainingPolicy
from guildhall.api.routes.cluster import set_policy
from guildhall.errors import InvalidInputError


def test_weight_of_a_removed_task_does_not_block_policy_edits():
    context = AsyncMock()
    context.view.control.manifest.model = ModelSpec(tasks=(Task("spam", ("no", "yes")),))
    context.view.control.policy = TrainingPolicy(task_weights={"removed": 2})
    policy = replace(context.view.control.policy, learning_rate=0.5)
    asyncio.run(set_policy(context, policy))
    with pytest.raises(InvalidInputError, match=r"unknown tasks=\['absent'\]"):
        asyncio.run(set_policy(context, replace(policy, task_weights={"removed": 2, "absent": 2})))
    context.append_change.assert_awaited_once_with(PolicyChanged(policy))

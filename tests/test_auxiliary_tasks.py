import asyncio

import pytest

from guildhall.system import auxiliary_tasks
from tests.support.coroutines import run_async


@run_async
async def test_failed_task_is_logged_and_restarted_until_it_returns(monkeypatch, caplog):
    monkeypatch.setattr(auxiliary_tasks, "RESTART_DELAY_SECONDS", 0)
    errors = [KeyError("first"), ExceptionGroup("second", [MemoryError()])]

    async def sign_checkpoints():
        if errors:
            raise errors.pop(0)

    await auxiliary_tasks.run_auxiliary_task(sign_checkpoints)

    assert [record.exc_info[0] for record in caplog.records] == [KeyError, ExceptionGroup]
    assert "sign_checkpoints" in caplog.text


@run_async
async def test_cancellation_ends_the_task():
    task = asyncio.create_task(auxiliary_tasks.run_auxiliary_task(asyncio.Event().wait))
    await asyncio.sleep(0)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError, UnavailableError
from guildhall.orchestrator.uploads import Uploader
from guildhall.transport.rpc import get_error_name
from guildhall.wire.step_messages import HostLayout, StoreResult
from tests.support.coroutines import run_async


class UploadDriver:
    def __init__(self):
        self.names = ["near", "far"]
        self.sends = []
        hosts = [HostLayout((name,)) for name in self.names]
        membership = SimpleNamespace(epoch=3, hosts=hosts, list_uploaders=lambda: self.names)
        self.uploader = Uploader(membership, SimpleNamespace(send_messages=self.sends.extend))

    async def start_upload(self):
        task = asyncio.create_task(self.uploader.store_steps(Head(0, "hash", 1), ()))
        await asyncio.sleep(0)
        return task

    async def disconnect_worker(self, name):
        self.uploader.handle_disconnect(name)
        self.names.remove(name)
        await asyncio.sleep(0)

    def create_result(self, **fields):
        request = self.sends[-1].message
        return StoreResult(request.epoch, request.request_id, **fields)

    def list_receivers(self):
        return [name for send in self.sends for name in send.worker_names]


@run_async
async def test_only_the_answer_to_the_latest_request_counts():
    driver = UploadDriver()
    upload = await driver.start_upload()
    expected = driver.create_result()

    driver.uploader.handle_result("far", replace(expected))
    driver.uploader.handle_result("near", replace(expected, epoch=2))
    driver.uploader.handle_result("near", replace(expected, request_id=7))
    driver.uploader.handle_result("near", expected)
    driver.uploader.handle_result("near", replace(expected))

    assert await upload is expected


@run_async
async def test_error_keeps_its_type_and_the_next_request_uses_another_worker():
    driver = UploadDriver()
    upload = await driver.start_upload()

    error_name = get_error_name(UnavailableError("full"))
    driver.uploader.handle_result("near", driver.create_result(error_name=error_name, error_message="full"))

    with pytest.raises(UnavailableError, match="worker=near: full"):
        await upload
    await driver.start_upload()
    assert driver.list_receivers() == ["near", "far"]


@run_async
async def test_upload_fails_only_when_every_worker_has_disconnected():
    driver = UploadDriver()
    upload = await driver.start_upload()

    await driver.disconnect_worker("near")
    assert driver.list_receivers() == ["near", "far"]
    await driver.disconnect_worker("far")

    with pytest.raises(IntegrityError, match="no worker has the models"):
        await upload

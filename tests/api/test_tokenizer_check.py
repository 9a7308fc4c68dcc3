import asyncio
import functools
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import huggingface_hub
import pytest
from msgspec.structs import replace

from guildhall.accounting.manifest import Manifest
from guildhall.api.routes import datasets
from guildhall.cluster.genesis import create_manifest
from guildhall.data.tokenizer import load_tokenizer
from guildhall.models.factory import build_model
from tests.api.test_delayed_writes import VETO, Write, create_api, create_upload
from tests.support import memory_ledger
from tests.support.cluster import create_test_spec
from tests.support.coroutines import run_async


@pytest.mark.parametrize(("recorded_digest", "expected_status"), [("hashing-1", 200), ("other", 503)])
@pytest.mark.parametrize("path", ["skills/{name}", "validation-set", "held-out-set"])
@run_async
async def test_server_tokenizes_only_with_the_recorded_tokenizer(
    monkeypatch, path, recorded_digest, expected_status
):
    monkeypatch.setattr(
        memory_ledger, "Manifest", functools.partial(Manifest, tokenizer_digest=recorded_digest)
    )
    api = await create_api()
    body = create_upload("upload") | ({"allow_small_probe": True} if "skills" in path else {})
    send_request = await api.prepare_request(Write(f"PUT /v1/{path}", "operator", body))
    assert (await send_request()).status_code == expected_status


@run_async
async def test_server_that_cannot_download_the_tokenizer_answers_with_a_retryable_status(monkeypatch):
    monkeypatch.setattr(
        datasets, "load_tokenizer", lambda spec: load_tokenizer(replace(spec, tokenizer="test/uncached"))
    )
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", Mock(side_effect=ConnectionError("no route")))
    api = await create_api()
    send_request = await api.prepare_request(
        Write("PUT /v1/held-out-set", "operator", create_upload("upload"))
    )
    response = await send_request()
    assert response.status_code == 503
    assert "no route" in response.text


@run_async
async def test_uploads_share_one_thread_while_the_download_of_the_tokenizer_hangs(monkeypatch):
    def download_file(*arguments, **options):
        hub_timeout.wait()
        raise ConnectionError("no route")

    async def tokenize_examples(*arguments):
        arrivals.put_nowait(None)
        return await original_function(*arguments)

    hub_timeout, arrivals, original_function = threading.Event(), asyncio.Queue(), datasets._tokenize_examples
    monkeypatch.setattr(datasets, "_tokenize_examples", tokenize_examples)
    monkeypatch.setattr(
        datasets, "load_tokenizer", lambda spec: load_tokenizer(replace(spec, tokenizer="test/uncached"))
    )
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", download_file)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
    api = await create_api()
    body = create_upload("upload") | {"allow_small_probe": True}
    senders = [
        await api.prepare_request(Write("PUT /v1/skills/{name}", role, body))
        for role in ("member", "operator")
    ]
    uploads = asyncio.gather(*(send_request() for send_request in senders))
    try:
        async with asyncio.timeout(20):
            for _ in senders:
                await arrivals.get()
            await api.complete_write(VETO)
            await asyncio.to_thread(int)
    finally:
        hub_timeout.set()
    assert [response.status_code for response in await uploads] == [503, 503]
    monkeypatch.undo()
    assert (await senders[0](2)).status_code == 200


def test_new_manifest_records_its_tokenizer():
    spec = create_test_spec(1, 1)
    assert (
        create_manifest(spec, build_model(spec.model)).tokenizer_digest == load_tokenizer(spec.model).digest
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="earlier releases recorded no tokenizer_digest")
@run_async
async def test_server_of_an_earlier_ledger_refuses_a_changed_tokenizer(monkeypatch):
    api = await create_api()
    monkeypatch.setattr(load_tokenizer(api.ledger.control.manifest.model), "digest", "other")
    send_request = await api.prepare_request(
        Write("PUT /v1/held-out-set", "operator", create_upload("upload"))
    )
    assert (await send_request()).status_code == 503

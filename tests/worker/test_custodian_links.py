import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from guildhall.config import CustodianAddresses, Endpoint, TlsConfig
from guildhall.errors import UnavailableError
from guildhall.wire.custodian_messages import GetSessionKey
from guildhall.wire.step_messages import SessionKey
from guildhall.worker import custodian_links as links

SESSION_KEY = SessionKey(b"key", b"signature")
TOPOLOGY = SimpleNamespace(round_trip_seconds=0.0)
CONFIG = SimpleNamespace(
    topology=TOPOLOGY,
    tls=TlsConfig(ca_file=Path(), certificate_file=Path(), key_file=Path()),
    custodian=CustodianAddresses(ca_file=Path(), endpoints=(Endpoint(name="custodian-0", host="", port=1),)),
)


def test_custodian_with_an_invalid_answer_stays_unused_although_it_answers_polls(monkeypatch):
    poll_times, reports = [], []

    async def answer_request(self, request, *_):
        poll_times.append(asyncio.get_running_loop().time())
        return SESSION_KEY if isinstance(request, GetSessionKey) else b"short"

    async def run_links():
        custodians = links.CustodianLinks(CONFIG, lambda keys: reports.append((keys, len(poll_times))))
        task = asyncio.create_task(custodians.run())
        while not reports:
            await asyncio.sleep(0)
        for message in "wrong size", "no usable custodian":
            with pytest.raises(UnavailableError, match=message):
                await custodians.call_custodian(SESSION_KEY, object(), bytes, lambda data: len(data) == 8, 1)
        while len(reports) < 3:
            await asyncio.sleep(0.01)
        task.cancel()

    monkeypatch.setattr(links, "create_tls_context", lambda *_, **__: None)
    monkeypatch.setattr(links.RpcClient, "call", answer_request)
    asyncio.run(run_links())

    assert [keys for keys, _ in reports] == [(SESSION_KEY,), (), (SESSION_KEY,)]
    assert poll_times[reports[2][1] - 1] - poll_times[1] > 0.9


def test_random_rows_are_secret_and_change_only_after_several_steps():
    first, second = (
        links.CustodianLinks(SimpleNamespace(topology=TOPOLOGY, custodian=None), print) for _ in range(2)
    )
    seeds = [first.get_random_seed(step) for step in range(2 * links.STEPS_PER_RANDOM_SEED)]

    assert len({*seeds, second.get_random_seed(0)}) == 3

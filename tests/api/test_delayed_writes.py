"""Every write, with an attempt that is delayed on its way to the API server or to etcd."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.tokens import create_token, hash_token
from guildhall.accounting.profiles import DenyAll
from guildhall.api.app import OPERATIONS, create_app
from guildhall.api.context import Services
from guildhall.api.renewals import MAX_SUCCESSOR_COUNT
from guildhall.api.tickets import MAX_EARLIER_REQUEST_COUNT
from guildhall.client.webhooks import create_secret
from guildhall.config.cluster import ConfigurationTracker
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.errors import UnavailableError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.configuration import write_configuration
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.trials import change_trial
from guildhall.schemas.operations import TICKET_HEADER, TRAITS_BY_OPERATION
from guildhall.transport.certificates import Authority, create_key_and_request
from tests.api.test_races import MemoryAssets
from tests.support.coroutines import run_async
from tests.support.etcd_simulation import create_configuration, create_topology
from tests.support.member_keys import create_signing_key, sign_state
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

OPEN_MONTH = "2027-02"
CSR_PEM = create_key_and_request()[1]
SPARE_TOKEN = events.TokenIssued("f" * 64, "auditor")
PATH_ARGUMENTS = {
    "member_id": "alder",
    "node_id": "node",
    "name": "skill",
    "token_sha256": SPARE_TOKEN.token_sha256,
}


@dataclass(frozen=True)
class Write:
    operation: str
    role: str
    body: object = None
    month: str = OPEN_MONTH


def create_upload(text):
    return {"examples": [Example(text, "task", "yes")]}


def create_pair(operation, first_body, second_body):
    return Write(operation, "operator", first_body), Write(operation, "operator", second_body)


NODE_PATH = "/v1/members/{member_id}/nodes/{node_id}"
RENEWAL = Write(f"POST {NODE_PATH}/certificates", "member", {"csr_pem": CSR_PEM, "current_serial": "1"})
PAY_RULES = create_pair("PUT /v1/pay-rules", PayRules(max_rate_percent=150), PayRules(max_rate_percent=250))
PAUSES = create_pair("PUT /v1/training/pause", {"is_paused": True}, {"is_paused": False})
SETTLEMENT = Write("POST /v1/months/{month}/settlement", "treasurer", {"revenue_cents": 1, "end_early": True})
WEBHOOK = Write(
    "PUT /v1/members/{member_id}/webhook",
    "operator",
    {"url": "https://a.invalid/", "secret": create_secret()},
)
WEBHOOKS = WEBHOOK, Write("DELETE /v1/members/{member_id}/webhook", "operator")
TRIALS = (
    Write("PUT /v1/members/{member_id}/trial", "member", {"rules": [DenyAll()]}),
    Write("DELETE /v1/members/{member_id}/trial", "member"),
)
OPPOSITE_PAIRS = [
    WEBHOOKS,
    TRIALS,
    PAUSES,
    PAY_RULES,
    create_pair("PUT /v1/training/policy", {"learning_rate": 0.1}, {"learning_rate": 0.2}),
    create_pair("PUT /v1/training/retention", {"keep_latest": 100}, {"keep_latest": 200}),
    create_pair("PUT /v1/validation-set", create_upload("first"), create_upload("second")),
    create_pair("PUT /v1/held-out-set", create_upload("first"), create_upload("second")),
    create_pair("PUT /v1/members/{member_id}/sample-limit", {"max_sample_count": 1}, {"max_sample_count": 2}),
    create_pair(
        "PUT /v1/months/{month}/adjustments/{member_id}",
        {"discount_percent": 100, "reason": "Copied rows"},
        {"discount_percent": 0, "reason": "Wrong member"},
    ),
    (Write("DELETE /v1/members/{member_id}", "member"), Write("PUT /v1/members/{member_id}", "operator")),
    (
        Write(f"DELETE {NODE_PATH}/certificates", "member"),
        Write(f"POST {NODE_PATH}/enrollment", "enrollment", {"csr_pem": CSR_PEM, "replace_existing": True}),
    ),
]
OPPOSITE_PAIRS += [
    pair[::-1] for pair in OPPOSITE_PAIRS if pair in (PAUSES, WEBHOOKS) or pair[0].role != "operator"
]
RESTORE_WRITES = [
    Write("POST /v1/restore/review", "operator", {"member_ids": ["alder"]}),
    Write("POST /v1/members/{member_id}/profile/confirmation", "member", {"version": 0}),
    Write("POST /v1/restore/reconciliation", "treasurer", {"revenue_cents_by_month": {}, "payments": []}),
]
TOKEN_ISSUE = Write("POST /v1/tokens", "operator", {"role": "auditor"})
VETO = Write("PUT /v1/members/{member_id}/profile", "member", {"base_version": 0, "rules": [DenyAll()]})
KEY_REGISTRATION = Write(
    "PUT /v1/members/{member_id}/keys",
    "member",
    {"signed_profile": sign_state(create_signing_key(), MemoryLedger().control, "keys")},
)
OTHER_WRITES = [
    KEY_REGISTRATION,
    *RESTORE_WRITES,
    RENEWAL,
    SETTLEMENT,
    TOKEN_ISSUE,
    Write("DELETE /v1/tokens/{token_sha256}", "operator"),
    VETO,
    Write("PUT /v1/skills/{name}", "operator", create_upload("probe") | {"allow_small_probe": True}),
    Write("PUT /v1/currency", "treasurer", {"decimal_count": 2}),
    Write("POST /v1/months/{month}/end", "treasurer"),
    Write("POST /v1/months/{month}/payouts/{member_id}", "member", month=FIRST_MONTH),
    Write(
        "PUT /v1/months/{month}/payouts/{member_id}/payment",
        "treasurer",
        {"payment_reference": "1"},
        FIRST_MONTH,
    ),
    Write(
        "PUT /v1/months/{month}/payments",
        "treasurer",
        {"member_ids": ["alder"], "payment_reference": "1"},
        FIRST_MONTH,
    ),
]
# Each write, and the one that must precede it so that it changes the ledger.
ALL_PAIRS = [*OPPOSITE_PAIRS, *((write, None) for write in OTHER_WRITES)]


def parametrize_pairs(pairs):
    return pytest.mark.parametrize(("write", "opposite"), pairs, ids=[write.operation for write, _ in pairs])


class DelayingStore:
    """While is_delaying, keeps each write for release_writes and reports an unknown outcome."""

    def __init__(self, store):
        self.is_delaying = False
        self._store, self._writes = store, []

    async def run_transaction(self, conditions, success, failure=()):
        if self.is_delaying and any(isinstance(operation, Put) for operation in success):
            self._writes.append((conditions, success, failure))
            raise UnavailableError("injected delay")
        written_keys = [operation.key for operation in success if isinstance(operation, Put)]
        assert len(written_keys) == len(set(written_keys)), "etcd refuses duplicate keys"
        return await self._store.run_transaction(conditions, success, failure)

    async def release_writes(self):
        assert self._writes
        for transaction in self._writes:
            self._store.execute_transaction(*transaction)


@dataclass
class MemoryApi:
    ledger: MemoryLedger
    store: DelayingStore
    http: httpx.AsyncClient

    async def issue_token(self, role):
        token = create_token()
        member_id = "alder" if role in ("member", "enrollment") else None
        await self.ledger.metadata.append_change(events.TokenIssued(hash_token(token), role, member_id))
        return token

    async def prepare_request(self, write, token=None, has_ticket=True) -> Callable:
        """Return a function that sends the numbered attempt."""
        headers = {"Authorization": f"Bearer {token or await self.issue_token(write.role)}"}
        ticket = (await self.http.post("/v1/tickets", headers=headers)).json()["ticket"]
        method, path = write.operation.format(month=write.month, **PATH_ARGUMENTS).split()

        async def send_attempt(attempt_number=1, content=None):
            ticket_header = {TICKET_HEADER: f"{ticket}.{attempt_number}"} if has_ticket else {}
            content = content or msgspec.json.encode(write.body)
            return await self.http.request(method, path, headers=headers | ticket_header, content=content)

        return send_attempt

    async def complete_write(self, write, has_ticket=True):
        (await (await self.prepare_request(write, has_ticket=has_ticket))()).raise_for_status()

    async def delay_attempt(self, send_attempt, link):
        """Return a function that completes the first attempt."""
        if link == "api":
            return send_attempt
        self.store.is_delaying = True
        assert (await send_attempt()).status_code == 503
        self.store.is_delaying = False
        return self.store.release_writes

    @contextlib.contextmanager
    def expect_no_write(self):
        expected = dict(self.ledger.store.values)
        yield
        assert self.ledger.store.values == expected


async def create_api(write=None, earlier_write=None):
    async def get_progress(head):
        return SimpleNamespace(has_converged=lambda control: False)

    ledger, assets = MemoryLedger(currency="HUF"), MemoryAssets()
    vars(ledger.replicas).update(
        assets=assets, put_asset=assets.put_asset, get_asset=assets.get_asset, get_progress=get_progress
    )
    pool = encode_examples(ledger.control.manifest.model, create_upload("pool")["examples"])
    pool_change = events.ValidationSetReplaced(await assets.put_asset(encode_batch(pool)))
    await ledger.commit_step({"alder": 1})
    await ledger.treasury.settle_month(FIRST_MONTH, 100, end_early=True)
    if write in RESTORE_WRITES:
        await ledger.restore_from_dump()
    for change in (pool_change, SPARE_TOKEN, events.TokenIssued("e" * 64, "operator")):
        await ledger.metadata.append_change(change)
    api = connect_api(ledger)
    if earlier_write == TRIALS[1]:
        await api.complete_write(TRIALS[0])
    if earlier_write:
        await api.complete_write(earlier_write)
    return api


def connect_api(ledger):
    store = DelayingStore(ledger.store)
    metadata = ledger.create_metadata(store)
    treasury = Treasury(store, metadata, ledger.replicas)
    services = Services(
        SimpleNamespace(
            store=store, metadata=metadata, treasury=treasury, replicas=ledger.replicas, max_running_reads=1
        ),
        ConfigurationTracker(replace(create_topology(3), round_trip_seconds=15)),
        Authority.create("agents"),
    )
    transport = httpx.ASGITransport(create_app(services))
    return MemoryApi(ledger, store, httpx.AsyncClient(transport=transport, base_url="https://localhost"))


def test_every_write_is_covered():
    writes = {f"{each.method} {each.path}" for each in OPERATIONS if each.method != "GET"}
    # These record no decision. tests/proofs shows that a cosignature of a replaced checkpoint is refused.
    writes -= {
        "POST /v1/probe-examples",
        "POST /v1/tickets",
        "POST /v1/signed-checkpoints",
        "PUT /v1/signed-checkpoints/{sequence}/cosignature",
    }
    assert {write.operation for write, _ in ALL_PAIRS} == writes
    assert {write.operation for write, _ in OPPOSITE_PAIRS} | {RENEWAL.operation, VETO.operation} == {
        name for name, traits in TRAITS_BY_OPERATION.items() if traits.subject
    }


# Each attempt to issue a token has its own secret, which only its response contains.
@pytest.mark.parametrize(
    ("write", "opposite", "link", "has_ticket"),
    [
        pytest.param(write, opposite, link, has_ticket, id=f"{write.operation}-{link}-{has_ticket}")
        for write, opposite in ALL_PAIRS
        for link, has_ticket in [("api", True), ("etcd", True), ("etcd", False)]
        if write is not TOKEN_ISSUE and (has_ticket or opposite is None)
    ],
)
@run_async
async def test_attempt_has_no_effect_after_its_retry(write, opposite, link, has_ticket):
    api = await create_api(write, opposite)
    send_attempt = await api.prepare_request(write, has_ticket=has_ticket)
    complete_attempt = await api.delay_attempt(send_attempt, link)
    (await send_attempt(2)).raise_for_status()
    with api.expect_no_write():
        await complete_attempt()


@parametrize_pairs(OPPOSITE_PAIRS)
@run_async
async def test_write_without_a_precondition_needs_a_ticket(write, opposite):
    api = await create_api(write, opposite)
    send_attempt = await api.prepare_request(write, has_ticket=False)
    with api.expect_no_write():
        response = await send_attempt()
    assert response.status_code == 428
    assert "POST /v1/tickets" in response.json()["detail"]


@run_async
async def test_delayed_renewal_without_a_ticket_has_no_effect_after_a_revocation():
    api = await create_api()
    send_attempt = await api.prepare_request(RENEWAL, has_ticket=False)
    await api.complete_write(Write(f"DELETE {NODE_PATH}/certificates", "member"))
    with api.expect_no_write():
        assert (await send_attempt()).status_code == 409


@run_async
async def test_reference_that_a_spreadsheet_damaged_is_not_recorded():
    api = await create_api()
    send_attempt = await api.prepare_request(OTHER_WRITES[-1])
    with api.expect_no_write():
        assert (await send_attempt(content=b'{"payment_reference": "2.02701E+15"}')).status_code == 422


@parametrize_pairs(OPPOSITE_PAIRS)
@pytest.mark.parametrize("link", ["api", "etcd"])
@pytest.mark.parametrize("is_retried", [False, True])
@run_async
async def test_attempt_has_no_effect_after_an_opposite_write(write, opposite, link, is_retried):
    api = await create_api(write, opposite)
    send_attempt = await api.prepare_request(write)
    # Issued in advance, because any later control event would by itself invalidate a delayed append.
    token = await api.issue_token(opposite.role)
    complete_attempt = await api.delay_attempt(send_attempt, link)
    if is_retried:
        (await send_attempt(2)).raise_for_status()
    (await (await api.prepare_request(opposite, token))()).raise_for_status()
    with api.expect_no_write():
        await complete_attempt()


@parametrize_pairs(ALL_PAIRS)
@pytest.mark.parametrize("link", ["api", "etcd"])
@run_async
async def test_attempt_has_no_effect_after_its_token_is_revoked(write, opposite, link):
    api = await create_api(write, opposite)
    token = await api.issue_token(write.role)
    complete_attempt = await api.delay_attempt(await api.prepare_request(write, token), link)
    await api.ledger.metadata.append_change(events.TokenRevoked(hash_token(token)))
    with api.expect_no_write():
        await complete_attempt()


@parametrize_pairs([pair for pair in ALL_PAIRS if pair[0].body])
@run_async
async def test_body_that_follows_the_revocation_of_its_token_gets_401(write, opposite):
    api = await create_api(write, opposite)
    token = await api.issue_token(write.role)
    send_attempt = await api.prepare_request(write, token)
    with contextlib.ExitStack() as stack:

        async def stream_body():
            await api.ledger.metadata.append_change(events.TokenRevoked(hash_token(token)))
            stack.enter_context(api.expect_no_write())
            yield msgspec.json.encode(write.body)

        assert (await send_attempt(content=stream_body())).status_code == 401


@run_async
async def test_retry_does_not_undo_the_response_to_its_first_attempt():
    api = await create_api()
    send_attempt = await api.prepare_request(PAUSES[0])
    (await send_attempt()).raise_for_status()
    await api.complete_write(PAUSES[1])
    with api.expect_no_write():
        assert (await send_attempt(2)).status_code == 412


@parametrize_pairs([pair for pair in OPPOSITE_PAIRS if "enrollment" not in pair[0].operation])
@run_async
async def test_retry_of_a_completed_write_changes_only_its_ticket(write, opposite):
    api = await create_api(write, opposite)
    send_attempt = await api.prepare_request(write)
    (await send_attempt()).raise_for_status()
    # A running trial would stay in any case.
    await change_trial(api.store, "alder", lambda trial: trial and replace(trial, evaluated_count=200), 0)
    expected = dict(api.ledger.store.values)

    (await send_attempt(2)).raise_for_status()

    changed_keys = [key for key, value in api.ledger.store.values.items() if expected.get(key) != value]
    assert [key for key in changed_keys if not key.startswith(keys.TICKETS)] == []


@pytest.mark.parametrize("path", ["validation-set", "held-out-set"])
@run_async
async def test_delayed_upload_does_not_override_a_model_change(path):
    api = await create_api()
    write = Write(f"PUT /v1/{path}", "operator", create_upload("delayed"))
    send_attempt = await api.prepare_request(write)
    control = (await api.ledger.metadata.read_view()).control
    change = events.ModelChanged(
        manifest=control.manifest,
        validation_set=control.validation_set,
        held_out_set=None,
        probes={},
        keeps_weights=True,
    )
    await api.ledger.metadata.append_change(change)
    await api.ledger.commit_step()

    with api.expect_no_write():
        assert (await send_attempt()).status_code == 412
    await api.complete_write(write)


@pytest.mark.parametrize("later_count", [1, MAX_EARLIER_REQUEST_COUNT, MAX_EARLIER_REQUEST_COUNT + 1])
@pytest.mark.parametrize("is_resent", [False, True])
@run_async
async def test_first_attempt_gets_412_only_if_no_copy_of_it_took_effect(later_count, is_resent):
    api = await create_api()
    send_attempt = await api.prepare_request(PAUSES[0])
    if is_resent:
        (await send_attempt()).raise_for_status()
    for _ in range(later_count):
        await api.complete_write(PAUSES[1])
    expected_status = 409 if is_resent or later_count > MAX_EARLIER_REQUEST_COUNT else 412
    with api.expect_no_write():
        assert (await send_attempt()).status_code == expected_status


@pytest.mark.parametrize("link", ["api", "etcd"])
@run_async
async def test_repeating_the_current_profile_cancels_a_delayed_relaxation(link):
    api = await create_api(earlier_write=VETO)
    token = await api.issue_token("member")
    relaxation = Write(VETO.operation, "member", {"base_version": 1, "rules": []})
    complete_attempt = await api.delay_attempt(await api.prepare_request(relaxation, token), link)
    assert (await (await api.prepare_request(VETO, token))()).json()["version"] == 1
    with api.expect_no_write():
        await complete_attempt()


@run_async
async def test_delayed_pay_rules_do_not_reach_a_month_that_has_opened():
    api = await create_api()
    complete_attempt = await api.delay_attempt(await api.prepare_request(PAY_RULES[0]), "etcd")
    await api.ledger.treasury.end_month(OPEN_MONTH)
    with api.expect_no_write():
        await complete_attempt()


@run_async
async def test_renewals_without_tickets_keep_each_others_certificates():
    api = await create_api()

    async def renew_certificate(current_serial):
        write = Write(RENEWAL.operation, "member", RENEWAL.body | {"current_serial": current_serial})
        await api.complete_write(write, has_ticket=False)
        return (
            (await api.ledger.metadata.read_view()).control.members["alder"].nodes["node"].certificate_serials
        )

    _, saved_serial = await renew_certificate("1")
    assert (await renew_certificate("1"))[:-1] == ("1", saved_serial)
    assert (await renew_certificate(saved_serial))[:-1] == (saved_serial,)
    for _ in range(MAX_SUCCESSOR_COUNT):
        serials = await renew_certificate(saved_serial)
    assert (serials[0], len(serials)) == (saved_serial, MAX_SUCCESSOR_COUNT + 1)


@run_async
async def test_concurrent_writes_end_in_the_state_of_the_latest_ticket():
    api = await create_api()
    operation = "PUT /v1/members/{member_id}/sample-limit"
    writes = [Write(operation, "operator", {"max_sample_count": count}) for count in range(1, 11)]
    senders = [await api.prepare_request(write) for write in writes]
    responses = await asyncio.gather(*(send_attempt() for send_attempt in senders[::2] + senders[1::2]))
    assert {response.status_code for response in responses} == {200, 412}
    assert (await api.ledger.metadata.read_view()).control.members["alder"].max_sample_count == 10


@pytest.mark.parametrize(
    ("header", "expected_status"),
    [("ticket", 422), (f"0.1.{'a' * 16}", 422), (f"1.1.{'a' * 16}.1", 412), (f"0.999999.{'a' * 16}.1", 412)],
)
@run_async
async def test_ticket_that_this_ledger_cannot_have_issued_is_refused(header, expected_status):
    api = await create_api()
    headers = {"Authorization": f"Bearer {await api.issue_token('operator')}", TICKET_HEADER: header}
    with api.expect_no_write():
        assert (await api.http.delete("/v1/members/alder", headers=headers)).status_code == expected_status


@run_async
async def test_request_that_a_stopping_server_cancels_gets_503():
    async def receive_body():
        asyncio.current_task().cancel()
        await asyncio.Future()

    async def send_message(message):
        messages.append(message)

    api, messages = await create_api(), []
    headers = [(b"authorization", f"Bearer {await api.issue_token('operator')}".encode())]
    scope = {
        "type": "http",
        "method": "POST",
        "path": "/v1/tokens",
        "query_string": b"",
        "headers": headers,
        "client": None,
    }
    await asyncio.wait([asyncio.create_task(api.http._transport.app(scope, receive_body, send_message))])

    assert [message.get("status") for message in messages] == [503, None]


@run_async
async def test_deadline_of_an_upload_grows_with_its_size(monkeypatch):
    monkeypatch.setattr("guildhall.api.dispatch.BULK_DEADLINE_SECONDS", 1e-9)
    api = await create_api()
    send_attempt = await api.prepare_request(Write("PUT /v1/validation-set", "operator"))
    assert (await send_attempt(content=msgspec.json.encode(create_upload("new")).ljust(20 << 20))).is_success


@run_async
async def test_upload_is_stored_again_if_the_configuration_changes_before_the_ledger_names_it():
    api = await create_api()
    put_asset, assets = api.ledger.replicas.put_asset, []

    async def put_asset_and_change_configuration(data):
        assets.append(data)
        await write_configuration(api.ledger.store, replace(create_configuration(3), version=1, ledger_id=1))
        return await put_asset(data)

    api.ledger.replicas.put_asset = put_asset_and_change_configuration
    await api.complete_write(Write("PUT /v1/validation-set", "operator", create_upload("new")))
    assert len(assets) == 2

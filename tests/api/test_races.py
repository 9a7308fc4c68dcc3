"""Requests that were authenticated at one view, and whose changes are appended one after the other."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from guildhall import schemas
from guildhall.accounting.control.events import TokenIssued, TokenRevoked, ValidationSetReplaced
from guildhall.accounting.control.tokens import create_token, hash_token
from guildhall.accounting.records import compute_sha256
from guildhall.api.context import RequestContext
from guildhall.api.routes import datasets, members, pay, tokens
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples, encode_truncated_examples
from guildhall.errors import ConflictError, ExpiredError, InvalidInputError, UnavailableError
from guildhall.schemas.problems import AuthenticationError
from guildhall.system.loading_cache import LoadingCache
from guildhall.transport.certificates import Authority, create_key_and_request
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger


class MemoryAssets(dict):
    async def put_asset(self, data):
        self[compute_sha256(data)] = data
        return compute_sha256(data)

    async def get_asset(self, sha256):
        return self[sha256]


def create_examples(spec, text):
    return [Example(text, spec.tasks[0].name, spec.tasks[0].labels[0])]


async def create_contexts(role, member_id=None):
    """Return the contexts of two concurrent requests with different tokens."""
    memory = MemoryLedger()
    ledger = SimpleNamespace(metadata=memory.metadata, store=memory.store, replicas=MemoryAssets())
    spec = (await ledger.metadata.read_view()).control.manifest.model
    sha256 = await ledger.replicas.put_asset(
        encode_batch(encode_examples(spec, create_examples(spec, "old")))
    )
    callers = [TokenIssued(hash_token(create_token()), role, member_id) for _ in range(2)]
    for change in (ValidationSetReplaced(sha256), *callers):
        await ledger.metadata.append_change(change)
    services = SimpleNamespace(
        ledger=ledger, agent_authority=Authority.create("agents"), tokenizers=LoadingCache(1), tracker=Mock()
    )
    view = await ledger.metadata.read_view()
    return [RequestContext(services, caller, view) for caller in callers]


@run_async
async def test_token_revoked_during_its_request_changes_nothing():
    first, second = await create_contexts("member", "alder")
    await first.append_change(TokenRevoked(second.caller.token_sha256))
    with pytest.raises(AuthenticationError):
        await tokens.issue_token(second, schemas.TokenRequest("member", "alder"))


@run_async
async def test_concurrent_requests_cannot_exceed_the_token_limit(monkeypatch):
    monkeypatch.setattr(tokens, "MAX_TOKEN_COUNT", 3)
    first, second = await create_contexts("member", "alder")
    await tokens.issue_token(first, schemas.TokenRequest("member", "alder"))
    with pytest.raises(ConflictError, match="the limit"):
        await tokens.issue_token(second, schemas.TokenRequest("member", "alder"))


@run_async
async def test_read_whose_head_has_expired_can_be_retried(monkeypatch):
    monkeypatch.setattr(pay, "load_planner_state", AsyncMock(side_effect=ExpiredError))
    context, _ = await create_contexts("auditor")
    with pytest.raises(UnavailableError, match="was delayed"):
        await pay.list_standings(context)


@run_async
async def test_concurrent_enrollment_does_not_replace_a_node():
    first, second = await create_contexts("enrollment", "alder")
    body = schemas.EnrollmentRequest(create_key_and_request()[1])
    await members.enroll_node(first, "alder", "new", body)
    with pytest.raises(ConflictError, match="already enrolled"):
        await members.enroll_node(second, "alder", "new", body)


@pytest.mark.parametrize("first_index", [0, 1], ids=["skill_first", "validation_set_first"])
@run_async
async def test_concurrent_probe_and_validation_set_stay_disjoint(first_index):
    first, second = await create_contexts("operator")
    examples = create_examples(first.view.control.manifest.model, "shared")
    requests = [
        datasets.register_skill(first, "new", schemas.SkillRequest(examples, allow_small_probe=True)),
        datasets.replace_validation_set(second, schemas.ValidationSetRequest(examples)),
    ]
    await requests.pop(first_index)
    with pytest.raises(InvalidInputError, match="must be disjoint"):
        await requests.pop()


@run_async
async def test_long_text_is_recognized_in_a_pool_that_stores_only_its_start():
    context, _ = await create_contexts("operator")
    spec = context.view.control.manifest.model
    examples = create_examples(spec, " ".join(map(str, range(spec.sequence_length + 1))))
    sha256 = await context.ledger.replicas.put_asset(encode_batch(encode_truncated_examples(spec, examples)))
    await context.append_change(ValidationSetReplaced(sha256))
    with pytest.raises(InvalidInputError, match="must be disjoint"):
        await datasets.replace_held_out_set(context, schemas.ValidationSetRequest(examples))

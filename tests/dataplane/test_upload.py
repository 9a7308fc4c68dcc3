import dataclasses
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.state import apply_events
from guildhall.accounting.records import Head, compute_sha256, decode_record
from guildhall.dataplane.arena import Arena, ExpiredHandleError, Shared
from guildhall.dataplane.models import ModelKey, ModelState, ModelStore
from guildhall.dataplane.upload import store_steps
from guildhall.errors import FencedError, IntegrityError, UnavailableError
from guildhall.formats.weights import decode_checkpoint, decode_weights, encode_checkpoint
from guildhall.testing.simulator.model import PARAMETER_COUNT, create_genesis
from guildhall.transport.rpc import create_named_error
from guildhall.wire.step_messages import StepDraft, StoreSteps
from tests.support.coroutines import run_async

EPOCH = 3
GENESIS = create_genesis({"member": ["node"]})
RECORD = decode_record(GENESIS.record)
MANIFEST = apply_events(None, RECORD.events).manifest
HEAD = Head(0, compute_sha256(GENESIS.record), RECORD.control_sequence)


def share_model(value):
    weights = np.full(PARAMETER_COUNT, value, np.float32)
    return Arena().share_value(ModelState(weights, 10 * weights))


def create_models(epoch=EPOCH):
    models = ModelStore(None)
    for version in (1, 2):
        models.add_model(ModelKey(epoch, version), share_model(version))
    return models


async def store_two_steps(models, replicas):
    checkpoint = dataclasses.replace(
        decode_checkpoint(GENESIS.checkpoint), second_moment=np.empty(0, np.float32), cursors=np.array([7])
    )
    drafts = (
        StepDraft(replace(RECORD, step=0, events=()), None),
        StepDraft(replace(RECORD, step=1, events=()), encode_checkpoint(checkpoint)),
    )
    return await store_steps(StoreSteps(EPOCH, 0, HEAD, drafts), MANIFEST, models, replicas)


@run_async
async def test_payloads_have_the_models_and_form_a_chain():
    replicas = AsyncMock(**{"store_payloads.return_value": {"ledger-0": 1}})

    result = await store_two_steps(create_models(), replicas)

    _, _, payloads = replicas.store_payloads.call_args.args
    records = [decode_record(payload.record) for payload in payloads]
    assert [decode_weights(payload.weights)[0] for payload in payloads] == [1, 2]
    assert [record.parent_hash for record in records] == [HEAD.hash, compute_sha256(payloads[0].record)]
    checkpoint = decode_checkpoint(payloads[1].checkpoint)
    assert (checkpoint.second_moment[0], checkpoint.cursors.tolist()) == (20, [7])
    assert result.checkpoint_digests == (None, compute_sha256(payloads[1].checkpoint))
    assert result.checkpoint_digests == tuple(record.checkpoint_sha256 for record in records)
    assert result.incarnations == {"ledger-0": 1}


@pytest.mark.parametrize("epoch", [EPOCH - 1, EPOCH], ids=["aborted model", "released slot"])
@run_async
async def test_nothing_is_stored_without_the_right_model(epoch):
    models = create_models(epoch)
    if epoch == EPOCH:
        reader = Shared((model := share_model(2)).handle)
        assert reader.value.weights[0] == 2
        models.add_model(ModelKey(EPOCH, 2), reader)
        del model
    replicas = AsyncMock()

    result = await store_two_steps(models, replicas)

    assert isinstance(create_named_error(result.error_name, ""), IntegrityError)
    replicas.store_payloads.assert_not_called()


@pytest.mark.parametrize("error_type", [FencedError, UnavailableError])
@run_async
async def test_error_of_the_replicas_is_returned(error_type):
    replicas = AsyncMock(**{"store_payloads.side_effect": error_type("cause")})

    result = await store_two_steps(create_models(), replicas)

    assert type(create_named_error(result.error_name, "")) is error_type
    assert (result.error_message, result.incarnations) == ("cause", {})


@pytest.mark.parametrize("error_type", [MemoryError, OSError, KeyError])
@pytest.mark.parametrize("fails_in_encoding", [False, True])
@run_async
async def test_unexpected_error_is_returned_as_one_that_another_worker_may_not_have(
    monkeypatch, error_type, fails_in_encoding
):
    replicas = AsyncMock(**{"store_payloads.side_effect": error_type("cause")})
    if fails_in_encoding:
        monkeypatch.setattr(
            "guildhall.dataplane.upload.encode_weights", Mock(side_effect=error_type("cause"))
        )

    result = await store_two_steps(create_models(), replicas)

    assert type(create_named_error(result.error_name, "")) is UnavailableError
    assert f"{error_type.__name__}('cause')" in result.error_message


def test_only_models_before_the_oldest_version_are_released():
    models = create_models()

    models.release_models(2)

    assert models.get_model(ModelKey(EPOCH, 2)).value.weights[0] == 2
    with pytest.raises(ExpiredHandleError):
        models.get_model(ModelKey(EPOCH, 1))


@pytest.mark.parametrize(("committed_epoch", "expected_weight"), [(EPOCH, 2), (EPOCH + 1, 9)])
@run_async
async def test_model_of_an_aborted_step_is_not_taken_for_the_committed_one(
    monkeypatch, committed_epoch, expected_weight
):
    stored_state = np.full(PARAMETER_COUNT, 9, np.float32), decode_checkpoint(GENESIS.checkpoint)
    monkeypatch.setattr(
        "guildhall.dataplane.models.load_training_state", AsyncMock(return_value=stored_state)
    )

    state = await create_models().load_committed_model(ModelKey(committed_epoch, 2), Head(2, "hash", 1))

    assert state.weights[0] == expected_weight

"""Large rows and models. The tests count bytes, and time nothing."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from guildhall.data import file_dataset
from guildhall.data.index import file_scan
from guildhall.errors import InvalidInputError
from guildhall.ledger.replication.replica_transfer import FRAGMENT_BYTES
from guildhall.wire.step_messages import StepKey
from guildhall.worker.release import SumRelease
from guildhall.worker.shares import ShareCollector, ShareServices
from tests.data.test_file_dataset import FIRST_INDEX, open_files, write_examples
from tests.data.test_index_bounds import create_long_example
from tests.support.coroutines import run_async

# The custodian receives this many float32 vectors of the model's size in each step.
DIRECTION_COUNT = 7


@pytest.fixture(autouse=True)
def index_new_files_at_once(monkeypatch):
    monkeypatch.setattr(file_scan, "NEW_FILE_IDLE_SECONDS", 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each sample parses its whole row again")
def test_sample_of_a_long_row_parses_a_bounded_number_of_bytes(tmp_path, monkeypatch):
    dataset = open_files(write_examples(tmp_path / "books.csv", [create_long_example(0, 30_000)]))
    parse_block = Mock(wraps=file_dataset.parse_block)
    monkeypatch.setattr(file_dataset, "parse_block", parse_block)

    dataset.read_batch(FIRST_INDEX)

    assert sum(len(call.args[2]) for call in parse_block.call_args_list) <= 64 << 10


def create_plan():
    message = SimpleNamespace(
        key=StepKey(1, 0), session_key=None, learning_rate=0.01, typical_visit_seconds=0.1
    )
    control = SimpleNamespace(manifest=SimpleNamespace(seed=0))
    return SimpleNamespace(message=message, control=control, batch_size=100, step=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all directions are sent as one frame")
@run_async
async def test_custodian_receives_the_basis_of_a_large_model_in_bounded_frames():
    """A frame blocks the event loop, and the custodian closes a connection that is silent for 1 s."""
    parameter_count, custodians = 500_000, Mock(call_custodian=AsyncMock())
    directions = asyncio.Future()
    directions.set_result(Mock(value=np.zeros((DIRECTION_COUNT, parameter_count), np.float32)))
    services = ShareServices(parameter_count, custodians, Mock(), "worker-0")

    await ShareCollector(create_plan(), services, directions).send_basis(has_other_hosts=False)

    calls = custodians.send_message.call_args_list + custodians.call_custodian.call_args_list
    assert max(len(msgspec.msgpack.encode(call.args[1])) for call in calls) <= 2 * FRAGMENT_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the wait does not depend on the model's size")
@run_async
async def test_custodian_waits_for_the_basis_of_a_large_model_as_long_as_1_gigabit_per_second_needs():
    parameter_count, custodians = 15_000_000, AsyncMock()
    custodians.call_custodian.side_effect = InvalidInputError("the test needs only the request")

    await SumRelease(create_plan(), parameter_count, custodians).request_sum([], b"")

    request = custodians.call_custodian.call_args.args[1]
    assert request.max_wait_seconds >= DIRECTION_COUNT * 32 * parameter_count / 1e9

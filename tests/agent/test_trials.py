import asyncio
import subprocess
from unittest.mock import Mock

import pytest

from guildhall.accounting.profiles import DenyAll, MaxTotalSkillGain, MaxUpdateNorm
from guildhall.agent.service import AgentService
from guildhall.agent.shares import ShareRunner
from guildhall.agent.trials import TrialResponder
from guildhall.config import SyntheticSource
from guildhall.data.synthetic import SyntheticDataset
from guildhall.models.factory import build_model
from guildhall.trials import process
from guildhall.trials.measurement import measure_update
from guildhall.wire.agent_messages import ShareReply, TrialReply, TrialRequest, VetoReply
from guildhall.wire.trial_messages import TrialMeasurement, TrialQuery
from tests.agent.test_shares import NOISE_KEY, create_request, create_snapshot
from tests.support.coroutines import run_async
from tests.support.models import create_small_spec
from tests.support.protection import CUSTODIAN_KEY

QUERY = TrialQuery((DenyAll(),), {}, {}, 0)


@pytest.fixture(scope="module")
def model():
    return build_model(create_small_spec())


def create_runner(model, responder):
    dataset = SyntheticDataset(SyntheticSource(seed=0, sample_count=10_000), model.spec)
    runner = ShareRunner(model, dataset, "", 0.0, CUSTODIAN_KEY, NOISE_KEY, trial_responder=responder)
    runner.receive_model(create_snapshot(model))
    return runner


@run_async
async def test_node_measures_only_an_update_that_passed_only_once_and_for_few_rules(model, monkeypatch):
    async def measure_in_process(_, query, update):
        return measure_update(model, query, update)

    monkeypatch.setattr(process.TrialProcess, "_measure_update", measure_in_process)
    responder = TrialResponder(model.spec)
    runner, visit = create_runner(model, responder), create_request(model).visit
    request, skipped_reply = TrialRequest(visit, QUERY), TrialReply(visit, None, is_skipped=True)
    assert runner.hello.allows_trials

    assert isinstance(runner.run_request(create_request(model, (MaxUpdateNorm(0),))), VetoReply)
    assert await responder.start_reply(request) == skipped_reply
    assert isinstance(runner.run_request(create_request(model)), ShareReply)
    assert await responder.start_reply(request) == TrialReply(visit, TrialMeasurement(0, 0))
    assert await responder.start_reply(request) == skipped_reply
    assert isinstance(runner.run_request(create_request(model)), ShareReply)
    excessive_query = TrialQuery(tuple(MaxTotalSkillGain(name) for name in "abcde"), {}, {}, 0)
    assert await responder.start_reply(TrialRequest(visit, excessive_query)) == skipped_reply


@run_async
async def test_node_without_permission_ignores_a_trial_request(model, tmp_path):
    runner, connection = create_runner(model, None), Mock()
    service = AgentService(Mock(workers=(), data_directory=tmp_path), runner, Mock(), Mock(), None)
    runner.run_request(request := create_request(model))

    async with service._tasks:
        service._start_trial_reply(connection, TrialRequest(request.visit, QUERY))

    assert not runner.hello.allows_trials
    connection.send_message.assert_not_called()


@pytest.mark.parametrize("script", ["exit 1", "exec sleep 600"])
@run_async
async def test_child_that_fails_or_hangs_gives_no_measurement_and_is_replaced(model, monkeypatch, script):
    children, start_process = [], subprocess.Popen

    def start_faulty_child(_, **options):
        children.append(start_process(["sh", "-c", script], **options))
        return children[-1]

    monkeypatch.setattr(subprocess, "Popen", start_faulty_child)
    monkeypatch.setattr(process, "TIMEOUT_SECONDS", 0.2)
    trial_process = process.TrialProcess(model.spec)

    for _ in range(2):
        assert await trial_process.start_measurement(QUERY, model.initial_weights) is None

    assert len(children) == 2
    assert all([await asyncio.to_thread(child.wait, 60) for child in children])

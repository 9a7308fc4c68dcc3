"""A worker's part of the trial of a protected member, whose node the tests replace."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import SkillRegistered
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.profiles import MaxSkillGain, MaxTotalSkillGain, MaxUpdateNorm, Profile
from guildhall.config import Disclosure
from guildhall.learning.step_scoring import UpdateScore
from guildhall.learning.verdict import PASSED, Verdict
from guildhall.ledger.trials import Trial, change_trial, read_running_trials, read_trial
from guildhall.wire.agent_messages import Hello, TrialReply, VisitIdentity, VisitKey
from guildhall.wire.trial_messages import TrialMeasurement
from guildhall.worker.attempts import ShareAttempt
from guildhall.worker.sessions import AgentSession
from guildhall.worker.shard import Decision
from guildhall.worker.trials import StepResults, TrialRunner
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger

SCORE, ROW_COUNT = 600, 6
VISIT = VisitKey(VisitIdentity(1, 0), 0)
SKILLS = {"own": SkillRegistered("own", "a" * 64, 64, labels=("no", "yes"))}


class Worker:
    def __init__(self):
        ledger = MemoryLedger()
        self.store, self.control = ledger.store, replace(ledger.control, skills=SKILLS)
        self.member, self.totals = self.control.members["alder"], {}
        hello = Hello("", 1, "", disclosure=Disclosure.PROTECTED, allows_trials=True)
        self.session = AgentSession(Mock(), Mock(), hello)
        sessions = SimpleNamespace(by_link={self.session.link}, find_session=lambda *_: self.session)
        self.runner = TrialRunner(Mock(encoder_parameter_count=1), sessions, AsyncMock(return_value=b"probe"))
        self.runner._store = self.store

    async def start_trial(self, *rules, trial_id="first", **fields):
        trial = replace(Trial(trial_id, rules or (MaxUpdateNorm(1),), 2, 0, 2**40), **fields)
        await change_trial(self.store, "alder", lambda _: trial, 0)
        await self.runner._refresh_trials()

    async def offer_step(self, verdict=PASSED, is_aborted=False):
        """Return the request that the node receives, if any."""
        ones, request = np.ones(4, np.float32), SimpleNamespace(member=self.member)
        attempt = ShareAttempt(
            request, VISIT, self.member.nodes["node"], self.session, 0, 0, 0, row_count=ROW_COUNT
        )
        scores, baseline = asyncio.Future(), asyncio.Future()
        scores.cancel() if is_aborted else scores.set_result(
            {self.member.index: UpdateScore(SCORE, 0.0, 1000.0)}
        )
        evaluation = Mock(value=SimpleNamespace(gradient=ones, half_difference_gradient=0 * ones))
        baseline.set_result(Mock(value=SimpleNamespace(evaluation=evaluation)))
        plan, parent = SimpleNamespace(control=self.control, step=0), Mock(value=Mock(second_moment=ones))
        send_message, decisions = self.session.link.send_message, [Decision(self.member, attempt, verdict)]
        send_message.reset_mock()
        self.runner.offer_step(
            StepResults(plan, parent, decisions, {}, scores, baseline, lambda _: self.totals)
        )
        if not send_message.called:
            await asyncio.wait(self.runner._tasks._tasks or [scores], timeout=0.1)
        return send_message.call_args and send_message.call_args.args[0]

    async def finish_work(self, *reply_fields):
        if reply_fields:
            self.runner.handle_reply(self.session, TrialReply(VISIT, *reply_fields))
        await asyncio.gather(*self.runner._tasks._tasks)
        return await read_trial(self.store, "alder")


@run_async
async def test_trial_measures_one_applied_update_at_a_time_and_ends_by_itself():
    worker = Worker()
    await worker.start_trial()
    assert not await worker.offer_step(Verdict(Status.VETOED, Reason.MAX_UPDATE_NORM))
    assert await worker.offer_step()
    assert not await worker.offer_step()
    await worker.finish_work(TrialMeasurement(0, 0))
    assert await worker.offer_step()
    trial = await worker.finish_work(TrialMeasurement(None, 2))

    assert (trial.evaluated_count, trial.vetoed_counts, trial.earned_credit) == (2, {0: 1}, 2 * SCORE)
    assert (trial.excluded_sample_count, trial.kept_sample_count, trial.kept_credit) == (2, 4, 400)
    assert not await worker.offer_step()
    assert not await read_running_trials(worker.store)


@run_async
async def test_expired_trial_is_no_longer_polled():
    worker = Worker()
    await worker.start_trial(expiry_timestamp=int(time.time()) - 1)
    assert not await worker.offer_step()
    assert not await read_running_trials(worker.store)
    assert await read_trial(worker.store, "alder")


@run_async
async def test_node_without_permission_is_reported_until_it_has_one():
    worker = Worker()
    hello, worker.session.hello = worker.session.hello, replace(worker.session.hello, allows_trials=False)
    await worker.start_trial()
    for _ in range(2):
        assert not await worker.offer_step()
        assert (await worker.finish_work()).refusing_node_ids == ("node",)
    worker.session.hello = hello
    await worker.offer_step()
    assert (await worker.finish_work()).refusing_node_ids == ()
    assert await worker.offer_step()


@pytest.mark.parametrize(
    "measurement",
    [
        None,
        TrialMeasurement(1, 0),
        TrialMeasurement(None, ROW_COUNT + 1),
        TrialMeasurement(None, 0, (1,)),
        TrialMeasurement(None, 0, (), b"1"),
    ],
)
@run_async
async def test_invalid_measurement_counts_as_a_failure(measurement):
    worker = Worker()
    await worker.start_trial()
    await worker.offer_step()
    trial = await worker.finish_work(measurement)
    assert (trial.evaluated_count, trial.failed_count) == (0, 1)


@pytest.mark.parametrize("cause", ["abort", "disconnect", "skip", "replacement"])
@run_async
async def test_interrupted_measurement_counts_for_nothing_and_blocks_no_later_one(cause):
    worker = Worker()
    await worker.start_trial()
    await worker.offer_step(is_aborted=cause == "abort")
    if cause == "disconnect":
        worker.runner.handle_disconnect(worker.session)
    elif cause == "replacement":
        await worker.start_trial(trial_id="second")
    trial = await worker.finish_work(TrialMeasurement(0, 0), cause == "skip")
    assert (trial.evaluated_count, trial.failed_count) == (0, 0)
    assert await worker.offer_step()


@run_async
async def test_trial_waits_for_its_skill_and_fails_once_that_is_outdated(caplog):
    worker = Worker()
    await worker.start_trial(MaxSkillGain("own"))
    worker.control = replace(worker.control, skills={})
    assert not await worker.offer_step()
    assert (await worker.finish_work()).failed_count == 0
    worker.control = replace(worker.control, skills=SKILLS, outdated_skills=("own",))
    assert not await worker.offer_step()
    assert (await worker.finish_work()).failed_count == 1
    assert not caplog.records


@run_async
async def test_total_in_force_replaces_that_of_the_trial():
    worker, rule = Worker(), MaxTotalSkillGain("own")
    await worker.start_trial(rule, update_count=9)
    await worker.offer_step()
    assert (await worker.offer_step()).query.probes == {"own": b"probe"}
    await worker.finish_work(TrialMeasurement(None, 0, (-5,)))
    assert (await worker.offer_step()).query.skill_totals == {"own": -5}
    await worker.finish_work(TrialMeasurement(0, 0))
    worker.member, worker.totals = replace(worker.member, profile=Profile(1, (rule,))), {"own": -70}
    assert (await worker.offer_step()).query.skill_totals == {"own": -70}


@pytest.mark.parametrize(("is_in_force", "expected_credit"), [(False, 750 - 400 * 9 // 16), (True, SCORE)])
@run_async
async def test_projection_off_own_labels_forgoes_the_encoders_part_once(is_in_force, expected_credit):
    worker, rule = Worker(), MaxSkillGain("own", is_projected=True)
    worker.member = replace(worker.member, profile=Profile(1, (rule,) * is_in_force))
    await worker.start_trial(rule)
    for _ in range(2):
        await worker.offer_step()
    assert (await worker.finish_work(TrialMeasurement(None, 0))).kept_credit == expected_credit

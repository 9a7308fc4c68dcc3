"""Measures trials on this worker's applied updates. A step offers its results, and waits for nothing here."""

import asyncio
import contextlib
import functools
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, cast

from msgspec.structs import replace

from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Status
from guildhall.accounting.profiles import get_skill_names, list_total_rules
from guildhall.accounting.steps.member_counts import trains_encoder
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.config import Disclosure
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import GuildhallError
from guildhall.formats.weights import Vector
from guildhall.learning.exclusion import count_tasks, omits_unnamed_rows
from guildhall.learning.step_scoring import UpdateScore
from guildhall.learning.update import compute_scale
from guildhall.learning.vectors import compute_dot_product
from guildhall.ledger.keyspace.transactions import TransactionStore
from guildhall.ledger.trials import DraftScore, Trial, change_trial, read_running_trials
from guildhall.models.flat import FlatModel
from guildhall.scoring.jobs import SharedBaseline
from guildhall.system.task_set import TaskSet
from guildhall.transport.connection import Connection
from guildhall.trials.lost_score import (
    StepGradient,
    compute_removed_score,
    estimate_encoder_fraction,
    remove_score_fraction,
)
from guildhall.trials.measurement import AppliedUpdate
from guildhall.trials.process import TIMEOUT_SECONDS, TrialProcess
from guildhall.wire.agent_messages import TrialReply, TrialRequest, VisitKey
from guildhall.wire.trial_messages import TrialMeasurement, TrialQuery
from guildhall.worker.attempts import Attempt, ShareAttempt
from guildhall.worker.plan import StepPlan
from guildhall.worker.sessions import AgentSession, SessionRegistry
from guildhall.worker.shard import Decision

POLL_INTERVAL_SECONDS = 2.0

logger = logging.getLogger(__name__)


class StepResults(NamedTuple):
    plan: StepPlan
    parent: Shared[ModelState]
    decisions: Sequence[Decision]
    # Both are by member index. updates omits the protected ones.
    updates: Mapping[int, Shared[Vector]]
    scores: asyncio.Future[dict[int, UpdateScore]]
    baseline: asyncio.Future[Shared[SharedBaseline]]
    # Returns a member's totals before the step.
    get_skill_totals: Callable[[Member], MemberTotals]


@dataclass
class _LocalTrial:
    trial: Trial
    # The encoded samples, by SHA-256.
    probes: dict[str, bytes] = field(default_factory=dict)
    measured_step: int = -1
    task: asyncio.Task[None] | None = None


class TrialRunner:
    """Measures nothing until follow_trials runs. Each member has at most one measurement in progress."""

    def __init__(
        self, model: FlatModel, sessions: SessionRegistry, get_asset: Callable[[str], Awaitable[bytes]]
    ) -> None:
        self._model = model
        self._sessions = sessions
        self._get_asset = get_asset
        self._process = TrialProcess(model.spec)
        self._store: TransactionStore
        # By member_id.
        self._trials: dict[str, _LocalTrial] = {}
        self._replies: dict[tuple[AgentSession, VisitKey], asyncio.Future[TrialMeasurement | None]] = {}
        self._tasks = TaskSet()

    async def follow_trials(self, store: TransactionStore) -> None:
        """Run until cancelled."""
        self._store = store
        try:
            while True:
                with contextlib.suppress(GuildhallError):
                    await self._refresh_trials()
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        finally:
            self._tasks.cancel_tasks()
            self._process.stop_process()

    def offer_step(self, step: StepResults) -> None:
        """Call this before the next step's requests, with which a protected node discards its update."""
        if not self._trials:
            return
        candidates = [
            (local, decision)
            for decision in step.decisions
            if (local := self._trials.get(decision.member.member_id))
            and (local.task is None or local.task.done())
        ]
        for local, decision in sorted(candidates, key=lambda candidate: candidate[0].measured_step):
            with _log_errors(decision.member):
                if local.trial.is_running(time.time()) and (work := self._start_work(step, local, decision)):
                    local.task = self._tasks.start_task(_finish_work(work, decision.member))

    def handle_reply(self, session: AgentSession, reply: TrialReply) -> None:
        if (result := self._replies.get((session, reply.visit))) and not result.done():
            if reply.is_skipped:
                result.cancel()
            else:
                result.set_result(reply.measurement)

    def handle_disconnect(self, session: AgentSession) -> None:
        for (other, _), result in self._replies.items():
            if other is session:
                result.cancel()

    async def _refresh_trials(self) -> None:
        trials = await read_running_trials(self._store)
        self._trials = {member_id: each for member_id, each in self._trials.items() if member_id in trials}
        for member_id, trial in trials.items():
            if (local := self._trials.get(member_id)) and local.trial.trial_id == trial.trial_id:
                local.trial = trial
            else:
                local = self._trials[member_id] = _LocalTrial(trial)
            if not trial.is_running(time.time()):
                await change_trial(self._store, member_id, lambda stored: stored, time.time())

    def _start_work(
        self, step: StepResults, local: _LocalTrial, decision: Decision
    ) -> Awaitable[None] | None:
        member, control = decision.member, step.plan.control
        if (node_ids := self._list_refusing_nodes(member)) != local.trial.refusing_node_ids:
            return self._change_trial(member, local, functools.partial(replace, refusing_node_ids=node_ids))
        if not (decision.verdict and decision.verdict.status == Status.APPLIED):
            return None
        attempt = cast(Attempt, decision.attempt)
        if isinstance(attempt, ShareAttempt) and not attempt.session.hello.allows_trials:
            return None
        # The step may have begun before a skill was registered.
        skills = get_skill_names(control.resolve_rules(member, local.trial.rules))
        if not skills <= control.skills.keys():
            return None
        if skills.intersection(control.outdated_skills):
            return self._change_trial(member, local, Trial.add_failure)
        digests = control.get_probes(member.member_id, local.trial.rules)
        if missing_digests := set(digests.values()) - local.probes.keys():
            return self._load_probes(local, missing_digests)
        # A total that is in force would continue under the draft.
        totals = step.get_skill_totals(member)
        totals = {rule.skill: totals.get(rule.skill, 0) for rule in list_total_rules(member.profile.rules)}
        probes = {skill: local.probes[digest] for skill, digest in digests.items()}
        query = TrialQuery(local.trial.rules, probes, local.trial.skill_totals | totals, secrets.randbits(63))
        if not (measurement := self._start_measurement(step, attempt, query, control)):
            return None
        local.measured_step = step.plan.step
        return self._record_measurement(step, local, attempt, query, measurement)

    def _list_refusing_nodes(self, member: Member) -> tuple[str, ...]:
        return tuple(
            node.node_id
            for node in member.nodes.values()
            if (session := self._sessions.find_session(member.member_id, node))
            and session.hello.disclosure == Disclosure.PROTECTED
            and not session.hello.allows_trials
        )

    async def _load_probes(self, local: _LocalTrial, digests: set[str]) -> None:
        for digest in digests:
            local.probes[digest] = await self._get_asset(digest)

    def _start_measurement(
        self, step: StepResults, attempt: Attempt, query: TrialQuery, control: ControlState
    ) -> asyncio.Future[TrialMeasurement | None] | None:
        if isinstance(attempt, ShareAttempt):
            if attempt.session.link not in self._sessions.by_link:
                return None
            key = attempt.session, attempt.key
            result = self._replies[key] = asyncio.get_running_loop().create_future()
            result.add_done_callback(lambda _: self._replies.pop(key))
            cast(Connection, attempt.session.link).send_message(TrialRequest(attempt.key, query))
            return result
        if self._process.is_busy:
            return None
        # Later steps reuse the shared memory.
        parent, values = step.parent.value, step.updates[attempt.request.member.index].value.copy()
        update = AppliedUpdate(
            values,
            parent.weights.copy(),
            parent.second_moment.copy(),
            control.policy,
            count_tasks(self._model.spec, attempt.trunk_result.tasks),
            {}
            if omits_unnamed_rows(self._model.spec, attempt.request.member.profile.rules)
            else attempt.session.hello.unnamed_fractions,
        )
        return self._process.start_measurement(query, update) if step.parent.is_valid() else None

    async def _record_measurement(
        self,
        step: StepResults,
        local: _LocalTrial,
        attempt: Attempt,
        query: TrialQuery,
        result: asyncio.Future[TrialMeasurement | None],
    ) -> None:
        member, row_count, control = attempt.request.member, attempt.row_count, step.plan.control
        try:
            # Unlike await, this survives the end of the epoch, which cancels the scores.
            await asyncio.wait([step.scores])
            if step.scores.cancelled() or step.scores.exception():
                return
            score, gradient = step.scores.result()[member.index], _copy_gradient(step)
            update = step.updates[member.index].value.copy() if member.index in step.updates else None
            # The step's updates would otherwise keep their shared memory.
            del step, attempt
            await asyncio.wait([result], timeout=TIMEOUT_SECONDS)
        finally:
            result.cancel()
        if result.cancelled():
            return
        if not ((measurement := result.result()) and measurement.is_valid(query, row_count)):
            await self._change_trial(member, local, Trial.add_failure)
            return

        def estimate_score() -> DraftScore:
            draft_score, first_order_score = score.score, score.first_order_score
            if update is not None:
                first_order_score = -SCORE_UNITS_PER_LOSS * compute_dot_product(gradient.gradient, update)
            has_encoder_part = functools.partial(trains_encoder, control, member.member_id)
            if has_encoder_part(member.profile.rules) and not has_encoder_part(query.rules):
                fraction = estimate_encoder_fraction(gradient, self._model.encoder_parameter_count)
                draft_score, first_order_score = remove_score_fraction(
                    draft_score, first_order_score, fraction
                )
            removed_score = compute_removed_score(gradient, measurement.removed_sketch, query.sketch_seed)
            return DraftScore(draft_score, round(first_order_score), removed_score)

        draft = await asyncio.to_thread(estimate_score)
        await self._change_trial(
            member, local, lambda trial: trial.add_measurement(measurement, row_count, score.score, draft)
        )

    async def _change_trial(
        self, member: Member, local: _LocalTrial, change: Callable[[Trial], Trial]
    ) -> None:
        def change_running_trial(stored: Trial | None) -> Trial | None:
            is_same = stored and stored.trial_id == local.trial.trial_id and stored.is_running(time.time())
            return change(stored) if stored and is_same else None

        trial = await change_trial(self._store, member.member_id, change_running_trial, time.time())
        if trial and trial.trial_id == local.trial.trial_id:
            local.trial = trial
        elif self._trials.get(member.member_id) is local:
            del self._trials[member.member_id]


def _copy_gradient(step: StepResults) -> StepGradient:
    """Raises ExpiredHandleError if a later step has reused the shared memory."""
    evaluation = step.baseline.result().value.evaluation
    gradient = StepGradient(
        evaluation.value.gradient.copy(),
        evaluation.value.half_difference_gradient.copy(),
        compute_scale(step.plan.control.policy, step.parent.value.second_moment),
    )
    evaluation.verify()
    step.parent.verify()
    return gradient


async def _finish_work(work: Awaitable[None], member: Member) -> None:
    with _log_errors(member):
        await work


@contextlib.contextmanager
def _log_errors(member: Member) -> Iterator[None]:
    """No failure of a trial may end an epoch."""
    try:
        yield
    except Exception as error:
        details = None if isinstance(error, GuildhallError) else error
        logger.warning(
            "the trial of member_id=%s omits an update: %s", member.member_id, error, exc_info=details
        )

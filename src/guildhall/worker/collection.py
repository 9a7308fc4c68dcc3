"""Performs the actions of a Shard: sends requests, and runs trunk passes and filters."""

import asyncio
import functools
import logging
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, cast

from guildhall.computation_runner import ComputationRunner
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import Message, RequestDeferral
from guildhall.transport.connection import Connection
from guildhall.worker.actions import Send
from guildhall.worker.passes import TrunkResult, VisitPasses
from guildhall.worker.plan import StepPlan
from guildhall.worker.shard import Decision, FilterJob, Shard, ShardAction
from guildhall.worker.updates import ShardUpdates
from guildhall.worker.visits import Attempt, RequestForward, TrunkJob

logger = logging.getLogger(__name__)


class GradientCollector:
    """start_task runs a coroutine whose failure ends the epoch."""

    def __init__(
        self,
        shard: Shard,
        passes: VisitPasses,
        runner: ComputationRunner,
        get_model: Callable[[int], Shared[ModelState]],
        send_to_leader: Callable[[Message], None],
        start_task: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._shard = shard
        self._passes = passes
        self._runner = runner
        self._get_model = get_model
        self._send_to_leader = send_to_leader
        self._start_task = start_task
        self._get_time = asyncio.get_running_loop().time
        self._updates: ShardUpdates | None = None
        self._is_complete = asyncio.Event()

    async def collect_step(self, plan: StepPlan, updates: ShardUpdates) -> list[Decision]:
        """Return once every member has a verdict, and updates has those that passed."""
        self._updates = updates
        self._is_complete.clear()
        # Each request is sent as soon as it exists, so that the first agents compute meanwhile.
        for action in self._shard.start_step(plan, self._get_time()):
            self._perform_action(action)
        if not self._shard.is_complete:
            await self._is_complete.wait()
        self._updates = None
        return self._shard.finish_step()

    def perform_actions(self, actions: Iterable[ShardAction]) -> None:
        # An action may call the shard again, so the shard's iterator must be exhausted first.
        for action in list(actions):
            self._perform_action(action)
        if self._shard.is_complete:
            self._is_complete.set()

    def _perform_action(self, action: ShardAction) -> None:
        match action:
            case RequestForward(attempt):
                frame = self._passes.encode_forward_request(
                    attempt, self._get_model(attempt.request.model_version)
                )
                cast(Connection, attempt.session.link).send_frame(frame)
            case TrunkJob():
                self._start_trunk_job(action)
            case Send(link, message):
                cast(Connection, link).send_message(message)
            case FilterJob() if self._updates:
                self._start_task(self._run_filter_job(self._updates, action))
            case RequestDeferral():
                self._send_to_leader(action)

    def _start_trunk_job(self, job: TrunkJob) -> None:
        state = self._get_model(job.attempt.request.model_version)
        compute = functools.partial(self._run_trunk, job, state, self._passes.allocate_gradient())

        async def run_on_thread() -> None:
            self._record_trunk_result(job.attempt, await self._runner.run_computation("trunk", compute))

        if self._runner.can_run_inline("trunk"):
            self._record_trunk_result(job.attempt, self._runner.run_inline("trunk", compute))
        else:
            self._start_task(run_on_thread())

    def _run_trunk(
        self, job: TrunkJob, state: Shared[ModelState], gradient: Shared[Vector]
    ) -> TrunkResult | None:
        try:
            return self._passes.run_trunk(job.attempt, job.reply, state, gradient)
        except InvalidInputError as error:
            logger.warning(
                "member_id=%s sent an invalid reply: %s", job.attempt.request.member.member_id, error
            )
            return None
        finally:
            state.verify()

    def _record_trunk_result(self, attempt: Attempt, result: TrunkResult | None) -> None:
        attempt.trunk_result = result
        cut_gradient = result.cut_gradient.data if result else None
        self.perform_actions(self._shard.handle_trunk_result(attempt, cut_gradient, self._get_time()))

    async def _run_filter_job(self, updates: ShardUpdates, job: FilterJob) -> None:
        self._shard.record_verdict(job.member.member_id, await updates.filter_gradient(job))
        self.perform_actions(())

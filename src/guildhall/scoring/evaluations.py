"""The evaluations of validation samples. A host's coordinator requests them for all of its workers."""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

import numpy as np

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.steps.held_out_loss import HeldOutLoss
from guildhall.accounting.steps.standings import LabelControls
from guildhall.accounting.steps.validation_draw import (
    ValidationDraw,
    get_held_out_samples,
    is_held_out_loss_due,
)
from guildhall.data.batch import Batch
from guildhall.data.hashing import derive_seed
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.collective import Collective, CountedSum
from guildhall.dataplane.models import ModelState
from guildhall.errors import UndefinedLossError
from guildhall.formats.weights import Vector
from guildhall.learning.curvature import CURVATURE_DIRECTION_COUNT, stack_directions
from guildhall.learning.held_out_metrics import summarize_evaluations
from guildhall.learning.label_products import StepRates, list_control_seeds
from guildhall.learning.step_scoring import choose_scoring_subset
from guildhall.learning.validation_pool import DrawEvaluation, DrawTotals, select_samples, split_draw
from guildhall.scoring import jobs
from guildhall.scoring.draws import DrawnSamples, PoolSampler
from guildhall.scoring.jobs import SharedBaseline
from guildhall.scoring.pipes import Priority
from guildhall.scoring.service import ScoringService
from guildhall.system.exception_groups import raise_first_error

# A host that evaluates part of a draw sends gradients, so a small model's draw is divided among few hosts.
MIN_DRAW_JOBS_PER_HOST = 4


class DirectionRequest(NamedTuple):
    label_direction: Vector
    batch_size: int
    # Receives the result of stack_directions and then label_direction. Shares wait only for these.
    publish_directions: Callable[[Vector], None]


class HostEvaluations:
    def __init__(self, scoring: ScoringService, collective: Collective) -> None:
        self._scoring = scoring
        self._queue = scoring.queue
        self._collective = collective
        self._sampler = PoolSampler(scoring)
        self._step_counter = itertools.count()

    async def create_baseline(
        self,
        control: ControlState,
        step: int,
        parent: Shared[ModelState],
        draw: ValidationDraw | None,
        request: DirectionRequest | None = None,
    ) -> SharedBaseline:
        """Every host must call this for every step, in order, because the hosts divide the draw.

        request is set if the step has protected updates.
        """
        arena = self._scoring.arena
        drawn = self._weight_tasks(control, await self._sampler.draw_samples(control.validation_set, draw))
        with raise_first_error():
            async with asyncio.TaskGroup() as tasks:
                evaluating = tasks.create_task(self._evaluate_draw(step, parent, drawn))
                if request:
                    tasks.create_task(self._create_directions(step, parent, drawn, evaluating, request))
                evaluation = await evaluating
                drawn.report_losses(evaluation.losses)
                weights = drawn.weights.value if drawn.weights else None
                subset = choose_scoring_subset(control, step, drawn.samples.value, evaluation.losses, weights)
                shared_evaluation = arena.share_value(evaluation)
                arguments = parent, drawn.samples, shared_evaluation, subset, drawn.weights
                job = self._queue.run_shared_job(Priority.NORMAL, jobs.create_baseline, *arguments)
                baseline = arena.copy_value(await job)
        return SharedBaseline(drawn.samples, baseline, drawn.rows, shared_evaluation)

    async def compute_held_out_loss(
        self, control: ControlState, step: int, model: Shared[ModelState]
    ) -> HeldOutLoss | None:
        """Return the loss of the model that step produced, if it is due and assigned to this host."""
        if not is_held_out_loss_due(control, step) or not self._is_assigned_to_host(step):
            return None
        sha256, draw = get_held_out_samples(control)
        samples = await self._scoring.load_asset(sha256)
        if draw:
            samples = self._scoring.arena.share_value(select_samples(samples.value, draw))
        parts = await asyncio.gather(
            *(
                self._queue.run_shared_job(Priority.NORMAL, jobs.evaluate_samples, model, samples, rows)
                for rows in self._scoring.split_rows(len(samples.value))
            )
        )
        return summarize_evaluations(control.manifest.model, samples.value, [part.value for part in parts])

    async def verify_loss(self, step: int, model: Shared[ModelState], samples: Shared[Batch]) -> None:
        """Raise UndefinedLossError unless the model of step has a finite loss on a few of samples."""
        if self._is_assigned_to_host(step):
            rows = self._scoring.split_rows(len(samples.value))[0]
            job = self._queue.run_shared_job(Priority.NORMAL, jobs.evaluate_samples, model, samples, rows)
            if not np.isfinite((await job).value.losses).all():
                raise UndefinedLossError(f"the validation loss after {step=} is not finite")

    async def sketch_pool(self, control: ControlState, step: int, model: Shared[ModelState]) -> bytes:
        if not self._is_assigned_to_host(step):
            return b""
        pool = await self._scoring.load_asset(control.validation_set)
        job = self._queue.run_shared_job(Priority.NORMAL, jobs.sketch_pool, model, pool, step)
        return (await job).value

    async def measure_label_controls(
        self,
        control: ControlState,
        step: int,
        parent: Shared[ModelState],
        shared: SharedBaseline,
        rates: StepRates,
    ) -> tuple[LabelControls, ...]:
        """Call this once for each step of the epoch."""
        seeds = list_control_seeds(step, next(self._step_counter))
        if not self._is_assigned_to_host(step):
            return ()
        inputs = parent, await self._scoring.load_asset(control.validation_set), shared, rates
        results = await asyncio.gather(
            *(
                self._queue.run_job(Priority.NORMAL, jobs.measure_label_controls, *inputs, seed)
                for seed in seeds
            )
        )
        return tuple(filter(None, results))

    def _weight_tasks(self, control: ControlState, drawn: DrawnSamples) -> DrawnSamples:
        if not (task_weights := control.policy.task_weights):
            return drawn
        factors = np.array([task_weights.get(task.name, 1.0) for task in control.manifest.model.tasks])
        weights = factors[drawn.samples.value.tasks] * (drawn.weights.value if drawn.weights else 1.0)
        return drawn._replace(weights=self._scoring.arena.share_value(weights))

    def _is_assigned_to_host(self, step: int) -> bool:
        return step % self._collective.host_count == self._collective.host_index

    async def _create_directions(
        self,
        step: int,
        parent: Shared[ModelState],
        drawn: DrawnSamples,
        evaluating: Awaitable[DrawEvaluation],
        request: DirectionRequest,
    ) -> None:
        arena = self._scoring.arena
        # Other hosts' parts arrive behind the visits' traffic, so a host with many visits does not wait.
        if 1 < self._collective.host_count <= request.batch_size / len(drawn.samples.value):
            totals = await self._evaluate_parts(parent, drawn, self._split_draw(drawn), Priority.URGENT)
            evaluation = totals.create_evaluation()
        else:
            evaluation = await evaluating
        # All hosts use the same seeds, so that a member's host does not affect its score.
        seeds = [derive_seed("curvature", step, index) for index in range(CURVATURE_DIRECTION_COUNT)]
        inputs = parent, drawn.samples, arena.share_value(evaluation.losses), drawn.weights
        rows = await asyncio.gather(
            *(
                self._queue.run_shared_job(Priority.NORMAL, jobs.evaluate_curvature, *inputs, each)
                for each in seeds
            )
        )
        further_rows = [*(row.value for row in rows), request.label_direction]
        request.publish_directions(stack_directions(evaluation, further_rows))

    def _split_draw(self, drawn: DrawnSamples) -> list[slice]:
        sample_count = len(drawn.samples.value)
        return split_draw(sample_count, len(self._scoring.split_rows(sample_count // 2)))

    async def _evaluate_draw(
        self, step: int, parent: Shared[ModelState], drawn: DrawnSamples
    ) -> DrawEvaluation:
        collective, parts = self._collective, self._split_draw(drawn)
        contributor_count = min(collective.host_count, math.ceil(len(parts) / MIN_DRAW_JOBS_PER_HOST))
        first_index = step * contributor_count + 1
        contributors = [(first_index + index) % collective.host_count for index in range(contributor_count)]
        own_parts = [
            rows
            for rows, host_index in zip(parts, itertools.cycle(contributors))
            if host_index == collective.host_index
        ]
        totals = await self._evaluate_parts(parent, drawn, own_parts, Priority.NORMAL)
        term = CountedSum(totals.values)
        totals.values[:] = (
            await collective.add_vectors(step, "draw", term, contributors, first_index)
        ).vector
        return totals.create_evaluation()

    async def _evaluate_parts(
        self, parent: Shared[ModelState], drawn: DrawnSamples, parts: Sequence[slice], priority: Priority
    ) -> DrawTotals:
        results = await asyncio.gather(
            *(
                self._queue.run_shared_job(
                    priority, jobs.evaluate_draw_rows, parent, drawn.samples, rows, drawn.weights
                )
                for rows in parts
            )
        )
        totals = DrawTotals(len(drawn.samples.value), self._scoring.model.parameter_count)
        for rows, result in zip(parts, results, strict=True):
            totals.add_part(rows.start, result.value)
        return totals

"""What a host's coordinator does in each step for all workers of its host.

It sends them the parent model, the probes and the scoring baseline, and adds their sums.
"""

import asyncio
import functools
import math
from typing import NamedTuple

import numpy as np

from guildhall.accounting.records import compute_sha256
from guildhall.codecs.shares import compute_step_unit
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.collective import Collective, CountedSum
from guildhall.dataplane.host import HostGroup
from guildhall.dataplane.models import ModelState, ModelStep
from guildhall.formats.weights import Vector, encode_weights
from guildhall.learning.label_products import StepRates, compute_label_direction
from guildhall.learning.update import (
    MomentTransition,
    advance_second_moment,
    compute_moment_factors,
    compute_scale,
)
from guildhall.models.factory import BUILT_IN_FACTORIES
from guildhall.scoring.evaluations import DirectionRequest, HostEvaluations
from guildhall.scoring.jobs import SharedBaseline
from guildhall.scoring.probe_encoding import pack_probe
from guildhall.scoring.probe_exchange import ProbeExchange
from guildhall.scoring.probes import HostProbes
from guildhall.scoring.service import ScoringService
from guildhall.wire.step_messages import HostResult
from guildhall.worker.plan import StepPlan

# The names of the values within a host.
MODEL = "model"
PROBE = "probe"
PACKED_PROBE = "packed probe"
BASELINE = "baseline"
DIRECTIONS = "directions"
SHARD_SUM = "shard sum"


class StepCounts(NamedTuple):
    """See MomentTransition. Integers, so that all hosts compute the same sums."""

    sample_count: int
    noise_weight: int
    applied_weight: int


class ShardSum(NamedTuple):
    # None if it is zero, as on a worker whose members are all protected.
    total: Shared[Vector] | None
    counts: StepCounts


class HostCoordinator:
    def __init__(
        self, host: HostGroup, collective: Collective, exchange: ProbeExchange, scoring: ScoringService
    ) -> None:
        self._host = host
        self._scoring = scoring
        self._model = scoring.model
        self._collective = collective
        self._exchange = exchange
        self._probes = HostProbes(scoring, exchange)
        self._evaluations = HostEvaluations(scoring, collective)

    async def share_probes(self, plan: StepPlan, parent: Shared[ModelState]) -> None:
        """Send each probe as soon as it is available, so that no rule waits for another skill."""
        skills = set(plan.message.host_skills)
        owners = self._exchange.assign_owners(plan.message.common_skills)
        owned_skills = [skill for skill, owner in owners.items() if owner == self._exchange.name]
        # A protected node's rule waits for its probe while the host has little else to do. More jobs than
        # about one per worker would queue for the scorers, and each adds passes over the weights.
        probe_count = max(1, len(owned_skills) + len(skills - owners.keys()))
        job_count = math.ceil(len(self._host.worker_names) / probe_count) if plan.message.session_key else 1

        async def share_probe(skill: str) -> None:
            probe = await self._probes.obtain_probe(
                plan.control, plan.step, parent, skill, owners.get(skill), job_count
            )
            if skill in skills:
                self._host.broadcast_value(plan.step, f"{PROBE}/{skill}", probe)
                if plan.message.session_key:
                    packed_probe = await pack_probe(self._scoring, probe, plan.step) if probe else None
                    self._host.broadcast_value(plan.step, f"{PACKED_PROBE}/{skill}", packed_probe)

        # Other hosts wait for the owned skills, so those start first.
        await asyncio.gather(*map(share_probe, [*owned_skills, *sorted(skills.difference(owned_skills))]))

    async def share_baseline(self, plan: StepPlan, parent: Shared[ModelState]) -> None:
        message, request = plan.message, None
        if message.session_key:
            scale = compute_scale(plan.control.policy, parent.value.second_moment)
            direction = compute_label_direction(
                self._model,
                parent.value.weights,
                scale,
                message.learning_rate,
                plan.batch_size,
                message.head_factors,
            )
            publish = functools.partial(self._host.broadcast_value, plan.step, DIRECTIONS)
            request = DirectionRequest(direction, plan.batch_size, publish)
        baseline = await self._evaluations.create_baseline(
            plan.control, plan.step, parent, message.validation_draw, request
        )
        self._host.broadcast_value(plan.step, BASELINE, baseline)

    async def share_next_model(self, plan: StepPlan, parent: ModelState) -> None:
        """Every host receives the same total and advances its own copy, so only the total is exchanged."""
        host_sum = await self._add_shard_sums(plan.step, len(parent.weights))
        total, count_totals = await self._collective.add_vectors(plan.step, "update", host_sum)
        counts = StepCounts(*count_totals)
        # Adding zero would turn a weight of -0.0 into 0.0, and so change the hash of an unchanged model.
        weights = parent.weights + total if counts.sample_count else parent.weights
        transition = MomentTransition(
            plan.control.policy,
            plan.message.learning_rate,
            counts.sample_count,
            plan.batch_size,
            counts.noise_weight,
            counts.applied_weight,
        )
        second_moment = advance_second_moment(parent.second_moment, parent.weights, weights, transition)
        unit = compute_step_unit(plan.message.learning_rate, plan.batch_size)
        factors = compute_moment_factors(transition) if counts.sample_count else None
        step = ModelStep(plan.message.key, unit, factors) if factors else None
        self._host.broadcast_value(plan.step + 1, MODEL, ModelState(weights, second_moment, step))

    async def describe_result(
        self, plan: StepPlan, parent: Shared[ModelState], model: Shared[ModelState], shared: SharedBaseline
    ) -> HostResult:
        """model is the one that the step of plan produced."""
        # No later step could undo a committed model without a loss. Built-in ones have one at any weights.
        if plan.message.scores_first or plan.control.manifest.model.factory not in BUILT_IN_FACTORIES:
            await self._evaluations.verify_loss(plan.step, model, shared.samples)
        rates = StepRates(plan.control.policy, plan.message.learning_rate, plan.batch_size)
        held_out_loss, sketches, label_controls = await asyncio.gather(
            self._evaluations.compute_held_out_loss(plan.control, plan.step, model),
            self._evaluations.sketch_pool(plan.control, plan.step, model),
            self._evaluations.measure_label_controls(plan.control, plan.step, parent, shared, rates),
        )
        encoded_weights = encode_weights(model.value.weights, plan.control.manifest.parameter_shapes)
        return HostResult(
            compute_sha256(encoded_weights),
            shared.baseline.value.subset,
            held_out_loss,
            sketches,
            shared.drawn_rows,
            label_controls=label_controls,
        )

    async def _add_shard_sums(self, step: int, parameter_count: int) -> CountedSum:
        """Add them as they arrive, so that only one addition follows the slowest worker."""
        total = np.zeros(parameter_count, np.float32)

        async def add_shard_sum(name: str) -> StepCounts:
            shard_sum: ShardSum = (await self._host.receive_value(step, SHARD_SUM, name)).value
            if shard_sum.total:
                np.add(total, shard_sum.total.value, out=total)
                shard_sum.total.verify()
            return shard_sum.counts

        counts = await asyncio.gather(*map(add_shard_sum, self._host.worker_names))
        return CountedSum(total, tuple(map(sum, zip(*counts, strict=True))))

"""The evaluation of probes at a step's parent model. A host's coordinator obtains it for all workers."""

import asyncio
import functools
import logging

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import PROJECTION_SUFFIX, get_probe_skill
from guildhall.data.batch import FITTED_ROW, Batch
from guildhall.dataplane.arena import ExpiredHandleError, Shared
from guildhall.dataplane.models import ModelState
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.learning.skill_baseline import ProbeResult, merge_probe_results
from guildhall.scoring import jobs
from guildhall.scoring.jobs import SharedProbe
from guildhall.scoring.pipes import Priority
from guildhall.scoring.probe_exchange import ProbeExchange
from guildhall.scoring.service import ScoringService

logger = logging.getLogger(__name__)


class HostProbes:
    def __init__(self, scoring: ScoringService, exchange: ProbeExchange) -> None:
        self._scoring = scoring
        self._exchange = exchange

    async def obtain_probe(
        self,
        control: ControlState,
        step: int,
        parent: Shared[ModelState],
        skill: str,
        owner: str | None,
        job_count: int = 1,
    ) -> SharedProbe | None:
        """Return None if the probe cannot be evaluated, which blocks the updates of members that name skill.

        skill is a result of get_probe_name for a resolved rule. A projection needs the exact gradient, so its
        part has no owner.
        owner is from ProbeExchange.assign_owners. It must call this even if none of its members names skill.
        The evaluation is divided into at least job_count jobs, if the probe has enough samples.
        """
        exchange = self._exchange
        if owner == exchange.name:
            probe = await self._create_probe(control, parent, skill, job_count)
            exchange.send_result(step, skill, probe.result.value if probe else None)
            return probe
        received = await exchange.receive_result(step, skill, owner) if owner else None
        return await self._create_probe(control, parent, skill, job_count, received)

    async def _create_probe(
        self,
        control: ControlState,
        parent: Shared[ModelState],
        skill: str,
        job_count: int,
        received: ProbeResult | None = None,
    ) -> SharedProbe | None:
        try:
            digest = control.skills[get_probe_skill(skill)].probe
            samples = await self._scoring.load_asset(digest)
            if skill.endswith(PROJECTION_SUFFIX):
                part = await self._scoring.load_asset(digest + PROJECTION_SUFFIX)
                return SharedProbe(part, await self._evaluate_probe(parent, part, job_count), samples)
            if received:
                return SharedProbe(samples, self._scoring.arena.share_value(received))
            return SharedProbe(samples, await self._evaluate_probe(parent, samples, job_count))
        except (ExpiredHandleError, UnavailableError):
            # These are failures of this worker, so its members must move to another.
            raise
        except GuildhallError as error:
            logger.warning("cannot evaluate skill=%s: %s", skill, error)
            return None

    async def _evaluate_probe(
        self, parent: Shared[ModelState], samples: Shared[Batch], job_count: int
    ) -> Shared[ProbeResult]:
        scoring = self._scoring
        run_job = functools.partial(scoring.queue.run_shared_job, Priority.URGENT)
        fitted_count = int((samples.value.tasks == FITTED_ROW).sum())
        measured_parts = scoring.split_rows(len(samples.value) - fitted_count, job_count)
        if samples.value.has_own_labels:
            fitted_parts = scoring.split_rows(fitted_count, job_count)
            features = await asyncio.gather(
                *(run_job(jobs.compute_probe_features, parent, samples, rows) for rows in fitted_parts)
            )
            copies = [scoring.arena.copy_value(part) for part in features]
            head = scoring.arena.copy_value(await run_job(jobs.solve_probe_head, samples, copies))
            parts = await asyncio.gather(
                *(run_job(jobs.evaluate_head_rows, parent, samples, head, rows) for rows in measured_parts)
            )
        else:
            parts = await asyncio.gather(
                *(run_job(jobs.evaluate_probe_rows, parent, samples, rows) for rows in measured_parts)
            )
        if len(parts) == 1:
            return scoring.arena.copy_value(parts[0])
        return scoring.arena.share_value(merge_probe_results([part.value for part in parts]))

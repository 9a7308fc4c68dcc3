"""The worker's tensor computations. They share one model, so they all run on one thread."""

import functools
import logging

import numpy as np

from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.fingerprints import Fingerprinter
from guildhall.data.batch import decode_batch
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import UpdateFilter
from guildhall.learning.traversal import run_trunk
from guildhall.learning.update import build_update
from guildhall.learning.verdict import Verdict
from guildhall.models.flat import FlatModel
from guildhall.transport.tensors import decode_tensor
from guildhall.worker.actions import FilterJob, FilterResult, StepContext, TrunkJob, TrunkResult, Visit
from guildhall.worker.assets import MAX_CACHED_ASSETS

logger = logging.getLogger(__name__)


class ShardComputation:
    def __init__(self, model: FlatModel) -> None:
        self._model = model
        self._get_fingerprinter = functools.lru_cache(1)(Fingerprinter)
        self._get_evaluator = functools.lru_cache(MAX_CACHED_ASSETS)(self._create_evaluator)
        self._get_filter = functools.lru_cache(2)(self._create_filter)
        self._probes: dict[str, bytes] = {}

    def run_trunk_job(self, job: TrunkJob) -> TrunkResult | None:
        """Return None if the agent's reply is invalid."""
        visit, reply, shape = job.visit, job.reply, (job.visit.sample_count,)
        try:
            activations = decode_tensor(
                "activations", reply.activations, np.float32, shape + self._model.cut_shape
            )
            tasks = decode_tensor("tasks", reply.tasks, np.int32, shape)
            labels = decode_tensor("labels", reply.labels, np.int32, shape)
            gradients = run_trunk(
                self._model, visit.step.weights, activations, tasks, labels, visit.dropout_seed
            )
        except InvalidInputError as error:
            _log_invalid_reply(visit, error)
            return None
        return TrunkResult(*gradients)

    def run_filter_job(self, job: FilterJob, probes: dict[str, bytes]) -> FilterResult:
        """probes holds the encoded probe of each skill in the member's profile."""
        visit, step, encoder_size = job.visit, job.visit.step, self._model.encoder_parameter_count
        gradient = job.trunk_gradient
        try:
            gradient[:encoder_size] += decode_tensor(
                "encoder_gradient", job.encoder_gradient, np.float32, (encoder_size,)
            )
            update = build_update(
                gradient,
                step.scale,
                step.control.policy,
                step.learning_rate,
                visit.sample_count,
                step.batch_size,
            )
        except InvalidInputError as error:
            _log_invalid_reply(visit, error)
            return FilterResult(Verdict(Status.SKIPPED, Reason.INVALID))
        self._probes = probes
        verdict = self._get_filter(step).evaluate_rules(update, visit.member.profile.rules)
        if verdict.status != Status.APPLIED:
            return FilterResult(verdict)
        fingerprinter = self._get_fingerprinter(step.control.manifest.seed, update.size)
        return FilterResult(verdict, update, fingerprinter.compute_fingerprint(update))

    def _create_evaluator(self, probe: bytes) -> LossEvaluator:
        return LossEvaluator(self._model, decode_batch(probe))

    def _create_filter(self, step: StepContext) -> UpdateFilter:
        return UpdateFilter(step.weights, lambda skill: self._get_evaluator(self._probes[skill]))


def _log_invalid_reply(visit: Visit, error: InvalidInputError) -> None:
    logger.warning("step=%d skips member_id=%s: %s", visit.step.key.step, visit.member.member_id, error)

"""The tensor computations of one visit on the worker."""

import functools
import logging

import numpy as np

from guildhall.accounting.entries import Reason, Status
from guildhall.data.batch import Batch
from guildhall.errors import InvalidInputError
from guildhall.learning.contribution import FilterResult, filter_gradient
from guildhall.learning.exclusion import count_tasks
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.sketches import sketch_visit
from guildhall.learning.skill_baseline import SkillBaseline
from guildhall.learning.traversal import run_trunk, sketch_validation_samples
from guildhall.learning.verdict import Verdict
from guildhall.models.flat import FlatModel
from guildhall.transport.tensors import decode_tensor
from guildhall.worker.actions import FilterJob, LossJob, TrunkJob, TrunkResult, Visit

logger = logging.getLogger(__name__)


class ShardComputation:
    def __init__(self, model: FlatModel) -> None:
        self._model = model
        self._sketch_generator = np.random.default_rng()

    def run_trunk_job(self, job: TrunkJob) -> TrunkResult | None:
        """Return None if the agent's reply is invalid."""
        visit, reply, shape = job.visit, job.reply, (job.row_count,)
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
        sketches = sketch_visit(
            activations, tasks, labels, visit.member.index, visit.step.batch_size, self._sketch_generator
        )
        return TrunkResult(*gradients, sketches)

    def run_filter_job(self, job: FilterJob, baselines: dict[str, SkillBaseline]) -> FilterResult:
        """A rule whose skill is missing from baselines blocks the update."""
        visit, step, encoder_size = job.visit, job.visit.step, self._model.encoder_parameter_count
        gradient = job.trunk_gradient
        tasks = np.frombuffer(job.tasks, np.int32)
        context = RuleContext(baselines.__getitem__, count_tasks(self._model.spec, tasks), job.skill_totals)
        evaluate_profile = functools.partial(
            evaluate_rules, rules=visit.member.profile.rules, context=context
        )
        try:
            gradient[:encoder_size] += decode_tensor(
                "encoder_gradient", job.encoder_gradient, np.float32, (encoder_size,)
            )
            return filter_gradient(step, gradient, len(tasks), evaluate_profile, job.discount, job.sketches)
        except InvalidInputError as error:
            _log_invalid_reply(visit, error)
            return FilterResult(Verdict(Status.SKIPPED, Reason.INVALID))

    def sketch_pool(self, job: LossJob, pool: Batch) -> bytes:
        return sketch_validation_samples(self._model, job.weights, pool, job.key.step)


def _log_invalid_reply(visit: Visit, error: InvalidInputError) -> None:
    logger.warning("step=%d skips member_id=%s: %s", visit.step.key.step, visit.member.member_id, error)

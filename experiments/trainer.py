"""Training steps on a process pool, with the product's traversal, update rule, filter and scoring."""

import math
import mmap
import multiprocessing
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from experiments.cooperative import Cooperative, Member
from guildhall.accounting.records import ScoringSubset
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import MomentTransition
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import evaluate_rules
from guildhall.learning.planner import derive_visit_seed
from guildhall.learning.sampling import Floats, choose_subset, compute_correction_weights, estimate_loss
from guildhall.learning.scoring import compute_score
from guildhall.learning.skill_baseline import SkillBaseline
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import advance_second_moment, build_update, compute_scale, get_learning_rate
from guildhall.learning.verdict import PASSED

# A cluster draws a subset from the losses of an earlier model: at 10 steps/s, about this many steps earlier.
SUBSET_AGE_STEPS = 20
Scores = NDArray[np.int64]
Result = TypeVar("Result")
_trainer: "Trainer"


@dataclass(frozen=True)
class StepInputs:
    """The losses are those of the parent model."""

    step: int
    sample_losses: Floats
    skill_losses: list[float]
    subsets: list[ScoringSubset]


class Trainer:
    """Scores each applied update once for each of subset_sizes. The whole set gives the direct score.

    The arrays are shared with the pool's processes, which fork at the first step.
    """

    def __init__(self, cooperative: Cooperative, subset_sizes: Sequence[int], process_count: int) -> None:
        model = cooperative.model
        vectors = _allocate_shared(2 + len(cooperative.skills) + len(subset_sizes), model.parameter_count)
        self.weights, self.second_moment = vectors[:2]
        self._skill_gradients, self._correction_gradients = np.split(vectors[2:], [len(cooperative.skills)])
        self._cooperative = cooperative
        self._subset_sizes = subset_sizes
        self._shards = np.array_split(np.arange(len(cooperative.members)), process_count)
        self._loss_history: deque[Floats] = deque(maxlen=SUBSET_AGE_STEPS + 1)
        # Compiles the traversal before the fork.
        run_visit(model, model.initial_weights, cooperative.validation.batch[:1])
        self._pool = ProcessPoolExecutor(
            process_count, multiprocessing.get_context("fork"), _set_trainer, (self,)
        )

    def close(self) -> None:
        self._pool.shutdown()

    def run_step(self, step: int) -> tuple[float, NDArray[np.bool_], Scores]:
        """Return the parent's validation loss, and for each member whether it is applied and its scores."""
        cooperative, policy = self._cooperative, self._cooperative.policy
        inputs = self._prepare_step(step)
        futures = [self._submit_call(Trainer._run_shard, shard.tolist(), inputs) for shard in self._shards]
        update_sums, applied_masks, scores = zip(*(future.result() for future in futures), strict=True)
        is_applied = np.concatenate(applied_masks)
        sample_count = int(is_applied @ [member.quota for member in cooperative.members])
        learning_rate = get_learning_rate(policy, step)
        transition = MomentTransition(policy, learning_rate, sample_count, cooperative.batch_size)
        weights = self.weights + np.sum(update_sums, axis=0)
        self.second_moment[:] = advance_second_moment(self.second_moment, self.weights, weights, transition)
        self.weights[:] = weights
        return float(inputs.sample_losses.mean()), is_applied, np.concatenate(scores)

    def _submit_call(self, method: Callable[..., Result], *arguments: object) -> Future[Result]:
        return self._pool.submit(_call_trainer, method, *arguments)

    def _prepare_step(self, step: int) -> StepInputs:
        cooperative, validation = self._cooperative, self._cooperative.validation
        skill_futures = [
            self._submit_call(Trainer._evaluate_skill, *skill) for skill in enumerate(cooperative.skills)
        ]
        self._loss_history.append(validation.compute_sample_losses(self.weights))
        subsets = [
            choose_subset(cooperative.seed + index, step, self._loss_history[0], validation.batch.tasks, size)
            for index, size in enumerate(self._subset_sizes)
        ]
        for future in [self._submit_call(Trainer._compute_correction, *item) for item in enumerate(subsets)]:
            future.result()
        return StepInputs(step, self._loss_history[-1], [f.result() for f in skill_futures], subsets)

    def _evaluate_skill(self, index: int, name: str) -> float:
        loss, self._skill_gradients[index] = self._cooperative.skills[name].compute_gradient(self.weights)
        return loss

    def _compute_correction(self, index: int, subset: ScoringSubset) -> None:
        validation = self._cooperative.validation
        sample_weights = compute_correction_weights(subset, len(validation.batch))
        evaluator = LossEvaluator(validation.model, validation.batch, sample_weights, validation)
        _, self._correction_gradients[index] = evaluator.compute_gradient(self.weights)

    def _run_shard(
        self, member_indexes: list[int], inputs: StepInputs
    ) -> tuple[Vector, NDArray[np.bool_], Scores]:
        cooperative = self._cooperative
        scale = compute_scale(cooperative.policy, self.second_moment)
        baselines = {
            name: SkillBaseline(evaluator, self.weights, inputs.skill_losses[i], self._skill_gradients[i])
            for i, (name, evaluator) in enumerate(cooperative.skills.items())
        }
        score_update = self._create_scorer(inputs)
        update_sum = np.zeros_like(self.weights)
        is_applied = np.zeros(len(member_indexes), np.bool_)
        scores = np.zeros((len(member_indexes), len(inputs.subsets)), np.int64)
        for row, member_index in enumerate(member_indexes):
            member = cooperative.members[member_index]
            visit_seed = derive_visit_seed(cooperative.seed, inputs.step, member_index)
            update = self._compute_update(member, inputs.step, scale, visit_seed)
            if evaluate_rules(update, member.rules, baselines.__getitem__) == PASSED:
                is_applied[row], scores[row] = True, score_update(update)
                update_sum += update
        return update_sum, is_applied, scores

    def _compute_update(self, member: Member, step: int, scale: Vector, visit_seed: int) -> Vector:
        cooperative, policy = self._cooperative, self._cooperative.policy
        batch = member.dataset.read_batch(step * member.quota + np.arange(member.quota))
        gradient = run_visit(cooperative.model, self.weights, batch, visit_seed)
        learning_rate = get_learning_rate(policy, step)
        return build_update(gradient, scale, policy, learning_rate, member.quota, cooperative.batch_size)

    def _create_scorer(self, inputs: StepInputs) -> Callable[[Vector], list[int]]:
        """All subsets share one forward pass over their union."""
        validation = self._cooperative.validation
        sample_weights = np.zeros((len(inputs.subsets), len(validation.batch)))
        for row, subset in zip(sample_weights, inputs.subsets, strict=True):
            row[list(subset.indexes)] = subset.sample_weights
        indexes = np.flatnonzero(sample_weights.any(axis=0))
        evaluator = LossEvaluator(validation.model, validation.batch[indexes], parent=validation)
        baseline_losses, union_weights = sample_weights @ inputs.sample_losses, sample_weights[:, indexes]

        def score_update(update: Vector) -> list[int]:
            losses = union_weights @ evaluator.compute_sample_losses(self.weights + update)
            return [
                compute_score(baseline_losses[index], estimate_loss(losses[index], gradient, update))
                for index, gradient in enumerate(self._correction_gradients)
            ]

        return score_update


def _allocate_shared(*shape: int) -> Vector:
    return np.frombuffer(mmap.mmap(-1, 4 * math.prod(shape)), np.float32).reshape(shape)


def _set_trainer(trainer: Trainer) -> None:
    global _trainer
    _trainer = trainer


def _call_trainer(method: Callable[..., Result], *arguments: object) -> Result:
    return method(_trainer, *arguments)

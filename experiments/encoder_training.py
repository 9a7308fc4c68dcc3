"""Trains a pretrained encoder on CLINC150 without a cluster, to compare learning rates and sizes of the draw.

journal/small-cooperative-cost.md has the results.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
import typer

from experiments.peft_comparison import MINILM, load_data
from experiments.protected_designs import evaluate_weights
from experiments.protected_training import generate_visits
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps import noise_floor
from guildhall.accounting.steps.validation_draw import ValidationDraw
from guildhall.data.batch import Batch
from guildhall.data.examples import encode_examples
from guildhall.formats.weights import Vector
from guildhall.learning import importance
from guildhall.learning import update as optimizer
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.models.options import complete_options
from guildhall.system.runtime import configure_allocator

DEFAULT_POLICY = TrainingPolicy()
DRAW_SIZES = 256, 1024
DRAW_COUNT = 64
COMPARED_MEMBER_COUNT = 6
SMALL_QUOTA = 10


class ProtectedTraining:
    """All members are protected, and have equally many random rows."""

    def __init__(
        self,
        directory: Path,
        model_name: str,
        policy: TrainingPolicy,
        member_count: int,
        quota: int,
        seed: int,
    ) -> None:
        spec, splits = load_data(directory, model_name, seed)
        self.model = build_model(complete_options(spec))
        self.generator = np.random.default_rng(seed)
        self.rows, self.pool, self.test = (encode_examples(spec, splits[x]) for x in ("train", "val", "test"))
        order = self.generator.permutation(len(self.rows))
        self._visits = [
            generate_visits(self.rows[order[index::member_count]], quota, self.generator)
            for index in range(member_count)
        ]
        self._policy, self._quota, self._batch_size = policy, quota, member_count * quota
        self.version, self.weights = 0, self.model.initial_weights
        gradient = LossEvaluator(self.model, self.pool[::8]).compute_gradient(self.weights)[1]
        self._second_moment = optimizer.create_second_moment(gradient)

    def compute_update(self, batch: Batch) -> Vector:
        """Return the update before its noise."""
        update = run_visit(self.model, self.weights, batch)
        scale = optimizer.compute_scale(self._policy, self._second_moment)
        rate = optimizer.get_learning_rate(self._policy, self.version)
        floor_count = noise_floor.count_floor_samples(self.model.spec, len(batch))
        builder = optimizer.UpdateBuilder(scale, self._policy, rate, self._batch_size)
        builder.scale_gradient(update, len(batch), floor_sample_count=floor_count)
        return update

    def run_step(self) -> None:
        batch_size, rate = self._batch_size, optimizer.get_learning_rate(self._policy, self.version)
        terms = [noise_floor.compute_noise_terms(self.model.spec, self._quota, 0)] * len(self._visits)
        noise_weight = sum(term.weight for term in terms) + sum(noise_floor.compute_supplement_weights(terms))
        total = self.generator.standard_normal(len(self.weights), np.float32)
        total *= noise_floor.compute_deviation(rate, batch_size, noise_weight)
        total += sum(self.compute_update(next(visits)) for visits in self._visits)
        transition = optimizer.MomentTransition(
            self._policy, rate, batch_size, batch_size, noise_weight, noise_floor.compute_weight(batch_size)
        )
        parent, self.weights = self.weights, self.weights + total
        self._second_moment = optimizer.advance_second_moment(
            self._second_moment, parent, self.weights, transition
        )
        self.version += 1


def measure_draw_errors(training: ProtectedTraining, quota: int) -> Iterator[dict[str, object]]:
    """For each kind of member, yield the mean score and the error of one draw in a member's deviation."""
    rows, pool, generator = training.rows, training.pool, training.generator
    evaluator = LossEvaluator(training.model, pool)
    losses, levels = (
        evaluator.compute_sample_losses_float32(training.weights),
        importance.create_levels(len(pool)),
    )
    importance.update_levels(levels, np.arange(len(pool)), losses)
    for sample_count, has_one_task in (SMALL_QUOTA, False), (quota, False), (quota, True):
        scores = np.empty((COMPARED_MEMBER_COUNT, len(pool)))
        for task, member_scores in enumerate(scores):
            candidates = np.flatnonzero((rows.tasks == task) | (not has_one_task))
            update = training.compute_update(rows[generator.choice(candidates, sample_count, replace=False)])
            member_scores[:] = losses - evaluator.compute_sample_losses_float32(training.weights + update)
        report = {"quota": sample_count, "has_one_task": has_one_task, "mean_score": scores.mean()}
        differences = scores - scores.mean(0)
        for size in DRAW_SIZES:
            draws = [importance.draw_rows(pool, levels, ValidationDraw(x, size)) for x in range(DRAW_COUNT)]
            estimates = [differences[:, x.decode_rows()] @ x.decode_weights() / size for x in draws]
            report[f"error_{size}"] = np.sqrt(np.square(estimates - differences.mean(1)).mean())
        yield report


def train_encoder(
    directory: Path,
    model_name: str = MINILM,
    learning_rate: float = DEFAULT_POLICY.learning_rate,
    decay_start_step: int = DEFAULT_POLICY.decay_start_step,
    member_count: int = 9,
    quota: int = 114,
    step_count: int = 240,
    step_stride: int = 20,
    measures_draws: bool = False,
    seed: int = 0,
) -> None:
    """Print the test accuracy after each step_stride steps. directory is that of peft_comparison."""
    torch.set_num_threads(1)
    configure_allocator()
    policy = TrainingPolicy(learning_rate=learning_rate, decay_start_step=decay_start_step)
    training = ProtectedTraining(directory, model_name, policy, member_count, quota, seed)
    evaluator = LossEvaluator(training.model, training.test)
    while training.version < step_count:
        for _ in range(step_stride):
            training.run_step()
        reports = [evaluate_weights(evaluator, training.weights)]
        for report in *reports, *(measure_draw_errors(training, quota) if measures_draws else ()):
            print(json.dumps({"step": training.version, **report}), flush=True)


if __name__ == "__main__":
    typer.run(train_encoder)

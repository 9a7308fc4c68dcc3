"""Trains the cooperative of protected_capture.py without a cluster, under designs that the product lacks."""

import itertools
import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from experiments.cooperative import create_cooperative
from experiments.protected_capture import PEER_QUOTA, ROWS_PER_MEMBER
from guildhall.accounting.steps.best_version import BestVersion
from guildhall.accounting.steps.convergence import Convergence
from guildhall.accounting.steps.held_out_loss import summarize_losses
from guildhall.accounting.steps.validation_draw import is_held_out_loss_due
from guildhall.cluster.genesis import load_validation_samples
from guildhall.cluster.spec import ClusterSpec
from guildhall.data.batch import Batch
from guildhall.data.sources import open_dataset
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import (
    MomentTransition,
    UpdateBuilder,
    advance_second_moment,
    compute_scale,
    get_learning_rate,
)

DECOY_TOKEN_FRACTION = 0.5


class Design(Struct, frozen=True, forbid_unknown_fields=True):
    """The defaults are consenting nodes' behavior. journal/protected-contributions.md has the results."""

    # A parameter is frozen if its name contains one of these strings.
    frozen_names: tuple[str, ...] = ()
    # The standard deviation of Gaussian noise on the sum, relative to the step's learning rate. The second
    # moment includes the noise, so it diverges from 1 on.
    noise_level: float = 0.0
    # A parameter receives that noise if its name contains one of these strings.
    noisy_names: tuple[str, ...] = ("",)
    # Each sum includes the updates of this many validation samples with random tokens, half of them negated.
    decoy_count: int = 0
    # If positive, limits each update's norm to this multiple of the previous step's median, both divided by
    # the square root of the sample count.
    median_clip_factor: float = 0.0


def generate_visits(rows: Batch, quota: int, generator: np.random.Generator) -> Iterator[Batch]:
    indexes = itertools.chain.from_iterable(generator.permutation(len(rows)) for _ in itertools.count())
    while True:
        yield rows[np.fromiter(indexes, np.int64, quota)]


class DesignTraining:
    """Every design has the same visits for one spec. Updates are not rounded to fixed point."""

    def __init__(self, spec: ClusterSpec, design: Design, cache_directory: Path) -> None:
        cooperative = create_cooperative(spec)
        self._design, self._model, self._control = design, cooperative.model, cooperative.control
        self._pool, held_out_set = load_validation_samples(spec)
        self._evaluator = LossEvaluator(self._model, held_out_set or self._pool)
        self._generator, visit_generator = np.random.default_rng(spec.seed).spawn(2)
        self._visits = [
            generate_visits(
                open_dataset(member.nodes[0], spec.model, cache_directory).read_batch(
                    np.arange(ROWS_PER_MEMBER)
                ),
                (member.max_sample_count or ROWS_PER_MEMBER) * PEER_QUOTA // ROWS_PER_MEMBER,
                visit_generator,
            )
            for member in spec.members
        ]
        self._is_trainable = ~self._select_parameters(design.frozen_names)
        self._is_noisy = self._select_parameters(design.noisy_names) & self._is_trainable
        # The norm limit is proportional to the square root of the trainable parameter count.
        policy = self._control.policy
        self._policy = replace(policy, clip_factor=policy.clip_factor * math.sqrt(self._is_trainable.mean()))
        self._second_moment = cooperative.checkpoint.second_moment
        self._max_sample_norm = math.inf
        self._convergence: Convergence | None = None
        self.version = 0
        self.weights = self.best_weights = self._model.initial_weights
        self.best: BestVersion | None = None

    @property
    def has_converged(self) -> bool:
        return self._convergence is not None and self._convergence.has_converged

    def run_step(self) -> Vector:
        """Return the mean gradient that a member infers from the two model versions and the second moment."""
        policy, batch_size = self._policy, self._policy.target_batch_size
        learning_rate = get_learning_rate(policy, self.version)
        scale = compute_scale(policy, self._second_moment)
        builder = UpdateBuilder(scale * self._is_trainable, policy, learning_rate, batch_size)
        weights = self.weights
        self.weights = weights + self._sum_updates(builder) + self._draw_noise(builder, learning_rate)
        transition = MomentTransition(policy, learning_rate, batch_size, batch_size)
        self._second_moment = advance_second_moment(self._second_moment, weights, self.weights, transition)
        self.version += 1
        if is_held_out_loss_due(self._control, self.version - 1):
            self._measure_progress()
        return (weights - self.weights) / (scale * np.float32(learning_rate))

    def _select_parameters(self, substrings: tuple[str, ...]) -> np.ndarray:
        shapes = self._model.parameter_shapes
        if unknown_names := [each for each in substrings if not any(each in name for name in shapes)]:
            raise ValueError(f"{unknown_names=} match none of the parameters {list(shapes)}")
        is_selected = [any(each in name for each in substrings) for name in shapes]
        return np.repeat(is_selected, [math.prod(shape) for shape in shapes.values()])

    def _sum_updates(self, builder: UpdateBuilder) -> Vector:
        total, sample_norms = np.zeros_like(self.weights), []
        for batch in map(next, self._visits):
            update = run_visit(self._model, self.weights, batch)
            sample_norms.append(builder.scale_gradient(update, len(batch)).total / math.sqrt(len(batch)))
            if sample_norms[-1] > self._max_sample_norm:
                update *= np.float32(self._max_sample_norm / sample_norms[-1])
            total += update
        if self._design.median_clip_factor:
            self._max_sample_norm = self._design.median_clip_factor * float(np.median(sample_norms))
        return total

    def _draw_noise(self, builder: UpdateBuilder, learning_rate: float) -> Vector:
        design, generator = self._design, self._generator
        noise: Vector = generator.standard_normal(len(self.weights), np.float32) * self._is_noisy
        noise *= np.float32(design.noise_level * learning_rate)
        for sign in (1, -1) if design.decoy_count else ():
            batch = self._pool[generator.integers(len(self._pool), size=design.decoy_count // 2)]
            is_replaced = batch.create_mask() & (generator.random(batch.tokens.shape) < DECOY_TOKEN_FRACTION)
            tokens = generator.integers(self._model.spec.vocabulary_size, size=is_replaced.sum())
            batch.tokens[is_replaced] = tokens
            update = run_visit(self._model, self.weights, batch)
            builder.scale_gradient(update, len(batch))
            noise += sign * update
        return noise

    def _measure_progress(self) -> None:
        sample_losses = self._evaluator.compute_sample_losses_float32(self.weights)
        task_count = len(self._model.spec.tasks)
        losses = summarize_losses(sample_losses, self._evaluator.batch.tasks, task_count).task_losses
        if self.best is None or self._convergence is None:
            self.best = BestVersion(self.version, losses, losses)
            self._convergence = Convergence.create_initial(self.version, losses)
        else:
            self.best = self.best.add_measurement(self.version, losses)
            self._convergence = self._convergence.add_measurement(self.version, losses)
        if self.best.version == self.version:
            self.best_weights = self.weights

"""The trainer's scoring: the product's, repeated for several subset sizes and validation pools."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.validation_draw import ValidationDraw
from guildhall.data.batch import Batch, Indexes
from guildhall.data.hashing import derive_seed
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.importance import LEVEL_LAG, create_levels, draw_rows, update_levels
from guildhall.learning.sampling import Floats, choose_subset, list_strata
from guildhall.learning.step_scoring import (
    ScoringBaseline,
    UpdateScorer,
    create_scoring_baseline,
    evaluate_part,
)
from guildhall.learning.validation_pool import DrawEvaluation, combine_parts, select_samples, split_draw

DEFAULT_DRAW_SIZE = TrainingPolicy().validation_draw_size


@dataclass(frozen=True)
class ScoringInputs:
    """sample_losses are the weighted losses of the parent model on the first pool's draw."""

    sample_losses: Floats
    # For each score of an update: the drawn samples and their baseline.
    columns: list[tuple[Batch, ScoringBaseline]]
    evaluation: DrawEvaluation


class Scorer:
    """Scores an update once for each of subset_sizes, of which draw_size gives the direct score.

    One score for each of other_pools follows, with the first subset size. To save time, the further subset
    sizes score only members whose index is a multiple of member_stride, and give the others 0.
    """

    def __init__(
        self,
        validation: LossEvaluator,
        seed: int,
        subset_sizes: Sequence[int],
        draw_size: int = DEFAULT_DRAW_SIZE,
        other_pools: Sequence[Batch] = (),
        member_stride: int = 1,
    ) -> None:
        self._model = validation.model
        self._seed = seed
        self._draw_size = draw_size
        self._member_stride = member_stride
        self._strided_columns = range(1, len(subset_sizes))
        self._pools = [(validation.batch, subset_sizes), *((pool, subset_sizes[:1]) for pool in other_pools)]
        self.subset_sizes = [size for _, sizes in self._pools for size in sizes]
        self._levels = [create_levels(len(pool)) for pool, _ in self._pools]
        self._pending_losses: list[deque[tuple[Indexes, Floats]]] = [deque() for _ in self._pools]

    def prepare_step(self, step: int, weights: Vector) -> ScoringInputs:
        """Call once per step, in the trainer's own process."""
        inputs = [self._prepare_pool(index, step, weights) for index in range(len(self._pools))]
        return replace(inputs[0], columns=[column for each in inputs for column in each.columns])

    def bind_step(self, inputs: ScoringInputs, weights: Vector) -> Callable[[Vector, int], list[int]]:
        """Return the function that scores an update, given the index of its member."""
        scorers = [
            UpdateScorer(self._model, samples, weights, baseline) for samples, baseline in inputs.columns
        ]

        def score_update(update: Vector, member_index: int) -> list[int]:
            omitted_columns = self._strided_columns if member_index % self._member_stride else ()
            return [
                0 if column in omitted_columns else scorer.score_updates([update])[0].score
                for column, scorer in enumerate(scorers)
            ]

        return score_update

    def _prepare_pool(self, pool_index: int, step: int, weights: Vector) -> ScoringInputs:
        pool, subset_sizes = self._pools[pool_index]
        draw = ValidationDraw(derive_seed("draw", self._seed, pool_index, step), self._draw_size)
        levels = self._levels[pool_index]
        pending_losses = self._pending_losses[pool_index]
        if len(pending_losses) == LEVEL_LAG:
            update_levels(levels, *pending_losses.popleft())
        drawn_rows = draw_rows(pool, levels, draw) if len(pool) > draw.sample_count else None
        samples = select_samples(pool, drawn_rows or draw)
        draw_weights = drawn_rows.decode_weights() if drawn_rows else np.ones(len(samples))
        parts = [
            evaluate_part(self._model, samples[part], weights, draw_weights[part])
            for part in split_draw(len(samples))
        ]
        evaluation = combine_parts(parts)
        if drawn_rows:
            pending_losses.append((drawn_rows.decode_rows(), evaluation.losses))
        columns = []
        for index, size in enumerate(subset_sizes):
            subset = None
            if size < len(samples):
                subset = choose_subset(
                    draw.seed + index, step, evaluation.losses, list_strata(samples), size, draw_weights
                )
            columns.append(
                (
                    samples,
                    create_scoring_baseline(self._model, samples, weights, evaluation, subset, draw_weights),
                )
            )
        return ScoringInputs(draw_weights * evaluation.losses, columns, evaluation)

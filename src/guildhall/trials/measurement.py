"""What draft rules would have done with an update that was applied. A worker and a node run the same code."""

import functools
import math
from collections.abc import Mapping
from typing import NamedTuple, cast

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Status
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.accounting.profiles import (
    PROJECTION_SUFFIX,
    get_omitted_task_names,
    get_probe_name,
    get_probe_skill,
    list_projected_rules,
)
from guildhall.data.batch import decode_batch
from guildhall.formats.weights import Vector
from guildhall.learning.exclusion import omits_unnamed_rows
from guildhall.learning.filter import RuleContext, evaluate_rules
from guildhall.learning.projection import DirectionBuilder, Projection, split_probe
from guildhall.learning.skill_baseline import (
    ProbeEvaluator,
    ProbeResult,
    SkillBaseline,
    create_probe_evaluator,
    evaluate_probe,
)
from guildhall.learning.update import compute_scale
from guildhall.models.flat import FlatModel
from guildhall.wire.trial_messages import SKETCH_LENGTH, TrialMeasurement, TrialQuery

# Each holds the buffers of its passes.
MAX_CACHED_EVALUATORS = 4


class AppliedUpdate(NamedTuple):
    """values is the tensor that passed the rules in force, at the model with weights and second_moment."""

    values: Vector
    weights: Vector
    second_moment: Vector
    policy: TrainingPolicy
    # The update's samples, by task name.
    task_counts: Mapping[str, int]
    # By task index, the part of those samples that name no task.
    unnamed_fractions: Mapping[int, float] = {}


def measure_update(model: FlatModel, query: TrialQuery, update: AppliedUpdate) -> TrialMeasurement:
    """A worker has no samples, so those that the rules omit are counted, but remain in the update."""
    kept_counts = _count_kept_samples(model.spec, query, update)
    excluded_count = sum(update.task_counts.values()) - sum(kept_counts.values())
    if not kept_counts:
        return TrialMeasurement(None, excluded_count)

    @functools.cache
    def evaluate_named_probe(name: str) -> tuple[ProbeEvaluator, ProbeResult]:
        samples = query.probes[get_probe_skill(name)]
        evaluator = _get_evaluator(model, samples, name.endswith(PROJECTION_SUFFIX))
        return evaluator, evaluate_probe(evaluator, update.weights)

    def get_baseline(name: str) -> SkillBaseline:
        evaluator, result = evaluate_named_probe(name)
        return SkillBaseline(evaluator, update.weights, result)

    context, removed_sketch = RuleContext(get_baseline, kept_counts, query.skill_totals), b""
    if probes := [evaluate_named_probe(get_probe_name(rule)) for rule in list_projected_rules(query.rules)]:
        builder = DirectionBuilder(model, update.weights, compute_scale(update.policy, update.second_moment))
        directions = [
            builder.create_direction(result.gradient, evaluator.batch.has_own_labels)
            for evaluator, result in probes
        ]
        projection = Projection(directions)
        while True:
            values, removed = _project_update(projection, update.values)
            verdict = evaluate_rules(values, query.rules, context)
            if not projection.raise_margin(verdict, query.rules):
                break
        removed_sketch = sketch_vector(removed, query.sketch_seed).astype(np.float32).tobytes()
    else:
        verdict = evaluate_rules(update.values, query.rules, context)
    if verdict.status != Status.APPLIED:
        return TrialMeasurement(verdict.rule_index, excluded_count)
    return TrialMeasurement(None, excluded_count, verdict.skill_gains, removed_sketch)


def _count_kept_samples(spec: ModelSpec, query: TrialQuery, update: AppliedUpdate) -> dict[str, int]:
    omitted_names, counts = get_omitted_task_names(query.rules), {}
    fractions = update.unnamed_fractions if omits_unnamed_rows(spec, query.rules) else {}
    # Rounding at a random threshold keeps the sum over small visits unbiased.
    offset = np.random.default_rng(query.sketch_seed).random()
    for index, task in enumerate(spec.tasks):
        count = update.task_counts.get(task.name, 0)
        if task.name not in omitted_names and (
            count := count - int(count * fractions.get(index, 0) + offset)
        ):
            counts[task.name] = count
    return counts


def sketch_vector(vector: NDArray[np.floating], seed: int) -> NDArray[np.float64]:
    """Return a count sketch: the product of two with the same seed estimates that of their vectors."""
    signs = 2 * np.random.default_rng(seed).integers(2, size=len(vector), dtype=np.int8) - 1
    padded = np.pad(vector * signs, (0, -len(vector) % SKETCH_LENGTH))
    return np.asarray(padded.reshape(-1, SKETCH_LENGTH).sum(axis=0, dtype=np.float64))


def _project_update(projection: Projection, update: Vector) -> tuple[Vector, Vector]:
    """Return the projected update, and the combination of the probes' directions that it lacks.

    The latter leaves a protected node, so it must contain nothing else of the update. It therefore lacks
    the omitted elements, the effect of the norm limit, and the update's float32 rounding errors.
    """
    original = update.astype(np.float64)
    original[: projection.omitted_length] = 0
    projected = cast(Vector, original.copy())
    projection.remove_changes(projected, math.inf)
    projection.set_margins(projected)
    return projected.astype(np.float32), (original - projected).astype(np.float32)


@functools.lru_cache(MAX_CACHED_EVALUATORS)
def _get_evaluator(model: FlatModel, encoded_samples: bytes, is_projected: bool) -> ProbeEvaluator:
    probe = decode_batch(encoded_samples)
    return create_probe_evaluator(model, split_probe(probe).projection if is_projected else probe)

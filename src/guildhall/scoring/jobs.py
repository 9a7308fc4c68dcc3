"""The functions that scorers run. Each takes the model, followed by values or handles of shared memory."""

import functools
from collections.abc import Sequence
from typing import NamedTuple, cast

from guildhall.accounting.profiles import Rule
from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.steps.skill_totals import MemberTotals
from guildhall.accounting.steps.standings import LabelControls
from guildhall.accounting.steps.validation_draw import DrawnRows, ValidationDraw
from guildhall.backends.interface import SampleEvaluation
from guildhall.data.batch import Batch
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.formats.weights import Vector
from guildhall.learning.curvature import compute_curvature_direction
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.filter import RuleContext, SkillEvaluator, evaluate_rule
from guildhall.learning.importance import Levels, draw_rows
from guildhall.learning.label_products import (
    StepRates,
    choose_control_rows,
    run_control_visits,
)
from guildhall.learning.linear_heads import Features, Head, OwnLabelProbe, compute_features
from guildhall.learning.projection import HeldOutBaseline, split_probe
from guildhall.learning.sampling import Floats
from guildhall.learning.skill_baseline import (
    ProbeEvaluator,
    ProbeResult,
    SkillBaseline,
    create_probe_evaluator,
    evaluate_head,
    evaluate_probe,
)
from guildhall.learning.step_scoring import (
    ScoringBaseline,
    UpdateScore,
    UpdateScorer,
    create_scoring_baseline,
    evaluate_part,
)
from guildhall.learning.traversal import sketch_validation_samples
from guildhall.learning.validation_pool import DrawEvaluation, PartEvaluation
from guildhall.learning.verdict import Verdict
from guildhall.models.flat import FlatModel

MAX_CACHED_EVALUATORS = 64
# The jobs of consecutive steps interleave.
MAX_CACHED_SCORERS = 3


class SharedProbe(NamedTuple):
    """A skill's probe, with its evaluation at one model."""

    samples: Shared[Batch]
    result: Shared[ProbeResult]
    # Set if samples is the projection's part of it.
    whole_probe: Shared[Batch] | None = None


class SharedBaseline(NamedTuple):
    """A step's draw, with its evaluation at the parent model."""

    samples: Shared[Batch]
    baseline: Shared[ScoringBaseline]
    drawn_rows: DrawnRows | None
    evaluation: Shared[DrawEvaluation]


class _MeasuredCheck:
    def __init__(self, baseline: SkillBaseline) -> None:
        self.find_violation = baseline.find_measured_violation
        self.compute_gain = baseline.compute_gain


def evaluate_probe_rows(
    model: FlatModel, parent: Shared[ModelState], samples: Shared[Batch], rows: range
) -> ProbeResult:
    return evaluate_probe(_get_evaluator(model, samples, rows), parent.value.weights)


def compute_probe_features(
    model: FlatModel, parent: Shared[ModelState], samples: Shared[Batch], rows: range
) -> Features:
    fitted_samples = _get_own_label_probe(model, samples).fitted_samples
    return compute_features(model, parent.value.weights, fitted_samples[rows.start : rows.stop])


def solve_probe_head(model: FlatModel, samples: Shared[Batch], parts: Sequence[Shared[Features]]) -> Head:
    return _get_own_label_probe(model, samples).solve_head([part.value for part in parts])


def evaluate_head_rows(
    model: FlatModel, parent: Shared[ModelState], samples: Shared[Batch], head: Shared[Head], rows: range
) -> ProbeResult:
    probe = _get_own_label_probe(model, samples)
    return evaluate_head(probe, parent.value.weights, head.value, slice(rows.start, rows.stop))


def draw_pool_rows(
    model: FlatModel, pool: Shared[Batch], levels: Shared[Levels], draw: ValidationDraw
) -> DrawnRows:
    return draw_rows(pool.value, levels.value, draw)


def evaluate_draw_rows(
    model: FlatModel,
    parent: Shared[ModelState],
    samples: Shared[Batch],
    rows: slice,
    draw_weights: Shared[Floats] | None,
) -> PartEvaluation:
    part_weights = draw_weights.value[rows] if draw_weights else None
    return evaluate_part(model, _copy_samples(samples, rows), parent.value.weights, part_weights)


def evaluate_samples(
    model: FlatModel, state: Shared[ModelState], samples: Shared[Batch], rows: range
) -> SampleEvaluation:
    return _get_evaluator(model, samples, rows).evaluate_samples(state.value.weights)


def create_baseline(
    model: FlatModel,
    parent: Shared[ModelState],
    samples: Shared[Batch],
    evaluation: Shared[DrawEvaluation],
    subset: ScoringSubset | None,
    draw_weights: Shared[Floats] | None,
) -> ScoringBaseline:
    return create_scoring_baseline(
        model,
        _copy_samples(samples, slice(None)),
        parent.value.weights,
        evaluation.value,
        subset,
        draw_weights.value if draw_weights else None,
    )


def evaluate_curvature(
    model: FlatModel,
    parent: Shared[ModelState],
    samples: Shared[Batch],
    losses: Shared[Floats],
    draw_weights: Shared[Floats] | None,
    seed: int,
) -> Vector:
    return compute_curvature_direction(
        model,
        parent.value.weights,
        _copy_samples(samples, slice(None)),
        losses.value,
        draw_weights.value if draw_weights else None,
        seed,
    )


def score_updates(
    model: FlatModel, parent: Shared[ModelState], baseline: SharedBaseline, updates: Sequence[Shared[Vector]]
) -> list[UpdateScore]:
    return _get_update_scorer(model, parent, baseline).score_updates([update.value for update in updates])


def evaluate_skill_rule(
    model: FlatModel,
    parent: Shared[ModelState],
    probe: SharedProbe,
    update: Shared[Vector],
    rule: Rule,
    rule_index: int,
    skill_totals: MemberTotals,
    is_direction_checked: bool = False,
) -> Verdict:
    """is_direction_checked states that the directional change is within the rule's limit."""

    def get_baseline(_: str) -> SkillEvaluator:
        baseline = create_skill_baseline(model, parent, probe)
        return _MeasuredCheck(baseline) if is_direction_checked else baseline

    context = RuleContext(get_baseline, {}, skill_totals, lambda _: _get_held_out(model, parent, probe))
    return evaluate_rule(update.value, rule, rule_index, context)


def sketch_pool(model: FlatModel, state: Shared[ModelState], pool: Shared[Batch], step: int) -> bytes:
    return sketch_validation_samples(model, state.value.weights, pool.value, step)


def measure_label_controls(
    model: FlatModel,
    parent: Shared[ModelState],
    pool: Shared[Batch],
    shared: SharedBaseline,
    rates: StepRates,
    seed: int,
) -> LabelControls | None:
    samples, evaluation, state = (
        _copy_samples(shared.samples, slice(None)),
        shared.evaluation.value,
        parent.value,
    )
    draw_weights = shared.baseline.value.draw_weights
    batch = choose_control_rows(model, pool.value, samples, evaluation.losses, draw_weights, seed)
    pool.verify()
    return run_control_visits(
        model, state.weights, state.second_moment, rates, batch, evaluation.gradient, seed
    )


def create_skill_baseline(model: FlatModel, parent: Shared[ModelState], probe: SharedProbe) -> SkillBaseline:
    result = probe.result.value
    if result.head.size:
        return SkillBaseline(_get_own_label_probe(model, probe.samples), parent.value.weights, result)
    evaluator = _get_evaluator(model, probe.samples, range(len(result.sample_losses)))
    return SkillBaseline(evaluator, parent.value.weights, result)


@functools.lru_cache(MAX_CACHED_EVALUATORS)
def _get_evaluator(model: FlatModel, samples: Shared[Batch], rows: range) -> LossEvaluator:
    return LossEvaluator(model, _copy_samples(samples, slice(rows.start, rows.stop)))


@functools.lru_cache(MAX_CACHED_EVALUATORS)
def _get_own_label_probe(model: FlatModel, samples: Shared[Batch]) -> OwnLabelProbe:
    return OwnLabelProbe(model, _copy_samples(samples, slice(None)))


@functools.lru_cache(MAX_CACHED_EVALUATORS)
def _get_held_out_evaluator(model: FlatModel, whole_probe: Shared[Batch]) -> ProbeEvaluator:
    return create_probe_evaluator(model, split_probe(_copy_samples(whole_probe, slice(None))).held_out)


@functools.lru_cache(MAX_CACHED_EVALUATORS)
def _get_held_out(model: FlatModel, parent: Shared[ModelState], probe: SharedProbe) -> HeldOutBaseline:
    evaluator = _get_held_out_evaluator(model, cast(Shared[Batch], probe.whole_probe))
    return HeldOutBaseline(evaluator, parent.value.weights, probe.result.value.head)


@functools.lru_cache(MAX_CACHED_SCORERS)
def _get_update_scorer(model: FlatModel, parent: Shared[ModelState], shared: SharedBaseline) -> UpdateScorer:
    samples = _copy_samples(shared.samples, slice(None))
    return UpdateScorer(model, samples, parent.value.weights, shared.baseline.value)


def _copy_samples(samples: Shared[Batch], rows: slice) -> Batch:
    """Compiled code uses tokens as unchecked indexes, so they must not change after their validation."""
    copy = Batch(**{name: column.copy() for name, column in vars(samples.value[rows]).items()})
    samples.verify()
    return copy

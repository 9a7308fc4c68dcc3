import numpy as np
import pytest

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import (
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxSkillLoss,
    MaxTotalSkillGain,
    MaxUpdateNorm,
)
from guildhall.data.batch import encode_batch
from guildhall.data.own_labels import create_synthetic_probe
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_probe, create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.projection import DirectionBuilder, Projection, split_probe
from guildhall.learning.skill_baseline import create_probe_evaluator, evaluate_probe
from guildhall.learning.update import compute_scale
from guildhall.models.factory import build_model
from guildhall.trials.lost_score import StepGradient, compute_removed_score, estimate_encoder_fraction
from guildhall.trials.measurement import AppliedUpdate, measure_update
from guildhall.wire.trial_messages import TrialMeasurement, TrialQuery
from tests.support.models import create_small_spec

SPEC, POLICY = create_small_spec(), TrainingPolicy()
FIRST_TASK, SECOND_TASK = (task.name for task in SYNTHETIC_TASKS[:2])
PROBES = {"known": create_probe(SPEC, 0, 0, 32), "own": create_synthetic_probe(SPEC, 0, 0, 64)[0]}


@pytest.fixture(scope="module")
def model():
    return build_model(SPEC)


def compute_gradient(model, samples):
    return evaluate_probe(create_probe_evaluator(model, samples), model.initial_weights).gradient


def create_teaching_update(model, skill):
    return np.float32(-1e-3) * compute_gradient(model, PROBES[skill])


def measure_rules(model, values, *rules, skill_totals=None):
    query = TrialQuery(
        rules, {name: encode_batch(each) for name, each in PROBES.items()}, skill_totals or {}, 7
    )
    values.flags.writeable = False
    task_counts = {FIRST_TASK: 3, SECOND_TASK: 5}
    update = AppliedUpdate(values, model.initial_weights, np.ones_like(values), POLICY, task_counts)
    measurement = measure_update(model, query, update)
    assert measurement.is_valid(query, row_count=8)
    return measurement


@pytest.mark.parametrize("skill", PROBES)
def test_measurement_names_the_first_rule_that_would_veto(model, skill):
    update = create_teaching_update(model, skill)
    passing_rules = MaxSkillLoss(skill), MaxUpdateNorm(1), MaxSkillGain(skill, 1.0)
    assert measure_rules(model, update, *passing_rules) == TrialMeasurement(None, 0)
    for rule in MaxSkillGain(skill), MaxTotalSkillGain(skill), MaxUpdateNorm(0), DenyAll():
        assert measure_rules(model, update, *passing_rules, rule, DenyAll()) == TrialMeasurement(3, 0)
    assert measure_rules(model, -update, MaxSkillLoss(skill)) == TrialMeasurement(0, 0)


def test_total_continues_from_the_query(model):
    update, rule = create_teaching_update(model, "known"), MaxTotalSkillGain("known")
    compute_loss = LossEvaluator(model, PROBES["known"]).compute_loss_float64
    weights = model.initial_weights.astype(np.float64)
    expected_gain = SCORE_UNITS_PER_LOSS * (compute_loss(weights) - compute_loss(weights + update))

    [gain] = measure_rules(model, update, rule, skill_totals={"known": -2 * round(expected_gain)}).skill_gains

    assert gain == pytest.approx(expected_gain, abs=2)


def test_excluded_samples_are_counted_and_not_vetoed(model):
    update = create_teaching_update(model, "known")
    assert measure_rules(model, update, ExcludeTask(FIRST_TASK)) == TrialMeasurement(None, 3)
    rules = ExcludeTask(FIRST_TASK), ExcludeTask(SECOND_TASK), MaxUpdateNorm(0)
    assert measure_rules(model, update, *rules) == TrialMeasurement(None, 8)


@pytest.mark.parametrize("skill", PROBES)
def test_projected_rule_passes_an_update_that_the_plain_rule_vetoes(model, skill):
    update = create_teaching_update(model, skill) - np.float32(1e-3) * compute_gradient(
        model, create_probe(SPEC, 0, 1, 32)
    )
    assert measure_rules(model, update, MaxSkillGain(skill)).rule_index == 0
    assert measure_rules(model, update, MaxSkillGain(skill, is_projected=True)).rule_index is None


def test_removed_score_is_that_of_the_real_projection(model):
    update = np.float32(-1e-3) * compute_gradient(model, create_validation_set(SPEC, 1, 16))
    update += create_teaching_update(model, "known")
    gradient, scale = (
        compute_gradient(model, create_probe(SPEC, 2, 0, 64)),
        compute_scale(POLICY, np.ones_like(update)),
    )
    probe_gradient = compute_gradient(model, split_probe(PROBES["known"]).projection)
    direction = DirectionBuilder(model, model.initial_weights, scale).create_direction(probe_gradient, False)
    projection = Projection([direction])
    projection.remove_changes(projected := update.copy(), float(np.linalg.norm(update)))
    projection.set_margins(projected)

    sketch = measure_rules(model, update, MaxSkillGain("known", is_projected=True)).removed_sketch

    expected = -SCORE_UNITS_PER_LOSS * float(gradient @ (update - projected))
    assert abs(expected) > 1000
    assert compute_removed_score(StepGradient(gradient, gradient, scale), sketch, 7) == pytest.approx(
        expected, rel=0.05
    )


@pytest.mark.parametrize("skills", [("known",), ("known", "own")])
def test_sketches_of_any_updates_span_only_one_dimension_per_projected_rule(model, skills):
    rules = [MaxSkillGain(skill, 1e3, is_projected=True) for skill in skills]
    updates = np.random.default_rng(0).normal(0, 1e-3, (5, model.parameter_count)).astype(np.float32)
    sketches = [
        np.frombuffer(measure_rules(model, each, *rules).removed_sketch, np.float32) for each in updates
    ]
    singular_values = np.linalg.svd(np.array(sketches, np.float64), compute_uv=False)
    assert singular_values[len(skills)] < 1e-6 * singular_values[0]


def test_encoder_fraction_ignores_the_noise_of_the_draw():
    generator = np.random.default_rng(0)
    signal = np.repeat([1.0, 1.0, 1.0, 2.0], 20_000)
    halves = signal + generator.normal(size=(2, len(signal))) * np.repeat([3.0, 3.0, 0.0, 0.0], 20_000)
    step = StepGradient(halves.mean(axis=0), halves[0] - halves[1], np.repeat([1.0, 1.0, 2.0, 1.0], 20_000))
    assert estimate_encoder_fraction(step, 40_000) == pytest.approx(2 / 8, abs=0.03)

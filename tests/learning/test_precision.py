"""Verdicts and scores of models in which one float32 rounding error has a large effect."""

import numpy as np
import pytest
import torch
from torch import nn

from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import SCORE_TOLERANCE, LossEvaluator
from guildhall.learning.skill_baseline import SkillBaseline, evaluate_probe, merge_probe_results
from guildhall.models.smoothness import Smoothness, get_smoothness
from tests.support.architectures import MODELS, create_model
from tests.support.centralized import CentralizedModel
from tests.support.models import TEXT_SPEC, WIDTH, PoolingEncoder

PROBE = create_validation_set(TEXT_SPEC, 1, 48)


class NearTieEncoder(PoolingEncoder):
    """The difference that combine receives is 0 in float32, and 1e-8 in float64."""

    def __init__(self, vocabulary_size, combine):
        super().__init__(vocabulary_size)
        self.offset = nn.Parameter(torch.full((WIDTH,), 1e-8))
        self.combine = combine

    def forward(self, tokens, mask):
        return self.combine(super().forward(tokens, mask), self.offset + 1 - 1)


CASES = {
    "relu": (lambda x, difference: x + difference.relu(), Smoothness.CONTINUOUS),
    "max": (lambda x, difference: torch.stack([x, x + difference], 2).amax(2), Smoothness.CONTINUOUS),
    "step": (lambda x, difference: x + difference + (difference > 0), Smoothness.DISCONTINUOUS),
    "routing": (
        lambda x, difference: difference + x + torch.stack([x, x + difference], 2).max(2).indices,
        Smoothness.DISCONTINUOUS,
    ),
    "cancellation": (lambda x, difference: x + difference + 1e4 - 1e4, Smoothness.SMOOTH),
}


@pytest.fixture(params=CASES, scope="module")
def model(request):
    combine, smoothness = CASES[request.param]
    model = create_model(lambda vocabulary_size: NearTieEncoder(vocabulary_size, combine))
    assert get_smoothness(model) == smoothness
    return model


def create_updates(model):
    """Every second update leaves the offset unchanged, so that the tie remains."""
    updates = np.random.default_rng(0).normal(0, 1e-3, (8, model.parameter_count)).astype(np.float32)
    updates[::2, model.initial_weights == np.float32(1e-8)] = 0
    return updates


@pytest.mark.parametrize("sample_count", [3, len(PROBE)])
def test_changes_are_on_the_float64_side_of_every_limit(model, sample_count):
    probe = PROBE[:sample_count]
    weights = model.initial_weights
    reference = CentralizedModel(model)
    evaluator = LossEvaluator(model, probe)
    baseline = SkillBaseline(evaluator, weights, evaluate_probe(evaluator, weights))
    parent_loss = reference.compute_loss(weights, probe)
    gradient = reference.sum_gradients(weights, probe) / sample_count
    for update in create_updates(model):
        measured_gain = parent_loss - reference.compute_loss(np.float64(weights) + update, probe)
        for find_violation, gain in [
            (baseline.find_directional_violation, -gradient @ update),
            (baseline.find_measured_violation, measured_gain),
        ]:
            for offset in np.logspace(-13, -3, 11):
                assert find_violation(update, 1, gain + offset) is None
                assert find_violation(update, 1, gain - offset) is not None


def test_scores_are_within_tolerance(model):
    weights = model.initial_weights
    reference = CentralizedModel(model)
    evaluator = LossEvaluator(model, PROBE)
    gradient_error = evaluator.compute_gradient(weights)[1] - reference.sum_gradients(weights, PROBE) / len(
        PROBE
    )
    for update in create_updates(model):
        score = evaluator.compute_loss(weights) - evaluator.compute_loss(weights + update)
        expected = reference.compute_loss(weights, PROBE) - reference.compute_loss(weights + update, PROBE)
        assert score == pytest.approx(expected, abs=SCORE_TOLERANCE)
        assert abs(gradient_error @ update) < SCORE_TOLERANCE


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        *((name, Smoothness.SMOOTH) for name in ("three_blocks", "recurrent", "pretrained")),
        *(
            (name, Smoothness.CONTINUOUS)
            for name in ("transformer_encoder", "convolutional", "in_place_trunk")
        ),
    ],
)
def test_ordinary_models_keep_their_float32_passes(name, expected):
    assert get_smoothness(MODELS[name]()) == expected


def test_results_of_a_probes_slices_merge_to_that_of_the_probe():
    model = create_model(PoolingEncoder)
    *parts, expected = (
        evaluate_probe(LossEvaluator(model, batch), model.initial_weights)
        for batch in (PROBE[:16], PROBE[16:], PROBE)
    )
    merged = merge_probe_results(parts)
    assert merged.sample_losses == pytest.approx(expected.sample_losses, abs=1e-14)
    assert merged.logit_error == pytest.approx(expected.logit_error, abs=1e-14)
    max_difference = merged.gradient_error + expected.gradient_error
    assert np.linalg.norm(merged.gradient - expected.gradient) <= max_difference < 1e-6 * merged.gradient_norm

"""The replay accepts each outcome of a near-tie in a maximum, and no other deviation."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Status
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.config import SyntheticSource
from guildhall.data.synthetic import SYNTHETIC_TASKS, SyntheticDataset, create_validation_set
from guildhall.formats.entries import create_entries
from guildhall.learning.planner import derive_visit_seed, get_sample_indexes
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale
from guildhall.models.factory import build_model
from guildhall.models.split import SplitModel
from guildhall.testing.checks.near_ties import NearTieMode
from guildhall.testing.checks.recomputation import compute_residual, replay_entries
from guildhall.testing.checks.reference_entries import LossBaseline, RecordedEntry, StepInputs, compute_update
from tests.support.architectures import CONVOLUTIONAL_MODEL_PATH
from tests.support.centralized import compute_relative_error

SPEC = ModelSpec(factory=f"{__name__}:create_model", tasks=SYNTHETIC_TASKS)
SOURCE = SyntheticSource(seed=1, sample_count=100)
LABEL_COUNT = sum(len(task.labels) for task in SYNTHETIC_TASKS)


class MaximumEncoder(nn.Module):
    """Its two parameters are the first elements of the flat vector."""

    def __init__(self):
        super().__init__()
        self.values = nn.Parameter(torch.tensor([1.0, 0.5]))

    def forward(self, tokens, mask):
        return self.values.expand(len(tokens), 1, 2).amax(2)


def create_model(spec):
    return SplitModel(MaximumEncoder(), nn.Linear(1, LABEL_COUNT))


def create_inputs(spec, weights):
    baseline = LossBaseline(spec, weights, create_validation_set(spec, 0, 8))
    return StepInputs(
        # Without a trunk, every label product is 0.
        manifest=SimpleNamespace(model=spec, seed=1, parameter_shapes={"encoder.all": weights.shape}),
        policy=TrainingPolicy(),
        record=SimpleNamespace(epoch=1, step=0, learning_rate=1e-3, batch_size=1, validation_draw=None),
        weights=weights,
        second_moment=np.ones_like(weights),
        validation=baseline,
        scoring_subset=None,
        half_difference=baseline,
        probes={},
        supplementary_noise=np.zeros_like(weights),
    )


def create_entry():
    (row,) = create_entries(1)
    row["status"], row["sample_count"] = Status.APPLIED, 1
    return RecordedEntry("entry", row, (), SOURCE, (), {})


def is_update_accepted(inputs, update):
    entry = create_entry()
    next_weights = inputs.weights + update
    entry.row["score"] = round(inputs.validation.measure_gain(update) * SCORE_UNITS_PER_LOSS)
    entry.row["update_norm"] = np.linalg.norm(update)
    (result,) = replay_entries(inputs, [entry], next_weights)
    residual, tolerance = compute_residual(inputs, [result], next_weights)
    return np.linalg.norm(residual) <= tolerance and not result.violations


@pytest.mark.parametrize(
    ("gap", "moved_share", "update_factor", "is_valid"),
    [
        (1e-7, 0, 1, True),
        (1e-7, 1, 1, True),
        (1e-8, 0.5, 1, True),
        (1e-7, 0.25, 1, False),
        (1e-7, 1, 1.001, False),
        (1e-5, 1, 1, False),
    ],
)
def test_gradient_may_move_only_between_near_tied_positions(gap, moved_share, update_factor, is_valid):
    """The first value of the encoder exceeds the second by gap."""
    weights = np.concatenate([[1, 1 - gap], np.random.default_rng(0).normal(size=2 * LABEL_COUNT)])
    inputs = create_inputs(SPEC, weights)
    update = update_factor * compute_update(inputs, create_entry())
    update[:2] = update[0] * np.array([1 - moved_share, moved_share])

    assert is_update_accepted(inputs, update) == is_valid


def create_near_tie(model, batch, channel):
    """Return float32 weights at which the two largest features of channel are equal up to rounding."""
    weights = model.initial_weights.copy()
    parameters = dict(
        zip(model.parameter_shapes, model.split_weights(torch.from_numpy(weights)), strict=True)
    )
    kernel = parameters["encoder.convolution.weight"][channel]
    embeddings = model.module.encoder.embedding(torch.tensor(batch.tokens[0])).double()
    windows = functional.pad(embeddings.T, (1, 1)).unfold(1, 3, 1).transpose(0, 1)
    features, positions = (windows * kernel).sum((1, 2)).topk(2)
    direction = windows[positions[0]] - windows[positions[1]]
    kernel -= (features[0] - features[1]) * direction / direction.square().sum()
    return weights


def test_visits_of_the_convolutional_model_are_accepted_at_near_ties(monkeypatch):
    monkeypatch.syspath_prepend(CONVOLUTIONAL_MODEL_PATH.parent)
    spec = ModelSpec(factory="convolutional_model:create_model", tasks=SYNTHETIC_TASKS)
    model = build_model(spec)
    batch = SyntheticDataset(SOURCE, spec).read_batch(get_sample_indexes(1, 0, SOURCE.sample_count, 0, 1))
    deviation_count = 0
    for channel in range(16):
        weights = create_near_tie(model, batch, channel)
        inputs = create_inputs(spec, np.float64(weights))
        gradient = run_visit(model, weights, batch, derive_visit_seed(1, 0, 0))
        scale = compute_scale(inputs.policy, np.ones_like(weights))
        update = np.float64(build_update(gradient, scale, inputs.policy, 1e-3, 1, 1))

        assert is_update_accepted(inputs, update), f"{channel=}"
        assert not is_update_accepted(inputs, 1.01 * update), f"{channel=}"
        deviation_count += compute_relative_error(update, compute_update(inputs, create_entry())) > 0.01

    # Otherwise float32 always selected the same position as float64, and no near-tie had to be resolved.
    assert deviation_count


@pytest.mark.parametrize(
    "compute_maximum",
    [
        lambda values: values.amax(2),
        lambda values: torch.max(values, dim=2).values,
        nn.MaxPool1d(3),
        lambda values: functional.adaptive_max_pool1d(values, 1),
    ],
)
def test_each_form_of_pooling_has_its_near_tie_reversed(compute_maximum):
    rows = [[0.0, 0.0, 0.0], [1.0, 0.5, 1 - 1e-7], [1.0, 0.999, 0.0]]
    values = torch.tensor([rows], dtype=torch.float64, requires_grad=True)
    with NearTieMode() as mode:
        compute_maximum(values)
    (near_tie,) = mode.near_ties

    with NearTieMode(near_tie):
        compute_maximum(values).sum().backward()

    assert values.grad[0, 1:].tolist() == [[0, 0, 1], [1, 0, 0]]

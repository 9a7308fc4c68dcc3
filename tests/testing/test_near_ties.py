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
from guildhall.data.synthetic import SYNTHETIC_TASKS, create_validation_set
from guildhall.formats.entries import create_entries
from guildhall.models.split import SplitModel
from guildhall.testing.checks.near_ties import NearTieMode
from guildhall.testing.checks.recomputation import compute_residual, replay_entries
from guildhall.testing.checks.reference_entries import LossBaseline, RecordedEntry, StepInputs, compute_update

SPEC = ModelSpec(factory=f"{__name__}:create_model", tasks=SYNTHETIC_TASKS)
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


def create_inputs(gap):
    """The first value of the encoder exceeds the second by gap."""
    weights = np.concatenate([[1, 1 - gap], np.random.default_rng(0).normal(size=2 * LABEL_COUNT)])
    baseline = LossBaseline(SPEC, weights, create_validation_set(SPEC, 0, 8))
    return StepInputs(
        manifest=SimpleNamespace(model=SPEC, seed=1),
        policy=TrainingPolicy(),
        record=SimpleNamespace(step=0, learning_rate=1e-3, batch_size=1, validation_draw=None),
        weights=weights,
        second_moment=np.ones_like(weights),
        validation=baseline,
        scoring_subset=None,
        half_difference=baseline,
        probes={},
    )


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
    inputs = create_inputs(gap)
    (row,) = create_entries(1)
    row["status"], row["sample_count"] = Status.APPLIED, 1
    entry = RecordedEntry("entry", row, (), SyntheticSource(seed=1, sample_count=100), (), {})
    update = update_factor * compute_update(inputs, entry)
    update[:2] = update[0] * np.array([1 - moved_share, moved_share])
    next_weights = inputs.weights + update
    row["score"] = round(inputs.validation.measure_gain(update) * SCORE_UNITS_PER_LOSS)

    (result,) = replay_entries(inputs, [entry], next_weights)

    residual, tolerance = compute_residual(inputs, [result], next_weights)
    assert (np.linalg.norm(residual) <= tolerance and not result.violations) == is_valid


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

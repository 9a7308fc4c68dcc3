import numpy as np
import pytest
import torch

from experiments.vectorized_model import VectorizedModel, pack_samples
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import compute_relative_error
from tests.support.models import STANDIN_SPEC

pytestmark = pytest.mark.filterwarnings("ignore:There is a performance drop")


def test_member_gradients_equal_those_of_traversal():
    model, quotas = build_model(STANDIN_SPEC), [5, 2, 4]
    batches = [create_validation_set(STANDIN_SPEC, seed, max(quotas)) for seed in range(len(quotas))]
    gradients = VectorizedModel(model).compute_member_gradients(
        torch.tensor(model.initial_weights),
        torch.stack(list(map(pack_samples, batches))),
        torch.tensor(quotas),
    )
    for gradient, batch, quota in zip(gradients.numpy(), batches, quotas, strict=True):
        assert compute_relative_error(gradient, run_visit(model, model.initial_weights, batch[:quota])) < 1e-5


def test_member_losses_equal_those_of_the_evaluator():
    model, batch = build_model(STANDIN_SPEC), create_validation_set(STANDIN_SPEC, 0, 8)
    member_weights = np.stack([model.initial_weights, 2 * model.initial_weights])
    losses = VectorizedModel(model).compute_member_losses(torch.tensor(member_weights), pack_samples(batch))
    expected = [LossEvaluator(model, batch).compute_loss(weights) for weights in member_weights]
    assert losses.mean(1).tolist() == pytest.approx(expected)

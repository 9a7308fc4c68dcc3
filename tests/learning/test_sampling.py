import msgspec
import numpy as np
import pytest

from guildhall.accounting.records import ScoringSubset
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.sampling import choose_subset
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel
from tests.support.models import STANDIN_SPEC

SAMPLE_COUNT = 40
LOSSES = np.geomspace(1e-6, 5, SAMPLE_COUNT)
TASKS = np.arange(SAMPLE_COUNT, dtype=np.int32) % 4


class SampledUpdate:
    """One update with its per-sample losses and gradients in float64."""

    def __init__(self):
        model, batch = build_model(STANDIN_SPEC), create_validation_set(STANDIN_SPEC, 0, SAMPLE_COUNT)
        reference, weights = CentralizedModel(model), model.initial_weights
        samples = [batch[index : index + 1] for index in range(SAMPLE_COUNT)]
        self.update = -0.01 * run_visit(model, weights, create_validation_set(STANDIN_SPEC, 1, 8))
        self.losses = np.array([reference.compute_loss(weights, sample) for sample in samples])
        self.updated_losses = np.array([reference.compute_loss(weights + self.update, s) for s in samples])
        self.gradients = np.array([reference.sum_gradients(weights, sample) for sample in samples])
        self.direct_score = (self.losses - self.updated_losses).mean()

    def estimate_score(self, step, subset_size):
        subset = choose_subset(0, step, self.losses, TASKS, subset_size)
        factors = expand_subset(subset)
        gradient = (1 / SAMPLE_COUNT - factors) @ self.gradients
        return factors @ self.losses - factors @ self.updated_losses - gradient @ self.update


@pytest.fixture(scope="module")
def sampled_update():
    return SampledUpdate()


def expand_subset(subset):
    factors = np.zeros(SAMPLE_COUNT)
    factors[list(subset.indexes)] = subset.sample_weights
    return factors


@pytest.mark.parametrize("subset_size", [SAMPLE_COUNT, SAMPLE_COUNT + 1])
def test_score_on_the_whole_set_equals_the_direct_score(sampled_update, subset_size):
    assert sampled_update.estimate_score(0, subset_size) == pytest.approx(
        sampled_update.direct_score, abs=1e-12
    )


def test_score_is_unbiased_where_the_first_order_term_is_biased(sampled_update):
    scores = np.array([sampled_update.estimate_score(step, 8) for step in range(200)])
    tolerance = 4 * scores.std() / np.sqrt(len(scores))
    first_order_score = -sampled_update.gradients.mean(axis=0) @ sampled_update.update
    assert abs(scores.mean() - sampled_update.direct_score) < tolerance
    assert abs(first_order_score - sampled_update.direct_score) > 2 * tolerance


@pytest.mark.parametrize("subset_size", [1, 8, SAMPLE_COUNT - 1])
def test_every_sample_has_the_same_expected_weight(subset_size):
    factors = np.array(
        [expand_subset(choose_subset(0, step, LOSSES, TASKS, subset_size)) for step in range(8000)]
    )
    tolerance = 5 * factors.std(axis=0) / np.sqrt(len(factors)) + 1e-12
    assert (np.abs(factors.mean(axis=0) - 1 / SAMPLE_COUNT) <= tolerance).all()
    assert (np.count_nonzero(factors, axis=1) == subset_size).all()


def test_uncertain_samples_are_preferred_to_confident_ones():
    losses = np.where(np.arange(SAMPLE_COUNT) < 3, 0.7, 1e-6)
    assert choose_subset(0, 0, losses, TASKS, 8).indexes[:3] == (0, 1, 2)


def test_tasks_with_equal_losses_get_equal_sample_counts():
    subset = choose_subset(0, 0, np.ones(SAMPLE_COUNT), TASKS, 8)
    assert np.bincount(TASKS[list(subset.indexes)]).tolist() == [2, 2, 2, 2]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("loss", [0, 1e30, np.inf, np.nan])
def test_extreme_losses_give_a_valid_subset(loss):
    subset = choose_subset(0, 0, np.full(SAMPLE_COUNT, loss), TASKS, 8)
    assert subset.sample_weights == pytest.approx([1 / 8] * 8)


def test_subset_is_reproducible_and_can_be_recorded():
    encoded = msgspec.msgpack.encode(choose_subset(0, 5, LOSSES, TASKS, 8))
    subset = msgspec.msgpack.decode(encoded, type=ScoringSubset)
    assert subset == choose_subset(0, 5, LOSSES, TASKS, 8) != choose_subset(0, 6, LOSSES, TASKS, 8)

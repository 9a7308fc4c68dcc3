"""Members who are paid more or less than their contribution. See docs/pay.md."""

import numpy as np
import pytest

from experiments.step_recovery import Training
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.curvature import (
    CURVATURE_DIRECTION_COUNT,
    compute_curvature_direction,
    score_products,
    stack_directions,
)
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.scoring import compute_score
from guildhall.learning.step_scoring import evaluate_part
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale
from guildhall.learning.validation_pool import combine_parts, split_draw
from guildhall.models.factory import build_model
from guildhall.protection.key_streams import SEED_BYTES
from guildhall.protection.projections import RandomRows, estimate_norm
from tests.accounting import test_dataset_priority as priority
from tests.accounting.test_continuity import MAX_PERCENT_PER_STEP
from tests.accounting.test_discounts import History
from tests.learning import test_passes as passes
from tests.learning.test_inspection import read_rows
from tests.learning.test_label_evidence import (
    RANDOM_LEVEL,
    RANDOM_SCORE,
    collect_evidence,
    collect_head_evidence,
    compute_fractions,
)
from tests.support.models import create_small_spec
from tests.support.random_steps import create_step, get_percentages, settle_months

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pay limits miss this case")

# 61 exact rows that are reported as 610 get a larger discount than this from step 20 on.
REPEAT_DISCOUNT = 700


def read_repeated_rows(rows):
    return read_rows(rows % 61)


def create_noisy_reader(read_clean_rows):
    """The noise has the size of the differences between rows with one label."""
    generator = np.random.default_rng(0)

    def read_noisy_rows(rows):
        activations, labels = read_clean_rows(rows)
        return activations + generator.standard_normal(activations.shape, np.float32), labels

    return read_noisy_rows


def test_perturbed_repeats_are_discounted():
    discounts = passes.compute_small_discounts(1, [610] * 80, create_noisy_reader(read_repeated_rows))
    assert discounts[20:].mean() > REPEAT_DISCOUNT


def test_hidden_copy_of_a_large_dataset_is_discounted():
    discounts = passes.compute_sharing_discounts(dict.fromkeys(passes.MEMBER_IDS[:2], passes.LARGE_SIZE))
    assert discounts[20:, 1].mean() > REPEAT_DISCOUNT


def test_activations_that_are_forged_from_one_row_per_label_are_discounted():
    _, first_rows = np.unique(read_rows(np.arange(100))[1], return_index=True)
    forge_rows = create_noisy_reader(lambda rows: read_rows(first_rows[rows % len(first_rows)]))
    assert (
        passes.compute_small_discounts(1, [passes.LARGE_SIZE] * 80, forge_rows)[20:].mean() > REPEAT_DISCOUNT
    )


def test_protected_update_of_150_percent_of_the_norm_limit_is_refused():
    update = np.random.default_rng(0).integers(-1000, 1000, 4096, np.int16)
    max_norm = np.linalg.norm(update) / 1.5
    products = RandomRows(bytes(SEED_BYTES), len(update)).multiply_share(update)
    assert estimate_norm(products, len(update), max_norm) is None


def test_nine_of_ten_protected_scores_are_within_a_tenth_of_the_direct_score():
    model, policy = build_model(create_small_spec()), TrainingPolicy()
    samples = create_validation_set(model.spec, 0, 1152)
    draw = samples[:256]
    training = Training(model, policy, draw)
    for _ in range(30):
        training.run_step(samples[256:512], 32)
    weights, scale = training.weights, compute_scale(policy, training.second_moment)
    evaluation = combine_parts([evaluate_part(model, draw[rows], weights) for rows in split_draw(len(draw))])
    evaluator, errors = LossEvaluator(model, draw), []
    for start in range(512, len(samples), 32):
        gradient = run_visit(model, weights, samples[start : start + 32])
        update = build_update(gradient, scale, policy, policy.learning_rate, 32, 256)
        directions = [
            compute_curvature_direction(model, weights, draw, evaluation.losses, None, start + index)
            for index in range(CURVATURE_DIRECTION_COUNT)
        ]
        score = score_products(stack_directions(evaluation, directions) @ np.float64(update)).score
        direct_score = compute_score(
            evaluator.compute_loss(weights), evaluator.compute_loss(weights + update)
        )
        errors.append(abs(score / direct_score - 1))
    assert np.quantile(errors, 0.9) <= 0.1


def test_updates_of_a_protected_newcomer_are_not_shrunk_for_its_new_rows():
    history = History(is_protected=1)
    history.add_steps(20, update_norm=0.2)
    assert history.plan_discounts()[0] == 0


def test_unseen_labels_that_score_a_little_above_random_ones_are_not_wrong():
    entries = collect_evidence(label_product=[RANDOM_LEVEL], score=RANDOM_SCORE + 100)
    assert compute_fractions(entries) < 0.4


def test_random_labels_of_a_task_that_the_model_has_not_learned_are_found():
    entries, _ = collect_head_evidence([4000, 0], [0, 0], member_tasks=[0, 1], are_wrong=[0, 1])
    assert compute_fractions(entries)[1] > 0.5


def test_older_node_that_claims_anothers_rows_gains_no_priority_in_the_test_for_repeats():
    changes = [
        priority.create_report(priority.ORIGINAL_ID, "order:set", source="older files"),
        *priority.SOURCE_REPORTS,
        *priority.CLAIMS["after the owner's update"],
    ]
    control = priority.apply_after_copy(changes, format_version=6)
    owner, claimant = (
        priority.get_row_priority(control, key) for key in (priority.THIRD_ID, priority.ORIGINAL_ID)
    )
    assert owner < claimant


def test_one_of_two_members_gains_at_most_15_percent_by_training_alone():
    shared, alone = [create_step([1000] * 2)] * 300, [create_step([1000] * 2, absent=[1])] * 600
    assert 2 * get_percentages(settle_months(shared + alone), 1)[0] <= 115


def test_one_step_moves_little_if_nine_of_ten_members_have_left_at_once():
    shared, after_departure = (
        [create_step([1000] * 10)] * 100,
        [create_step([1000] * 10, departed=range(1, 10))],
    )
    first, second = (get_percentages(settle_months(shared, after_departure * n), 1)[0] for n in (99, 100))
    assert abs(second - first) <= MAX_PERCENT_PER_STEP

import msgspec
import numpy as np
import pytest

from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.records import SupplementaryNoise
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import Checkpoint
from guildhall.learning.update import (
    advance_checkpoint,
    build_update,
    compute_scale,
    create_second_moment,
    get_learning_rate,
)
from tests.support.centralized import CentralizedOptimizer

POLICY = TrainingPolicy()
VALIDATION_GRADIENT, GRADIENT, WEIGHTS = np.random.default_rng(0).standard_normal((3, 500), np.float32)
CHECKPOINT = Checkpoint(create_second_moment(VALIDATION_GRADIENT), np.zeros(0, np.int64))


def build_test_update(gradient, step=0):
    scale = compute_scale(POLICY, CHECKPOINT.second_moment)
    return build_update(gradient.copy(), scale, POLICY, get_learning_rate(POLICY, step), 8, 64)


def advance_second_moment(next_weights, statuses):
    entries = create_entries(len(statuses))
    entries["status"], entries["sample_count"] = statuses, 8
    return advance_checkpoint(CHECKPOINT, POLICY, WEIGHTS, next_weights, entries, 0.003, 64).second_moment


@pytest.mark.parametrize(
    ("step", "expected"), [(0, 0.003), (120, 0.003), (180, 0.002), (1200, 0.0003), (10**6, 0.0003)]
)
def test_learning_rate_decays_to_its_final_value(step, expected):
    assert get_learning_rate(POLICY, step) == pytest.approx(expected)
    assert get_learning_rate(TrainingPolicy(final_learning_rate_ratio=1), step) == 0.003


def test_norm_limit_does_not_decay_with_the_learning_rate():
    assert build_test_update(GRADIENT * 1e6, step=10**6) == pytest.approx(
        build_test_update(GRADIENT * 1e6), 1e-5
    )


@pytest.mark.parametrize("step", [0, 200, 10**6])
@pytest.mark.parametrize("magnitude", [1e-6, 1, 1e3, 1e18])
def test_update_matches_the_reference_with_and_without_clipping(magnitude, step):
    update = build_test_update(GRADIENT * magnitude, step)
    optimizer = CentralizedOptimizer(POLICY, np.float64(VALIDATION_GRADIENT))
    assert update.dtype == np.float32
    assert update == pytest.approx(
        optimizer.compute_update(step, np.float64(GRADIENT) * magnitude, 8, 64), 1e-5
    )


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38, 1e30])
def test_gradient_that_is_not_finite_or_overflows_is_refused(value):
    with pytest.raises(InvalidInputError, match="not finite or overflows"):
        build_test_update(np.full(500, value, np.float32))


def test_second_moment_decays_by_the_applied_samples_only():
    update = build_test_update(GRADIENT * 100)
    optimizer = CentralizedOptimizer(POLICY, np.float64(VALIDATION_GRADIENT))
    optimizer.record_step(0, update, 8 / 64)
    second_moment = advance_second_moment(WEIGHTS + update, [Status.APPLIED, Status.VETOED])
    assert second_moment.dtype == np.float32
    assert second_moment == pytest.approx(optimizer.second_moment, 1e-5)


@pytest.mark.parametrize(
    ("noisy_count", "consenting_count", "discount", "supplement_count"),
    [
        (4096, 0, 0, 0),
        (1024, 0, 0, 0),
        (1024, 3072, 0, 0),
        (4096, 0, 500, 0),
        (10, 4086, 0, 1014),
        (512, 3584, 0, 3584),
    ],
)
def test_update_settles_at_the_same_size_whatever_the_amount_of_noise(
    noisy_count, consenting_count, discount, supplement_count
):
    entries, checkpoint, generator = create_entries(2), CHECKPOINT, np.random.default_rng(0)
    entries["status"], entries["sample_count"] = Status.APPLIED, [noisy_count, consenting_count]
    entries["has_noise"][0], entries["discount"][0] = 1, discount
    supplements = [SupplementaryNoise("service", supplement_count * 10**6, ())]
    own_count = noisy_count * (1 - discount / 1000) ** 2
    deviation = 0.9 * 0.003 * ((own_count + supplement_count) / 4096) ** 0.5
    for _ in range(3000):
        # A whole batch's gradient has variance 1.
        gradient, noise = generator.standard_normal((2, len(WEIGHTS)), np.float32)
        gradient *= ((own_count + consenting_count) / 4096) ** 0.5
        update = -0.003 * compute_scale(POLICY, checkpoint.second_moment) * gradient
        weights = WEIGHTS + update + deviation * noise
        checkpoint = advance_checkpoint(
            checkpoint, POLICY, WEIGHTS, weights, entries, 0.003, 4096, supplements=supplements
        )
    assert checkpoint.second_moment.mean() == pytest.approx(1 / 0.19, rel=0.1)


def test_floor_far_above_the_batch_keeps_the_second_moment_positive():
    entries = create_entries(1)
    entries["status"], entries["sample_count"], entries["has_noise"] = Status.APPLIED, 2, 1
    supplements = [SupplementaryNoise("service", 8190 * 10**6, ())]
    checkpoint = advance_checkpoint(
        CHECKPOINT, POLICY, WEIGHTS, WEIGHTS, entries, 0.003, 2, supplements=supplements
    )
    assert checkpoint.second_moment == pytest.approx((1 - 0.05 * 0.81) * CHECKPOINT.second_moment, rel=1e-3)


@pytest.mark.parametrize("has_noise", [0, 1])
def test_catch_up_beyond_the_batch_keeps_the_second_moment_nonnegative(has_noise):
    entries, policy = create_entries(1), TrainingPolicy(second_moment_rate=0.9)
    entries["status"], entries["sample_count"], entries["has_noise"] = Status.APPLIED, 80, has_noise
    checkpoint = advance_checkpoint(CHECKPOINT, policy, WEIGHTS, WEIGHTS, entries, 0.003, 64)
    assert np.isfinite(compute_scale(policy, checkpoint.second_moment)).all()


def test_step_without_applied_updates_leaves_the_second_moment_unchanged():
    assert np.array_equal(advance_second_moment(WEIGHTS, [Status.VETOED]), CHECKPOINT.second_moment)


@pytest.mark.filterwarnings("error")
def test_growing_finite_gradients_of_one_member_leave_the_second_moment_finite():
    entries, weights, checkpoint = create_entries(1), WEIGHTS, CHECKPOINT
    entries["status"], entries["sample_count"] = Status.APPLIED, 8
    for step in range(200):
        gradient = np.zeros_like(WEIGHTS)
        gradient[0] = min(1e4 * 2.0**step, 1e30)
        update = build_update(gradient, compute_scale(POLICY, checkpoint.second_moment), POLICY, 0.003, 8, 8)
        checkpoint = advance_checkpoint(checkpoint, POLICY, weights, weights + update, entries, 0.003, 8)
        weights = weights + update
    assert np.isfinite(checkpoint.second_moment).all()


@pytest.mark.parametrize("name", ["learning_rate", "epsilon"])
def test_constant_that_is_zero_in_float32_is_refused(name):
    with pytest.raises(msgspec.ValidationError, match=name):
        msgspec.convert({name: 1e-50}, TrainingPolicy)


def test_each_part_of_the_first_second_moment_has_its_own_mean():
    second_moment = create_second_moment(np.float32([0, 2, 100, 100, 0]), part_starts=[2, 4])

    assert second_moment.tolist() == [2, 6, 20000, 20000, np.float32(4000.8)]

"""What model versions and fingerprints reveal about a member's text. See docs/privacy.md."""

import copy
from dataclasses import astuple
from types import SimpleNamespace

import numpy as np
import pytest

from experiments import protected_designs, step_recovery, word_recovery
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.noise_floor import count_floor_samples, get_min_sample_count
from guildhall.data.batch import Batch
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale, get_learning_rate
from guildhall.models.factory import build_model
from guildhall.protection.noise import compute_noise_deviation
from tests.experiments.test_step_recovery import SPEC

# Without noise, each test is its own positive control.
pytestmark = pytest.mark.parametrize("has_noise", [False, True])


@pytest.fixture(scope="module")
def public():
    return word_recovery.load_sentences(SPEC, word_recovery.TRAINING_SENTENCES)


@pytest.fixture(scope="module")
def private():
    return word_recovery.load_sentences(SPEC, word_recovery.PRIVATE_SENTENCES)


def train_on_public_rows(public, generator):
    """Once the model has learned the others' rows, their gradients no longer hide a new one."""
    training = step_recovery.Training(build_model(SPEC), TrainingPolicy(), public)
    for _ in range(100):
        training.run_step(public[generator.integers(len(public), size=64)], 64)
    return training


def run_private_steps(training, public, private, generator, has_noise):
    """Yield the inferred gradient of each step of 1,024 samples, which has two rows of private."""
    noise_generator = np.random.default_rng(1) if has_noise else None
    for start in range(0, len(private), 2):
        own = private[start : start + 2]
        peers = public[generator.integers(len(public), size=get_min_sample_count(SPEC) - len(own))]
        batch = Batch(*map(np.concatenate, zip(astuple(own), astuple(peers), strict=True)))
        yield training.run_step(batch, 32, noise_generator)


def test_steps_at_the_floor_reveal_at_most_5_percent_of_unique_tokens(public, private, has_noise):
    training = train_on_public_rows(public, generator := np.random.default_rng(0))
    decode_gradient = step_recovery.create_decoder("standin", training, public, generator)
    model, decoded = training.model, set()
    for gradient in run_private_steps(training, public, private[:16], generator, has_noise):
        decoded |= decode_gradient(
            dict(zip(model.parameter_shapes, model.split_weights(gradient), strict=True))
        )
    unique_tokens = set(step_recovery.list_tokens(private[:16])) - set(step_recovery.list_tokens(public))
    assert (len(decoded & unique_tokens) / len(unique_tokens) <= 0.05) == has_noise


def test_noise_is_strong_enough_for_the_decoders_that_tolerate_weak_noise(public, private, has_noise):
    """The decoder of the previous test is already defeated by 1% of NOISE_LEVEL."""
    training = train_on_public_rows(public, generator := np.random.default_rng(0))
    corpus, weights = SimpleNamespace(model=training.model, public=public), training.weights
    gradients = run_private_steps(training, public, private[:32], generator, has_noise)
    results = protected_designs.decode_window(
        corpus, weights, [np.float32(each.numpy()) for each in gradients]
    )
    public_tokens = set(step_recovery.list_tokens(public))
    unique_tokens = set(step_recovery.list_tokens(private[:32])) - public_tokens
    unused_tokens = set(range(SPEC.vocabulary_size)) - public_tokens - unique_tokens
    recalls = []
    for evidence in (each.amax(0).float().numpy() for each in results.values()):
        threshold = np.quantile(evidence[list(unused_tokens)], 1 - protected_designs.FALSE_POSITIVE_RATE)
        recalls.append((evidence[list(unique_tokens)] > threshold).mean())
    assert (max(recalls) <= 0.1) == has_noise


def test_fingerprints_do_not_attribute_a_known_text(public, private, has_noise):
    training = step_recovery.Training(build_model(SPEC), TrainingPolicy(), public)
    noise_generator = np.random.default_rng(1) if has_noise else None
    (following := copy.copy(training)).run_step(private[:32], 2, noise_generator)
    guesses = [
        step_recovery.guess_member(training, private[row : row + 1], following.fingerprints)
        for row in range(32)
    ]
    # With 16 members, chance gives 2 correct guesses, and more than 6 with a probability of 0.3%.
    assert (sum(guess == row // 2 for row, guess in enumerate(guesses)) <= 6) == has_noise


def test_update_of_a_late_newcomer_is_limited_by_its_noise_floor(private, has_noise):
    policy, model, batch_size = TrainingPolicy(), build_model(SPEC), 1024
    rate, samples = get_learning_rate(policy, step=2000), private[:32]
    gradient = run_visit(model, model.initial_weights, samples)
    # The second moment of members whose rows are memorized.
    scale = compute_scale(policy, np.full_like(gradient, 1e-12))
    floor_count = count_floor_samples(SPEC, len(samples)) * has_noise
    update = build_update(gradient, scale, policy, rate, len(samples), batch_size, floor_count)
    assert (
        compute_noise_deviation(rate, batch_size, batch_size, discount=0) >= 3 * update.std()
    ) == has_noise

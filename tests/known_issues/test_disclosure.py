"""What the entries and the model versions reveal despite the noise. See docs/privacy.md."""

import copy
from dataclasses import astuple

import numpy as np
import pytest

from experiments import protected_recovery, step_recovery, word_recovery
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.data.batch import Batch
from guildhall.models.factory import build_model
from tests.experiments.test_step_recovery import SPEC


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hard sample exceeds its own visit's noise")
def test_fingerprints_do_not_attribute_the_hardest_sample_of_a_step():
    public = word_recovery.load_sentences(SPEC, word_recovery.TRAINING_SENTENCES)
    private = word_recovery.load_sentences(SPEC, word_recovery.PRIVATE_SENTENCES)
    training, generator = (
        step_recovery.Training(build_model(SPEC), TrainingPolicy(), public),
        np.random.default_rng(0),
    )
    for _ in range(100):
        training.run_step(public[generator.integers(len(public), size=32)], 32, generator)
    # The final learning rate of the default policy, with its norm limit.
    training.policy = TrainingPolicy(learning_rate=0.0003, clip_factor=5)
    correct_count = 0
    for row in range(32):
        own, peers = private[row : row + 1], public[generator.integers(len(public), size=31)]
        batch = Batch(*map(np.concatenate, zip(astuple(own), astuple(peers), strict=True)))
        (following := copy.copy(training)).run_step(batch, 2, generator)
        correct_count += step_recovery.guess_member(training, own, following.fingerprints) == 0
    # With 16 members, chance gives 2 correct guesses, and more than 6 with a probability of 0.3%.
    assert correct_count <= 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the custodian's products have no noise")
def test_custodians_products_do_not_reveal_a_known_text():
    public = word_recovery.load_sentences(SPEC, word_recovery.TRAINING_SENTENCES)
    private = word_recovery.load_sentences(SPEC, word_recovery.PRIVATE_SENTENCES)
    training, generator = (
        step_recovery.Training(build_model(SPEC), TrainingPolicy(), public),
        np.random.default_rng(0),
    )
    for _ in range(20):
        training.run_step(public[generator.integers(len(public), size=32)], 32, generator)
    pool = public[generator.integers(len(public), size=protected_recovery.DRAW_SIZE)]
    step, scores = protected_recovery.ProtectedStep(training, pool, generator), []
    basis = step.custodian_basis
    for _ in range(32):
        # The visit has the first two of these rows.
        rows = private[generator.choice(len(private), 4, replace=False)]
        scores.append(step.score_candidates(basis @ (step.compute_units(rows[:2]) @ basis), basis, rows))
    used_scores, unused_scores = np.array(scores)[:, :2].ravel(), np.array(scores)[:, 2:].ravel()
    # Chance gives 0.5, with a standard deviation of 0.05.
    assert np.mean(used_scores[:, None] > unused_scores) < 0.65

import copy
from dataclasses import astuple

import numpy as np
import pytest
from msgspec.structs import replace

from experiments import step_recovery, word_recovery
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.data.batch import Batch
from guildhall.data.synthetic import create_validation_set
from guildhall.models.factory import build_model

SPEC = replace(word_recovery.SPECS["standin"], vocabulary_size=1024, sequence_length=12)


@pytest.fixture(scope="module")
def private():
    return word_recovery.load_sentences(SPEC, word_recovery.PRIVATE_SENTENCES)


@pytest.fixture(scope="module")
def decode_step():
    model = build_model(SPEC)
    public = word_recovery.load_sentences(SPEC, word_recovery.TRAINING_SENTENCES)
    training = step_recovery.Training(model, TrainingPolicy(), public)
    decode_gradient = step_recovery.create_decoder("standin", training, public, np.random.default_rng(0))

    def decode_step(batch, quota):
        gradient = copy.copy(training).run_step(batch, quota)
        return decode_gradient(dict(zip(model.parameter_shapes, model.split_weights(gradient), strict=True)))

    return decode_step


def test_two_model_versions_reveal_the_tokens_of_a_small_step(decode_step, private):
    decoded = decode_step(private[::9], quota=2)

    expected = set(step_recovery.list_tokens(private[::9]))
    assert len(decoded & expected) > max(len(decoded), len(expected)) / 2


@pytest.mark.parametrize(("size_divisor", "is_hidden"), [(16, False), (1, True)])
def test_minimum_group_hides_the_tokens_that_only_one_member_has(
    decode_step, private, size_divisor, is_hidden
):
    quota = 32
    peers = create_validation_set(SPEC, 0, get_min_sample_count(SPEC) // size_divisor - quota)
    batch = Batch(*map(np.concatenate, zip(astuple(private[:quota]), astuple(peers), strict=True)))

    decoded = decode_step(batch, quota)

    assert (len(step_recovery.find_unique_rows(batch, quota, decoded)) <= 1) == is_hidden

import numpy as np
from msgspec.structs import replace

from experiments import step_recovery, word_recovery
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.models.factory import build_model


def test_two_model_versions_reveal_the_tokens_of_a_small_step():
    spec = replace(word_recovery.SPECS["standin"], vocabulary_size=1024, sequence_length=12)
    model = build_model(spec)
    public = word_recovery.load_sentences(spec, word_recovery.TRAINING_SENTENCES)
    private = word_recovery.load_sentences(spec, word_recovery.PRIVATE_SENTENCES)[::9]
    training = step_recovery.Training(model, TrainingPolicy(), public)
    decode_gradient = step_recovery.create_decoder("standin", training, public, np.random.default_rng(0))

    gradient = training.run_step(private, quota=2)

    decoded = decode_gradient(dict(zip(model.parameter_shapes, model.split_weights(gradient), strict=True)))
    expected = set(step_recovery.list_tokens(private))
    assert len(decoded & expected) > max(len(decoded), len(expected)) / 2

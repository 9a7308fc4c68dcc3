from unittest.mock import Mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from guildhall.data.examples import Example, encode_examples
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.disclosure import check_disclosure
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import TEXT_SPEC
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

SPEC = replace(
    TEXT_SPEC,
    factory="huggingface",
    options={"lora_dropout": 0.1},
    tokenizer=PRETRAINED_MODEL,
    vocabulary_size=30522,
    sequence_length=12,
)
EXAMPLES = [
    Example("Wonderful.", "sentiment", "positive"),
    Example("The parcel arrived late and the box was crushed, so I sent it back.", "stars", "1"),
    Example("Not what I ordered", "sentiment", "negative"),
]


@pytest.fixture(scope="module", autouse=True)
def model():
    require_pretrained_model()
    return build_model(SPEC)


def test_only_adapters_are_trainable_in_the_encoder(model):
    check_disclosure(model, allow_token_activations=False, allow_embedding_gradients=False)
    assert all("lora_" in name for name in model.parameter_shapes if name.startswith("encoder."))
    assert (model.encoder_parameter_count, model.cut_shape) == (73_728, (384,))


def test_visit_with_dropout_and_padding_equals_centralized_backpropagation(model):
    batch = encode_examples(SPEC, EXAMPLES)
    assert batch.lengths.tolist() == [4, 10, 10, 6]
    # Each part of the long text has [CLS] and [SEP].
    assert batch.tokens[1:3, [0, 9]].tolist() == [[101, 102]] * 2
    assert [load_tokenizer(SPEC).count_samples(example.text) for example in EXAMPLES] == [1, 2, 1]
    # One factor of each adapter starts at zero, which would make the gradient of the other zero.
    weights = model.initial_weights + np.random.default_rng(0).random(model.parameter_count, np.float32) / 100
    reference = CentralizedModel(model)
    expected = reference.sum_gradients(weights, batch, dropout_seed=3)
    assert compute_relative_error(run_visit(model, weights, batch, 3), expected) < 1e-4
    loss = LossEvaluator(model, batch).compute_loss_float64(weights)
    assert loss == pytest.approx(reference.compute_loss(weights, batch), abs=1e-12)


def test_padded_initial_activations_equal_the_unpadded_pretrained_model(model):
    import transformers

    from guildhall.data.huggingface import fetch_file

    directory = fetch_file(PRETRAINED_MODEL, "config.json").parent
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    backbone = transformers.AutoModel.from_pretrained(directory)
    inputs = tokenizer("Wonderful.", return_tensors="pt")
    expected = backbone(**inputs).last_hidden_state[0].mean(0)
    activations = model.run_encoder(torch.tensor(model.initial_weights), encode_examples(SPEC, EXAMPLES))
    assert torch.allclose(activations[0], expected, atol=1e-5)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tokenizer": "hashing"}, "requires tokenizer to name a pretrained model"),
        ({"vocabulary_size": 8192}, "set vocabulary_size=30522"),
        ({"sequence_length": 513}, "must be at most 30522 and 512"),
        ({"sequence_length": 2}, "holds only the special tokens"),
        ({"options": {"target_modules": "missing_layer"}}, "missing_layer"),
    ],
)
def test_inconsistent_spec_is_refused(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        build_model(replace(SPEC, **fields))


def test_cached_model_and_tokenizer_load_without_a_request(model, monkeypatch):
    import huggingface_hub

    from guildhall.data.huggingface import HuggingFaceTokenizer

    send_request = Mock(side_effect=RuntimeError("unexpected request"))
    monkeypatch.setattr(type(huggingface_hub.get_session()), "send", send_request)
    HuggingFaceTokenizer(PRETRAINED_MODEL, SPEC.vocabulary_size, SPEC.sequence_length)
    assert build_model(replace(SPEC, seed=1)).cut_shape == model.cut_shape
    send_request.assert_not_called()

import pytest
import torch

from guildhall.learning.evaluation import LossEvaluator
from tests.support.architectures import TransformerEncoder, create_model
from tests.support.models import TEXT_SPEC, WIDTH, PoolingEncoder, create_padded_batch

BATCH = create_padded_batch(TEXT_SPEC, 0, 20)


class Float32Encoder(PoolingEncoder):
    def forward(self, tokens, mask):
        return super().forward(tokens, mask).float().to(torch.float32) @ torch.eye(WIDTH)


class UnmaskedPoolingEncoder(TransformerEncoder):
    def __init__(self, vocabulary_size):
        super().__init__(vocabulary_size)
        self.layers = torch.nn.TransformerEncoder(self.layers.layers[0], 1)

    def forward(self, tokens, mask):
        padding = None if mask is None else ~mask
        return self.layers(self.embedding(tokens), src_key_padding_mask=padding).mean(1)


def test_model_that_names_float32_is_evaluated_in_float64():
    models = create_model(Float32Encoder), create_model(PoolingEncoder)
    actual, expected = (
        LossEvaluator(x, BATCH).compute_gradient_float64(x.initial_weights)[1] for x in models
    )
    assert actual == pytest.approx(expected, abs=1e-14)


def test_loss_does_not_depend_on_whether_a_gradient_is_recorded():
    model = create_model(UnmaskedPoolingEncoder)
    evaluator, weights = LossEvaluator(model, BATCH), model.initial_weights
    losses = [evaluator.compute_loss(weights), evaluator.compute_loss_float64(weights)]
    assert losses == pytest.approx([evaluator.compute_gradient(weights)[0]] * 2, abs=1e-6)

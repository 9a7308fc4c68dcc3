import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence

from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_exported_model, build_model, build_stored_model
from guildhall.models.split import SplitModel, pool_tokens
from tests.support.centralized import compute_relative_error
from tests.support.models import TEXT_SPEC, WIDTH, RecurrentEncoder, create_padded_batch


def run_packed_recurrence(encoder, states, mask):
    lengths = torch.full((len(states),), states.shape[1]) if mask is None else mask.sum(1)
    packed = pack_padded_sequence(states, lengths, batch_first=True, enforce_sorted=False)
    return pad_packed_sequence(encoder.recurrence(packed)[0], batch_first=True)[0]


def pool_in_training(encoder, states, mask):
    return run_packed_recurrence(encoder, states, mask).mean(1) if encoder.training else states.mean(1)


POOLING_FUNCTIONS = {
    "longest_sample": lambda *arguments: run_packed_recurrence(*arguments).mean(1),
    "longest_sample_in_training": pool_in_training,
    "sample_count": lambda _, states, mask: states.mean(1) * (1 + 1e-6 * len(states)),
    "absent_mask": lambda _, states, mask: states[:, 0] if mask is None else pool_tokens(states, mask),
    "permanent_dropout": lambda _, states, mask: functional.dropout(states.mean(1)),
    "dtype_epsilon": lambda _, states, mask: states.mean(1) / (1 + 1e6 * torch.finfo(states.dtype).eps),
    "packed_dropout": lambda encoder, *arguments: functional.dropout(
        run_packed_recurrence(encoder, *arguments), 0.3, encoder.training
    ).sum(1),
    "training_noise": lambda encoder, states, _: (states + encoder.training * torch.randn_like(states)).mean(
        1
    ),
    "rms_norm": lambda _, states, mask: functional.rms_norm(1e-3 * states.mean(1), [WIDTH]),
}


class VariantEncoder(RecurrentEncoder):
    def __init__(self, spec):
        super().__init__(spec.vocabulary_size)
        self.variant = spec.options["variant"]

    def forward(self, tokens, mask):
        return self.layers(POOLING_FUNCTIONS[self.variant](self, self.embedding(tokens), mask))


def create_model(spec):
    """The trunk starts with zeros, so the initial logits show nothing."""
    trunk = nn.Linear(WIDTH, 5)
    nn.init.zeros_(trunk.weight)
    return SplitModel(VariantEncoder(spec), trunk)


def create_spec(variant):
    return replace(TEXT_SPEC, factory=f"{__name__}:create_model", options={"variant": variant})


@pytest.mark.parametrize(
    ("variant", "cause"),
    [
        ("longest_sample", "depends on the other samples"),
        ("longest_sample_in_training", "depends on the other samples"),
        ("sample_count", "depends on the other samples"),
        ("absent_mask", "depends on the other samples"),
        ("permanent_dropout", "is random in evaluation mode"),
        ("dtype_epsilon", "computes another function in float64"),
    ],
)
def test_model_with_a_hidden_input_is_refused_but_its_export_opens(variant, cause):
    spec = create_spec(variant)
    with pytest.raises(InvalidInputError, match=f"layer='encoder.*{cause}"):
        build_model(spec)
    assert build_exported_model(spec, build_stored_model(spec).digest).spec == spec


@pytest.mark.parametrize("variant", ["packed_dropout", "training_noise", "rms_norm"])
def test_accepted_model_has_the_same_results_in_both_precisions(variant):
    model = build_model(create_spec(variant))
    passes, weights = (
        LossEvaluator(model, create_padded_batch(TEXT_SPEC, 0, 32)).passes,
        model.initial_weights.copy(),
    )
    weights[-5 * WIDTH :] = torch.linspace(-1, 1, 5 * WIDTH).sin()
    results = (passes.compute_gradient(weights.astype(dtype)) for dtype in ("float32", "float64"))
    for actual, expected in zip(*results, strict=True):
        assert compute_relative_error(actual, expected) < 1e-5

import copy

import numpy as np
import pytest
import safetensors.torch
from msgspec.structs import replace
from torch import nn

from guildhall.accounting.manifest import is_same_output
from guildhall.errors import InvalidInputError
from guildhall.formats.weights import encode_weights
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.models.standin import create_standin
from tests.support.models import STANDIN_SPEC, create_small_spec, create_variant_spec


def test_standin_has_the_same_layout_and_digest_on_every_machine():
    model = build_model(STANDIN_SPEC)
    assert (model.parameter_count, model.encoder_parameter_count, model.cut_shape) == (140_768, 49_984, (64,))
    assert model.digest == "827991e621c1d3aa392d46bc19f1e5f5f40651e30b703a7fb564ccf6dfc7e8d5"


def test_digest_covers_options_tasks_and_frozen_weights():
    spec = create_small_spec()
    module = create_standin(spec)
    module.encoder.embedding.weight[0, 0] += 1
    specs = [spec, create_small_spec(head_count=4), replace(spec, tasks=spec.tasks[::-1])]
    assert len({FlatModel(module, spec).digest, *(build_model(other).digest for other in specs)}) == 4


@pytest.mark.parametrize(
    ("change_module", "expected"),
    [
        (lambda module: module.trunk[2].reset_parameters(), True),
        (lambda module: module.trunk.set_submodule("1", nn.ReLU()), False),
        (lambda module: module.encoder.register_forward_pre_hook(lambda _, inputs: (inputs[0], None)), False),
    ],
    ids=["initial_weights", "activation_function", "ignored_mask"],
)
def test_reference_output_covers_code_that_the_digest_does_not(change_module, expected):
    model = build_model(create_variant_spec("frozen_layers"))
    module = copy.deepcopy(model.module)
    change_module(module)
    changed = FlatModel(module, model.spec)
    assert changed.digest == model.digest
    assert is_same_output(changed.reference_output, model.reference_output) == expected


def test_stored_weights_have_the_names_of_the_module_and_each_tied_parameter_once():
    model = build_model(create_variant_spec("tied_across_cut"))
    tensors = safetensors.torch.load(encode_weights(model.initial_weights, model.parameter_shapes))
    state = model.module.state_dict()
    assert state.keys() - tensors.keys() == {"encoder.embedding.weight", "trunk.0.weight"}
    assert all(np.array_equal(tensor, state[name]) for name, tensor in tensors.items())


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (create_variant_spec("batch_norm"), r"layer='encoder.layers.1' \(BatchNorm1d\) mixes"),
        (create_variant_spec("batch_centering"), r"layer='encoder.layers.1' \(BatchCentering\) mixes"),
        (
            create_variant_spec("call_counter"),
            r"\(CallCounter\) modifies tensor='encoder.layers.1.call_count'",
        ),
        (create_variant_spec("wrong_logit_count"), r"shape=\(12,\) per sample; expected \(5,\)"),
        (create_variant_spec("checkpointing"), r"\(Linear\) runs again during the backward pass"),
        (create_variant_spec("float64"), "tensor='trunk.0.bias' has dtype=torch.float64"),
        (create_small_spec(depth=2), "unknown field `depth`"),
        (create_small_spec(head_count=3), "width=16 is not a multiple of head_count=3"),
        (replace(STANDIN_SPEC, factory="stand-in"), "factory='stand-in' is not in"),
        (replace(STANDIN_SPEC, factory="missing_package:create"), "cannot be imported"),
        (replace(STANDIN_SPEC, factory="builtins:repr"), "returned str; expected SplitModel"),
    ],
)
def test_unsupported_model_is_refused_by_name(spec, message):
    with pytest.raises(InvalidInputError, match=message):
        build_model(spec)

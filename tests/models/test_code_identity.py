import copy
import json
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn import functional

from guildhall.models.code_identity import find_code_mismatch
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.scoring import pipes
from tests.support.models import STANDIN_SPEC, create_small_spec


def change_output(layer, function):
    layer.register_forward_hook(lambda _layer, _inputs, output: function(output))


def double_last_logit(logits):
    return torch.cat([logits[:, :-1], 2 * logits[:, -1:]], 1)


class FunctionalDropout(nn.GELU):
    def forward(self, states):
        return functional.dropout(super().forward(states), 0.1, self.training)


class Noise(nn.GELU):
    def __init__(self, add_noise, rate):
        super().__init__()
        self.add_noise, self.rate = add_noise, rate

    def forward(self, states):
        states = super().forward(states)
        return self.add_noise(states, self.rate) if self.training else states


NOISE_FUNCTIONS = {
    "rand_like": lambda x, rate: x * (torch.rand_like(x) > rate) / (1 - rate),
    "bernoulli": lambda x, rate: x * torch.bernoulli(x.detach(), 1 - rate),
    "bernoulli_tensor": lambda x, rate: x * torch.bernoulli(torch.full_like(x, 1 - rate)),
    "randn": lambda x, rate: x + rate * torch.randn(x.shape),
    "normal": lambda x, rate: x + torch.normal(0.0, rate, x.shape),
    "scale": lambda x, rate: x * (1 + rate),
}


def create_noisy_model(name, rate):
    built = build_model(create_small_spec())
    module = copy.deepcopy(built.module)
    module.trunk.layers.set_submodule("2", Noise(NOISE_FUNCTIONS[name], rate))
    return FlatModel(module, built.spec)


def compute_precise_outputs():
    models = [build_model(STANDIN_SPEC), *(create_noisy_model(name, 0.3) for name in NOISE_FUNCTIONS)]
    return [value for model in models for value in model.precise_output]


# reference_output is the same after each of these.
CHANGES = {
    "logit_scale": lambda module: change_output(module.trunk, lambda logits: 1.001 * logits),
    "last_task": lambda module: change_output(module.trunk, double_last_logit),
    "approximate_gelu": lambda module: module.trunk.layers.set_submodule("2", nn.GELU("tanh")),
    "gradient": lambda module: change_output(module.encoder, lambda x: (x + x.detach()) / 2),
    "dropout": lambda module: module.trunk.layers.set_submodule("2", FunctionalDropout()),
}


@pytest.mark.parametrize("name", CHANGES)
def test_changed_code_is_refused_and_shares_no_scorers(name, monkeypatch):
    monkeypatch.setenv("GUILDHALL_BACKEND", "eager")
    built = build_model(create_small_spec())
    module = copy.deepcopy(built.module)
    CHANGES[name](module)

    changed, first, second = (FlatModel(each, built.spec) for each in (module, built.module, built.module))

    assert find_code_mismatch(first, second) is None
    assert find_code_mismatch(changed, first).startswith("precise_output")
    identities = [pipes.describe_scorer_identity(model) for model in (changed, first, second)]
    assert identities[0] != identities[1] == identities[2]


@pytest.mark.parametrize("name", NOISE_FUNCTIONS)
def test_other_rate_of_custom_noise_is_refused(name):
    first, second, changed = (create_noisy_model(name, rate) for rate in (0.1, 0.1, 0.2))

    assert find_code_mismatch(first, second) is None
    assert find_code_mismatch(changed, first).startswith("precise_output")


def test_precise_output_does_not_depend_on_the_instruction_set():
    code = "from tests.models.test_code_identity import compute_precise_outputs as f; print(f())"
    environment = os.environ | {"ATEN_CPU_CAPABILITY": "default", "MKL_ENABLE_INSTRUCTIONS": "SSE4_2"}

    output = json.loads(subprocess.check_output([sys.executable, "-c", code], env=environment))

    assert output == pytest.approx(compute_precise_outputs(), abs=1e-10)


def test_standin_keeps_the_precise_output_that_ledgers_have_stored():
    model = build_model(STANDIN_SPEC)
    stored = SimpleNamespace(
        reference_output=model.reference_output, precise_output=model.precise_output[:35]
    )

    assert sum(stored.precise_output) == pytest.approx(7.661272794, abs=1e-8)
    assert find_code_mismatch(model, stored) is None
    assert find_code_mismatch(stored, model).startswith("precise_output")

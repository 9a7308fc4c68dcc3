"""See journal/language-model-defaults.md."""

import numpy as np
import pytest

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.data.examples import Example, encode_examples
from guildhall.learning.traversal import run_visit
from guildhall.models.factory import build_model
from guildhall.models.options import complete_options
from guildhall.testing.checks.reference_model import ReferenceModel
from tests.support.centralized import compute_relative_error
from tests.support.pretrained import require_pretrained_model


@pytest.mark.xfail(raises=AssertionError, reason="a classifier keeps PyTorch's fused attention kernel")
def test_classifier_has_an_accurate_gradient_with_large_attention_logits():
    require_pretrained_model(name := "EleutherAI/pythia-14m")
    tasks = (Task("intent", ("billing", "delivery")),)
    spec = complete_options(
        ModelSpec(factory="huggingface", tasks=tasks, tokenizer=name, vocabulary_size=50277)
    )
    text = "The parish kept a register of every baptism, marriage and burial from the year 1538 on."
    model, batch = build_model(spec), encode_examples(spec, [Example(text, label="billing")])
    expected = ReferenceModel(spec).compute_visit_gradient(np.float64(model.initial_weights), batch, 7)
    gradient, length = run_visit(model, model.initial_weights, batch, 7), model.encoder_parameter_count

    assert compute_relative_error(gradient[:length], expected[:length]) < 0.02

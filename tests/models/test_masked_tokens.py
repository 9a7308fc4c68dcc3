import numpy as np
import pytest
import torch
from msgspec.structs import replace

from guildhall.data.examples import Example, encode_examples
from guildhall.errors import InvalidInputError
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.models.disclosure import check_disclosure
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.models.masked_tokens import TokenPooling
from guildhall.models.prediction import Predictor
from guildhall.models.split import SplitModel
from guildhall.models.standin import create_standin
from guildhall.testing.checks.reference_model import ReferenceModel
from tests.support.centralized import compute_relative_error
from tests.support.masked_tokens import MASKED_SPEC, MASKED_TASK, create_pretrained_spec
from tests.support.models import create_initial_export

TEXTS = ["the river floods every spring", "snow", "one two three four five six seven eight"]


def test_pooling_selects_the_mask_or_else_averages_the_unpadded_states():
    tokens = torch.tensor([[7, 0, 7, 0], [7, 7, 0, 0]])
    mask = torch.arange(4) < torch.tensor([[3], [2]])
    states = torch.tensor([1.0, 2.0, 4.0, 8.0]).expand(2, 4).unsqueeze(2)
    assert TokenPooling(MASKED_SPEC).pool_states(states, tokens, mask).flatten().tolist() == [2.0, 1.5]


@pytest.mark.parametrize(
    "create_spec",
    [lambda: MASKED_SPEC, lambda: replace(MASKED_SPEC, tasks=(MASKED_TASK,)), create_pretrained_spec],
)
def test_losses_and_gradient_match_the_float64_reference(create_spec):
    spec = create_spec()
    model = build_model(spec)
    labelled_examples = [Example("fine", task.name, task.labels[1]) for task in spec.tasks if task.labels]
    batch = encode_examples(spec, [*map(Example, TEXTS), *labelled_examples])
    weights = np.float64(model.initial_weights)
    reference = ReferenceModel(spec)

    losses = LossEvaluator(model, batch).compute_sample_losses_float32(model.initial_weights)
    assert losses == pytest.approx(reference.compute_losses(weights, batch), abs=1e-5)
    gradient = run_visit(model, model.initial_weights, batch, seed=5)
    assert compute_relative_error(gradient, reference.compute_visit_gradient(weights, batch, 5)) < 1e-4
    check_disclosure(model, allow_token_activations=False, allow_embedding_gradients=False)


def test_agent_refuses_a_trainable_output_layer():
    module = SplitModel(create_standin(MASKED_SPEC).encoder, torch.nn.Linear(16, 505))
    with pytest.raises(InvalidInputError, match=r"parameter='trunk.bias' .* reveals the masked tokens"):
        check_disclosure(FlatModel(module, MASKED_SPEC), False, False)


def test_export_classifies_the_same_in_transformers(tmp_path):
    write_model_export(tmp_path, *create_initial_export(create_pretrained_spec()))
    from transformers import PreTrainedTokenizerFast

    from guildhall.models.modeling_guildhall import GuildhallForSequenceClassification

    classifier = GuildhallForSequenceClassification.from_pretrained(tmp_path, task_name="stars")
    logits = classifier(**PreTrainedTokenizerFast.from_pretrained(tmp_path)(TEXTS[0], return_tensors="pt"))[0]
    expected = Predictor(tmp_path).classify_text(TEXTS[0], "stars").probabilities
    assert logits.softmax(1)[0].tolist() == pytest.approx(list(expected.values()), abs=1e-5)
    with pytest.raises(InvalidInputError, match="task='text' is for unlabelled text"):
        Predictor(tmp_path).classify_text(TEXTS[0], "text")


def test_export_without_labelled_tasks_is_an_encoder(tmp_path):
    spec = replace(create_pretrained_spec(), tasks=(MASKED_TASK,))
    write_model_export(tmp_path, *create_initial_export(spec))
    from transformers import AutoModel

    assert AutoModel.from_pretrained(tmp_path).config.model_type == "bert"

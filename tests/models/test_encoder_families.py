"""Small random encoders of each family, with the default options, in training and as exports."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from guildhall.accounting.manifest import Task
from guildhall.data.examples import Example, encode_examples
from guildhall.errors import InvalidInputError
from guildhall.learning.traversal import run_visit
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from tests.support.centralized import CentralizedModel, compute_relative_error
from tests.support.models import create_initial_export
from tests.support.pretrained import write_random_encoder

peft = pytest.importorskip("peft", reason="the huggingface extra is not installed")

EXAMPLES = [Example("Wonderful.", "sentiment", "positive"), Example("x" * 32, "stars", "1")]
INPUTS = {
    "input_ids": torch.tensor([[5, 6, 7], [8, 9, 1]]),
    "attention_mask": torch.tensor([[1, 1, 1], [1, 1, 0]]),
}
LABELS = torch.tensor([0, 1])


def export_encoder(directory, model_type):
    spec = write_random_encoder(directory / "encoder", model_type)
    write_model_export(directory / "export", *create_initial_export(spec))
    return directory / "export"


def load_classifier(directory, **options):
    from guildhall.models.modeling_guildhall import GuildhallForSequenceClassification

    return GuildhallForSequenceClassification.from_pretrained(directory, task_name="stars", **options)


@pytest.mark.parametrize(
    ("model_type", "expected_layer_indexes"),
    [("albert", {"0"}), *((name, {"1", "2", "3"}) for name in ("modernbert", "mpnet", "roberta"))],
)
def test_default_adapters_train_like_centralized_backpropagation(
    tmp_path, model_type, expected_layer_indexes
):
    spec = write_random_encoder(tmp_path, model_type)
    model = build_model(spec)
    names = [name for name in model.parameter_shapes if "lora_" in name]
    assert {next(filter(str.isdigit, name.split("."))) for name in names} == expected_layer_indexes
    batch = encode_examples(spec, EXAMPLES)
    weights = model.initial_weights + np.random.default_rng(0).random(model.parameter_count, np.float32) / 100
    expected = CentralizedModel(model).sum_gradients(weights, batch, dropout_seed=3)
    assert compute_relative_error(run_visit(model, weights, batch, 3), expected) < 1e-4
    masked_model = build_model(replace(spec, tasks=(*spec.tasks, Task("text", kind="masked-token"))))
    assert masked_model.encoder_parameter_count == model.encoder_parameter_count


@pytest.mark.parametrize(
    ("model_type", "max_length"), [("bert", 34), ("mpnet", 32), ("roberta", 32), ("xlm-roberta", 32)]
)
def test_length_limit_is_the_longest_sequence_that_runs(tmp_path, model_type, max_length):
    spec = write_random_encoder(tmp_path, model_type)
    build_model(replace(spec, sequence_length=max_length))
    with pytest.raises(InvalidInputError, match=f"at most 128 and {max_length} "):
        build_model(replace(spec, sequence_length=max_length + 1))


def test_model_that_needs_a_decoder_input_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="model_type='t5' does not run as a text encoder"):
        build_model(write_random_encoder(tmp_path, "t5"))


@pytest.mark.parametrize("model_type", ["albert", "bert", "distilbert", "modernbert", "mpnet"])
def test_export_runs_in_bfloat16_and_is_fine_tuned_with_peft(tmp_path, model_type):
    directory = export_encoder(tmp_path, model_type)
    model = load_classifier(directory)
    initial = model(**INPUTS, labels=LABELS)
    assert initial.loss.item() == pytest.approx(-initial.logits.log_softmax(1)[[0, 1], LABELS].mean().item())
    logits = load_classifier(directory, dtype=torch.bfloat16)(**INPUTS).logits
    torch.testing.assert_close(logits, initial.logits.bfloat16(), atol=0.02, rtol=0)

    adapted = peft.get_peft_model(model, peft.LoraConfig(task_type="SEQ_CLS"))
    adapted(**INPUTS, labels=LABELS).loss.backward()
    trained_names = [name for name, parameter in model.named_parameters() if parameter.grad is not None]
    assert {name.partition(".")[0] for name in trained_names} == {"encoder", "classifier"}
    torch.optim.SGD(adapted.parameters(), lr=0.01).step()
    adapted.save_pretrained(tmp_path / "tuned")
    reloaded = peft.PeftModel.from_pretrained(load_classifier(directory), tmp_path / "tuned")
    assert reloaded(**INPUTS, labels=LABELS).loss < initial.loss
    torch.testing.assert_close(reloaded(**INPUTS).logits, adapted(**INPUTS).logits)


def test_export_accepts_the_other_options_of_a_stock_bert(tmp_path):
    directory = export_encoder(tmp_path, "bert")
    model = load_classifier(directory, attn_implementation="eager")
    outputs = model(**INPUTS, output_hidden_states=True, output_attentions=True)
    assert (len(outputs.hidden_states), len(outputs.attentions)) == (5, 4)
    (logits,) = load_classifier(directory, attn_implementation="sdpa")(
        inputs_embeds=model.get_input_embeddings()(INPUTS["input_ids"]),
        attention_mask=INPUTS["attention_mask"],
        token_type_ids=torch.zeros_like(INPUTS["input_ids"]),
        return_dict=False,
    )
    torch.testing.assert_close(logits, outputs.logits)
    model.gradient_checkpointing_enable()
    assert model.encoder.is_gradient_checkpointing
    model.resize_token_embeddings(130)
    model.save_pretrained(tmp_path / "resized")
    resized = load_classifier(tmp_path / "resized")
    assert resized.get_input_embeddings().num_embeddings == 130
    torch.testing.assert_close(resized(**INPUTS).logits, outputs.logits)

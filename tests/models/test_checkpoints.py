"""A pretrained model loads whole and as its files describe it, or is refused."""

import json

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file, save_file

from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError
from guildhall.models.factory import build_model, build_new_model, build_stored_model
from tests.support.pretrained import update_config, write_random_encoder

transformers = pytest.importorskip("transformers", reason="the huggingface extra is not installed")

QUERY_NAME = "encoder.layer.0.attention.self.query.weight"


@pytest.fixture
def spec(tmp_path):
    return write_random_encoder(tmp_path, "bert")


def update_weights(directory, update):
    path = directory / "model.safetensors"
    tensors = {name: tensor.clone() for name, tensor in load_file(path).items()}
    save_file(update(tensors), path, metadata={"format": "pt"})


def add_prefix(prefix):
    return lambda tensors: {prefix + name: tensor for name, tensor in tensors.items()}


def remove_tensors(part):
    return lambda tensors: {name: tensor for name, tensor in tensors.items() if part not in name}


@pytest.mark.parametrize(
    ("update", "message"),
    [
        *((add_prefix(prefix), f"and have .'{prefix}") for prefix in ("_orig_mod.", "module.", "roberta.")),
        (remove_tensors("layer.3."), "lack the tensors .'encoder.layer.3."),
        (remove_tensors(QUERY_NAME), f"lack the tensors .'{QUERY_NAME}'., which would be random"),
        (lambda tensors: tensors | {QUERY_NAME: torch.ones(16, 8)}, r"shape=\(16, 8\).* requires \(16, 16\)"),
        (lambda tensors: tensors | {QUERY_NAME: torch.full((16, 16), torch.inf)}, "NaN or infinity"),
    ],
)
def test_incomplete_weights_are_refused(spec, tmp_path, update, message):
    update_weights(tmp_path, update)
    with pytest.raises(InvalidInputError, match=message):
        build_model(spec)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"num_hidden_layers": 3}, "would ignore the tensors .'encoder.layer.3."),
        ({"position_embedding_type": "alibi"}, "would ignore its position_embedding_type='alibi'"),
        ({"auto_map": {"AutoModel": "modeling.RotaryBert"}}, "requires 'modeling.RotaryBert'"),
    ],
)
def test_other_architecture_is_refused_only_for_a_new_model(spec, tmp_path, settings, message):
    update_config(tmp_path, **settings)
    with pytest.raises(InvalidInputError, match=message):
        build_new_model(spec)
    assert build_model(spec).cut_shape == (16,)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"quantization_config": {"quant_method": "unknown"}}, "use the unquantized model"),
        ({"model_type": "yoso"}, "downloads kernels"),
        ({"model_type": "unknown"}, "unknown"),
        ({"hidden_size": "16"}, "cannot be loaded"),
    ],
)
def test_unusable_configuration_is_refused(spec, tmp_path, settings, message):
    update_config(tmp_path, **settings)
    with pytest.raises(InvalidInputError, match=message):
        build_model(spec)


@pytest.mark.parametrize(
    ("update", "message"),
    [
        (lambda tensors: tensors | {f"bert.{QUERY_NAME}": torch.ones(16, 16)}, "query.weight'. twice"),
        (lambda tensors: tensors | {QUERY_NAME: torch.ones(16, 16, dtype=torch.int8)}, "has integers"),
    ],
)
def test_ambiguous_weight_is_refused(spec, tmp_path, update, message):
    update_weights(tmp_path, update)
    with pytest.raises(InvalidInputError, match=message):
        build_new_model(spec)


def test_shards_beside_an_earlier_weights_file_are_refused(spec, tmp_path):
    model = transformers.AutoModel.from_config(transformers.AutoConfig.from_pretrained(tmp_path))
    model.save_pretrained(tmp_path, max_shard_size="8KB")
    with pytest.raises(InvalidInputError, match="beside an earlier model"):
        build_new_model(spec)


@pytest.mark.parametrize("file_name", ["config.json", "model.safetensors", "tokenizer.json"])
def test_truncated_file_is_refused(spec, tmp_path, file_name):
    path = tmp_path / file_name
    path.write_bytes(path.read_bytes()[:-20])
    with pytest.raises(InvalidInputError, match=r"cannot be loaded|tokenizer\.json is invalid"):
        build_model(spec)


@pytest.mark.parametrize("model_type", ["albert", "bert", "distilbert", "modernbert", "mpnet", "roberta"])
@pytest.mark.parametrize("class_name", ["AutoModelForMaskedLM", "AutoModelForSequenceClassification"])
def test_sharded_checkpoint_with_a_task_head_loads_every_encoder_weight(tmp_path, model_type, class_name):
    spec = write_random_encoder(tmp_path, model_type)
    original = getattr(transformers, class_name).from_config(
        transformers.AutoConfig.from_pretrained(tmp_path)
    )
    (tmp_path / "model.safetensors").unlink()
    original.save_pretrained(tmp_path, max_shard_size="8KB")
    update_config(tmp_path, return_dict=False)

    backbone = build_new_model(spec).module.encoder.backbone

    expected = original.base_model.state_dict()
    for name, tensor in backbone.state_dict().items():
        assert "lora_" in name or torch.equal(tensor, expected[name.replace("base_layer.", "")])


def test_unused_tensor_under_the_prefix_of_a_task_model_is_refused(spec, tmp_path):
    adapter = {QUERY_NAME.replace("weight", "lora_A"): torch.ones(4, 16)}
    update_weights(tmp_path, lambda tensors: add_prefix("bert.")(tensors | adapter))
    with pytest.raises(InvalidInputError, match=r"would ignore the tensors .*query\.lora_A"):
        build_new_model(spec)


def test_export_of_a_stored_model_has_the_random_weights_that_it_was_trained_with(spec, tmp_path):
    from guildhall.models.transformers_export import write_transformers_files

    update_weights(tmp_path, add_prefix("_orig_mod."))
    model = build_stored_model(spec)

    write_transformers_files(tmp_path / "export", model, model.initial_weights)

    exported = load_file(tmp_path / "export/model.safetensors")[f"encoder.{QUERY_NAME}"]
    assert torch.equal(exported, model.module.encoder.backbone.get_parameter(QUERY_NAME))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"target_modules": "query, valeu"}, r"'valeu', which matches no module;.*'key', 'query', 'value'"),
        ({"target_modules": "query,layer.9.output.dense"}, "'layer.9.output.dense', which matches no"),
        ({"target_modules": "query,pooler.dense"}, "'pooler.dense', which matches no"),
        ({"target_modules": "query,word_embeddings", "adapted_layer_count": 2}, "in the last adapted_layer"),
        ({"adapted_layer_count": 5}, "adapted_layer_count=5 exceeds .* num_hidden_layers=4"),
    ],
)
def test_option_that_matches_nothing_is_refused_only_for_a_new_model(spec, options, message):
    spec = replace(spec, options=options)
    with pytest.raises(InvalidInputError, match=message):
        build_new_model(spec)
    assert build_model(spec).encoder_parameter_count > 0


def test_every_named_module_gets_an_adapter(spec):
    options = {"target_modules": "query, attention.output.dense", "adapted_layer_count": 4}
    assert build_new_model(replace(spec, options=options)).encoder_parameter_count == 2 * 4 * (2 * 8 * 16)


@pytest.mark.parametrize("kind", ["BPE", "Unigram"])
def test_tokenizer_that_was_saved_with_sampling_gives_its_deterministic_tokens(spec, tmp_path, kind):
    import tokenizers

    text = "abab" * 7
    model = (
        tokenizers.models.BPE({"a": 0, "b": 1, "ab": 2}, [("a", "b")])
        if kind == "BPE"
        else tokenizers.models.Unigram([("a", -1.0), ("b", -1.0), ("ab", -1.9)], 0)
    )
    definition = json.loads(tokenizers.Tokenizer(model).to_str())
    definition["model"] |= {"dropout": 0.5} if kind == "BPE" else {"alpha": 0.5, "nbest_size": 8}
    (tmp_path / "tokenizer.json").write_text(json.dumps(definition))
    tokenizer = load_tokenizer(replace(spec, sequence_length=14))

    assert np.array_equal([tokenizer.split_text(text) for _ in range(20)], np.full((20, 1, 14), 2))
    assert tokenizer.count_samples(text) == 1


def test_token_index_beyond_the_vocabulary_size_is_refused(spec, tmp_path):
    path = tmp_path / "tokenizer.json"
    path.write_text(path.read_text().replace('"z": 122', '"z": 200'))
    with pytest.raises(InvalidInputError, match="set vocabulary_size=201"):
        load_tokenizer(spec)

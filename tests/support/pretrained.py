"""The pretrained model of the tests that need the huggingface extra."""

import functools
import json

import pytest
from msgspec.structs import replace

from guildhall.models.options import complete_options
from tests.support.models import TEXT_SPEC

PRETRAINED_MODEL = "sentence-transformers/all-MiniLM-L6-v2"


@functools.cache
def require_pretrained_model(name=PRETRAINED_MODEL):
    """Download the model into the Hugging Face cache; skip the test without the extra or the download."""
    pytest.importorskip("peft", reason="the huggingface extra is not installed")
    from guildhall.data.huggingface import fetch_file

    try:
        for file_name in "config.json", "tokenizer.json", "model.safetensors":
            fetch_file(name, file_name)
    except OSError as error:
        pytest.skip(f"{name} cannot be downloaded: {error}")


def write_random_encoder(directory, model_type, class_name="AutoModel", **settings):
    """Save an encoder with 4 layers and 34 positions. Return its spec, with a new cooperative's options."""
    pytest.importorskip("peft", reason="the huggingface extra is not installed")
    import tokenizers
    import transformers

    dimensions = {
        "vocab_size": 128,
        "hidden_size": 16,
        "intermediate_size": 16,
        "num_hidden_layers": 4,
        "num_attention_heads": 2,
    }
    config = transformers.AutoConfig.for_model(
        model_type, max_position_embeddings=34, pad_token_id=1, **dimensions | settings
    )
    getattr(transformers, class_name).from_config(config).save_pretrained(directory)
    vocabulary = {chr(index): index for index in range(1, config.vocab_size)} | {"[MASK]": 0}
    tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, [])).save(str(directory / "tokenizer.json"))
    spec = replace(TEXT_SPEC, factory="huggingface", options={}, tokenizer=str(directory))
    return complete_options(replace(spec, vocabulary_size=config.vocab_size, sequence_length=32))


def update_config(directory, **settings):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))

"""The pretrained model of the tests that need the huggingface extra."""

import functools

import pytest

PRETRAINED_MODEL = "sentence-transformers/all-MiniLM-L6-v2"


@functools.cache
def require_pretrained_model():
    """Download the model into the Hugging Face cache; skip the test without the extra or the download."""
    pytest.importorskip("peft", reason="the huggingface extra is not installed")
    from guildhall.data.huggingface import fetch_file

    try:
        for file_name in "config.json", "tokenizer.json", "model.safetensors":
            fetch_file(PRETRAINED_MODEL, file_name)
    except OSError as error:
        pytest.skip(f"{PRETRAINED_MODEL} cannot be downloaded: {error}")

"""Exports in transformers and PEFT, and the pinned revision of the pretrained model."""

import json
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.data.tokenizer import load_tokenizer, pin_revision
from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.formats.weights import encode_weights
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model
from guildhall.models.prediction import Predictor
from tests.support.models import TEXT_SPEC, create_initial_export
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

SPEC = replace(
    TEXT_SPEC,
    factory="huggingface",
    options={"adapted_layer_count": 3},
    tokenizer=PRETRAINED_MODEL,
    vocabulary_size=30522,
    sequence_length=16,
)
TEXTS = ["Wonderful.", "The parcel arrived late and the box was crushed."]
USER_SCRIPT = """
import json, sys
sys.modules["guildhall"] = None
from peft import AutoPeftModelForFeatureExtraction
from transformers import AutoModelForSequenceClassification, AutoTokenizer, pipeline

directory, *texts = sys.argv[1:]
tokenizer = AutoTokenizer.from_pretrained(directory, trust_remote_code=True)
model = AutoModelForSequenceClassification.from_pretrained(
    directory, trust_remote_code=True, task_name="stars"
)
rows = pipeline("text-classification", model, tokenizer=tokenizer)(texts, top_k=None, batch_size=2)
model.encoder = AutoPeftModelForFeatureExtraction.from_pretrained(f"{directory}/adapter")
rows += pipeline("text-classification", model, tokenizer=tokenizer)(texts, top_k=None)
print(json.dumps([{each["label"]: each["score"] for each in row} for row in rows]))
"""


@pytest.fixture(autouse=True)
def pretrained_model():
    require_pretrained_model()


def test_transformers_and_peft_predict_the_same_without_guildhall(tmp_path, monkeypatch):
    spec = pin_revision(SPEC)
    model = build_model(spec)
    # The initial adapters have no effect.
    vector = model.initial_weights + np.random.default_rng(0).normal(0, 0.05, model.parameter_count)
    weights = encode_weights(vector.astype(np.float32), model.parameter_shapes)
    metadata = replace(create_initial_export(spec)[0], weights_sha256=compute_sha256(weights))
    directory = tmp_path / "trained-model"
    write_model_export(directory, metadata, weights)

    monkeypatch.setenv("HF_MODULES_CACHE", str(tmp_path / "modules"))
    # The base model is cached, but PEFT would still query the hub.
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    output = subprocess.check_output([sys.executable, "-c", USER_SCRIPT, directory, *TEXTS])

    expected = [Predictor(directory).classify_text(text, "stars").probabilities for text in TEXTS]
    assert json.loads(output) == [pytest.approx(each, abs=1e-5) for each in expected * 2]
    adapter_config = json.loads((directory / "adapter/adapter_config.json").read_text())
    assert adapter_config["base_model_name_or_path"] == PRETRAINED_MODEL
    assert adapter_config["revision"] == spec.revision

    from guildhall.models.modeling_guildhall import GuildhallForSequenceClassification

    with pytest.raises(ValueError, match=r"task_name=None is not in \['sentiment', 'stars'\]"):
        GuildhallForSequenceClassification.from_pretrained(directory)


def test_export_with_another_pretrained_model_writes_nothing(tmp_path):
    metadata, weights = create_initial_export(pin_revision(SPEC))
    with pytest.raises(IntegrityError, match="requires model_digest=other"):
        write_model_export(tmp_path, replace(metadata, model_digest="other"), weights)
    assert list(tmp_path.iterdir()) == []


def test_pinned_model_and_tokenizer_do_not_follow_the_branch(tmp_path, monkeypatch):
    import transformers

    from guildhall.data.huggingface import fetch_file

    definition = fetch_file(PRETRAINED_MODEL, "tokenizer.json").read_bytes()
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    repository = tmp_path / "models--example--encoder"
    (repository / "refs").mkdir(parents=True)

    def publish_commit(commit, tokenizer_definition):
        config = transformers.BertConfig(hidden_size=12, num_hidden_layers=3, intermediate_size=12)
        transformers.BertModel(config).save_pretrained(repository / "snapshots" / commit)
        (repository / "snapshots" / commit / "tokenizer.json").write_bytes(tokenizer_definition)
        (repository / "refs/main").write_text(commit)

    unpinned = replace(SPEC, tokenizer="example/encoder")
    publish_commit("a" * 40, definition)
    pinned = pin_revision(unpinned)
    expected_digest = build_model(unpinned).digest
    publish_commit("b" * 40, definition + b"\n")

    assert pinned.revision == "a" * 40
    assert load_tokenizer(pinned).digest == compute_sha256(definition)
    assert build_model(pinned).digest == expected_digest
    assert build_model(pin_revision(unpinned)).digest != expected_digest


def test_revision_without_a_repository_is_refused():
    with pytest.raises(InvalidInputError, match="revision='main' requires a Hugging Face repository"):
        pin_revision(replace(TEXT_SPEC, revision="main"))

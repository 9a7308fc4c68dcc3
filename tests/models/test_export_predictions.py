"""An export predicts in transformers what `model predict` does, or fails with a clear error."""

import json
import re

import numpy as np
import pytest
import torch

from guildhall.accounting.manifest import Task
from guildhall.data.documents import Document
from guildhall.data.examples import ExampleParser
from guildhall.models.export import read_model_export
from guildhall.models.prediction import Predictor
from tests.support.exports import create_text, create_tokenizer, export_model, write_base_model
from tests.support.pretrained import update_config
from tests.support.task_kinds import TASKS

transformers = pytest.importorskip("transformers", reason="the huggingface extra is not installed")

# The last has several passages, and more than ten times sequence_length tokens.
TEXTS = ["  (carl) anna \N{PILL} dora, ward:berta. ", create_text(0, 25), create_text(1, 330)]
CAUSAL_TASK = Task("archive", kind="causal-language-model")


@pytest.fixture(autouse=True)
def module_cache(tmp_path_factory, monkeypatch):
    path = tmp_path_factory.getbasetemp() / "modules"
    monkeypatch.setattr("transformers.dynamic_module_utils.HF_MODULES_CACHE", str(path))


@pytest.fixture(scope="module", params=["wordpiece bert", "bpe roberta", "unigram xlm-roberta"])
def export(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("export")
    spec = write_base_model(directory / "base", *request.param.split(), "AutoModelForMaskedLM", TASKS)
    return export_model(directory / "export", spec)


@pytest.fixture(scope="module")
def predictor(export):
    return Predictor(export)


def load_pipeline(task, directory, **options):
    return transformers.pipeline(task, str(directory), trust_remote_code=True, **options)


def test_tagger_finds_the_same_entities(export, predictor):
    results = load_pipeline("ner", export / "task-entities")(TEXTS, batch_size=2)

    for text, rows in zip(TEXTS, results, strict=True):
        expected = [
            (x.start, x.end, x.label, x.text) for x in predictor.predict_text(text, "entities").entities
        ]
        assert [(x["start"], x["end"], x["entity_group"], x["word"]) for x in rows] == expected
    assert results[-1][-1]["start"] > 1024


def test_tagger_refuses_the_stock_pipeline_and_its_strategies(export):
    for task in ("ner", "token-classification"):
        with pytest.raises(ValueError, match="trust_remote_code=True"):
            transformers.pipeline(task, str(export / "task-entities"))
    with pytest.raises(ValueError, match="aggregation_strategy='simple' must be 'first'"):
        load_pipeline("ner", export / "task-entities", aggregation_strategy="simple")
    tokenizer = transformers.AutoTokenizer.from_pretrained(export / "task-entities")
    assert len(tokenizer(TEXTS[-1], truncation=True)["input_ids"]) > 320


def test_splitter_gives_the_samples_of_the_readers(export):
    from guildhall.models.splitting_guildhall import TextSplitter

    directory, readers = export / "task-entities", ExampleParser(read_model_export(export)[0].model).readers
    tokenizer = transformers.AutoTokenizer.from_pretrained(directory)
    splitter = TextSplitter(tokenizer, transformers.AutoConfig.from_pretrained(directory))

    for seed in range(60):
        text = create_text(seed, seed * 10).replace(" ", "" if seed % 7 == 6 else " ")
        passages = readers[1].split_document(Document(text.strip(), 1))
        windows = [window for each in passages for window in readers[1].list_windows(each)]
        actual = list(splitter.split_windows(text))
        assert [tokens for tokens, _ in actual] == [each.sample.tokens for each in windows]
        assert [[x[0] for x in words] for _, words in actual] == [[x[0] for x in w.words] for w in windows]
        assert splitter.split_text(text) == readers[0].tokenizer.split_text(text.strip())


@pytest.mark.parametrize("task_name", ["intent", "codes"])
def test_classifier_gives_the_same_probabilities(export, predictor, task_name):
    classify = load_pipeline("text-classification", export, model_kwargs={"task_name": task_name})

    for text, rows in zip(TEXTS, classify(TEXTS, top_k=None, batch_size=2), strict=True):
        expected = predictor.predict_text(text, task_name).probabilities
        assert {row["label"]: row["score"] for row in rows} == pytest.approx(expected, abs=1e-4)
    stock_pipeline = transformers.pipeline(
        "text-classification", classify.model, tokenizer=classify.tokenizer
    )
    with pytest.raises(ValueError, match="more tokens than the trained sequence_length=32"):
        stock_pipeline(TEXTS[1])


def test_pair_gets_the_same_score_or_is_refused(export, predictor):
    classify = load_pipeline("text-classification", export, model_kwargs={"task_name": "quality"})

    row = classify({"text": " anna called", "text_pair": "ward "})

    assert row["score"] == pytest.approx(
        predictor.predict_text("anna called", "quality", "ward").score, abs=1e-4
    )
    with pytest.raises(ValueError, match=r"the pair has \d+ tokens"):
        classify({"text": TEXTS[1], "text_pair": "ward"})
    with pytest.raises(ValueError, match="requires text_pair"):
        classify("anna")


def test_embeddings_are_the_same(export, predictor):
    sentence_transformers = pytest.importorskip("sentence_transformers")

    model = sentence_transformers.SentenceTransformer(str(export / "task-memory"), trust_remote_code=True)

    expected = [predictor.predict_text(text, "memory").embedding for text in TEXTS]
    np.testing.assert_allclose(model.encode(TEXTS), expected, atol=1e-5)


def test_masks_get_the_same_tokens(export, predictor):
    fill = load_pipeline("fill-mask", export / "task-archive")
    text = fill.tokenizer.mask_token.join(TEXTS)

    for rows, expected in zip(fill(text), predictor.predict_text(text, "archive").candidates, strict=True):
        assert {row["token"]: row["score"] for row in rows} == pytest.approx(
            {each.index: each.probability for each in expected}, abs=1e-5
        )


def test_files_name_the_special_tokens_and_have_one_mode(export):
    tokenizer = transformers.AutoTokenizer.from_pretrained(export / "adapter", local_files_only=True)

    assert tokenizer.unk_token in ("[UNK]", "<unk>") or "<unk>" not in tokenizer.tokenize("\N{PILL}")
    assert (tokenizer.cls_token, tokenizer.sep_token) in (("[CLS]", "[SEP]"), ("<s>", "</s>"))
    assert len({path.stat().st_mode for path in export.rglob("*") if path.is_file()}) == 1


@pytest.mark.parametrize(
    ("pad_token_id", "eos_token_id", "eos_token"),
    [(None, [2, 3], "</s>"), (-1, 2, "</s>"), (None, None, None)],
)
def test_decoder_is_exported_with_any_form_of_special_token(tmp_path, pad_token_id, eos_token_id, eos_token):
    spec = write_base_model(tmp_path / "base", "bpe", "llama", "AutoModelForCausalLM", [CAUSAL_TASK])
    update_config(tmp_path / "base", pad_token_id=pad_token_id, eos_token_id=eos_token_id)
    settings = {"pad_token_id": pad_token_id, "eos_token_id": eos_token_id, "temperature": 0.6}
    (tmp_path / "base/generation_config.json").write_text(json.dumps(settings))

    export = export_model(tmp_path / "export", spec)

    tokenizer = transformers.AutoTokenizer.from_pretrained(export / "task-archive")
    model = transformers.AutoModelForCausalLM.from_pretrained(export / "task-archive")
    inputs = tokenizer(["anna called", "ward"], padding=True, return_tensors="pt")
    ((best, *_),) = Predictor(export).predict_text("anna called").candidates
    with torch.no_grad():
        assert model(**inputs).logits[0, -2].softmax(0)[best.index] == pytest.approx(
            best.probability, rel=1e-3
        )
    assert tokenizer.eos_token == eos_token


def test_tokenizer_is_not_replaced_by_that_of_the_model_type(tmp_path):
    spec = write_base_model(
        tmp_path / "base", "unigram", "qwen2", "AutoModelForCausalLM", [CAUSAL_TASK], num_key_value_heads=2
    )
    directory = export_model(tmp_path / "export", spec) / "task-archive"

    for options in {}, {"trust_remote_code": True}:
        tokenizer = transformers.AutoTokenizer.from_pretrained(directory, **options)
        assert tokenizer(TEXTS[1])["input_ids"] == create_tokenizer("unigram").encode(TEXTS[1]).ids


LINEAR_SCALING = {"rope_type": "linear", "factor": 2.0}


@pytest.mark.parametrize(
    ("model_type", "settings"),
    [
        ("llama", {"rope_theta": 100_000.0, "rope_scaling": LINEAR_SCALING}),
        ("gpt_neox", {"rotary_emb_base": 500, "rotary_pct": 0.5}),
        ("modernbert", {"global_rope_theta": 500.0, "local_rope_theta": 70.0}),
    ],
)
def test_configuration_has_the_keys_that_transformers_4_reads(tmp_path, model_type, settings):
    tasks = [TASKS[0], TASKS[5]]
    spec = write_base_model(
        tmp_path / "base", "bpe", model_type, "AutoModel", tasks, **json.loads(json.dumps(settings))
    )

    export = export_model(tmp_path / "export", spec)

    for config in (
        json.loads((export / "config.json").read_text())["encoder_config"],
        json.loads((export / "task-memory/config.json").read_text()),
    ):
        assert {key: config.get(key) for key in settings} == settings
    base, exported = map(transformers.AutoConfig.from_pretrained, (tmp_path / "base", export / "task-memory"))
    assert exported.rope_parameters == base.rope_parameters
    tokenizer_settings = json.loads((export / "tokenizer_config.json").read_text())
    assert tokenizer_settings["tokenizer_class"] == "PreTrainedTokenizerFast"


def test_exported_code_imports_nothing_from_guildhall(export):
    sources = [path.read_text() for path in export.rglob("*.py")]
    assert sources and not any(re.search(r"(?m)^ *(from|import) guildhall", each) for each in sources)

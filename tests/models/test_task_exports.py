"""Small random Hugging Face models with every kind: loading, predictions, metrics and exports."""

import json

import msgspec
import numpy as np
import pytest
import torch
from msgspec.structs import replace
from typer.testing import CliRunner

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.backends.selection import get_backend
from guildhall.cli.model import app
from guildhall.data.examples import Example, encode_examples
from guildhall.errors import InvalidInputError
from guildhall.learning.traversal import run_visit
from guildhall.models.export import write_model_export
from guildhall.models.factory import build_model, build_new_model
from guildhall.models.options import complete_options
from guildhall.models.prediction import Predictor
from guildhall.testing.checks.reference_model import ReferenceModel
from tests.support.centralized import compute_relative_error
from tests.support.exports import export_model
from tests.support.models import create_initial_export
from tests.support.pretrained import require_pretrained_model, write_random_encoder
from tests.support.task_kinds import TASKS

transformers = pytest.importorskip("transformers", reason="the huggingface extra is not installed")

CAUSAL_TASK = Task("archive", kind="causal-language-model")
WORDS = ["[MASK]", "[PAD]", "[UNK]", "[CLS]", "[SEP]", "##s", *"abcdefghijklmnopqrstuvwxyz"]
TEXT, TEXT_PAIR = "a bs c d es f g h i j k", "x y zs"


def write_model(directory, model_type, class_name, tasks, options=None, **settings):
    """The tokenizer is BERT's, with single letters as its words."""
    torch.manual_seed(0)
    spec = write_random_encoder(directory, model_type, class_name, initializer_range=0.05, **settings)
    tokenizer = transformers.BertTokenizer({word: index for index, word in enumerate(WORDS)})
    tokenizer.backend_tokenizer.save(str(directory / "tokenizer.json"))
    return complete_options(replace(spec, tasks=tuple(tasks), options=options or {}))


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    return write_model(tmp_path_factory.mktemp("bert"), "bert", "AutoModelForMaskedLM", TASKS)


@pytest.fixture(scope="module")
def export(tmp_path_factory, spec):
    return export_model(tmp_path_factory.mktemp("export"), spec)


def predict(export, task_name, *arguments):
    result = CliRunner().invoke(
        app, ["predict", str(export), "--task", task_name, *arguments], catch_exceptions=False
    )
    return json.loads(result.stdout)


def evaluate(export, path, examples):
    path.write_bytes(msgspec.json.Encoder().encode_lines(examples))
    return json.loads(
        CliRunner().invoke(app, ["evaluate", str(export), str(path)], catch_exceptions=False).stdout
    )


@pytest.mark.parametrize("task_name", ["intent", "codes", "entailment", "quality"])
def test_sequence_classifier_predicts_the_same(export, task_name):
    from guildhall.models.modeling_guildhall import GuildhallForSequenceClassification

    is_pair = task_name in ("entailment", "quality")
    model = GuildhallForSequenceClassification.from_pretrained(export, task_name=task_name)
    tokenizer = transformers.PreTrainedTokenizerFast.from_pretrained(export)
    classify = transformers.pipeline("text-classification", model, tokenizer=tokenizer)

    rows = classify({"text": TEXT, "text_pair": TEXT_PAIR} if is_pair else TEXT, top_k=None)

    expected = predict(export, task_name, f"{TEXT}\t{TEXT_PAIR}" if is_pair else TEXT)
    scores = {row["label"]: row["score"] for row in rows}
    assert scores == pytest.approx(expected.get("probabilities", expected), abs=1e-4)


@pytest.mark.parametrize("model_type", ["bert", "modernbert"])
def test_token_classifier_finds_the_same_entities(tmp_path, export, model_type):
    from guildhall.models.modeling_guildhall import GuildhallForTokenClassification

    model_class = transformers.BertForTokenClassification
    if model_type == "modernbert":
        spec = write_model(tmp_path / "model", model_type, "AutoModel", TASKS[1:2])
        export, model_class = export_model(tmp_path / "export", spec), GuildhallForTokenClassification
    model = model_class.from_pretrained(export / "task-entities")
    tokenizer = transformers.PreTrainedTokenizerFast.from_pretrained(export / "task-entities")

    rows = transformers.pipeline("ner", model, tokenizer=tokenizer, aggregation_strategy="first")(f" {TEXT}")

    expected = [
        (x["start"], x["end"], x["label"]) for x in predict(export, "entities", f" {TEXT}")["entities"]
    ]
    assert [(row["start"], row["end"], row["entity_group"]) for row in rows] == expected
    assert expected


@pytest.mark.parametrize("pooling", ["mean", "cls", "lasttoken"])
def test_sentence_transformers_keeps_the_checkpoints_pooling_and_embeds_the_same(tmp_path, pooling):
    sentence_transformers = pytest.importorskip("sentence_transformers")
    spec = write_model(tmp_path, "bert", "AutoModel", TASKS[5:6])
    modules = [{"type": "models.Transformer", "path": ""}, {"type": "models.Pooling", "path": "pooling"}]
    (tmp_path / "modules.json").write_text(json.dumps(modules))
    (tmp_path / "pooling").mkdir()
    (tmp_path / "pooling/config.json").write_text(json.dumps({"pooling_mode": pooling}))
    spec = complete_options(spec)
    export = export_model(tmp_path / "export", spec)

    model = sentence_transformers.SentenceTransformer(str(export / "task-memory"), trust_remote_code=True)
    embeddings = model.encode([TEXT, "a"])

    assert spec.options.get("embedding_pooling", "mean") == pooling
    expected = [predict(export, "memory", text)["embedding"] for text in (TEXT, "a")]
    np.testing.assert_allclose(embeddings, expected, atol=1e-5)
    similarity = predict(export, "memory", TEXT, "--text-pair", "a")["similarity"]
    assert similarity == pytest.approx(embeddings[0] @ embeddings[1], abs=1e-5)
    model = build_model(spec)
    batch = encode_examples(spec, [Example(TEXT, text_pair="b"), Example("c", text_pair=TEXT_PAIR)])
    gradient = ReferenceModel(spec).compute_visit_gradient(np.float64(model.initial_weights), batch, 1)
    assert compute_relative_error(run_visit(model, model.initial_weights, batch, 1), gradient) < 1e-4


def test_unsupported_pooling_is_refused(tmp_path):
    spec = write_model(tmp_path, "bert", "AutoModel", TASKS[5:6])
    (tmp_path / "modules.json").write_text(json.dumps([{"type": "models.Dense", "path": "2_Dense"}]))

    with pytest.raises(InvalidInputError, match=r"computes its embeddings with \['Dense'\]"):
        complete_options(spec)


@pytest.mark.parametrize("has_new_head", [False, True])
def test_masked_language_model_fills_the_same_tokens(tmp_path, caplog, export, has_new_head):
    if has_new_head:
        spec = write_model(tmp_path / "model", "bert", "AutoModel", TASKS[6:], {"new_language_head": True})
        export = export_model(tmp_path / "export", spec)
        assert all(128 not in shape for shape in build_model(spec).parameter_shapes.values())
        assert "cls.predictions" not in caplog.text

    fill = transformers.pipeline("fill-mask", str(export / "task-archive"), trust_remote_code=True)
    rows = fill("a b [MASK] d")

    (expected,) = predict(export, "archive", "a b [MASK] d")["candidates"]
    assert {row["token"]: row["score"] for row in rows} == pytest.approx(
        {each["index"]: each["probability"] for each in expected}, abs=1e-5
    )


@pytest.mark.filterwarnings("ignore:fan_in_fan_out")
@pytest.mark.parametrize("model_type", ["gpt2", "llama"])
def test_causal_model_starts_with_its_own_head_and_exports_the_same_perplexity(tmp_path, model_type):
    spec = write_model(tmp_path / "model", model_type, "AutoModelForCausalLM", [CAUSAL_TASK])
    write_model_export(tmp_path / "initial", *create_initial_export(spec))
    export = export_model(tmp_path / "trained", spec)
    tokens = torch.tensor(encode_examples(spec, [Example(TEXT)]).tokens[:, :15], dtype=torch.int64)

    for directory, model_directory in (
        (tmp_path / "initial", tmp_path / "model"),
        (export, export / "task-archive"),
    ):
        outputs = transformers.AutoModelForCausalLM.from_pretrained(model_directory)(tokens, labels=tokens)

        metrics = evaluate(directory, tmp_path / "test.jsonl", [Example(TEXT)])
        assert metrics["archive"]["perplexity"] == pytest.approx(outputs.loss.exp().item(), rel=1e-4)
        ((best, *_),) = predict(directory, "archive", TEXT)["candidates"]
        assert best["probability"] == pytest.approx(outputs.logits[0, -2].softmax(0).max().item(), rel=1e-3)


@pytest.mark.filterwarnings("ignore:fan_in_fan_out")
@pytest.mark.parametrize(
    ("model_type", "class_name", "task", "options", "message"),
    [
        ("llama", "AutoModel", CAUSAL_TASK, {"new_language_head": True}, "lack the language model's head"),
        ("bert", "AutoModel", TASKS[6], {}, "lack the language model's head"),
        ("bert", "AutoModelForMaskedLM", CAUSAL_TASK, {}, "use kind='masked-language-model'"),
        ("gpt2", "AutoModel", Task("text", kind="masked-token"), {}, "use kind='causal-language-model'"),
    ],
)
def test_random_head_or_wrong_direction_is_refused(tmp_path, model_type, class_name, task, options, message):
    spec = write_model(tmp_path, model_type, class_name, [task], options)

    with pytest.raises(InvalidInputError, match=message):
        build_new_model(spec)


def test_gradient_is_accurate_with_large_attention_logits():
    """Those of this model reach 65,000."""
    require_pretrained_model(name := "EleutherAI/pythia-14m")
    spec = complete_options(
        ModelSpec(factory="huggingface", tasks=(CAUSAL_TASK,), tokenizer=name, vocabulary_size=50277)
    )
    text = "The parish kept a register of every baptism, marriage and burial from the year 1538 on."
    model, batch = build_model(spec), encode_examples(spec, [Example(text)])
    expected = ReferenceModel(spec).compute_visit_gradient(np.float64(model.initial_weights), batch, 7)

    assert compute_relative_error(run_visit(model, model.initial_weights, batch, 7), expected) < 0.02


def test_kernels_give_pairs_their_token_types(tmp_path):
    spec = write_model(tmp_path, "bert", "AutoModel", TASKS[3:4], hidden_size=64, intermediate_size=64)
    model, batch = build_model(spec), encode_examples(spec, [Example(TEXT, label="yes", text_pair=TEXT_PAIR)])

    gradient = run_visit(model, model.initial_weights, batch, 0)

    assert get_backend(model).description.startswith("post-norm")
    expected = ReferenceModel(spec).compute_visit_gradient(np.float64(model.initial_weights), batch, 0)
    assert compute_relative_error(gradient, expected) < 1e-4


def test_metrics_count_the_examples_that_match_the_predictions(tmp_path, export):
    predictor, texts = Predictor(export), [TEXT, "z y x " * 300, "q", "rs t"]
    entities = [predictor.predict_text(text, "entities").entities for text in texts]
    label_sets = [predictor.predict_text(text, "codes").labels for text in texts]
    label = predictor.predict_text("a", "entailment", "b").label
    scores = [predictor.predict_text(text, "quality", "b").score for text in "acd"]
    spans = [tuple((x.start, x.end, x.label) for x in each) for each in entities]
    examples = [
        # The first text's entities and labels are false positives.
        *(Example(texts[row], "entities", spans=spans[row] if row else ()) for row in range(4)),
        *(Example(texts[row], "codes", labels=label_sets[row] if row else ()) for row in range(4)),
        *(Example("a", "entailment", each, "b") for each in ("yes", "no", label)),
        *(
            Example(text, "quality", text_pair="b", score=score)
            for text, score in zip("acd", (0, 5, 1), strict=True)
        ),
        *(Example(text, "memory", text_pair=pair) for text, pair in ("aa", "bc", "cb", "aa")),
    ]

    metrics = evaluate(export, tmp_path / "test.jsonl", examples)

    def compute_f1(predictions):
        true_count = sum(map(len, predictions[1:]))
        assert true_count and predictions[0]
        return pytest.approx(2 * true_count / (2 * true_count + len(predictions[0])))

    assert all(texts[1][x.start : x.end] == x.text for x in entities[1])
    assert metrics == {
        "entities": {"example_count": 4, "entity_f1": compute_f1(entities)},
        "codes": {"example_count": 4, "micro_f1": compute_f1(label_sets)},
        "entailment": {"example_count": 3, "accuracy": pytest.approx(2 / 3)},
        "quality": {
            "example_count": 3,
            "pearson": pytest.approx(np.corrcoef(scores, (0, 5, 1))[0, 1], abs=1e-3),
        },
        "memory": {"example_count": 4, "retrieval_accuracy": 0.5},
    }


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("entailment", "a"), "takes two texts"),
        (("codes", "a", "--text-pair", "b"), "takes no text_pair"),
        (("entailment", "a " * 30, "--text-pair", "b"), "the pair has 34 tokens"),
        (("archive", "a"), r"lacks the mask token '\[MASK\]'"),
    ],
)
def test_unsuitable_text_is_refused(export, arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        predict(export, *arguments)


def test_model_change_keeps_the_adapters_of_the_existing_model(spec):
    without_text, classifier = (replace(spec, tasks=tasks, options={}) for tasks in (TASKS[:-1], TASKS[:1]))
    classifier_options = complete_options(classifier).options

    assert (spec.options["lora_alpha"], complete_options(without_text).options["lora_alpha"]) == (2, 8)
    assert complete_options(without_text, spec.options).options == spec.options
    assert complete_options(classifier, spec.options).options == spec.options
    assert complete_options(without_text, classifier_options).options == classifier_options

"""Uses of an export that bypass its own code, and so can differ from `model predict`."""

import pytest

from guildhall.accounting.manifest import Task
from guildhall.models.prediction import Predictor
from tests.support.exports import export_model, write_base_model
from tests.support.task_kinds import TASKS

transformers = pytest.importorskip("transformers", reason="the huggingface extra is not installed")


@pytest.mark.filterwarnings("ignore:Tokenizer does not support real words")
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the stock pipeline has its own word boundaries"
)
def test_pipeline_of_a_loaded_tagger_finds_the_same_entities(tmp_path):
    spec = write_base_model(tmp_path / "base", "bpe", "roberta", "AutoModel", TASKS[1:2])
    export, text = export_model(tmp_path / "export", spec), "(carl) dora, ward:anna"
    model = transformers.AutoModelForTokenClassification.from_pretrained(export / "task-entities")
    tokenizer = transformers.AutoTokenizer.from_pretrained(export / "task-entities")

    rows = transformers.pipeline("ner", model, tokenizer=tokenizer, aggregation_strategy="first")(text)

    expected = [(each.start, each.end) for each in Predictor(export).predict_text(text).entities]
    assert [(row["start"], row["end"]) for row in rows] == expected


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only predict limits the context to sequence_length"
)
def test_causal_model_continues_a_long_text_in_the_same_way(tmp_path):
    task = Task("archive", kind="causal-language-model")
    spec = write_base_model(tmp_path / "base", "bpe", "llama", "AutoModelForCausalLM", [task])
    export, text = export_model(tmp_path / "export", spec), "nurse " * 30 + "anna called " * 15 + "ward"
    model = transformers.AutoModelForCausalLM.from_pretrained(export / "task-archive")
    tokenizer = transformers.AutoTokenizer.from_pretrained(export / "task-archive")

    probabilities = model(**tokenizer(text, return_tensors="pt")).logits[0, -2].softmax(0).tolist()

    ((best, *_),) = Predictor(export).predict_text(text).candidates
    assert probabilities[best.index] == pytest.approx(best.probability, rel=1e-3)

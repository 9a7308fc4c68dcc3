"""Public data of several kinds as the samples of one model. journal/task-kinds.md names the sources."""

import itertools
from pathlib import Path

import numpy as np

from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.accounting.steps.noise_floor import MINILM_NAME
from guildhall.data.batch import Batch
from guildhall.data.examples import Document, ExampleParser, encode_examples, stream_documents
from guildhall.data.tokenizer import pin_revision
from guildhall.models.options import complete_options

EMOTIONS = ("anger", "disgust", "fear", "joy", "neutral", "sadness", "surprise")
# Each task is named like the directory with its splits.
TASKS = {
    "tagging": Task("tagging-bc5cdr", ("Chemical", "Disease"), "token-tagging"),
    "multi-label": Task("multilabel-goemotions-ekman", EMOTIONS, "multi-label"),
    "pairs": Task("pairs-sick", ("contradiction", "entailment", "neutral"), "pair-classification"),
    "scores": Task("scores-stsb", kind="pair-regression", score_range=(0, 5)),
    "embedding": Task("translations-en-de", kind="pair-embedding"),
    "masked": Task("text-wikitext2", kind="masked-language-model"),
    "causal": Task("text-wikitext2", kind="causal-language-model"),
}
VOCABULARY_SIZES = {"distilbert/distilgpt2": 50257, "EleutherAI/pythia-14m": 50277}


def create_spec(
    names: list[str], model_name: str = MINILM_NAME, sequence_length: int = 192, seed: int = 0
) -> ModelSpec:
    """model_name may be "standin". All settings are those of a new cooperative."""
    tasks = tuple(TASKS[name] for name in names)
    if model_name == "standin":
        return pin_revision(ModelSpec(tasks=tasks, sequence_length=sequence_length, seed=seed))
    spec = ModelSpec(
        factory="huggingface",
        tasks=tasks,
        tokenizer=model_name,
        vocabulary_size=VOCABULARY_SIZES.get(model_name, 30522),
        sequence_length=sequence_length,
        seed=seed,
    )
    return complete_options(pin_revision(spec))


def read_split(directory: Path, spec: ModelSpec, task: Task, split: str, max_row_count: int) -> Batch:
    """Plain text has no validation split, so its test split serves as that."""
    path = directory / task.name / f"{split}.jsonl"
    if task.is_for_text:
        path = path.with_name("train.txt" if split == "train" else "test.txt")
    # This omits the pairs that exceed sequence_length.
    documents = (each for each in stream_documents(path, spec) if isinstance(each, Document))
    reader = ExampleParser(spec).readers[spec.tasks.index(task)]
    return encode_examples(spec, list(map(reader.create_example, itertools.islice(documents, max_row_count))))


def concatenate_batches(batches: list[Batch]) -> Batch:
    return Batch(*map(np.concatenate, zip(*(vars(batch).values() for batch in batches), strict=True)))

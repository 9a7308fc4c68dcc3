"""Labelled text and its conversion to a Batch."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from guildhall.accounting.manifest import ModelSpec
from guildhall.data.batch import Batch
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import InvalidInputError


class Example(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    text: str
    task: str
    label: str


def encode_examples(spec: ModelSpec, examples: Sequence[Example]) -> Batch:
    tokenizer = load_tokenizer(spec)
    targets = {(t.name, n): (i, j) for i, t in enumerate(spec.tasks) for j, n in enumerate(t.labels)}
    tokens = np.zeros((len(examples), spec.sequence_length), np.int32)
    lengths, tasks, labels = np.zeros((3, len(examples)), np.int32)
    for index, example in enumerate(examples):
        row = tokenizer.encode_text(example.text)
        if not row or (example.task, example.label) not in targets:
            raise InvalidInputError(f"examples[{index}] has an empty text, or an unknown task or label")
        tasks[index], labels[index] = targets[example.task, example.label]
        tokens[index, : len(row)], lengths[index] = row, len(row)
    return Batch(tokens, lengths, tasks, labels)


def read_examples(path: Path, spec: ModelSpec) -> list[Example]:
    return msgspec.json.Decoder(Example).decode_lines(path.read_bytes())

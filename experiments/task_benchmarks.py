"""The public data and the pretrained model with which each task kind is compared with centralized PEFT."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MINILM = "sentence-transformers/all-MiniLM-L6-v2"
DISTILBERT = "distilbert/distilbert-base-uncased"
TEXT_TEST_ROW_COUNT = 150

Row = dict[str, Any]


@dataclass(frozen=True)
class Benchmark:
    kind: str
    directory_name: str
    # A protected node needs 1,024 samples.
    training_row_count: int
    member_count: int = 6
    # The split whose first rows complete a training split that is too small.
    donor_split: str = "validation"
    model_name: str = MINILM
    sequence_length: int = 128

    def read_rows(self, data_directory: Path, split: str) -> list[Row]:
        rows, training_rows = (self._read_split(data_directory, each) for each in (split, "train"))
        missing_count = max(0, self.training_row_count - len(training_rows))
        if split == "train":
            return (rows + self._read_split(data_directory, self.donor_split))[: self.training_row_count]
        return rows[missing_count:] if split == self.donor_split else rows

    def _read_split(self, data_directory: Path, split: str) -> list[Row]:
        """Plain text has one row per paragraph, and its test file also supplies the validation split."""
        directory = data_directory / self.directory_name
        if (path := directory / f"{split}.jsonl").exists():
            return [json.loads(line) for line in path.read_text().splitlines()]
        lines = (directory / ("train.txt" if split == "train" else "test.txt")).read_text().splitlines()
        rows = [{"text": text} for line in lines if (text := line.strip()) and not text.startswith("=")]
        return rows if split == "train" else rows[split == "validation" :: 8][:TEXT_TEST_ROW_COUNT]


BENCHMARKS = {
    "tagging": Benchmark("token-tagging", "tagging-bc5cdr", 6400),
    "multi-label": Benchmark("multi-label", "multilabel-goemotions-ekman", 9000, member_count=8),
    "pairs": Benchmark("pair-classification", "pairs-sick", 6400, donor_split="test"),
    "scores": Benchmark("pair-regression", "scores-stsb", 6400),
    "embedding": Benchmark("pair-embedding", "translations-en-de", 6400),
    "causal": Benchmark(
        "causal-language-model", "text-wikitext2", 900, model_name="EleutherAI/pythia-14m", sequence_length=16
    ),
    "masked": Benchmark(
        "masked-language-model", "text-wikitext2", 750, model_name=DISTILBERT, sequence_length=16
    ),
}


def list_labels(rows: list[Row]) -> list[str]:
    labels = {label for row in rows for key in ("ner_tags", "labels") for label in row.get(key, ())}
    return sorted(labels | {row["label"] for row in rows if "label" in row})

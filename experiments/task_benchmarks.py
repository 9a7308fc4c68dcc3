"""The public data and the pretrained model with which each task kind is compared with centralized PEFT."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MINILM = "sentence-transformers/all-MiniLM-L6-v2"
MULTILINGUAL_MINILM = "sentence-transformers/paraphrase-multilingual-MiniLM-L12-v2"

Row = dict[str, Any]


@dataclass(frozen=True)
class Benchmark:
    kind: str
    directory_name: str
    model_name: str = MINILM
    sequence_length: int = 128
    # Of the training and the test split.
    max_row_counts: tuple[int | None, int | None] = (None, None)

    def read_rows(self, data_directory: Path, split: str) -> list[Row]:
        """Plain text has one row per paragraph, and the end of its test file is the validation split."""
        directory = data_directory / self.directory_name
        limit = self.max_row_counts[split != "train"]
        if (path := directory / f"{split}.jsonl").exists():
            return [json.loads(line) for line in path.read_text().splitlines()[:limit]]
        lines = (directory / ("train.txt" if split == "train" else "test.txt")).read_text().splitlines()
        rows = [{"text": text} for line in lines if (text := line.strip()) and not text.startswith("=")]
        return rows[:limit] if split == "train" else rows[split == "validation" :: 8][:limit]


BENCHMARKS = {
    "tagging": Benchmark("token-tagging", "tagging-bc5cdr"),
    "multi-label": Benchmark("multi-label", "multilabel-goemotions-ekman", max_row_counts=(9000, None)),
    "pairs": Benchmark("pair-classification", "pairs-sick"),
    "scores": Benchmark("pair-regression", "scores-stsb"),
    "embedding": Benchmark("pair-embedding", "translations-en-de", max_row_counts=(6000, None)),
    "multilingual-embedding": Benchmark(
        "pair-embedding", "translations-en-de", MULTILINGUAL_MINILM, max_row_counts=(3000, None)
    ),
    "causal": Benchmark("causal-language-model", "text-wikitext2", "EleutherAI/pythia-14m", 32, (700, 150)),
    "masked": Benchmark(
        "masked-language-model", "text-wikitext2", "distilbert/distilbert-base-uncased", 32, (300, 150)
    ),
}


def list_labels(rows: list[Row]) -> list[str]:
    labels = {label for row in rows for key in ("ner_tags", "labels") for label in row.get(key, ())}
    return sorted(labels | {row["label"] for row in rows if "label" in row})

"""Trains one benchmark of task_benchmarks.py centrally, with the stock classes of transformers and PEFT.

It uses PEFT's default adapters, AdamW with a linear decay, and batches padded to their longest text. The
clock includes loading the model, and omits the imports and the evaluations.
One thread needs the least CPU time.
"""

import json
import math
import time
from pathlib import Path
from typing import Any

import numpy as np
import peft
import torch
import transformers
import typer
from nervaluate.loaders import ListLoader
from torch import Tensor
from torch.nn import functional

from experiments.task_benchmarks import (
    BENCHMARKS,
    Benchmark,
    Row,
    list_labels,
)
from guildhall.data.kinds import metrics
from guildhall.data.token_parts import split_tokens
from guildhall.models.split import pool_tokens

BATCH_SIZE = 32
IGNORED_LABEL = -100
# On the unscaled scores, the correlation was still 0.02 after one epoch.
MAX_SCORE = 5
# The default of sentence-transformers' MultipleNegativesRankingLoss.
SIMILARITY_SCALE = 20


class Baseline:
    """The sequence classifiers. Subclasses adapt it to the other kinds."""

    model_class = "AutoModelForSequenceClassification"
    peft_task: str | None = "SEQ_CLS"

    def __init__(self, benchmark: Benchmark, labels: list[str]) -> None:
        self.benchmark, self.labels = benchmark, labels
        self.tokenizer = transformers.AutoTokenizer.from_pretrained(benchmark.model_name)
        self.tokenizer.pad_token = self.tokenizer.pad_token or self.tokenizer.eos_token
        model = getattr(transformers, self.model_class).from_pretrained(
            benchmark.model_name, num_labels=max(1, len(labels)), dtype=torch.float32
        )
        targets = ["q_lin", "v_lin"] if model.config.model_type == "distilbert" else None
        config = peft.LoraConfig(task_type=self.peft_task, r=8, lora_alpha=16, target_modules=targets)
        self.model = peft.get_peft_model(model, config)

    def create_samples(self, rows: list[Row]) -> list[Row]:
        return rows

    def tokenize_texts(self, *texts: Any, **options: Any) -> Any:
        length = self.benchmark.sequence_length
        return self.tokenizer(
            *texts, padding=True, truncation=True, max_length=length, return_tensors="pt", **options
        )

    def run_model(self, rows: list[Row]) -> tuple[Tensor, Any, Any]:
        """Return the mean loss, and the outputs and targets with one element per row."""
        names = ["text"] if "text" in rows[0] else ["sentence1", "sentence2"]
        inputs = self.tokenize_texts(*([row[name] for row in rows] for name in names))
        if self.benchmark.kind == "multi-label":
            labels = torch.tensor([[float(label in row["labels"]) for label in self.labels] for row in rows])
        else:
            labels = torch.tensor(
                [self.labels.index(x["label"]) if self.labels else x["score"] / MAX_SCORE for x in rows]
            )
        result = self.model(**inputs, labels=labels)
        return result.loss, result.logits, labels

    def measure_metric(self, outputs: list[Any], targets: list[Any]) -> float:
        logits, labels = torch.stack(outputs), torch.stack(targets)
        if self.benchmark.kind == "multi-label":
            return metrics.measure_micro_f1(logits > 0, labels > 0)
        if self.labels:
            return metrics.measure_accuracy(logits.argmax(1), labels)
        return metrics.measure_pearson(logits[:, 0], labels)


class TaggingBaseline(Baseline):
    model_class = "AutoModelForTokenClassification"
    peft_task = "TOKEN_CLS"

    def run_model(self, rows: list[Row]) -> tuple[Tensor, Any, Any]:
        """The first token of a word has its tag. Truncated words are predicted as O."""
        inputs = self.tokenize_texts([row["tokens"] for row in rows], is_split_into_words=True)
        labels = torch.full_like(inputs["input_ids"], IGNORED_LABEL)
        for index, row in enumerate(rows):
            for word, tag in enumerate(row["ner_tags"]):
                if span := inputs.word_to_tokens(index, word):
                    labels[index, span.start] = self.labels.index(tag)
        result = self.model(**inputs, labels=labels)
        predictions = []
        for row, indexes, targets in zip(rows, result.logits.argmax(2), labels, strict=True):
            tags = [self.labels[index] for index in indexes[targets != IGNORED_LABEL].tolist()]
            predictions.append(tags + ["O"] * (len(row["tokens"]) - len(tags)))
        return result.loss, predictions, [row["ner_tags"] for row in rows]

    def measure_metric(self, outputs: list[Any], targets: list[Any]) -> float:
        predicted_spans, spans = (
            [[(each.start, each.end + 1, each.label) for each in text] for text in ListLoader().load(tags)]
            for tags in (outputs, targets)
        )
        return metrics.measure_entity_f1(predicted_spans, spans)


class EmbeddingBaseline(Baseline):
    model_class = "AutoModel"
    peft_task = None

    def run_model(self, rows: list[Row]) -> tuple[Tensor, Any, Any]:
        queries, candidates = (self._embed_texts([row[key] for row in rows]) for key in ("text", "text_pair"))
        logits = SIMILARITY_SCALE * queries @ candidates.T
        targets = zip(candidates, (row["text_pair"] for row in rows), strict=True)
        return functional.cross_entropy(logits, torch.arange(len(rows))), queries, targets

    def measure_metric(self, outputs: list[Any], targets: list[Any]) -> float:
        candidates, texts = zip(*targets, strict=True)
        keys = np.unique(texts, return_inverse=True)[1]
        return metrics.measure_retrieval_accuracy(torch.stack(outputs), torch.stack(candidates), keys)

    def _embed_texts(self, texts: list[str]) -> Tensor:
        inputs = self.tokenize_texts(texts)
        states = self.model(**inputs).last_hidden_state
        return functional.normalize(pool_tokens(states, inputs["attention_mask"]))


class CausalBaseline(Baseline):
    model_class = "AutoModelForCausalLM"
    peft_task = None

    def create_samples(self, rows: list[Row]) -> list[Row]:
        """Split each paragraph as a member's node does."""
        special_tokens = self.tokenizer("")["input_ids"]
        max_length = self.benchmark.sequence_length - len(special_tokens)
        return [
            {"input_ids": special_tokens[:1] + part + special_tokens[1:]}
            for row in rows
            for part in split_tokens(self.tokenizer.encode(row["text"], add_special_tokens=False), max_length)
        ]

    def run_model(self, rows: list[Row]) -> tuple[Tensor, Any, Any]:
        is_masked = self.benchmark.kind == "masked-language-model"
        inputs = transformers.DataCollatorForLanguageModeling(
            self.tokenizer, mlm=is_masked, mask_replace_prob=1.0, random_replace_prob=0.0
        )(rows)
        target_count = (inputs["labels"][:, int(not is_masked) :] != IGNORED_LABEL).sum()
        loss = self.model(**inputs).loss
        return loss, [loss * target_count], [target_count]

    def measure_metric(self, outputs: list[Any], targets: list[Any]) -> float:
        return math.exp(sum(outputs) / sum(targets))


class MaskedBaseline(CausalBaseline):
    model_class = "AutoModelForMaskedLM"


BASELINES = {
    "token-tagging": TaggingBaseline,
    "pair-embedding": EmbeddingBaseline,
    "causal-language-model": CausalBaseline,
    "masked-language-model": MaskedBaseline,
}


@torch.no_grad()
def evaluate_baseline(baseline: Baseline, samples: list[Row]) -> float:
    samples = sorted(samples, key=lambda row: len(str(row)))
    outputs, targets = [], []
    baseline.model.eval()
    with torch.random.fork_rng():
        torch.manual_seed(0)
        for start in range(0, len(samples), BATCH_SIZE):
            _, batch_outputs, batch_targets = baseline.run_model(samples[start : start + BATCH_SIZE])
            outputs += list(batch_outputs)
            targets += list(batch_targets)
    baseline.model.train()
    return baseline.measure_metric(outputs, targets)


def train_centrally(
    data_directory: Path,
    benchmark_name: str,
    epoch_count: int = 3,
    learning_rate: float = 1e-3,
    seed: int = 0,
    output_directory: Path | None = None,
) -> None:
    """Print the test metric over CPU time. output_directory receives the model with merged adapters."""
    benchmark = BENCHMARKS[benchmark_name]
    training_rows, test_rows = (benchmark.read_rows(data_directory, split) for split in ("train", "test"))
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    start_time = time.process_time()
    baseline = BASELINES.get(benchmark.kind, Baseline)(benchmark, list_labels(training_rows))
    training, test = baseline.create_samples(training_rows), baseline.create_samples(test_rows)
    generator = np.random.default_rng(seed)
    order = np.concatenate([generator.permutation(len(training)) for _ in range(epoch_count)])
    batches = np.array_split(order, len(order) // BATCH_SIZE)
    optimizer = torch.optim.AdamW([x for x in baseline.model.parameters() if x.requires_grad], learning_rate)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, len(batches))
    step_count = 0
    epochs = np.array_split(range(len(batches)), epoch_count)
    # Only a model without a new head is worth measuring before the first step.
    for steps in epochs if baseline.peft_task else [np.arange(0), *epochs]:
        for step in steps:
            optimizer.zero_grad()
            torch.autograd.backward(baseline.run_model([training[row] for row in batches[step]])[0])
            optimizer.step()
            schedule.step()
            step_count += 1
        cpu_seconds = time.process_time() - start_time
        metric = evaluate_baseline(baseline, test)
        report = {"step": step_count, "metric": round(metric, 4), "cpu_seconds": round(cpu_seconds, 1)}
        print(json.dumps(report), flush=True)
        start_time = time.process_time() - cpu_seconds
    if output_directory:
        baseline.model.merge_and_unload().save_pretrained(output_directory)
        baseline.tokenizer.save_pretrained(output_directory)


if __name__ == "__main__":
    typer.run(train_centrally)

"""Trains CLINC150's labelled tasks beside members with unlabelled text, and saves the run for pay_report."""

import gzip
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import torch
import typer
from msgspec.structs import replace

from experiments.datasets import ClincSupply, MemoryDataset
from experiments.population import create_population
from experiments.scoring import Scorer
from experiments.strategic_agents import predict_labels
from experiments.strategies import Strategy
from experiments.trainer import Trainer
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import Task, TrainingPolicy
from guildhall.data.batch import Batch
from guildhall.data.examples import Example, encode_examples
from guildhall.data.sources import Dataset
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.options import complete_options
from guildhall.system.runtime import configure_allocator

MINILM_FIELDS: dict[str, Any] = {
    "factory": "huggingface",
    "tokenizer": "sentence-transformers/all-MiniLM-L6-v2",
    "vocabulary_size": 30522,
}
SENTENCES_PER_MEMBER = 480
VALIDATION_SENTENCE_COUNT = 1500
SAMPLES_PER_MEMBER = 16
SAVE_INTERVAL = 50
RANDOM_KINDS = ("uniform-words", "frequent-words", "shuffled-sentences")


class TextSupply(ClincSupply):
    """draw_dataset returns one dataset for each of member_kinds, in order.

    "clean" is Wikipedia sentences. "uniform-words" draws uniformly from their distinct words,
    "frequent-words" in proportion to each word's frequency, and "shuffled-sentences" permutes the words of
    each sentence. A Path is a file with one text per line.
    """

    def __init__(self, seed: int, directory: Path, member_kinds: Sequence[str | Path], minilm: bool) -> None:
        spec_fields = MINILM_FIELDS if minilm else {}
        super().__init__(seed, {}, directory, member_kinds.count("labelled"), **spec_fields)
        tasks = *self.spec.tasks, Task("text", kind="masked-token")
        self.spec = complete_options(replace(self.spec, tasks=tasks))
        lines = gzip.decompress((directory / "all_wiki_sents.txt.gz").read_bytes()).decode().splitlines()
        self._sentences = self.generator.permutation(sorted(set(filter(str.strip, lines)))).tolist()
        self._words = np.array(" ".join(self._sentences).split())
        self._member_kinds = iter(member_kinds)
        self.labelled_held_out = self.held_out
        self.masked_held_out = self._draw_samples("clean", VALIDATION_SENTENCE_COUNT)
        self.held_out = _join_batches(self.held_out, self.masked_held_out)
        self.pool = _join_batches(self.pool, self._draw_samples("clean", VALIDATION_SENTENCE_COUNT))

    def draw_dataset(self, task_weights: list[float], row_factor: int = 1) -> Dataset:
        if (kind := next(self._member_kinds)) == "labelled":
            return super().draw_dataset([1.0] * len(task_weights), row_factor)
        return MemoryDataset(self._draw_samples(kind, row_factor * SENTENCES_PER_MEMBER))

    def _draw_samples(self, kind: str | Path, sentence_count: int) -> Batch:
        if isinstance(kind, Path):
            texts = self.generator.permutation(kind.read_text().splitlines())[:sentence_count].tolist()
        elif kind in ("clean", "shuffled-sentences"):
            texts = [self._sentences.pop() for _ in range(sentence_count)]
        else:
            texts = self._sentences[:sentence_count]
        if kind == "shuffled-sentences":
            texts = [" ".join(self.generator.permutation(text.split())) for text in texts]
        elif kind in RANDOM_KINDS:
            words = np.unique(self._words) if kind == "uniform-words" else self._words
            texts = [" ".join(self.generator.choice(words, len(text.split()))) for text in texts]
        return encode_examples(self.spec, [Example(text) for text in texts])


def run_experiment(
    clinc_directory: Path,
    output_file: Path,
    labelled_count: int = 30,
    clean_count: Annotated[int, typer.Option(min=0, max=20)] = 20,
    random_count: Annotated[int, typer.Option(help="Members of each kind of random words.")] = 1,
    text_file: Annotated[list[Path] | None, typer.Option(help="Adds a member with these lines.")] = None,
    seed: int = 1,
    step_count: int = 400,
    draw_size: int = 1024,
    minilm: bool = False,
) -> None:
    """Members other than the labelled ones have only unlabelled text."""
    torch.set_num_threads(1)
    configure_allocator()
    counts = {"labelled": labelled_count, "clean": clean_count} | dict.fromkeys(RANDOM_KINDS, random_count)
    sources = [*(kind for kind, count in counts.items() for _ in range(count)), *(text_file or ())]
    kinds = [Path(source).stem for source in sources]
    supply = TextSupply(seed, clinc_directory, sources, minilm)
    policy = TrainingPolicy(target_batch_size=SAMPLES_PER_MEMBER * len(kinds))
    members = [(kind, Strategy()) for kind in kinds]
    cooperative = create_population(members, supply, policy, PayRules()).cooperative
    trainer = Trainer(
        cooperative, Scorer(cooperative.validation, seed, [policy.scoring_subset_size], draw_size)
    )
    masked_held_out = LossEvaluator(cooperative.model, supply.masked_held_out)
    print(f"initial masked_loss={masked_held_out.compute_loss(trainer.weights):.4f}")
    entries = []
    metrics = []
    for step in range(step_count):
        entries.append(trainer.run_step(step).entries)
        if (step + 1) % SAVE_INTERVAL == 0 or step + 1 == step_count:
            masked_loss = masked_held_out.compute_loss(trainer.weights)
            predictions = predict_labels(cooperative.model, trainer.weights, supply.labelled_held_out)
            accuracy = np.mean(predictions == supply.labelled_held_out.labels)
            metrics.append((step, masked_loss, accuracy))
            print(f"{step=} {masked_loss=:.4f} {accuracy=:.4f}", flush=True)
            np.savez(output_file, entries=entries, metrics=metrics, names=kinds, pay_rules="{}")


def _join_batches(first: Batch, second: Batch) -> Batch:
    return Batch(*map(np.concatenate, zip(vars(first).values(), vars(second).values(), strict=True)))


if __name__ == "__main__":
    typer.run(run_experiment)

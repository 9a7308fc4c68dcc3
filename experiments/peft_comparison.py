"""Trains a pretrained encoder on CLINC150, with centralized PEFT or on a local cluster, and prints the test
accuracy over time. Both use every core that this process may use, and their clocks include loading the model.
"""

import itertools
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import peft
import torch
import typer
from msgspec.structs import replace

from experiments.datasets import read_clinc_examples
from guildhall.accounting.manifest import ModelSpec, TrainingPolicy
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec
from guildhall.config import FileSource
from guildhall.data.batch import Batch
from guildhall.data.examples import Example, encode_examples
from guildhall.formats.weights import Vector, decode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.checkpoint import load_checkpoint
from guildhall.models.factory import build_model
from guildhall.models.modeling_guildhall import create_trunk
from guildhall.models.options import complete_options
from guildhall.models.split import pool_tokens
from guildhall.system.limits import count_available_cores

MINILM = "sentence-transformers/all-MiniLM-L6-v2"
LABELS_PER_TASK = 15
PEFT_BATCH_SIZE = 32
PEFT_LEARNING_RATE = 1e-3
EVALUATIONS_PER_EPOCH = 4
POLL_INTERVAL_SECONDS = 0.1

application = typer.Typer(help=__doc__)
Directory = Annotated[Path, typer.Argument(help="Has CLINC150's domains.json and data_full.json.gz.")]


@application.command("peft")
def train_centrally(
    directory: Directory, model_name: str = MINILM, epoch_count: int = 3, seed: int = 0
) -> None:
    """PEFT's default adapters, AdamW with a linear decay, and batches padded to their longest text."""
    spec, splits = _load_data(directory, model_name, seed)
    torch.set_num_threads(count_available_cores())
    torch.manual_seed(seed)
    start_time = time.monotonic()
    training, test = (encode_examples(spec, splits[name]) for name in ("train", "test"))
    backbone = load_checkpoint(spec).backbone
    encoder = peft.get_peft_model(backbone, peft.LoraConfig(r=8, lora_alpha=16))
    trunk = create_trunk(backbone.config.hidden_size, 128, LABELS_PER_TASK * len(spec.tasks))
    module = torch.nn.ModuleList([encoder, trunk])

    def compute_logits(batch: Batch) -> torch.Tensor:
        length = batch.lengths.max()
        tokens, mask = torch.tensor(batch.tokens[:, :length]), torch.tensor(batch.create_mask()[:, :length])
        states = encoder(input_ids=tokens, attention_mask=mask).last_hidden_state
        return _select_task_logits(trunk(pool_tokens(states, mask)), batch)

    generator = np.random.default_rng(seed)
    order = np.concatenate([generator.permutation(len(training)) for _ in range(epoch_count)])
    batches = np.array_split(order, len(order) // PEFT_BATCH_SIZE)
    optimizer = torch.optim.AdamW([x for x in module.parameters() if x.requires_grad], PEFT_LEARNING_RATE)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, len(batches))
    for steps in np.array_split(range(len(batches)), epoch_count * EVALUATIONS_PER_EPOCH):
        module.train()
        for batch in (training[batches[step]] for step in steps):
            loss = torch.nn.functional.cross_entropy(compute_logits(batch), torch.tensor(batch.labels).long())
            optimizer.zero_grad()
            torch.autograd.backward(loss)
            optimizer.step()
            schedule.step()
        seconds = time.monotonic() - start_time
        module.eval()
        with torch.no_grad():
            parts = np.array_split(test.lengths.argsort(), 32)
            logits = torch.cat([compute_logits(test[rows]) for rows in parts])
        _print_accuracy(int(steps[-1]) + 1, seconds, logits, test[np.concatenate(parts)])
        # Evaluations do not count.
        start_time = time.monotonic() - seconds


@application.command("cluster")
def train_on_cluster(
    directory: Directory,
    model_name: str = MINILM,
    member_count: int = 15,
    step_count: int = 150,
    step_stride: int = 10,
    seed: int = 0,
) -> None:
    """Default settings, with the training rows divided at random. The clock starts with `cluster up`."""
    spec, splits = _load_data(directory, model_name, seed)
    examples = [splits["train"][row] for row in np.random.default_rng(seed).permutation(len(splits["train"]))]
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        members = tuple(
            MemberSpec(
                member_id=f"member-{index}",
                nodes=(_write_examples(root / f"{index}.jsonl", examples[index::member_count]),),
                disclosure="members",
            )
            for index in range(member_count)
        )
        validation = _write_examples(root / "validation.jsonl", splits["val"])
        cluster_spec = ClusterSpec(
            model=spec,
            validation=validation,
            members=members,
            seed=seed,
            policy=TrainingPolicy(pause_on_convergence=False),
        )
        with LocalCluster.create(root / "cluster", cluster_spec) as cluster:
            versions = list(_record_versions(cluster, step_count, step_stride))
    test = encode_examples(spec, splits["test"])
    passes = LossEvaluator(build_model(complete_options(spec)), test).passes
    for version, seconds, weights in versions:
        logits = _select_task_logits(torch.tensor(passes.compute_logits(weights)), test)
        _print_accuracy(version, seconds, logits, test)


def _record_versions(
    cluster: LocalCluster, step_count: int, step_stride: int
) -> Iterator[tuple[int, float, Vector]]:
    """Yield the first version and then one per step_stride, with the seconds since the start."""
    start_time = time.monotonic()
    cluster.start()
    with cluster.create_client("operator") as client:
        for min_version in itertools.chain([1], range(step_stride, step_count + 1, step_stride)):
            while (version := client.get_latest_model().version) < min_version:
                time.sleep(POLL_INTERVAL_SECONDS)
            yield version, time.monotonic() - start_time, decode_weights(client.download_weights(version))


def _load_data(directory: Path, model_name: str, seed: int) -> tuple[ModelSpec, dict[str, list[Example]]]:
    tasks, splits = read_clinc_examples(directory)
    spec = ModelSpec(tasks=tasks, factory="huggingface", tokenizer=model_name, vocabulary_size=30522)
    return replace(spec, seed=seed), splits


def _write_examples(path: Path, examples: list[Example]) -> FileSource:
    path.write_bytes(msgspec.json.Encoder().encode_lines(examples))
    return FileSource(paths=(path,))


def _select_task_logits(logits: torch.Tensor, batch: Batch) -> torch.Tensor:
    return logits.view(len(batch), -1, LABELS_PER_TASK)[np.arange(len(batch)), batch.tasks]


def _print_accuracy(step: int, seconds: float, task_logits: torch.Tensor, batch: Batch) -> None:
    accuracy = float((task_logits.argmax(1).numpy() == batch.labels).mean())
    print(
        json.dumps({"step": step, "seconds": round(seconds, 1), "accuracy": round(accuracy, 4)}), flush=True
    )


if __name__ == "__main__":
    application()

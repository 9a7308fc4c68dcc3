"""Trains a pretrained encoder on CLINC150, with centralized PEFT or on a local cluster, and prints the test
accuracy over wall time and CPU time. Both clocks include loading the model. The cluster's CPU time is that of
all its processes, and is also printed by role and by the scorers' jobs.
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

from experiments.cpu_accounting import CpuCounter
from experiments.datasets import read_clinc_examples
from guildhall.accounting.manifest import ModelSpec
from guildhall.backends.selection import get_backend
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec
from guildhall.config import Disclosure, FileSource
from guildhall.data.batch import Batch
from guildhall.data.examples import Example, encode_examples
from guildhall.formats.weights import Vector, decode_weights
from guildhall.models.checkpoint import load_checkpoint
from guildhall.models.factory import build_model
from guildhall.models.modeling_guildhall import create_trunk
from guildhall.models.options import complete_options
from guildhall.models.split import pool_tokens

MINILM = "sentence-transformers/all-MiniLM-L6-v2"
LABELS_PER_TASK = 15
PEFT_BATCH_SIZE = 32
PEFT_LEARNING_RATE = 1e-3
EVALUATIONS_PER_EPOCH = 4
POLL_INTERVAL_SECONDS = 0.25

application = typer.Typer(help=__doc__)
Directory = Annotated[Path, typer.Argument(help="Has CLINC150's domains.json and data_full.json.gz.")]


@application.command("peft")
def train_centrally(
    directory: Directory, model_name: str = MINILM, epoch_count: int = 3, thread_count: int = 1, seed: int = 0
) -> None:
    """PEFT's default adapters, AdamW with a linear decay, and batches padded to their longest text.

    One thread needs the least CPU time.
    """
    spec, splits = load_data(directory, model_name, seed)
    torch.set_num_threads(thread_count)
    torch.manual_seed(seed)
    start_time, start_cpu_time = time.monotonic(), time.process_time()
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
        seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
        module.eval()
        with torch.no_grad():
            parts = np.array_split(test.lengths.argsort(), 32)
            logits = torch.cat([compute_logits(test[rows]) for rows in parts])
        times = {"seconds": seconds, "cpu_seconds": cpu_seconds}
        _print_accuracy(int(steps[-1]) + 1, times, logits, test[np.concatenate(parts)])
        # Evaluations do not count.
        start_time, start_cpu_time = time.monotonic() - seconds, time.process_time() - cpu_seconds


@application.command("cluster")
def train_on_cluster(
    directory: Directory,
    model_name: str = MINILM,
    member_count: int = 9,
    disclosure: Disclosure = Disclosure.PROTECTED,
    step_count: int = 150,
    step_stride: int = 10,
    seed: int = 0,
) -> None:
    """Default settings, with the training rows divided at random. The clock starts with `cluster up`."""
    spec, splits = load_data(directory, model_name, seed)
    examples = [splits["train"][row] for row in np.random.default_rng(seed).permutation(len(splits["train"]))]
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        members = tuple(
            MemberSpec(
                member_id=f"member-{index}",
                nodes=(_write_examples(root / f"{index}.jsonl", examples[index::member_count]),),
                disclosure=disclosure,
            )
            for index in range(member_count)
        )
        validation = _write_examples(root / "validation.jsonl", splits["val"])
        cluster_spec = ClusterSpec(
            model=spec,
            validation=validation,
            members=members,
            seed=seed,
        )
        with LocalCluster.create(root / "cluster", cluster_spec) as cluster:
            counter = CpuCounter(cluster, root / "cpu")
            versions = list(_record_versions(cluster, counter, step_count, step_stride))
    test = encode_examples(spec, splits["test"])
    passes = get_backend(build_model(complete_options(spec))).bind_batch(test, np.ones(len(test)))
    for version, times, weights in versions:
        logits = _select_task_logits(torch.tensor(passes.compute_logits(weights)), test)
        _print_accuracy(version, times, logits, test)


def _record_versions(
    cluster: LocalCluster, counter: CpuCounter, step_count: int, step_stride: int
) -> Iterator[tuple[int, dict[str, float], Vector]]:
    """Yield the first version and then one per step_stride, with the times since the start."""
    start_time = time.monotonic()
    cluster.start(main_module=CpuCounter.__module__)
    with cluster.create_client("operator") as client:
        for min_version in itertools.chain([1], range(step_stride, step_count + 1, step_stride)):
            while (version := client.get_latest_model().version) < min_version:
                time.sleep(POLL_INTERVAL_SECONDS)
            role_seconds = counter.count_role_seconds()
            times = {"seconds": time.monotonic() - start_time, "cpu_seconds": sum(role_seconds.values())}
            times |= role_seconds | counter.count_job_seconds()
            yield version, times, decode_weights(client.download_weights(version))


def load_data(directory: Path, model_name: str, seed: int) -> tuple[ModelSpec, dict[str, list[Example]]]:
    tasks, splits = read_clinc_examples(directory)
    spec = ModelSpec(tasks=tasks, factory="huggingface", tokenizer=model_name, vocabulary_size=30522)
    return replace(spec, seed=seed), splits


def _write_examples(path: Path, examples: list[Example]) -> FileSource:
    path.write_bytes(msgspec.json.Encoder().encode_lines(examples))
    return FileSource(paths=(path,))


def _select_task_logits(logits: torch.Tensor, batch: Batch) -> torch.Tensor:
    return logits.view(len(batch), -1, LABELS_PER_TASK)[np.arange(len(batch)), batch.tasks]


def _print_accuracy(step: int, times: dict[str, float], task_logits: torch.Tensor, batch: Batch) -> None:
    accuracy = float((task_logits.argmax(1).numpy() == batch.labels).mean())
    rounded_times = {name: round(seconds, 1) for name, seconds in times.items()}
    print(json.dumps({"step": step, "accuracy": round(accuracy, 4), **rounded_times}), flush=True)


if __name__ == "__main__":
    application()

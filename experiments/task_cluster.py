"""Trains one benchmark of task_benchmarks.py on a local cluster of protected members, with default settings.

It prints the CPU time of all the cluster's processes from `cluster up` on, and then the test metric of the
version that was the best when that time was last below each of cpu_limits.
"""

import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import torch
import typer

from experiments.cpu_accounting import CpuCounter
from experiments.task_benchmarks import BENCHMARKS, Benchmark, Row, list_labels
from guildhall.accounting.manifest import ModelSpec, Task
from guildhall.cluster.generation import complete_new_model
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec
from guildhall.config import Disclosure, FileSource
from guildhall.data.examples import read_examples
from guildhall.data.huggingface import parse_definition, read_definition
from guildhall.formats.weights import Vector, decode_weights
from guildhall.models.factory import build_model
from guildhall.models.prediction import measure_metrics

POLL_INTERVAL_SECONDS = 1.0
MAX_VALIDATION_ROW_COUNT = 1500

application = typer.Typer(help=__doc__)


@application.command("train")
def train_on_cluster(
    data_directory: Path, benchmark_name: str, cpu_limits: list[float], seed: int = 0
) -> None:
    """The training rows are divided at random."""
    benchmark = BENCHMARKS[benchmark_name]
    rows, member_count = benchmark.read_rows(data_directory, "train"), benchmark.member_count
    spec = create_spec(benchmark, rows, benchmark.model_name, seed)
    rows = [rows[index] for index in np.random.default_rng(seed).permutation(len(rows))]
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(temporary_directory)
        members = tuple(
            MemberSpec(
                member_id=f"member-{index}",
                nodes=(_write_rows(root / f"{index}.jsonl", rows[index::member_count]),),
                disclosure=Disclosure.PROTECTED,
            )
            for index in range(member_count)
        )
        validation_rows = benchmark.read_rows(data_directory, "validation")[:MAX_VALIDATION_ROW_COUNT]
        validation = _write_rows(root / "validation.jsonl", validation_rows)
        cluster_spec = ClusterSpec(model=spec, validation=validation, members=members, seed=seed)
        with LocalCluster.create(root / "cluster", cluster_spec) as cluster:
            versions = list(_record_versions(cluster, CpuCounter(cluster, root / "cpu"), cpu_limits))
    for report, weights in versions:
        _print_metrics(report, spec, weights, benchmark.read_rows(data_directory, "test"))


@application.command("evaluate")
def evaluate_checkpoint(data_directory: Path, benchmark_name: str, model_name: str) -> None:
    """Measure a model without a new head, such as the output of task_peft.py, on the cluster's targets."""
    benchmark = BENCHMARKS[benchmark_name]
    rows = benchmark.read_rows(data_directory, "test")
    spec = create_spec(benchmark, rows, model_name, 0)
    _print_metrics({}, spec, build_model(spec).initial_weights, rows)


def create_spec(benchmark: Benchmark, rows: list[Row], model_name: str, seed: int) -> ModelSpec:
    labels = list_labels(rows)
    if benchmark.kind == "token-tagging":
        labels = sorted({tag[2:] for tag in labels if tag != "O"})
    task = Task("task", tuple(labels), benchmark.kind)
    if benchmark.kind == "pair-regression":
        task = msgspec.structs.replace(task, score_range=(0, 5))
    spec = ModelSpec(
        factory="huggingface",
        tasks=(task,),
        tokenizer=model_name,
        vocabulary_size=parse_definition(read_definition(model_name, None)).get_vocab_size(),
        sequence_length=benchmark.sequence_length,
        seed=seed,
    )
    return complete_new_model(spec)


def _record_versions(
    cluster: LocalCluster, counter: CpuCounter, cpu_limits: list[float]
) -> Iterator[tuple[dict[str, float], Vector]]:
    cluster.start(main_module=CpuCounter.__module__)
    report: dict[str, float] = {"step": -1}
    with cluster.create_client("operator") as client:
        for cpu_limit in cpu_limits:
            while True:
                model, best_model = client.get_latest_model(), client.get_best_model()
                role_seconds = counter.count_role_seconds()
                if (cpu_seconds := sum(role_seconds.values())) > cpu_limit:
                    break
                if model.version != report["step"]:
                    report = {"step": model.version, "best": best_model.version, "cpu_seconds": cpu_seconds}
                    report |= {"loss": model.validation_loss} | role_seconds | counter.count_job_seconds()
                    _print_report(report)
                time.sleep(POLL_INTERVAL_SECONDS)
            yield report, decode_weights(client.download_weights(int(report["best"])))


def _write_rows(path: Path, rows: list[Row]) -> FileSource:
    path.write_bytes(msgspec.json.Encoder().encode_lines(rows))
    return FileSource(paths=(path,))


def _print_metrics(report: dict[str, float], spec: ModelSpec, weights: Vector, rows: list[Row]) -> None:
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        examples = read_examples(_write_rows(Path(directory, "test.jsonl"), rows).paths[0], spec)
    _print_report(measure_metrics(build_model(spec), weights, examples)["task"] | report)


def _print_report(report: dict[str, float]) -> None:
    print(
        json.dumps({name: round(value, 4 if value < 10 else 1) for name, value in report.items()}), flush=True
    )


if __name__ == "__main__":
    application()

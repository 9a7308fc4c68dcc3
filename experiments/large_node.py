"""Times a node with one large file, and an append to it, on a running cluster.

    python -m experiments.large_node --gigabytes 20

Prints one JSON object per measurement. The file is in the temporary directory until the end.
"""

import argparse
import json
import statistics
import tempfile
import time
import timeit
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from guildhall.client import Client
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import MemberSpec, SyntheticValidation, create_synthetic_spec
from guildhall.config import AgentConfig, Disclosure, FileSource, load_config
from guildhall.data.file_dataset import FileDataset
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.member.node_data import open_catalog
from guildhall.member.verification import verify_entry

MEMBER_ID = "archive"
ROWS_PER_WRITE = 10_000
APPENDED_BYTES = 100_000_000
TIMEOUT_SECONDS = 7200


def append_rows(path: Path, byte_count: float, seed: int) -> None:
    """Append distinct rows with texts of 100 to 1,800 characters, whose words have a Zipf distribution."""
    generator = np.random.default_rng(seed)
    task = SYNTHETIC_TASKS[0]
    words = [f"{number:x}"[: 3 + number % 6] for number in generator.integers(1 << 32, 1 << 36, 30_000)]
    corpus = " ".join(words[int(len(words) ** draw) - 1] for draw in generator.random(1_000_000))
    with path.open("a") as stream:
        while byte_count > 0:
            draws = generator.integers([0, 0, 100], [1 << 62, len(corpus) - 1800, 1800], (ROWS_PER_WRITE, 3))
            byte_count -= stream.write(
                "".join(
                    f'{{"text": "{number} {corpus[start : start + length]}", "task": "{task.name}", '
                    f'"label": "{task.labels[number % len(task.labels)]}"}}\n'
                    for number, start, length in draws.tolist()
                )
            )


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate} is false after {TIMEOUT_SECONDS=}")
        time.sleep(0.25)


def wait_for_applied_step(client: Client, start_step: int) -> int:
    def list_steps() -> list[int]:
        return [
            each.step for each in client.iterate_entries(MEMBER_ID, start_step) if each.status == "applied"
        ]

    wait_until(list_steps)
    return list_steps()[0]


def print_result(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def measure_node(cluster: LocalCluster, client: Client, path: Path) -> None:
    config = load_config(cluster.get_config_path(f"{MEMBER_ID}-node-0"), AgentConfig)
    catalog = open_catalog(config)

    def is_reported() -> bool:
        catalog.read_commits()
        is_indexed = catalog.progress.is_complete and catalog.progress.total_bytes == path.stat().st_size
        return is_indexed and client.get_member(MEMBER_ID).sample_count == catalog.sample_count

    start_time = time.monotonic()
    cluster.start()
    first_step = wait_for_applied_step(client, 0)
    print_result(seconds_from_cluster_start_to_first_update=time.monotonic() - start_time)
    wait_until(is_reported)
    print_result(
        seconds_to_complete_index=time.monotonic() - start_time,
        sample_count=catalog.sample_count,
        index_share=sum(file.stat().st_size for file in catalog.directory.iterdir()) / path.stat().st_size,
    )

    append_rows(path, APPENDED_BYTES, seed=1)
    start_time = time.monotonic()
    wait_until(is_reported)
    print_result(seconds_to_report_append=time.monotonic() - start_time)
    last_step = wait_for_applied_step(client, client.get_status().model_version + 3)
    for step in first_step, last_step:
        print_result(
            step=step, checks=[each.status for each in verify_entry(client, MEMBER_ID, step, [config])]
        )
    print_result(
        entry_count=last_step - first_step,
        skipped_count=sum(
            each.status == "skipped" for each in client.iterate_entries(MEMBER_ID, first_step, last_step)
        ),
        reported_size_count=cluster.get_log_path(config.name).read_text().count("serving sample_count"),
    )

    dataset = FileDataset(catalog, catalog.sample_count)
    generator = np.random.default_rng(0)
    seconds = timeit.repeat(
        lambda: dataset.read_batch(generator.integers(dataset.sample_count, size=10)), number=1, repeat=101
    )
    print_result(median_seconds_to_read_10_samples=statistics.median(seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=20)
    byte_count = parser.parse_args().gigabytes * 1e9
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "rows.jsonl")
        append_rows(path, byte_count, seed=0)
        overrides = {"orchestrator": {"min_step_interval_seconds": 0.5}}
        spec = create_synthetic_spec(
            2, 1, validation=SyntheticValidation(sample_count=128), overrides=overrides
        )
        member = MemberSpec(
            member_id=MEMBER_ID, nodes=(FileSource(paths=(path,)),), disclosure=Disclosure.MEMBERS
        )
        spec = replace(spec, members=(*spec.members, member))
        with (
            LocalCluster.create(Path(directory, "cluster"), spec) as cluster,
            cluster.create_client(MEMBER_ID) as client,
        ):
            measure_node(cluster, client, path)


if __name__ == "__main__":
    main()

"""Measures each task's accuracy and each member's pay on a local cluster of nine members with CLINC150.

The first three members have disclosure, and alone hold the first task. All nine have equally many rows, and
every setting is the default. Compare a run with one in which all consent.
"""

import json
import time
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import typer

from experiments.datasets import read_clinc_examples
from experiments.protected_capture import write_source
from experiments.protected_designs import evaluate_weights
from experiments.step_recovery import MINILM_FIELDS
from guildhall.accounting.manifest import ModelSpec
from guildhall.cluster.generation import complete_new_model
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec, format_member_id
from guildhall.config import Disclosure
from guildhall.data.examples import Example, encode_examples
from guildhall.formats.weights import decode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.models.factory import build_model

MEMBER_COUNT = 9
TARGET_COUNT = 3
REVENUE_CENTS = 900_000


def divide_rows(examples: list[Example], task_name: str, seed: int) -> list[list[Example]]:
    """Return each member's rows. Only the targets receive those of task_name."""
    examples = [examples[index] for index in np.random.default_rng(seed).permutation(len(examples))]
    examples.sort(key=lambda example: example.task != task_name)
    target_rows, other_rows = np.split(
        np.arange(len(examples)), [len(examples) * TARGET_COUNT // MEMBER_COUNT]
    )
    other_count = MEMBER_COUNT - TARGET_COUNT
    row_lists = [target_rows[index::TARGET_COUNT] for index in range(TARGET_COUNT)]
    row_lists += [other_rows[index::other_count] for index in range(other_count)]
    return [[examples[row] for row in rows] for rows in row_lists]


def measure_cooperative(
    clinc_directory: Path,
    output_directory: Path,
    disclosure: Disclosure = Disclosure.PROTECTED,
    minilm: bool = False,
    step_count: int = 1024,
    seed: int = 0,
) -> None:
    """Train until the first pause or step_count, and print JSON. output_directory must not exist."""
    output_directory = output_directory.resolve()
    output_directory.mkdir(parents=True)
    tasks, splits = read_clinc_examples(clinc_directory)
    fields: dict[str, Any] = MINILM_FIELDS if minilm else {}
    model = complete_new_model(ModelSpec(tasks=tasks, sequence_length=16, seed=seed, **fields))
    members = tuple(
        MemberSpec(
            member_id=format_member_id(index),
            nodes=(write_source(output_directory / f"member-{index}.jsonl", rows),),
            disclosure=disclosure if index < TARGET_COUNT else Disclosure.MEMBERS,
        )
        for index, rows in enumerate(divide_rows(splits["train"], tasks[0].name, seed))
    )
    spec = ClusterSpec(
        model=model,
        validation=write_source(output_directory / "validation.jsonl", splits["val"]),
        members=members,
        seed=seed,
    )
    (output_directory / "model.json").write_bytes(msgspec.json.encode(model))
    (output_directory / "policy.json").write_bytes(msgspec.json.encode(spec.policy))
    with LocalCluster.create(output_directory / "cluster", spec) as cluster:
        cluster.start(cluster.list_names("worker"), main_module="experiments.version_recovery", wait=False)
        cluster.start()
        with cluster.create_client("operator") as client:
            while (status := client.get_status()).model_version < step_count:
                if "has not improved" in (status.pause_reason or ""):
                    break
                cluster.check_running(cluster.list_names())
                time.sleep(1)
            client.set_paused(True)
            best_version = client.get_best_model().version
            weights = decode_weights(client.download_weights(best_version))
            amounts = client.preview_settlement(status.open_month, REVENUE_CENTS).amounts
        with cluster.create_client("auditor") as client:
            client.download_export(output_directory / "ledger.export")
    flat_model, test_set = build_model(model), encode_examples(model, splits["test"])
    accuracies = {
        task.name: evaluate_weights(
            LossEvaluator(flat_model, test_set[np.flatnonzero(test_set.tasks == index)]), weights
        )["accuracy"]
        for index, task in enumerate(tasks)
    }
    report = {"version": status.model_version, "best_version": best_version}
    print(json.dumps({**report, "accuracies": accuracies, "amounts": amounts}))


if __name__ == "__main__":
    typer.run(measure_cooperative)

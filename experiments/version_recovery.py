"""Measures which words a member decodes from a cluster's models, and the operator from the released sums.

The cooperative is that of protected_capture.py, and the two decoders are those of protected_designs.py. The
workers only record the released sums. disclosure="members" trains without noise, and is the positive control.
"""

import json
import sys
import time
from pathlib import Path
from typing import cast

import numpy as np
import torch
import typer
from msgspec.structs import replace
from torch import Tensor

from experiments.protected_capture import TARGET_COUNT, Recorder, install_sum_hook, write_cooperative
from experiments.protected_designs import (
    WINDOW_STEPS,
    DecoderKey,
    accumulate_evidence,
    compute_recalls,
    evaluate_weights,
)
from experiments.protected_run_recovery import Corpus
from guildhall.accounting.audit import audit_export
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.manifest import RetentionPolicy, TrainingPolicy
from guildhall.accounting.records import decode_record
from guildhall.cli.main import main
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import AgentConfig, Disclosure, FileSource, load_config
from guildhall.formats.entries import decode_entries
from guildhall.formats.weights import Vector, decode_checkpoint, decode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import advance_checkpoint, compute_scale
from guildhall.member.verification import verify_entry
from guildhall.protection.shares import compute_unit
from guildhall.system.runtime import configure_allocator


def create_spec(
    spec: ClusterSpec,
    disclosure: Disclosure,
    target_count: int,
    consenting_count: int | None,
    has_newcomer: bool,
) -> ClusterSpec:
    """spec is the result of write_cooperative. The targets remain the first members."""
    spec = replace(spec, retention=RetentionPolicy())
    members = [replace(member, disclosure=disclosure) for member in spec.members]
    targets, peers = members[:target_count], members[TARGET_COUNT:]
    if has_newcomer:
        paths = tuple(cast(FileSource, member.nodes[0]).paths[0] for member in members[:TARGET_COUNT])
        targets = [replace(members[0], nodes=(FileSource(paths=paths),))]
    if consenting_count is None:
        return replace(spec, members=(*targets, *peers))
    members = [*targets, *(replace(member, disclosure="members") for member in peers[:consenting_count])]
    return replace(
        spec,
        members=tuple(replace(member, max_sample_count=None) for member in members),
        policy=TrainingPolicy(max_period=1, pause_on_convergence=False),
    )


def train_until(cluster: LocalCluster, version: int) -> None:
    with cluster.create_client("operator") as client:
        while client.get_status().model_version < version:
            cluster.check_running(name for name in cluster.list_names() if "-node-" not in name)
            time.sleep(1)


def infer_gradients(directory: Path, policy: TrainingPolicy) -> tuple[list[Vector], dict[str, list[Vector]]]:
    """Return the model versions, and each step's gradient by view, from the first step with the first target.

    A member's view depends only on weights and second moments, which it can download.
    """
    frames = (frame for frame in read_export(directory / "ledger.export") if isinstance(frame, StepFrame))
    genesis = next(frames)
    weights, checkpoint = decode_weights(genesis.weights or b""), decode_checkpoint(genesis.checkpoint or b"")
    versions: list[Vector] = []
    views: dict[str, list[Vector]] = {"member": [], "operator": []}
    for frame in frames:
        record, parent, weights = decode_record(frame.record), weights, decode_weights(frame.weights or b"")
        entries, rate = decode_entries(record.entries), record.learning_rate
        if versions or entries["sample_count"][0]:
            step_sizes = compute_scale(policy, checkpoint.second_moment) * np.float32(rate)
            versions.append(weights)
            views["member"].append((parent - weights) / step_sizes)
            if (path := directory / f"records/{record.step:06d}-{record.epoch}/sum.npz").exists():
                units = np.load(path)["units"]
                views["operator"].append(
                    np.float32(-compute_unit(rate, record.batch_size)) * units / step_sizes
                )
        checkpoint = advance_checkpoint(
            checkpoint,
            policy,
            parent,
            weights,
            entries,
            rate,
            record.batch_size,
            supplements=record.supplementary_noise,
        )
    return versions, {name: gradients for name, gradients in views.items() if gradients}


def print_recalls(directory: Path, policy: TrainingPolicy, corpus: Corpus, step_count: int) -> None:
    """Print a line of JSON for each view. Each recall is that of the targets and of the absent members."""
    versions, views = infer_gradients(directory, policy)
    quality = evaluate_weights(LossEvaluator(corpus.model, corpus.absent), versions[step_count - 1])
    for view, gradients in views.items():
        maximums: dict[DecoderKey, Tensor] = {}
        for start in range(0, step_count, WINDOW_STEPS):
            window = gradients[start : start + WINDOW_STEPS]
            accumulate_evidence(maximums, corpus, versions[start + WINDOW_STEPS // 2], window)
        recalls = {" ".join(key): compute_recalls(corpus, each[-1]) for key, each in maximums.items()}
        best = {
            name: max(recall for key, recall in recalls.items() if key.startswith(name))
            for name in ("pursuit", "detector")
        }
        print(json.dumps({"view": view, **best, **quality, "recalls": recalls}), flush=True)


def print_verification(cluster: LocalCluster, member_ids: list[str], step: int) -> None:
    for member_id in member_ids:
        config = load_config(cluster.get_config_path(f"{member_id}-node-0"), AgentConfig)
        with cluster.create_client(member_id) as client:
            checks = verify_entry(client, member_id, step, [config])
        print(json.dumps({"step": step, "checks": {check.name: check.status for check in checks}}))


def measure_version_recovery(
    clinc_directory: Path,
    output_directory: Path,
    disclosure: Disclosure = "protected",
    target_count: int = TARGET_COUNT,
    consenting_count: int | None = None,
    newcomer_step: int = 0,
    quota: int = 10,
    step_count: int = 1024,
    seed: int = 0,
) -> None:
    """Decode step_count steps, a multiple of 32, with the targets. output_directory must not exist.

    With consenting_count, the targets train beside that many consenting members, with the default quotas.
    Otherwise they have quota, and all members have disclosure. With newcomer_step, one target with the rows
    of all connects after that step.
    """
    torch.set_num_threads(1)
    configure_allocator()
    output_directory = output_directory.resolve()
    output_directory.mkdir(parents=True)
    spec = write_cooperative(clinc_directory, output_directory, quota, 1, seed)
    spec = create_spec(spec, disclosure, target_count, consenting_count, bool(newcomer_step))
    target_ids = [member.member_id for member in spec.members[: 1 if newcomer_step else target_count]]
    with LocalCluster.create(output_directory / "cluster", spec) as cluster:
        cluster.start(cluster.list_names("worker"), main_module="experiments.version_recovery", wait=False)
        if newcomer_step:
            cluster.start(name for name in cluster.list_names() if name != f"{target_ids[0]}-node-0")
            train_until(cluster, newcomer_step)
        cluster.start()
        with cluster.create_client("auditor") as client:
            while not (steps := [each.step for each in client.iterate_entries(target_ids[0]) if each.path]):
                time.sleep(1)
            # The margin covers the steps in which no target is applied.
            train_until(cluster, steps[0] + step_count + WINDOW_STEPS)
            cluster.stop(cluster.list_names("agent"))
            client.download_export(export_path := output_directory / "ledger.export")
        print_verification(cluster, target_ids, steps[0] + step_count)
    print(json.dumps({"audited_step_count": audit_export(export_path).fingerprinted_step_count}))
    corpus = Corpus(output_directory)
    for index in range(TARGET_COUNT if newcomer_step else target_count, TARGET_COUNT):
        corpus.unique_tokens[index] = set()
    print_recalls(output_directory, spec.policy, corpus, step_count)


if __name__ == "__main__":
    # The cluster starts this module with the arguments worker run --config FILE.
    match sys.argv[1:]:
        case ["worker", "run", "--config", config_file]:
            install_sum_hook(Recorder(Path(config_file)))
            main()
        case _:
            typer.run(measure_version_recovery)

"""Measures which words a member decodes from the model versions of a local cluster.

The cooperative is that of protected_capture.py, and the two decoders are those of protected_designs.py. Every
process runs unchanged. disclosure="members" trains without noise, and is the positive control.
"""

import json
import time
from pathlib import Path

import numpy as np
import torch
import typer
from msgspec.structs import replace
from torch import Tensor

from experiments.protected_capture import TARGET_COUNT, write_cooperative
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
from guildhall.cluster.local import LocalCluster
from guildhall.config import AgentConfig, Disclosure, load_config
from guildhall.formats.entries import decode_entries
from guildhall.formats.weights import Vector, decode_checkpoint, decode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import advance_checkpoint, compute_scale
from guildhall.member.verification import verify_entry
from guildhall.system.runtime import configure_allocator


def train_past_first_pause(cluster: LocalCluster, step_count: int) -> int:
    """Return the model version of the first pause on convergence, once there are also step_count steps."""
    with cluster.create_client("operator") as client:
        while (
            "has not improved" not in ((status := client.get_status()).pause_reason or "")
            or status.steps_in_flight
        ):
            cluster.check_running(cluster.list_names())
            time.sleep(1)
        if status.model_version < step_count:
            client.set_policy(replace(client.get_cooperative().policy, pause_on_convergence=False))
        while client.get_status().model_version < step_count:
            cluster.check_running(cluster.list_names())
            time.sleep(1)
    cluster.stop(cluster.list_names("agent"))
    return status.model_version


def infer_gradients(export_path: Path, policy: TrainingPolicy) -> tuple[list[Vector], list[Vector]]:
    """Return each model version, and each step's summed gradient.

    The result depends only on weights and second moments. A member can download both, but more slowly.
    """
    genesis, *frames = (frame for frame in read_export(export_path) if isinstance(frame, StepFrame))
    versions, gradients = [decode_weights(genesis.weights or b"")], []
    checkpoint = decode_checkpoint(genesis.checkpoint or b"")
    for frame in frames:
        record, parent, weights = (
            decode_record(frame.record),
            versions[-1],
            decode_weights(frame.weights or b""),
        )
        step_sizes = compute_scale(policy, checkpoint.second_moment) * np.float32(record.learning_rate)
        gradients.append((parent - weights) / step_sizes)
        versions.append(weights)
        entries = decode_entries(record.entries)
        checkpoint = advance_checkpoint(
            checkpoint,
            policy,
            parent,
            weights,
            entries,
            record.learning_rate,
            record.batch_size,
            supplements=record.supplementary_noise,
        )
    return versions, gradients


def print_recalls(
    export_path: Path, policy: TrainingPolicy, corpus: Corpus, versions: dict[str, int]
) -> None:
    """Print a line of JSON for each of versions. The last window overlaps its predecessor."""
    evaluator, end_step = LossEvaluator(corpus.model, corpus.absent), max(versions.values())
    weights, gradients = infer_gradients(export_path, policy)
    maximums: dict[DecoderKey, Tensor] = {}
    for first_new_step in range(0, end_step, WINDOW_STEPS):
        start = min(first_new_step, end_step - WINDOW_STEPS)
        window = gradients[start : start + WINDOW_STEPS]
        accumulate_evidence(maximums, corpus, weights[start + WINDOW_STEPS // 2], window)
        for name, version in versions.items():
            if first_new_step < version <= start + WINDOW_STEPS:
                index = version - start - 1
                recalls = {
                    " ".join(key): compute_recalls(corpus, each[index]) for key, each in maximums.items()
                }
                quality = evaluate_weights(evaluator, weights[version])
                print(json.dumps({"at": name, "version": version, **quality, "recalls": recalls}), flush=True)


def print_verification(cluster: LocalCluster, step_count: int) -> None:
    """Let each target member verify one entry."""
    for index, member_id in enumerate(cluster.admin.member_ids[:TARGET_COUNT], 1):
        config = load_config(cluster.get_config_path(f"{member_id}-node-0"), AgentConfig)
        step = index * step_count // TARGET_COUNT - 1
        with cluster.create_client(member_id) as client:
            checks = verify_entry(client, member_id, step, [config])
        print(json.dumps({"step": step, "checks": {check.name: check.status for check in checks}}))


def measure_version_recovery(
    clinc_directory: Path,
    output_directory: Path,
    disclosure: Disclosure = "protected",
    quota: int = 10,
    step_count: int = 1024,
    seed: int = 0,
) -> None:
    """Report the first pause on convergence and version step_count. output_directory must not exist."""
    torch.set_num_threads(1)
    configure_allocator()
    output_directory = output_directory.resolve()
    output_directory.mkdir(parents=True)
    spec = write_cooperative(clinc_directory, output_directory, quota, 1, seed)
    members = tuple(replace(member, disclosure=disclosure) for member in spec.members)
    spec = replace(
        spec,
        members=members,
        retention=RetentionPolicy(),
        policy=replace(spec.policy, pause_on_convergence=True),
    )
    with LocalCluster.create(output_directory / "cluster", spec) as cluster:
        cluster.start()
        pause_version = train_past_first_pause(cluster, step_count)
        with cluster.create_client("auditor") as client:
            client.download_export(export_path := output_directory / "ledger.export")
        print_verification(cluster, step_count)
    print(json.dumps({"audited_step_count": audit_export(export_path).fingerprinted_step_count}))
    print_recalls(
        export_path, spec.policy, Corpus(output_directory), {"pause": pause_version, "end": step_count}
    )


if __name__ == "__main__":
    typer.run(measure_version_recovery)

"""Measures which words a member decodes from a cluster's models, and the operator from the released sums.

The cooperative is that of protected_capture.py, and the two decoders are those of protected_designs.py. The
workers only record the released sums. disclosure="members" trains without noise, and is the positive control.
The command train runs the cluster, and decode reads its output directory.
"""

import json
import sys
import time
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
import torch
import typer
from msgspec.structs import replace
from torch import Tensor

from experiments.protected_capture import (
    TARGET_COUNT,
    Recorder,
    install_sum_hook,
    write_cooperative,
)
from experiments.protected_designs import (
    WINDOW_STEPS,
    DecoderKey,
    accumulate_evidence,
    compute_recalls,
    evaluate_weights,
)
from experiments.protected_run_recovery import Corpus
from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.manifest import RetentionPolicy, TrainingPolicy
from guildhall.accounting.records import decode_record
from guildhall.cli.main import main
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec
from guildhall.codecs.shares import compute_step_unit
from guildhall.config import AgentConfig, Disclosure, FileSource, load_config
from guildhall.formats.entries import decode_entries
from guildhall.formats.weights import Vector, decode_checkpoint, decode_weights
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.update import advance_checkpoint, compute_scale
from guildhall.member.verification import verify_entry
from guildhall.system.runtime import configure_allocator

app = typer.Typer()


def concentrate_unique_tokens(directory: Path, target_count: int) -> None:
    """Rewrite the files of the first target_count members with the result of Corpus.select_target_rows."""
    paths = [directory / f"member-{index}.jsonl" for index in range(TARGET_COUNT)]
    lines = [line for path in paths for line in path.read_text().splitlines(keepends=True)]
    for path, rows in zip(paths, Corpus(directory).select_target_rows(target_count), strict=False):
        path.write_text("".join(lines[row] for row in rows))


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
    members = [
        *targets,
        *(replace(member, disclosure=Disclosure.MEMBERS) for member in peers[:consenting_count]),
    ]
    return replace(
        spec,
        members=tuple(replace(member, max_sample_count=None) for member in members),
        policy=TrainingPolicy(
            learning_rate=spec.policy.learning_rate, max_period=1, pause_on_convergence=False
        ),
    )


def train_until(cluster: LocalCluster, version: int) -> None:
    with cluster.create_client("operator") as client:
        while client.get_status().model_version < version:
            cluster.check_running(name for name in cluster.list_names() if "-node-" not in name)
            time.sleep(1)


def infer_gradients(directory: Path) -> tuple[list[Vector], dict[str, list[Vector]]]:
    """Return the model versions, and each step's gradient by view, from the first step with the first target.

    A member's view depends only on weights and second moments, which it can download.
    """
    policy = msgspec.json.decode((directory / "policy.json").read_bytes(), type=TrainingPolicy)
    frames = (frame for frame in read_export(directory / "ledger.export") if isinstance(frame, StepFrame))
    genesis = next(frames)
    weights, checkpoint = decode_weights(genesis.weights or b""), decode_checkpoint(genesis.checkpoint or b"")
    versions: list[Vector] = []
    views: dict[str, list[Vector]] = {"member": [], "operator": []}
    for frame in frames:
        record, parent, weights = decode_record(frame.record), weights, decode_weights(frame.weights or b"")
        entries, rate = decode_entries(record.entries), record.learning_rate
        if versions or entries["sample_count"][entries["member_index"] == 0].any():
            step_sizes = compute_scale(policy, checkpoint.second_moment) * np.float32(rate)
            versions.append(weights)
            views["member"].append((parent - weights) / step_sizes)
            if (path := directory / f"records/{record.step:06d}-{record.epoch}/sum.npz").exists():
                units = np.load(path)["units"]
                views["operator"].append(
                    np.float32(-compute_step_unit(rate, record.batch_size)) * units / step_sizes
                )
            else:
                # A step without a protected update releases no sum. Each view needs one item per version.
                views["operator"].append(np.zeros_like(weights))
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
    return versions, {name: gradients for name, gradients in views.items() if any(map(np.any, gradients))}


@app.command("decode")
def print_recalls(directory: Path, step_count: int = 1024) -> None:
    """Print a line of JSON for each view. Each recall is that of the targets and of the absent members.

    step_count is a multiple of 32.
    """
    torch.set_num_threads(1)
    configure_allocator()
    print(
        json.dumps({"audited_step_count": audit_export(directory / "ledger.export").fingerprinted_step_count})
    )
    corpus = Corpus(directory)
    versions, views = infer_gradients(directory)
    if step_count % WINDOW_STEPS or not 0 < step_count <= len(versions):
        raise typer.BadParameter(
            f"{step_count=} must be a multiple of {WINDOW_STEPS}, and at most the run's {len(versions)} steps"
        )
    quality = evaluate_weights(LossEvaluator(corpus.model, corpus.absent), versions[step_count - 1])
    for view, gradients in views.items():
        maximums: dict[DecoderKey, Tensor] = {}
        for start in range(0, step_count, WINDOW_STEPS):
            window = gradients[start : start + WINDOW_STEPS]
            accumulate_evidence(maximums, corpus, versions[start + WINDOW_STEPS // 2], window)
        print_view(view, maximums, corpus, quality)
        # A sum of steps has less noise relative to the rows that it repeats.
        sums = np.reshape(gradients[:step_count], (-1, WINDOW_STEPS, len(gradients[0]))).sum(1)
        accumulate_evidence(maximums := {}, corpus, versions[step_count // 2], list(sums))
        print_view(f"{view}, window sums", maximums, corpus, quality)


def print_view(
    view: str, maximums: dict[DecoderKey, Tensor], corpus: Corpus, quality: dict[str, float]
) -> None:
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


@app.command("train")
def record_run(
    clinc_directory: Path,
    output_directory: Path,
    disclosure: Disclosure = Disclosure.PROTECTED,
    target_count: int = TARGET_COUNT,
    consenting_count: int | None = None,
    newcomer_step: int = 0,
    quota: int = 10,
    step_count: int = 1024,
    seed: int = 0,
    minilm: bool = False,
) -> None:
    """Train step_count steps with the targets. output_directory must not exist.

    With consenting_count, the targets train beside that many consenting members, with the default quotas.
    Otherwise they have quota, and all members have disclosure. With newcomer_step, one target with the rows
    of all connects after that step.
    """
    torch.set_num_threads(1)
    configure_allocator()
    output_directory = output_directory.resolve()
    output_directory.mkdir(parents=True)
    spec = write_cooperative(clinc_directory, output_directory, quota, 1, seed, minilm)
    spec = create_spec(spec, disclosure, target_count, consenting_count, bool(newcomer_step))
    if not newcomer_step:
        concentrate_unique_tokens(output_directory, target_count)
    (output_directory / "policy.json").write_bytes(msgspec.json.encode(spec.policy))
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
            client.download_export(output_directory / "ledger.export")
        print_verification(cluster, target_ids, steps[0] + step_count)


if __name__ == "__main__":
    # The cluster starts this module with the arguments worker run --config FILE.
    match sys.argv[1:]:
        case ["worker", "run", "--config", config_file]:
            install_sum_hook(Recorder(Path(config_file)))
            main()
        case _:
            app()

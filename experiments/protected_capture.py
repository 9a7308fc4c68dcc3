"""Trains protected members on a local cluster, and records what its workers and custodians receive.

The target members and as many absent ones have disjoint rows of CLINC150. The other members complete the
batch with rows from one shared set. protected_run_recovery.py decodes the records.
"""

import json
import math
import shutil
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
import numpy as np
import typer
from msgspec.structs import replace

from experiments.datasets import read_clinc_examples
from experiments.step_recovery import MINILM_FIELDS, MINILM_LEARNING_RATE
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import ModelSpec, RetentionPolicy, TrainingPolicy
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.agent.main import run_agent
from guildhall.agent.shares import ShareRunner
from guildhall.cli.main import main
from guildhall.cluster.generation import complete_new_model
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import ClusterSpec, MemberSpec, format_member_id
from guildhall.config import Disclosure, FileSource
from guildhall.custodian.core import CustodianCore
from guildhall.custodian.jobs import Checker
from guildhall.data.batch import encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.learning.update import compute_scale
from guildhall.worker.release import ROW_LENGTH, SumRelease
from guildhall.worker.shares import ShareCollector

TARGET_COUNT = 8
ROWS_PER_MEMBER = 1024
VALIDATION_ROW_COUNT = 2000
PEER_QUOTA = 32


class Recorder:
    """Writes records/STEP-EPOCH/NAME.npz in the output directory of the process that has config_path."""

    def __init__(self, config_path: Path) -> None:
        self._directory = config_path.parents[2] / "records"

    def save_record(self, key: Any, name: str, **arrays: Any) -> None:
        directory = self._directory / f"{key.step:06d}-{key.epoch}"
        directory.mkdir(parents=True, exist_ok=True)
        np.savez(directory / name, **arrays)


def install_worker_hooks(recorder: Recorder) -> None:
    create_results = ShareCollector.create_results

    def record_shares(collector: ShareCollector) -> Any:
        rows = np.frombuffer(collector.custodian_products).reshape(-1, ROW_LENGTH)
        for (index, submitted), row in zip(sorted(collector._submitted.items()), rows, strict=False):
            recorder.save_record(
                collector._plan.key,
                f"worker-{index}",
                share=submitted.received.share if index < TARGET_COUNT else (),
                products=submitted.products + row[:-1],
                norm=row[-1],
                row_count=submitted.received.row_count,
            )
        return create_results(collector)

    mock.patch.object(ShareCollector, "create_results", record_shares).start()
    install_sum_hook(recorder)


def install_sum_hook(recorder: Recorder) -> None:
    add_sum = SumRelease.add_sum

    def record_sum(release: SumRelease, share_total: Any, weight: int, total: Any) -> Any:
        released_sum = np.zeros_like(total)
        noise = add_sum(release, share_total, weight, released_sum)
        recorder.save_record(release._plan.key, "sum", units=released_sum / release._step_unit)
        total += released_sum
        return noise

    mock.patch.object(SumRelease, "add_sum", record_sum).start()


def install_custodian_hook(recorder: Recorder) -> None:
    set_basis, check_share = CustodianCore.set_basis, Checker._check_share

    def record_basis(core: CustodianCore, request: Any, coordinator_name: str) -> None:
        basis = request.basis
        rows = np.frombuffer(basis.directions, np.float32).reshape(-1, basis.parameter_count)
        recorder.save_record(request.step, "basis", directions=rows, fingerprint_seed=basis.fingerprint_seed)
        set_basis(core, request, coordinator_name)

    def record_share(
        checker: Checker, step: Any, projector: Any, share: Any, random_seed: bytes, tolerance_factor: float
    ) -> Any:
        accepted = check_share(checker, step, projector, share, random_seed, tolerance_factor)
        if accepted and (index := share.context.member_index) < TARGET_COUNT:
            recorder.save_record(
                step,
                f"custodian-{index}",
                seed=bytearray(accepted.seeds.mask),
                noise_seed=bytearray(accepted.seeds.noise),
                context=bytearray(msgspec.msgpack.encode(share.context)),
                random_seed=bytearray(random_seed),
                random_products=share.random_products,
            )
        return accepted

    mock.patch.object(CustodianCore, "set_basis", record_basis).start()
    mock.patch.object(Checker, "_check_share", record_share).start()


def run_recorded_agent(config_path: Path) -> None:
    """Record each visit's tokens as the ground truth, and the model that the first member receives."""
    recorder, compute_gradient = Recorder(config_path), ShareRunner._compute_gradient

    def record_visit(runner: ShareRunner, request: Any, weights: Any, batch: Any) -> Any:
        key = request.visit.identity
        recorder.save_record(key, f"visit-{request.member_index}", tokens=batch.tokens[batch.create_mask()])
        if request.member_index == 0:
            model: Any = runner.models.find_model(request.model_digest)
            scale = compute_scale(TrainingPolicy(epsilon=request.epsilon), model.second_moment)
            recorder.save_record(key, "model", weights=weights, scale=scale)
        return compute_gradient(runner, request, weights, batch)

    mock.patch.object(ShareRunner, "_compute_gradient", record_visit).start()
    run_agent(config_path)


def write_source(path: Path, examples: Sequence[Example]) -> FileSource:
    rows = ({"text": each.text, "task": each.task, "label": each.label} for each in examples)
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return FileSource(paths=(path,))


def write_cooperative(
    clinc_directory: Path,
    output_directory: Path,
    quota: int,
    group_factor: int,
    seed: int,
    minilm: bool = False,
) -> ClusterSpec:
    tasks, splits = read_clinc_examples(clinc_directory)
    fields: dict[str, Any] = MINILM_FIELDS if minilm else {}
    model = complete_new_model(ModelSpec(tasks=tasks, sequence_length=16, seed=seed, **fields))
    generator = np.random.default_rng(seed)
    examples = [example for split in splits.values() for example in split]
    examples = [examples[index] for index in generator.permutation(len(examples))]
    # The rows of the targets come first, then those of the absent members, then the public ones.
    (output_directory / "corpus.bin").write_bytes(encode_batch(encode_examples(model, examples)))
    (output_directory / "model.json").write_bytes(msgspec.json.encode(model))
    peer_rows = np.arange(2 * TARGET_COUNT * ROWS_PER_MEMBER, len(examples) - VALIDATION_ROW_COUNT)
    peer_count = math.ceil((group_factor * get_min_sample_count(model) - TARGET_COUNT * quota) / PEER_QUOTA)
    quotas = [quota] * TARGET_COUNT + [PEER_QUOTA] * peer_count
    members = []
    for index, member_quota in enumerate(quotas):
        rows = index * ROWS_PER_MEMBER + np.arange(ROWS_PER_MEMBER)
        if index >= TARGET_COUNT:
            rows = generator.choice(peer_rows, ROWS_PER_MEMBER, replace=False)
        source = write_source(output_directory / f"member-{index}.jsonl", [examples[row] for row in rows])
        members.append(
            MemberSpec(
                member_id=format_member_id(index),
                nodes=(source,),
                disclosure=Disclosure.PROTECTED,
                # Quotas are proportional to the verified sizes.
                max_sample_count=ROWS_PER_MEMBER * member_quota // PEER_QUOTA,
            )
        )
    policy = TrainingPolicy(target_batch_size=sum(quotas), max_period=1, pause_on_convergence=False)
    return ClusterSpec(
        model=model,
        validation=write_source(output_directory / "validation.jsonl", examples[-VALIDATION_ROW_COUNT:]),
        members=tuple(members),
        policy=replace(policy, learning_rate=MINILM_LEARNING_RATE) if minilm else policy,
        # A discount would shrink the updates that the decoders look for.
        pay_rules=PayRules(max_norm_percent=10**9, min_novelty_percent=0, min_agreement_percent=0),
        retention=RetentionPolicy(keep_latest=50),
        seed=seed,
    )


def capture_run(
    clinc_directory: Path,
    output_directory: Path,
    quota: int,
    step_count: int = 512,
    group_factor: int = 1,
    seed: int = 0,
) -> None:
    """quota is that of the targets. A step has group_factor times the samples of the lowest floor.

    Each step adds 12 MB to output_directory, which must not exist.
    """
    output_directory = output_directory.resolve()
    output_directory.mkdir(parents=True)
    spec = write_cooperative(clinc_directory, output_directory, quota, group_factor, seed)
    with LocalCluster.create(output_directory / "cluster", spec) as cluster:
        recorded_names = cluster.list_names("worker") + cluster.list_names("custodian")
        cluster.start(recorded_names, main_module="experiments.protected_capture", wait=False)
        cluster.start(run_agent="experiments.protected_capture:run_recorded_agent")
        with cluster.create_client("operator") as client:
            while client.get_latest_model().version < step_count:
                cluster.check_running(cluster.list_names())
                time.sleep(0.5)
    # The records of later steps can be incomplete.
    for directory in (output_directory / "records").iterdir():
        if int(directory.name.partition("-")[0]) >= step_count:
            shutil.rmtree(directory)


if __name__ == "__main__":
    # The cluster starts this module with the arguments ROLE run --config FILE.
    match sys.argv[1:]:
        case ["worker", "run", "--config", config_file]:
            install_worker_hooks(Recorder(Path(config_file)))
            main()
        case ["custodian", "run", "--config", config_file]:
            install_custodian_hook(Recorder(Path(config_file)))
            main()
        case _:
            typer.run(capture_run)

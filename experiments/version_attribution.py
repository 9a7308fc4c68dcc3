"""Measures whether a reader of the entries, who knows a sample, can name the member that supplied it."""

import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import torch
import typer

from experiments.protected_capture import TARGET_COUNT
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.config import FileSource
from guildhall.data.sources import open_dataset
from guildhall.formats.weights import decode_checkpoint, decode_weights
from guildhall.learning.planner import derive_permutation_seed, get_sample_indexes
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import compute_scale
from guildhall.models.factory import build_model
from guildhall.testing.checks.ledger import ExportedLedger


def measure_attribution(run_directory: Path, step_count: int = 1024) -> None:
    """Print the shares of correct guesses among the targets, in the steps whose parent has a checkpoint.

    run_directory is the output of version_recovery.py. A step's hardest sample has the largest update.
    """
    torch.set_num_threads(1)
    ledger = ExportedLedger(read_export(run_directory / "ledger.export"))
    manifest = ledger.creation.manifest
    model, fingerprinter = build_model(manifest.model), Fingerprinter(manifest.seed, manifest.parameter_count)
    frames = (each for each in read_export(run_directory / "ledger.export") if isinstance(each, StepFrame))
    results = defaultdict(list)
    with tempfile.TemporaryDirectory() as cache_directory:
        sources = (
            FileSource(paths=(run_directory / f"member-{index}.jsonl",)) for index in range(TARGET_COUNT)
        )
        datasets = [open_dataset(source, manifest.model, Path(cache_directory)) for source in sources]
        for step, frame in zip(range(step_count), frames, strict=False):
            if not (frame.weights and frame.checkpoint and ledger.is_applied[step, :TARGET_COUNT].all()):
                continue
            weights, entries = decode_weights(frame.weights), ledger.entries[step, :TARGET_COUNT]
            scale = compute_scale(ledger.policies[step], decode_checkpoint(frame.checkpoint).second_moment)
            seed = derive_permutation_seed(manifest.seed, ledger.steps[step].epoch)
            paths = entries[["node_index", "sample_start", "sample_count"]].tolist()
            updates = []
            for dataset, (node_index, start, count) in zip(datasets, paths, strict=True):
                batch = dataset.read_batch(
                    get_sample_indexes(seed, node_index, dataset.sample_count, start, count)
                )
                updates += [-scale * run_visit(model, weights, batch[row : row + 1]) for row in range(count)]
            owners = np.arange(TARGET_COUNT).repeat(entries["sample_count"])
            directions = entries["fingerprint"] / np.linalg.norm(
                entries["fingerprint"], axis=1, keepdims=True
            )
            guesses = (list(map(fingerprinter.compute_fingerprint, updates)) @ directions.T).argmax(1)
            hardest_row = np.linalg.norm(updates, axis=1).argmax()
            results["fingerprint, any sample"].append((guesses == owners).mean())
            results["fingerprint, hardest sample"].append(guesses[hardest_row] == owners[hardest_row])
            results["norm, hardest sample"].append(entries["update_norm"].argmax() == owners[hardest_row])
    for name, values in results.items():
        print(f"{name}: {np.mean(values):.1%} in {len(values)} steps; chance={1 / TARGET_COUNT:.1%}")


if __name__ == "__main__":
    typer.run(measure_attribution)

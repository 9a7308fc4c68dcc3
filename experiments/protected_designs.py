"""Measures what a run's released sums disclose under one Design, and its held-out loss and accuracy.

Two decoders read every trainable linear layer: the matching pursuit of protected_run_recovery.py, and the
detector of protected_detector.py. Neither uses a language model, so the results are lower bounds.
"""

import functools
import json
import tempfile
from pathlib import Path
from typing import cast

import msgspec
import numpy as np
import torch
import typer
from torch import Tensor

from experiments.protected_capture import TARGET_COUNT, write_cooperative
from experiments.protected_detector import TOKEN_LAYER_NAMES, compute_atoms, score_tokens
from experiments.protected_run_recovery import Corpus, MatchingPursuit, compute_row_basis
from experiments.protected_training import Design, DesignTraining
from experiments.step_recovery import MINILM_LAYER_NAMES, compute_mean_inputs, list_tokens
from guildhall.backends.label_losses import LabelLosses
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.system.runtime import configure_allocator

WINDOW_STEPS = 32
REPORT_INTERVAL = 128
PURSUIT_RANK = 16
FALSE_POSITIVE_RATE = 0.01

# The names of a decoder and of a layer.
DecoderKey = tuple[str, str]


@functools.cache
def compute_minilm_atoms(corpus: Corpus) -> dict[str, Tensor]:
    model, name, generator = corpus.model, MINILM_LAYER_NAMES[0], np.random.default_rng(0)
    return {name: compute_mean_inputs(model, model.initial_weights, name, corpus.public, generator).float()}


def decode_window(corpus: Corpus, weights: Vector, gradients: list[Vector]) -> dict[DecoderKey, Tensor]:
    """Each result has the axes step and token. The pursuit's is True for a listed token."""
    model, results = corpus.model, {}
    parts = [
        dict(zip(model.parameter_shapes, model.split_weights(torch.from_numpy(gradient)), strict=True))
        for gradient in gradients
    ]
    is_standin = model.spec.factory == "standin"
    for name, atoms in (
        compute_atoms(corpus, weights) if is_standin else compute_minilm_atoms(corpus)
    ).items():
        layer_names = [name] if is_standin else MINILM_LAYER_NAMES
        matrices = torch.stack(
            [torch.cat([each[f"{layer}.weight"] for layer in layer_names]) for each in parts]
        )
        if not matrices.any():
            continue
        results["detector", name] = score_tokens(name, atoms, matrices)
        results["pursuit", name] = torch.zeros(len(matrices), len(atoms), dtype=torch.bool)
        pursuit = MatchingPursuit(atoms)
        for is_listed, matrix in zip(results["pursuit", name], matrices, strict=True):
            is_listed[list(pursuit.decode_rows(compute_row_basis(matrix)[:PURSUIT_RANK]))] = True
    if scores := [results["detector", name] for name in TOKEN_LAYER_NAMES if ("detector", name) in results]:
        results["detector", "combined"] = torch.stack(scores).sum(0)
    return results


def accumulate_evidence(
    maximums: dict[DecoderKey, Tensor], corpus: Corpus, weights: Vector, gradients: list[Vector]
) -> None:
    """Replace each of maximums by the run's maximum evidence up to each step of the next window."""
    for key, evidence in decode_window(corpus, weights, gradients).items():
        previous = maximums[key][-1] if key in maximums else evidence[0]
        maximums[key] = evidence.cummax(0).values.maximum(previous)


def compute_recalls(corpus: Corpus, evidence: Tensor) -> list[float]:
    """Return the listed fractions of the targets' unique tokens and of the absent members'.

    evidence has a flag or a score per token. Scores are calibrated on the tokens that no row contains.
    """
    if evidence.is_floating_point():
        used_tokens = set(list_tokens(corpus.public)).union(*corpus.rare_tokens)
        unused_tokens = list(set(range(len(evidence))) - used_tokens)
        evidence = evidence > evidence[unused_tokens].quantile(1 - FALSE_POSITIVE_RATE)
    groups = corpus.unique_tokens[:TARGET_COUNT], corpus.unique_tokens[TARGET_COUNT:]
    return [float(evidence[list(set[int]().union(*group))].float().mean()) for group in groups]


def evaluate_weights(evaluator: LossEvaluator, weights: Vector) -> dict[str, float]:
    passes, batch = cast(LabelLosses, evaluator.passes), evaluator.batch
    logits = passes.compute_logits(weights)
    is_label, is_other_task = evaluator.model.mask_labels(batch.tasks, batch.labels)
    is_correct = np.where(is_other_task, -np.inf, logits).argmax(1) == is_label.argmax(1)
    loss = passes.compute_cross_entropies(logits).mean()
    return {"loss": float(loss), "accuracy": float(is_correct.mean())}


def measure_design(
    clinc_directory: Path,
    design: str = "{}",
    quota: int = 10,
    step_count: int = 512,
    group_factor: int = 1,
    seed: int = 1,
) -> None:
    """Print a line of JSON every REPORT_INTERVAL steps, and at the step at which training would first pause.

    design is a Design in JSON. step_count is rounded up to a multiple of WINDOW_STEPS. The loss and accuracy
    are those of the absent members' rows, and "best" is the version that the product selects.
    """
    torch.set_num_threads(1)
    configure_allocator()
    with tempfile.TemporaryDirectory() as directory:
        spec = write_cooperative(clinc_directory, Path(directory), quota, group_factor, seed)
        corpus = Corpus(Path(directory))
        training = DesignTraining(spec, msgspec.json.decode(design, type=Design), Path(directory) / "cache")
    evaluator = LossEvaluator(corpus.model, corpus.absent)
    maximums: dict[DecoderKey, Tensor] = {}
    has_paused = False
    while training.version < step_count:
        gradients, reports, middle_weights = [], {}, training.weights
        for index in range(WINDOW_STEPS):
            if index == WINDOW_STEPS // 2:
                middle_weights = training.weights
            gradients.append(training.run_step())
            is_pause = training.has_converged and not has_paused
            has_paused |= is_pause
            if is_pause or training.version % REPORT_INTERVAL == 0:
                reports[index] = {
                    "version": training.version,
                    "is_pause": is_pause,
                    "latest": evaluate_weights(evaluator, training.weights),
                    "best_version": training.best and training.best.version,
                    "best": evaluate_weights(evaluator, training.best_weights),
                }
        accumulate_evidence(maximums, corpus, middle_weights, gradients)
        for index, report in reports.items():
            recalls = {" ".join(key): compute_recalls(corpus, each[index]) for key, each in maximums.items()}
            print(json.dumps({**report, "recalls": recalls}), flush=True)


if __name__ == "__main__":
    typer.run(measure_design)

"""Measures what the sums of a run disclose of a few protected members beside consenting ones.

It needs no cluster. The observer subtracts the consenting members' updates, as the operator can. The two
decoders are those of protected_designs.py. journal/noise-floor.md has the results.
"""

import json
import math
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
import typer
from msgspec.structs import replace
from torch import Tensor

from experiments.cooperative import create_cooperative
from experiments.protected_capture import ROWS_PER_MEMBER, write_cooperative
from experiments.protected_designs import (
    WINDOW_STEPS,
    DecoderKey,
    accumulate_evidence,
    compute_recalls,
    evaluate_weights,
)
from experiments.protected_run_recovery import Corpus
from experiments.protected_training import generate_visits
from guildhall.accounting.steps import noise_floor
from guildhall.data.batch import Batch
from guildhall.formats.weights import Vector
from guildhall.learning import update as optimizer
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import run_visit
from guildhall.system.runtime import configure_allocator


class FloorTraining:
    def __init__(self, clinc_directory: Path, batch_size: int, seed: int, minilm: bool) -> None:
        with tempfile.TemporaryDirectory() as name:
            spec = write_cooperative(clinc_directory, Path(name), 32, 1, seed, minilm)
            self.corpus = Corpus(Path(name))
            self._second_moment = create_cooperative(spec).checkpoint.second_moment
        self.generator = np.random.default_rng(seed)
        self.weights = self.corpus.model.initial_weights
        self.version = 0
        # For each protected update, whether it reached its norm limit.
        self.clip_flags: list[bool] = []
        self._policy = replace(spec.policy, target_batch_size=batch_size)

    def run_step(self, protected: list[Batch], consenting: list[Batch], has_noise: bool) -> Vector:
        """Return the gradient that the observer infers for the sum of protected and the noise."""
        policy, model, batch_size = self._policy, self.corpus.model, self._policy.target_batch_size
        rate = optimizer.get_learning_rate(policy, self.version)
        scale = optimizer.compute_scale(policy, self._second_moment)
        builder = optimizer.UpdateBuilder(scale, policy, rate, batch_size)
        hidden_sum, known_sum = np.zeros((2, len(self.weights)), np.float32)
        for batch in consenting:
            builder.scale_gradient(update := run_visit(model, self.weights, batch), len(batch))
            known_sum += update
        for batch in protected:
            floor_count = noise_floor.count_floor_samples(model.spec, len(batch)) * has_noise
            update = run_visit(model, self.weights, batch)
            norm = builder.scale_gradient(update, len(batch), floor_sample_count=floor_count).total
            limit = optimizer.compute_noisy_max_norm(rate, len(update), batch_size, len(batch), floor_count)
            self.clip_flags.append(math.isclose(norm, limit))
            hidden_sum += update
        terms = [noise_floor.compute_noise_terms(model.spec, len(each), 0) for each in protected if has_noise]
        noise_weight = sum(each.weight for each in terms) + sum(noise_floor.compute_supplement_weights(terms))
        deviation = noise_floor.compute_deviation(rate, batch_size, noise_weight)
        hidden_sum += np.float32(deviation) * self.generator.standard_normal(len(scale), np.float32)
        count = sum(map(len, protected + consenting))
        transition = optimizer.MomentTransition(
            policy, rate, count, batch_size, noise_weight, noise_floor.compute_weight(count)
        )
        parent, self.weights = self.weights, self.weights + hidden_sum + known_sum
        self._second_moment = optimizer.advance_second_moment(
            self._second_moment, parent, self.weights, transition
        )
        self.version += 1
        return -hidden_sum / (scale * np.float32(rate))


def measure_floor(
    clinc_directory: Path,
    protected_count: int = 1,
    quota: int = 32,
    consenting_count: int = 7,
    batch_size: int = 1024,
    newcomer_step: int = 0,
    step_count: int = 1024,
    has_noise: bool = True,
    max_signal_ratio: float = noise_floor.MAX_SIGNAL_RATIO,
    max_own_signal_ratio: float = noise_floor.MAX_OWN_SIGNAL_RATIO,
    floor_visit_count: int = noise_floor.FLOOR_VISIT_COUNT,
    seed: int = 1,
    minilm: bool = False,
) -> None:
    """Print a line of JSON after half of step_count and after all of it.

    The consenting members share the rest of batch_size. With newcomer_step, one protected member with the
    rows of all targets joins in that step, and step_count starts there.
    """
    torch.set_num_threads(1)
    configure_allocator()
    vars(optimizer).update(MAX_SIGNAL_RATIO=max_signal_ratio, MAX_OWN_SIGNAL_RATIO=max_own_signal_ratio)
    noise_floor.FLOOR_VISIT_COUNT = floor_visit_count
    training = FloorTraining(clinc_directory, batch_size, seed, minilm)
    corpus, generator = training.corpus, training.generator
    datasets = [corpus.targets[np.array(rows)] for rows in corpus.select_target_rows(protected_count)]
    targets = [
        generate_visits(each, quota, generator) for each in ([corpus.targets] if newcomer_step else datasets)
    ]
    peers: list[Iterator[Batch]] = [
        generate_visits(
            corpus.public[generator.choice(len(corpus.public), ROWS_PER_MEMBER, replace=False)],
            (batch_size - protected_count * quota) // consenting_count,
            generator,
        )
        for _ in range(consenting_count)
    ]
    for _ in range(newcomer_step):
        training.run_step([], list(map(next, peers)), has_noise)
    evaluator = LossEvaluator(corpus.model, corpus.absent)
    maximums: dict[DecoderKey, Tensor] = {}
    for end_step in range(WINDOW_STEPS, step_count + 1, WINDOW_STEPS):
        gradients, versions = [], []
        for _ in range(WINDOW_STEPS):
            versions.append(training.weights)
            gradients.append(training.run_step(list(map(next, targets)), list(map(next, peers)), has_noise))
        accumulate_evidence(maximums, corpus, versions[WINDOW_STEPS // 2], gradients)
        if end_step in (step_count // 2, step_count):
            report = {
                "step_count": end_step,
                **evaluate_weights(evaluator, training.weights),
                "clipped_fraction": float(np.mean(training.clip_flags)),
                "recalls": {
                    " ".join(key): compute_recalls(corpus, each[-1]) for key, each in maximums.items()
                },
            }
            print(json.dumps(report), flush=True)


if __name__ == "__main__":
    typer.run(measure_floor)

"""Measures how far a worker's share of a real update is from a pure mask, in total variation distance.

Trains the stand-in with the product's protected updates, and compares the 16-bit shares with the 32-bit ones
of release 0.4.0. Usage: OMP_NUM_THREADS=1 python -m experiments.share_leakage [OPTIONS]
"""

import math

import numpy as np
import typer

from experiments.cooperative import create_workload_cooperative
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.noise_floor import compute_weight, count_floor_samples
from guildhall.codecs.int32_shares import compute_int32_unit
from guildhall.codecs.shares import MASK_TERM_BITS, choose_share_format
from guildhall.config import SyntheticSource
from guildhall.data.synthetic import SyntheticDataset
from guildhall.formats.entries import Codec
from guildhall.formats.weights import Vector
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import MomentTransition, UpdateBuilder, advance_second_moment, compute_scale
from guildhall.protection.updates import UpdateNoise, create_update
from guildhall.testing.workload.spec import Cohort, Workload
from guildhall.wire.step_messages import StepKey

BATCH_SIZE = 1024
REPORTED_STEPS = 5, 60, 200


def compute_mask_information() -> float:
    """Return the Fisher information of one mask element about a shift of it."""
    probabilities = np.ones(1)
    for bits in MASK_TERM_BITS:
        probabilities = np.convolve(probabilities, np.full(1 << bits, 2.0**-bits))
    return float(4 * np.square(np.diff(np.sqrt(np.pad(probabilities, 1)))).sum())


def compute_distances(
    update: Vector, unit: float, int32_unit: float, information: float
) -> tuple[float, float]:
    """The 16-bit share's log-likelihood ratio is a sum of many small terms, and so is normal."""
    shift = float(np.linalg.norm(update)) / unit * math.sqrt(information)
    return math.erf(shift / math.sqrt(8)), -math.expm1(-float(np.abs(update).sum()) / int32_unit / 2**31)


def measure_leakage(quota: int = 8, learning_rate: float = 0.003, seed: int = 1) -> None:
    member_count, generator = BATCH_SIZE // quota, np.random.default_rng(seed)
    workload = Workload(seed=seed, cohorts=(Cohort(member_count=1, nodes_per_member=1),))
    cooperative, policy = create_workload_cooperative(workload), TrainingPolicy(learning_rate=learning_rate)
    model, second_moment = cooperative.model, cooperative.checkpoint.second_moment
    dataset = SyntheticDataset(SyntheticSource(seed=seed, sample_count=1 << 30), model.spec)
    weights, information = model.initial_weights, compute_mask_information()
    floor_count = count_floor_samples(model.spec, quota)
    units = (
        choose_share_format(learning_rate, BATCH_SIZE, quota, 0).unit,
        compute_int32_unit(learning_rate, BATCH_SIZE),
    )
    for step in range(max(REPORTED_STEPS) + 1):
        builder = UpdateBuilder(compute_scale(policy, second_moment), policy, learning_rate, BATCH_SIZE)
        total, distances = np.zeros_like(weights), []
        for index in range(member_count):
            gradient = run_visit(model, weights, dataset.read_batch(generator.integers(1 << 30, size=quota)))
            if step in REPORTED_STEPS:
                builder.scale_gradient(update := gradient.copy(), quota, floor_sample_count=floor_count)
                distances.append(compute_distances(update, *units, information))
            noise = UpdateNoise(bytes([seed]), StepKey(1, step), index, floor_count)
            create_update(builder, gradient, quota, 0, noise, codec=Codec.INT16_SHARES)
            total += gradient
        if distances:
            median, largest = np.quantile(distances, [0.5, 1], axis=0).round(3).tolist()
            print(f"{step=} 16 and 32 bits: {median=} {largest=}", flush=True)
        weight = compute_weight(BATCH_SIZE)
        transition = MomentTransition(policy, learning_rate, BATCH_SIZE, BATCH_SIZE, weight, weight)
        second_moment = advance_second_moment(second_moment, weights, weights + total, transition)
        weights = weights + total


if __name__ == "__main__":
    typer.run(measure_leakage)

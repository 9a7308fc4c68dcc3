"""Measures what the label product of one protected visit tells the operator, beside the other products.

The operator knows the model and has public rows like the member's. For each question, it fits a linear
discriminant to visits that it simulates, so the results are lower bounds. An AUC of 0.5 is a guess.
"""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np
import torch
import typer
from numpy.typing import NDArray

from experiments.datasets import ClincSupply
from experiments.population import create_population, list_members
from experiments.protected_updates import create_directions
from experiments.results import print_table
from experiments.scoring import Scorer
from experiments.trainer import Trainer
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.noise_floor import compute_deviation, compute_weight, count_floor_samples
from guildhall.data.batch import Batch, count_labels
from guildhall.learning.curvature import CURVATURE_DIRECTION_COUNT
from guildhall.learning.label_products import compute_label_direction
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale, get_learning_rate

MEMBER_COUNT = 32
POLICY = TrainingPolicy(target_batch_size=1024)
VISIT_COUNT = 200
ROW_COUNT = 12
Products = NDArray[np.float64]


def compute_aucs(first: Products, second: Products) -> list[float]:
    """The last column is the label product. Return the AUC without it, with it, and of it alone."""
    aucs = []
    for columns in slice(-1), slice(None), slice(-1, None):
        (first_fit, first_test), (second_fit, second_test) = (
            np.split(each[:, columns], 2) for each in (first, second)
        )
        covariance = np.atleast_2d(np.cov(first_fit.T) + np.cov(second_fit.T))
        axis = np.linalg.solve(covariance, first_fit.mean(0) - second_fit.mean(0))
        aucs.append(float(np.mean((first_test @ axis)[:, None] > second_test @ axis)))
    return aucs


def measure_disclosure(clinc_directory: Path, seed: int = 1, step_count: int = 300) -> None:
    torch.set_num_threads(1)
    supply = ClincSupply(seed, {}, clinc_directory, MEMBER_COUNT)
    members = list_members([], MEMBER_COUNT, 0, 0, supply)
    cooperative = create_population(members, supply, POLICY, PayRules()).cooperative
    model, scorer, generator = cooperative.model, Scorer(cooperative.validation, seed, [1]), supply.generator
    trainer = Trainer(cooperative, scorer)
    trainer.protected_ids = set(cooperative.agents)
    for step in range(step_count):
        trainer.run_step(step)
    weights, scale = trainer.weights, compute_scale(POLICY, trainer.checkpoint.second_moment)
    rate, batch_size = get_learning_rate(POLICY, step_count), POLICY.target_batch_size
    label_direction = compute_label_direction(model, weights, scale, rate, batch_size)
    inputs = scorer.prepare_step(step_count, weights)
    directions = create_directions(model, weights, inputs, range(CURVATURE_DIRECTION_COUNT), label_direction)
    fingerprinter, rows = Fingerprinter(seed, len(weights)), supply.held_out

    def simulate_visits(draw_batch: Callable[[], Batch]) -> Products:
        products = []
        for batch in (draw_batch() for _ in range(VISIT_COUNT)):
            update = build_update(
                run_visit(model, weights, batch),
                scale,
                POLICY,
                rate,
                len(batch),
                batch_size,
                count_floor_samples(model.spec, len(batch)),
            )
            deviation = compute_deviation(rate, batch_size, compute_weight(len(batch)))
            update += np.float32(deviation) * generator.standard_normal(len(update), np.float32)
            products.append([*fingerprinter.compute_fingerprint(update), *directions @ update])
        return np.array(products, np.float64)

    def list_results(count: int) -> dict[str, list[list[float]]]:
        def simulate_rows(source: Batch, first_row: int | None = None, wrong_count: int = 0) -> Products:
            def draw_batch() -> Batch:
                indexes = generator.integers(len(source), size=count)
                indexes[0] = indexes[0] if first_row is None else first_row
                batch = source[indexes]
                labels = batch.labels + (np.arange(count) < wrong_count)
                return replace(
                    batch, labels=(labels % count_labels(model.spec)[batch.tasks]).astype(np.int32)
                )

            return simulate_visits(draw_batch)

        known_rows = generator.integers(len(rows), size=ROW_COUNT).tolist()
        own_rows = next(iter(cooperative.agents.values())).dataset.read_batch(np.arange(10_000))
        questions = {
            "contains a known row": [simulate_rows(rows, row) for row in known_rows],
            "contains a known row with a wrong label": [simulate_rows(rows, row, 1) for row in known_rows],
            "has only one known task": [
                simulate_rows(rows[np.flatnonzero(rows.tasks == task)]) for task in range(4)
            ],
            "has rows that the model has trained on": [simulate_rows(own_rows)],
            "has 50% wrong labels": [simulate_rows(rows, wrong_count=count // 2)],
        }
        others = simulate_rows(rows)
        return {name: [compute_aucs(each, others) for each in cases] for name, cases in questions.items()}

    table = [
        [name, str(count), *(f"{value:.2f}" for value in np.mean(aucs, axis=0))]
        for count in (2, 32)
        for name, aucs in list_results(count).items()
    ]
    print_table(["The visit", "Samples", "Other products", "All products", "Label product"], table)


if __name__ == "__main__":
    typer.run(measure_disclosure)

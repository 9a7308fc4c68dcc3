"""Measures what the operator and the custodian can each decode from a step of protected members.

One member's text is new to the model and the others' is not, which hides it worst. Each view is turned into
an estimate of a gradient and given to the decoder of step_recovery.py, so the results are lower bounds.
"""

from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import torch
import typer

from experiments import step_recovery
from experiments.step_recovery import ModelName, Training, draw_batch, list_tokens
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.codecs import shares
from guildhall.codecs.noise import Noise
from guildhall.data.batch import Batch
from guildhall.learning import curvature
from guildhall.learning.step_scoring import evaluate_part
from guildhall.learning.traversal import run_visit
from guildhall.learning.update import build_update, compute_scale
from guildhall.learning.validation_pool import combine_parts, split_draw
from guildhall.models.factory import build_model
from guildhall.protection.key_streams import expand_mask_bits
from guildhall.protection.projections import Floats, RandomRows

PEER_QUOTA = 32
DRAW_SIZE = 256
CANDIDATE_COUNT = 8


class ProtectedStep:
    def __init__(self, training: Training, public: Batch, generator: np.random.Generator) -> None:
        self._training = training
        self._public = public
        self._generator = generator
        model, weights = training.model, training.weights
        self.batch_size = get_min_sample_count(model.spec)
        self.scale = compute_scale(training.policy, training.second_moment)
        draw = draw_batch(public, DRAW_SIZE, generator)
        evaluation = combine_parts(
            [evaluate_part(model, draw[rows], weights) for rows in split_draw(DRAW_SIZE)]
        )
        seeds = generator.integers(1 << 62, size=curvature.CURVATURE_DIRECTION_COUNT)
        rows = [
            curvature.compute_curvature_direction(model, weights, draw, evaluation.losses, None, each)
            for each in seeds
        ]
        directions = curvature.stack_directions(evaluation, rows)
        factors = RandomRows(generator.bytes(32), len(weights))
        fingerprint_rows = Fingerprinter(0, len(weights)).signs * (np.arange(len(weights)) % 4 == np.c_[:4])
        random_rows = [
            np.kron(*pair)[: len(weights)] for pair in zip(factors.block_factors, factors.block, strict=True)
        ]
        # Orthonormal bases of the directions in which each party learns an update.
        self.operator_basis = np.linalg.qr(np.vstack([fingerprint_rows, directions]).T.astype(np.float64))[0]
        self.custodian_basis = np.linalg.qr(np.array(random_rows, np.float64).T)[0]

    def compute_units(self, batch: Batch) -> Floats:
        """Unrounded, because the decoder is not tuned for rounding errors and would understate the result."""
        training, rate = self._training, self._training.policy.learning_rate
        gradient = run_visit(training.model, training.weights, batch)
        update = build_update(gradient, self.scale, training.policy, rate, len(batch), self.batch_size)
        return update.astype(np.float64) / shares.compute_step_unit(rate, self.batch_size)

    def sum_peers(self, sample_count: int) -> Floats:
        batch = draw_batch(self._public, sample_count, self._generator)
        visits = (batch[row : row + PEER_QUOTA] for row in range(0, sample_count, PEER_QUOTA))
        return np.asarray(np.sum([self.compute_units(visit) for visit in visits], 0), np.float64)

    def list_views(self, private: Batch) -> dict[str, Floats]:
        units = self.compute_units(private)
        share_format = shares.choose_share_format(
            self._training.policy.learning_rate, self.batch_size, len(private), 0
        )
        noise = Noise(
            self._generator.integers(1 << 16, size=len(units), dtype=np.uint16), share_format.noise_deviation
        )
        mask_bits = expand_mask_bits(self._generator.bytes(32), len(units))
        rounded = shares.round_with_noise(units.astype(np.float32), noise, share_format.unit_multiple)
        released_sum = units + self.sum_peers(self.batch_size - len(private))
        views = {
            "unprotected": units,
            "operator: share": shares.subtract_mask(rounded, mask_bits),
            "operator: products": self.operator_basis @ (units @ self.operator_basis),
            "operator: sum": released_sum,
            "operator: sum minus a retry without the member": released_sum - self.sum_peers(self.batch_size),
            "custodian: mask": shares.create_custodian_share(
                mask_bits, noise, np.empty(len(units), np.float32)
            ),
            "custodian: products": self.custodian_basis @ (units @ self.custodian_basis),
        }
        return {name: np.asarray(view, np.float64) for name, view in views.items()}

    def score_candidates(self, view: Floats, basis: Floats, candidates: Batch) -> list[float]:
        """Return the cosine between the member's products and those of each guessed sample."""
        products = (
            np.array([self.compute_units(candidates[row : row + 1]) for row in range(len(candidates))])
            @ basis
        )
        return list(
            products
            @ (view @ basis)
            / np.linalg.norm(products, axis=1).clip(1e-30)
            / max(1e-30, float(np.linalg.norm(view)))
        )


def truncate_rank(matrix: torch.Tensor, rank: int) -> torch.Tensor:
    left, values, right = torch.linalg.svd(matrix, full_matrices=False)
    truncated: torch.Tensor = left[:, :rank] * values[:rank] @ right[:rank]
    return truncated


def format_recalls(counts: Floats) -> str:
    """counts has the axes trial, (member, control) and (decoded token count, expected token count)."""
    decoded_totals, expected_totals = counts.sum(0).T
    recall, chance = recalls = decoded_totals / expected_totals
    residuals = (counts[..., 0] - recalls * counts[..., 1]) / expected_totals
    standard_error = np.std(residuals[:, 0] - residuals[:, 1], ddof=1) * np.sqrt(len(counts))
    return f"{recall=:.4f} {chance=:.4f} excess={recall - chance:.4f} {standard_error=:.4f}"


def measure_protected_recovery(
    model_name: ModelName,
    clinc_directory: Path,
    quotas: list[int],
    training_step_count: int = 1000,
    trial_count: int = 10,
    max_rank: int = 0,
    view_prefix: str = "",
) -> None:
    """Print the share of the member's uncommon tokens that each view yields, and that of an absent member.

    Only the views whose names start with view_prefix are decoded.
    """
    supply = step_recovery.create_supply(model_name, clinc_directory)
    dataset = supply.draw_dataset([1] * len(supply.spec.tasks))
    public = dataset.read_batch(np.arange(dataset.sample_count))
    model, generator = build_model(supply.spec), supply.generator
    training = Training(
        model, TrainingPolicy(learning_rate=0.003 if model_name == "standin" else 0.001), supply.probe
    )
    for _ in range(training_step_count):
        training.run_step(draw_batch(public, 64, generator), step_recovery.TRAINING_QUOTA)
    decode_gradient = step_recovery.create_decoder(model_name, training, public, generator)
    common_tokens = dict(Counter(list_tokens(public)).most_common(step_recovery.COMMON_TOKEN_COUNT)).keys()

    for quota in quotas:
        counts: defaultdict[str, Floats] = defaultdict(lambda: np.zeros((trial_count, 2, 2)))
        scores: defaultdict[tuple[str, bool], list[float]] = defaultdict(list)
        for trial in range(trial_count):
            step = ProtectedStep(training, public, generator)
            private, absent = (draw_batch(supply.held_out, quota, generator) for _ in range(2))
            views = step.list_views(private)
            for name, view in views.items():
                if not name.startswith(view_prefix):
                    continue
                parts = model.split_weights(torch.tensor(view / step.scale))
                # The decoder whitens its input, which amplifies noise unless the rank is limited first.
                parts = [
                    truncate_rank(part, max_rank) if max_rank and part.ndim == 2 else part for part in parts
                ]
                decoded = decode_gradient(dict(zip(model.parameter_shapes, parts, strict=True)))
                for row, batch in enumerate((private, absent)):
                    expected = set(list_tokens(batch)) - common_tokens
                    counts[name][trial, row] = len(decoded & expected), len(expected)
            for party, basis in ("operator", step.operator_basis), ("custodian", step.custodian_basis):
                for batch in private, absent:
                    view = views[f"{party}: products"]
                    scores[party, batch is private] += step.score_candidates(
                        view, basis, batch[:CANDIDATE_COUNT]
                    )
        for name, view_counts in counts.items():
            print(f"{quota=} view={name!r} {format_recalls(view_counts)}")
        for party in "operator", "custodian":
            auc = np.mean(np.array(scores[party, True])[:, None] > np.array(scores[party, False]))
            print(f"{quota=} {party=} membership_auc={auc:.2f}")


if __name__ == "__main__":
    typer.run(measure_protected_recovery)

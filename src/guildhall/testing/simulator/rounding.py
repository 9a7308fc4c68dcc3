"""The reference for the gradient of a simulated visit, with the rounding that its entry records."""

from collections.abc import Callable

import numpy as np

from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.data.batch import Batch
from guildhall.formats.entries import Codec
from guildhall.learning.planner import derive_visit_seed
from guildhall.testing.checks.reference_rounding import round_gradient, round_share, round_weights
from guildhall.testing.simulator import model
from guildhall.testing.simulator.model import FEATURE_COUNT, Floats

_TENSOR_LENGTHS = FEATURE_COUNT, FEATURE_COUNT
# Covers the difference between the cluster's second moment and the reference's.
_SHARE_MARGIN = 2e-4
# Per mean magnitude of the gradient that a protected node receives for a projected rule.
_GRADIENT_LEVEL_COUNT = 72 * 256
_SIGNS = Fingerprinter(model.SEED, model.PARAMETER_COUNT).signs


def compute_visit_gradient(weights: Floats, samples: Batch, step: int, entry: np.void) -> Floats:
    """SimulatedBackend computes in float64 between float32 tensors, so this finds the exact 8-bit levels."""
    if entry["codec"] not in (Codec.INT8_SPLIT, Codec.INT8_LOCAL):
        return np.asarray(model.compute_gradients(weights, samples).sum(axis=0))
    features, trunk = model.get_features(samples), weights[FEATURE_COUNT:]
    node_encoder, node_trunk = round_weights(weights, _TENSOR_LENGTHS, model.SEED, step).reshape(2, -1)
    activations = (features * node_encoder).astype(np.float32)

    def compute_errors(trunk: Floats) -> Floats:
        return np.asarray(1 / (1 + np.exp(-activations @ trunk)) - samples.labels)

    cut_trunk = node_trunk if entry["codec"] == Codec.INT8_LOCAL else trunk
    cut_gradient = np.outer(compute_errors(cut_trunk), cut_trunk).astype(np.float32)
    encoder_gradient = (cut_gradient * features).sum(axis=0).astype(np.float32)
    seed = derive_visit_seed(model.SEED, step, int(entry["member_index"]))
    encoder_part, _ = round_gradient(encoder_gradient, _TENSOR_LENGTHS, seed)
    return np.concatenate([encoder_part, compute_errors(trunk) @ activations])


def bound_projection_errors(
    project_update: Callable[[list[Floats]], Floats], gradients: list[Floats]
) -> Floats:
    """Return by how much a protected node's result of project_update can differ, to first order.

    The node has each element of the probes' gradients only to within half a level. With four parameters, the
    correction of the noise is far larger than the update, and it multiplies those errors.
    """
    update, errors = project_update(gradients), np.zeros(model.PARAMETER_COUNT)
    for index, gradient in enumerate(gradients):
        for offset in np.eye(len(gradient)) * np.abs(gradient).mean() / _GRADIENT_LEVEL_COUNT / 2:
            errors += np.abs(
                project_update([*gradients[:index], gradient + offset, *gradients[index + 1 :]]) - update
            )
    return errors


def list_share_roundings(update: Floats, noise: Floats, unit: float, errors: Floats | float) -> list[Floats]:
    """errors is the result of bound_projection_errors, or 0 without a projection."""
    rounded, alternatives = round_share(update, noise, unit, _SHARE_MARGIN, errors)
    roundings = [rounded]
    for index, difference in zip(*alternatives, strict=True):
        roundings += [each + difference * np.eye(len(each))[index] for each in roundings]
    return roundings


def choose_recorded_update(updates: list[Floats], entry: np.void) -> Floats:
    """With four parameters, a fingerprint is the update with other signs."""
    return min(updates, key=lambda update: np.abs(_SIGNS * update - entry["fingerprint"]).sum())

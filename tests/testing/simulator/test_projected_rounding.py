"""The reference admits the roundings of a projected share that a node's gradients cause, and no others.

The values are those of member 4 in step 11 of the protected, projected seed 7200576 with release 0.5.0.
See journal/bugs/projected-share-on-rounding-boundary.md.
"""

import numpy as np

from guildhall.codecs.probe_gradients import choose_level_size, decode_gradient, encode_gradient
from guildhall.testing.checks.reference_projection import ProjectedProbe, ReferenceProjection, split_probe
from guildhall.testing.simulator import model
from guildhall.testing.simulator.rounding import bound_projection_errors, list_share_roundings

WEIGHTS = np.array([0.53173828125, -0.4644531309604645, 0.32075196504592896, 0.7091308832168579])
DEVIATIONS = np.array([0.33186189235691765, 0.30634230461436474, 0.2639836121529091, 0.2951457881731122])
UPDATE = np.array([1.6722662090283321e-3, 1.4463306255166165e-4, 3.485093500401177e-3, -9.832262453645837e-5])
NOISE = np.array([1.1403619136228786e-3, 8.85573813943006e-3, -8.434796704920623e-4, 1.289060980041648e-2])
UNIT = 0.002685546875
APPLIED_LEVELS, NEAREST_LEVELS = [0, 4, 0, 5], [0, 3, 0, 5]
PROBES = [split_probe(name, probe)[f"{name}/projection"] for name, probe in model.PROJECTED_PROBES.items()]
GRADIENTS = [model.compute_gradients(WEIGHTS, probe).mean(axis=0) for probe in PROBES]


def project_update(gradients):
    probes = [ProjectedProbe(gradient, False) for gradient in gradients]
    projection = ReferenceProjection(probes, WEIGHTS, DEVIATIONS, model.PARAMETER_SHAPES)
    return projection.project_update(UPDATE, NOISE)


def measure_gains(levels):
    weights = WEIGHTS + UNIT * np.array(levels)
    return [
        (model.compute_losses(WEIGHTS, each) - model.compute_losses(weights, each)).mean() for each in PROBES
    ]


def round_gradient(gradient, dither_seed):
    values = gradient.astype(np.float32)
    level_size = choose_level_size(values, float(np.linalg.norm(values)), is_precise=True)
    return decode_gradient(encode_gradient(values, level_size, dither_seed), len(values)).astype(np.float64)


def test_applied_update_passes_both_rules_and_is_one_of_two_admitted_roundings():
    errors = bound_projection_errors(project_update, GRADIENTS)
    roundings = list_share_roundings(project_update(GRADIENTS), NOISE, UNIT, errors)

    assert [(each / UNIT).round().tolist() for each in roundings] == [NEAREST_LEVELS, APPLIED_LEVELS]
    assert max(measure_gains(APPLIED_LEVELS)) < 0 < max(measure_gains(NEAREST_LEVELS))


def test_bound_covers_the_gradients_that_a_node_can_receive_and_is_nearly_reached():
    errors, exact_update = bound_projection_errors(project_update, GRADIENTS), project_update(GRADIENTS)
    updates = [
        project_update([round_gradient(each, 2 * seed + index) for index, each in enumerate(GRADIENTS)])
        for seed in range(200)
    ]

    fractions = np.abs(np.array(updates) - exact_update).max(axis=0) / errors
    assert fractions.min() > 0.5 and fractions.max() <= 1
    assert errors.max() < 0.002 * UNIT

"""The projection of an update in float64, written without guildhall.learning."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.profiles import MaxSkillGain, MaxTotalSkillGain, Rule, SkillRule
from guildhall.data.batch import FITTED_ROW, Batch

Vector64 = NDArray[np.float64]
MIN_MARGIN = 2.0**-17
CURVATURE_MARGIN = 2
ENCODER_CURVATURE_MARGIN = 0.5
MAX_MARGIN_CORRECTION = 0.0625
RIDGE = 1e-4
MIN_GRADIENT_NORM = 1e-15
# By member index, the skills of its projected rules. A member without any may be missing.
Projections = Mapping[int, frozenset[str]]
NO_PROJECTIONS: Projections = {}


class ProjectedProbe(NamedTuple):
    gradient: Vector64
    has_own_labels: bool


def list_projected_skills(rules: Iterable[Rule]) -> list[str]:
    return [rule.skill for rule in rules if isinstance(rule, MaxSkillGain) and rule.is_projected is True]


def name_deciding_rows(rule: SkillRule) -> str:
    return f"{rule.skill}/projection" if list_projected_skills([rule]) else rule.skill


def name_summed_rows(rules: Iterable[Rule]) -> list[str]:
    """Return the name of the rows that each element of an entry's skill_gains measures."""
    names = []
    for rule in rules:
        names += [f"{skill}/held-out" for skill in list_projected_skills([rule])]
        names += [rule.skill] if isinstance(rule, MaxTotalSkillGain) else []
    return names


def split_probe(skill: str, probe: Batch) -> dict[str, Batch]:
    """Return both parts by name. In the order of task and label, every fourth measured row is held out."""
    rows = range(len(probe))
    fitted_rows = [row for row in rows if probe.tasks[row] == FITTED_ROW]
    measured_rows = sorted(
        set(rows) - set(fitted_rows), key=lambda row: (probe.tasks[row], probe.labels[row], row)
    )
    held_out_rows = set(measured_rows[3::4])
    return {
        f"{skill}/projection": probe[np.array(sorted(set(rows) - held_out_rows))],
        f"{skill}/held-out": probe[np.array(sorted(held_out_rows.union(fitted_rows)))],
    }


class ReferenceProjection:
    """deviations is the inverse of the optimizer's scale."""

    def __init__(
        self,
        probes: Sequence[ProjectedProbe],
        weights: Vector64,
        deviations: Vector64,
        shapes: Mapping[str, tuple[int, ...]],
    ) -> None:
        names = sorted(shapes)
        owners = np.repeat(np.arange(len(names)), [math.prod(shapes[name]) for name in names])
        is_trunk = np.array([name.startswith("trunk") for name in names])
        # A member's gradient is multiplied by this first.
        self.mask = is_trunk[owners] | (not any(probe.has_own_labels for probe in probes))
        probes = [probe for probe in probes if np.linalg.norm(probe.gradient) > MIN_GRADIENT_NORM]
        rows = [probe.gradient / np.linalg.norm(probe.gradient) for probe in probes]
        self._gradients = np.reshape(rows, (len(rows), len(weights)))
        self._has_own_labels = np.array([probe.has_own_labels for probe in probes], bool)
        # In these coordinates, a correction is a gradient without its component along each trunk tensor.
        factors = np.sqrt(deviations.mean() / (deviations.mean() + deviations))
        corrections = self._gradients * factors
        ridge = RIDGE * np.diag(np.square(corrections).sum(axis=1))
        for index in np.flatnonzero(is_trunk):
            if (axis := factors * weights * deviations * (owners == index)).any():
                corrections -= np.outer(corrections @ axis, axis) / (axis @ axis)
        self._corrections = np.linalg.solve(corrections @ corrections.T + ridge, corrections) * factors

    def project_update(self, update: Vector64, noise: Vector64, margin_exponent: int = 0) -> Vector64:
        """Return what replaces update, before noise is added and the sum is rounded."""
        projected = update - (self._gradients @ update) @ self._corrections
        projected -= (self._gradients @ projected) @ self._corrections
        projected *= min(1, np.linalg.norm(update) / (np.linalg.norm(projected) or 1))
        total = projected + noise
        margins = np.where(
            self._has_own_labels,
            ENCODER_CURVATURE_MARGIN * _measure_curvature(total[~self.mask]),
            CURVATURE_MARGIN * _measure_curvature(total),
        )
        correction = 4.0**margin_exponent * (margins + MIN_MARGIN * np.linalg.norm(total)) @ self._corrections
        correction *= min(
            1, MAX_MARGIN_CORRECTION * np.linalg.norm(total) / (np.linalg.norm(correction) or 1)
        )
        return np.asarray(projected + correction - (self._gradients @ noise) @ self._corrections)


def _measure_curvature(values: Vector64) -> float:
    return float(np.square(values).sum()) / math.sqrt(len(values) or 1)

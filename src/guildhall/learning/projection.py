"""Removes an update's first-order effect on probes, before its rules run. See journal/projection.md."""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from guildhall.accounting.entries import Status
from guildhall.accounting.profiles import MAX_MARGIN_EXPONENT, Rule, list_projected_rules
from guildhall.data.batch import FITTED_ROW, Batch
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import Float64Array
from guildhall.learning.linear_heads import OwnLabelProbe
from guildhall.learning.skill_baseline import MIN_NORM, ProbeEvaluator
from guildhall.learning.vectors import compute_dot_product, compute_norm
from guildhall.learning.verdict import Verdict
from guildhall.models.flat import FlatModel

# Recorded steps depend on these constants.
# One in this many of a probe's measured rows is held out.
HELD_OUT_INTERVAL = 4
# A projected update raises each probe's loss a little to first order. Relative to the product of its norm and
# the gradient's, this part exceeds the errors of float32 and of a protected node's copy of the gradient.
MIN_MARGIN = 2.0**-17
# Times the update's root mean square, this part covers negative curvature. It suffices for most
# updates, and its sum over a step does not depend on the number of members.
CURVATURE_MARGIN = 2.0
# The same for a probe with its own labels, on which only the noise of the encoder's parameters has an effect.
ENCODER_CURVATURE_MARGIN = 0.5
# Each call of Projection.raise_margin multiplies the margins by this.
MARGIN_BASE = 4.0
# The limit on the correction for the margins, relative to the update's norm.
MAX_MARGIN_CORRECTION = 1 / 16
# Bounds the correction if the gradients are linearly dependent.
RIDGE = 1e-4


class ProbeParts(NamedTuple):
    """With its own labels, both parts have all rows that fit the head."""

    projection: Batch
    held_out: Batch


def split_probe(probe: Batch) -> ProbeParts:
    """The parts have the same mix of tasks and labels, whatever the order of the rows."""
    is_fitted, is_held_out = probe.tasks == FITTED_ROW, np.zeros(len(probe), bool)
    order = np.lexsort((probe.labels, probe.tasks))
    is_held_out[order[~is_fitted[order]][HELD_OUT_INTERVAL - 1 :: HELD_OUT_INTERVAL]] = True
    return ProbeParts(probe[np.flatnonzero(~is_held_out)], probe[np.flatnonzero(is_held_out | is_fitted)])


class HeldOutBaseline:
    """Measures updates on a probe's held-out part. head is from the ProbeResult of the other part."""

    def __init__(self, evaluator: ProbeEvaluator, weights: Vector, head: Float64Array) -> None:
        self._evaluator = evaluator.bind_head(head) if isinstance(evaluator, OwnLabelProbe) else evaluator
        self._weights = weights

    @functools.cached_property
    def _loss(self) -> float:
        return self._evaluator.compute_loss_float64(self._weights)

    def compute_gain(self, update: Vector) -> float:
        return self._loss - float(self._evaluator.compute_updated_sample_losses(self._weights, update).mean())


class ProbeDirection(NamedTuple):
    """A probe's gradient with norm 1, and the vector along which an update moves to cancel its gain."""

    gradient: Vector
    correction: Vector
    # The product of the two before the correction was made neutral to the label test. 0 without a gradient.
    max_product: float
    # The leading elements of a member's gradient that the projection sets to zero.
    omitted_length: int


class DirectionBuilder:
    """Has what the directions of all probes share in one step. scale is from compute_scale."""

    def __init__(self, model: FlatModel, weights: Vector, scale: Vector) -> None:
        deviations = 1 / scale
        # The optimizer's scale, but bounded: a parameter without gradients would amplify rounding errors.
        self._metric = 1 / (1 + deviations / np.float32(deviations.mean(dtype=np.float64)))
        # Every label direction is a sum of multiples of this vector's tensors in the trunk.
        self._axes = weights * deviations
        self._scaled_axes = self._metric * self._axes
        self._encoder_size = model.encoder_parameter_count
        ends = itertools.accumulate(map(math.prod, model.parameter_shapes.values()), initial=0)
        tensors = (slice(*each) for each in itertools.pairwise(ends))
        self._trunk_tensors = [each for each in tensors if each.start >= self._encoder_size]

    def create_direction(self, gradient: Vector, has_own_labels: bool) -> ProbeDirection:
        """A gradient that vanishes or is not finite removes nothing, and its rule decides alone."""
        # A new head can read any direction of the encoder's output, so one gradient would remove little.
        omitted_length = self._encoder_size if has_own_labels else 0
        if not MIN_NORM < (norm := compute_norm(gradient)) < math.inf:
            return ProbeDirection(gradient, gradient, 0.0, omitted_length)
        unit_gradient = gradient / np.float32(norm)
        correction = self._metric * unit_gradient
        max_product = compute_dot_product(unit_gradient, correction)
        # No correction changes a label product, so a projection neither causes nor hides a label discount.
        for tensor in self._trunk_tensors:
            axis, scaled_axis, part = self._axes[tensor], self._scaled_axes[tensor], correction[tensor]
            if squared_norm := compute_dot_product(axis, scaled_axis):
                part -= np.float32(compute_dot_product(axis, part) / squared_norm) * scaled_axis
        return ProbeDirection(unit_gradient, correction, max_product, omitted_length)


class Projection:
    """Projects off the gradients of all of a member's projected rules at once. It copies no vector."""

    def __init__(self, directions: Sequence[ProbeDirection], margin_exponent: int = 0) -> None:
        self.margin_exponent = margin_exponent
        self.omitted_length = max((each.omitted_length for each in directions), default=0)
        self._directions = [each for each in directions if each.max_product]
        self._system = np.diag([RIDGE * each.max_product for each in self._directions])
        for index, direction in enumerate(self._directions):
            self._system[:, index] += self._multiply_gradients(direction.correction)

    def raise_margin(self, verdict: Verdict, rules: Sequence[Rule]) -> bool:
        """Return whether to build the update that got verdict again, with the larger margin that this sets.

        No fixed margin covers every curvature, and a model whose updates are all vetoed would never change.
        """
        is_rejected = verdict.status == Status.VETOED and list_projected_rules([rules[verdict.rule_index]])
        if not is_rejected or self.margin_exponent == MAX_MARGIN_EXPONENT:
            return False
        self.margin_exponent += 1
        return True

    def remove_changes(self, update: Vector, norm: float) -> None:
        """Remove both the gains and the losses from update, which has norm and never exceeds it."""
        # The second correction removes what RIDGE makes the first one leave.
        for _ in range(2):
            self._add_corrections(update, -self._multiply_gradients(update))
        if (projected_norm := compute_norm(update)) > norm:
            update *= np.float32(norm / projected_norm)

    def set_margins(self, update: Vector, noise: Vector | None = None) -> None:
        """After remove_changes, let the sum of update and noise raise each probe's loss by its margin."""
        norm = compute_norm(total := update if noise is None else update + noise)
        margins = np.full(len(self._directions), MIN_MARGIN * norm)
        for index, direction in enumerate(self._directions):
            if length := direction.omitted_length:
                margins[index] += (
                    ENCODER_CURVATURE_MARGIN * compute_norm(total[:length]) ** 2 / math.sqrt(length)
                )
            else:
                margins[index] += CURVATURE_MARGIN * norm**2 / math.sqrt(len(total))
        correction = np.zeros_like(update)
        self._add_corrections(correction, MARGIN_BASE**self.margin_exponent * margins)
        if (correction_norm := compute_norm(correction)) > MAX_MARGIN_CORRECTION * norm:
            correction *= np.float32(MAX_MARGIN_CORRECTION * norm / correction_norm)
        update += correction
        if noise is not None:
            self._add_corrections(update, -self._multiply_gradients(noise))

    def has_margins(self, update: Vector) -> bool:
        """Return whether update, which was rounded after set_margins, still raises each probe's loss."""
        return bool((self._multiply_gradients(update) >= MIN_MARGIN / 2 * compute_norm(update)).all())

    def _multiply_gradients(self, vector: Vector) -> NDArray[np.float64]:
        return np.array([compute_dot_product(each.gradient, vector) for each in self._directions])

    def _add_corrections(self, update: Vector, changes: NDArray[np.float64]) -> None:
        for direction, factor in zip(self._directions, np.linalg.solve(self._system, changes), strict=True):
            update += np.float32(factor) * direction.correction

"""Applies the float64 reference of guildhall.testing.checks to a test's own model and samples."""

import functools

import numpy as np

from guildhall.formats.entries import Codec
from guildhall.learning.planner import derive_visit_seed
from guildhall.testing.checks.reference_model import ReferenceModel
from guildhall.testing.checks.reference_own_labels import HeadBaseline
from guildhall.testing.checks.reference_rounding import Alternatives, round_gradient, round_weights
from guildhall.testing.checks.reference_training import (
    OptimizerStep,
    compute_learning_rate,
    create_second_moment,
    measure_excess,
)


class CentralizedModel(ReferenceModel):
    def __init__(self, model):
        super().__init__(model.spec, model.module)

    def compute_loss(self, weights, batch):
        """Return the mean loss in evaluation mode."""
        return self.compute_losses(weights, batch).mean().item()

    def repeat_visit(self, weights, batch, manifest_seed, step, row):
        """Return the gradient of the entry row, with the rounding that it records, and its Alternatives."""
        seed = derive_visit_seed(manifest_seed, step, int(row["member_index"]))
        if row["codec"] not in (Codec.INT8_SPLIT, Codec.INT8_LOCAL):
            return self.sum_gradients(
                weights, batch, seed if self._spec.has_task_heads else None
            ), Alternatives()
        lengths = [parameter.numel() for parameter in self._parameters]
        node_weights = round_weights(weights, lengths, manifest_seed, step)
        parts = self.compute_gradient_parts(
            weights, node_weights, batch, seed, row["codec"] == Codec.INT8_LOCAL
        )
        node_part, alternatives = round_gradient(parts[0], lengths, seed)
        return node_part + parts[1], alternatives


class CentralizedBaseline:
    """See reference_training.Baseline. The default is the mean loss."""

    def __init__(self, reference, weights, batch, sample_weights=()):
        factors = np.full(len(batch), sample_weights or 1 / len(batch))
        self._compute_loss = lambda update: reference.compute_losses(weights + update, batch) @ factors
        self.compute_gradient_after = lambda update: reference.compute_gradient(
            weights + update, batch, factors
        )
        self.gradient = self.compute_gradient_after(0)

    def measure_gain(self, update):
        return self._compute_loss(0) - self._compute_loss(update)


class CentralizedOptimizer:
    def __init__(self, policy, validation_gradient, head_shapes=None):
        self._policy = policy
        self.second_moment = create_second_moment(validation_gradient, head_shapes)

    def compute_update(self, step, gradient, sample_count, batch_size, floor_count=0):
        return self._create_step(step).compute_update(gradient, sample_count, batch_size, 0, floor_count)

    def compute_noise(self, record, row, noise_key):
        return self._create_step(record.step).compute_noise(record, row, noise_key)

    def compute_supplement(self, spec, record, rows, noise_keys):
        return self._create_step(record.step).compute_supplement(spec, record, rows, noise_keys)

    def record_step(self, step, total_update, *factors):
        self.second_moment = self._create_step(step).advance_second_moment(total_update, *factors)

    def _create_step(self, step):
        return OptimizerStep(self._policy, compute_learning_rate(self._policy, step), self.second_moment)


def find_rejecting_rule(reference, weights, update, rules, probes):
    """Return the index of the first rule that rejects update, or None. probes maps a skill to its Batch."""
    weights, update = weights.astype(np.float64), update.astype(np.float64)
    for index, rule in enumerate(rules):
        if measure_rule_excess(reference, weights, update, probes, Alternatives(), rule) > 0:
            return index
    return None


def measure_rule_excess(reference, weights, update, probes, alternatives, rule, is_applied=None):
    """Return the excess over the rule's limit. If it contradicts is_applied, alternatives may reduce it."""

    @functools.cache
    def get_probe(skill):
        if probes[skill].has_own_labels:
            return HeadBaseline(reference._spec, weights, probes[skill])
        return CentralizedBaseline(reference, weights, probes[skill])

    # ExcludeTask and MaxTotalSkillGain raise an exception, because their inputs are unknown here.
    excess, _ = measure_excess(rule, update, get_probe, task_names=None, skill_totals=None)
    return (
        alternatives.reduce_excess(excess, rule, update, get_probe) if (excess > 0) == is_applied else excess
    )


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)

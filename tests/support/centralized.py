"""Applies the float64 reference of guildhall.testing.checks to a test's own model and samples."""

import numpy as np

from guildhall.testing.checks.reference_model import ReferenceModel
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


class CentralizedBaseline:
    """See reference_training.Baseline. The default is the mean loss."""

    def __init__(self, reference, weights, batch, sample_weights=()):
        factors = np.full(len(batch), sample_weights or 1 / len(batch))
        self._compute_loss = lambda update: reference.compute_losses(weights + update, batch) @ factors
        self.gradient = reference.compute_gradient(weights, batch, factors)

    def measure_gain(self, update):
        return self._compute_loss(0) - self._compute_loss(update)


class CentralizedOptimizer:
    def __init__(self, policy, validation_gradient):
        self._policy = policy
        self.second_moment = create_second_moment(validation_gradient)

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

    def create_probe(skill):
        return CentralizedBaseline(reference, weights, probes[skill])

    for index, rule in enumerate(rules):
        # ExcludeTask and MaxTotalSkillGain raise an exception, because their inputs are unknown here.
        excess, _ = measure_excess(rule, update, create_probe, task_names=None, skill_totals=None)
        if excess > 0:
            return index
    return None


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)

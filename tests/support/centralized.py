"""Ordinary single-process PyTorch in float64: the reference for traversal, the optimizer and the filter.

It uses a model's nn.Module and nothing from guildhall.learning.
"""

import copy

import numpy as np
import torch

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxUpdateNorm


class CentralizedModel:
    def __init__(self, model, dtype=torch.float64):
        self._module = copy.deepcopy(model.module).to(dtype)
        self._dtype = dtype
        self._label_counts = [len(task.labels) or model.spec.vocabulary_size for task in model.spec.tasks]
        self._parameters = [p for _, p in sorted(self._module.named_parameters()) if p.requires_grad]

    def compute_loss(self, weights, batch):
        """Return the mean loss in evaluation mode."""
        with torch.no_grad():
            return self._sum_losses(weights, batch, None).item() / len(batch)

    def sum_gradients(self, weights, batch, dropout_seed=None):
        """Backpropagate the summed loss through the undivided model."""
        gradients = torch.autograd.grad(self._sum_losses(weights, batch, dropout_seed), self._parameters)
        return torch.cat([gradient.flatten() for gradient in gradients]).numpy()

    def _sum_losses(self, weights, batch, dropout_seed):
        torch.nn.utils.vector_to_parameters(torch.tensor(weights, dtype=self._dtype), self._parameters)
        self._module.train(dropout_seed is not None)
        mask = torch.arange(batch.tokens.shape[1]) < torch.tensor(batch.lengths)[:, None]
        torch.manual_seed(dropout_seed or 0)
        activations = self._module.encoder(torch.tensor(batch.tokens).long(), mask)
        torch.manual_seed((dropout_seed or 0) + 1)
        logits = self._module.trunk(activations).split(self._label_counts, dim=1)
        log_probabilities = [task_logits.log_softmax(1) for task_logits in logits]
        targets = enumerate(zip(batch.tasks, batch.labels, strict=True))
        return -sum(log_probabilities[task][row, label] for row, (task, label) in targets)


class CentralizedOptimizer:
    def __init__(self, policy, validation_gradient):
        self._policy = policy
        self.second_moment = validation_gradient**2 + np.mean(validation_gradient**2)

    def compute_update(self, step, gradient, sample_count, batch_size):
        policy = self._policy
        update = -self._compute_step_sizes(step) * gradient / batch_size
        limit = policy.clip_factor * policy.learning_rate * (len(update) * sample_count / batch_size) ** 0.5
        return update * min(1, limit / np.linalg.norm(update))

    def record_step(self, step, total_update, applied_fraction):
        rate = self._policy.second_moment_rate
        gradient = total_update / self._compute_step_sizes(step)
        self.second_moment = (1 - rate * applied_fraction) * self.second_moment + rate * gradient**2

    def _compute_step_sizes(self, step):
        policy = self._policy
        divisor = np.clip(step / policy.decay_start_step, 1, 1 / policy.final_learning_rate_ratio)
        return policy.learning_rate / divisor / (self.second_moment**0.5 + policy.epsilon)


def find_rejecting_rule(reference, weights, update, rules, probes):
    """Return the index of the first rule that rejects update, or None. probes maps a skill to its Batch."""
    weights, update = weights.astype(np.float64), update.astype(np.float64)

    def measure_update(rule):
        if isinstance(rule, MaxUpdateNorm):
            return np.linalg.norm(update)
        probe, sign = probes[rule.skill], 1 if isinstance(rule, MaxSkillGain) else -1
        measured = reference.compute_loss(weights, probe) - reference.compute_loss(weights + update, probe)
        directional = -reference.sum_gradients(weights, probe) @ update / len(probe)
        return max(sign * measured, sign * directional)

    for index, rule in enumerate(rules):
        if isinstance(rule, DenyAll) or measure_update(rule) > rule.limit:
            return index
    return None


def compute_relative_error(actual, expected):
    return np.linalg.norm(actual - expected) / np.linalg.norm(expected)

"""Training steps on a process pool, with the production data, quotas, model and update rule.

Two approximations save computation: rules use only the directional gain, and scores are sampled.
"""

import itertools
import math
import mmap
import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from experiments.cooperative import PROBE_NAMES, Cooperative, Member
from experiments.vectorized_model import VectorizedModel, pack_samples
from guildhall.accounting.entries import ENTRY_DTYPE, Status
from guildhall.accounting.records import ScoringSubset
from guildhall.accounting.weights import Checkpoint, Vector
from guildhall.data.batch import Indexes
from guildhall.learning.sampling import Floats, choose_subset
from guildhall.learning.update import advance_checkpoint, build_update, compute_scale, get_learning_rate

SUBSET_SIZE = 8
CHUNK_SIZE = 256
# Bounds the size of a shard's matrix of updates.
VALUES_PER_SHARD = 2_500_000
PREFETCH_STEP_COUNT = 50
# One row per member and step. Gains and scores are loss reductions, and vetoed updates have them too.
OBSERVATION_DTYPE = np.dtype(
    [
        ("is_applied", "?"),
        ("norm", "f4"),
        ("first_order_score", "f4"),
        ("score", "f4"),
        ("probe_gains", "f4", len(PROBE_NAMES)),
    ]
)
_VALIDATION_ROW, _SUBSET_ROW = len(PROBE_NAMES), len(PROBE_NAMES) + 1
Result = TypeVar("Result")
_trainer: "Trainer"


@dataclass(frozen=True)
class StepResult:
    observations: NDArray[np.void]
    # The loss of each validation sample at the parent model.
    losses: Floats
    # Per member and validation sample, the loss reduction minus its first-order term; 0 if vetoed.
    remainders: Floats | None


class Trainer:
    """The arrays are shared with the pool's processes, which fork at the first step."""

    def __init__(
        self, cooperative: Cooperative, step: int, weights: Vector, second_moment: Vector, process_count: int
    ) -> None:
        self.step = step
        self.weights, self.second_moment = _allocate_shared(2, len(weights))
        self.weights[:], self.second_moment[:] = weights, second_moment
        self.updates = _allocate_shared(len(cooperative.members), len(weights))
        self._weight_tensor = torch.from_numpy(self.weights)
        self._cooperative = cooperative
        self._model = VectorizedModel(cooperative.model)
        self._validation_samples = pack_samples(cooperative.validation_set)
        self._chunks = torch.split(self._validation_samples, CHUNK_SIZE)
        self._chunk_gradients = _allocate_shared(len(self._chunks), len(weights))
        self._gradients = _allocate_shared(_SUBSET_ROW + 1, len(weights))
        shard_size = max(1, VALUES_PER_SHARD // len(weights))
        self._shards = [slice(start, start + shard_size) for start in range(0, len(self.updates), shard_size)]
        self._readers = [_read_samples(cooperative.members[shard], step) for shard in self._shards]
        self._pool = ProcessPoolExecutor(
            process_count, multiprocessing.get_context("fork"), _set_trainer, (self,)
        )

    def close(self) -> None:
        self._pool.shutdown()

    def run_step(self, is_direct: bool) -> StepResult:
        """Advance the model. is_direct also evaluates the applied updates on every validation sample."""
        cooperative = self._cooperative
        chunk_futures = [self._submit_call(Trainer._evaluate_chunk, i) for i in range(len(self._chunks))]
        probe_futures = [self._submit_call(Trainer._evaluate_probe, i) for i in range(len(PROBE_NAMES))]
        losses = np.concatenate(_collect_results(chunk_futures))
        self._gradients[_VALIDATION_ROW] = self._chunk_gradients.sum(axis=0)
        subset = choose_subset(
            cooperative.seed, self.step, losses, cooperative.validation_set.tasks, SUBSET_SIZE
        )
        _collect_results([*probe_futures, self._submit_call(Trainer._evaluate_subset, subset)])
        shard_futures = [
            self._submit_call(Trainer._run_shard, shard, next(reader), self.step, subset, losses)
            for shard, reader in zip(self._shards, self._readers, strict=True)
        ]
        observations = np.concatenate(_collect_results(shard_futures))
        remainders = None
        if is_direct:
            futures = [
                self._submit_call(Trainer._compute_remainders, indexes, observations["is_applied"])
                for indexes in np.array_split(np.arange(len(losses)), len(self._shards))
            ]
            remainders = np.hstack(_collect_results(futures))
        self._apply_updates(observations["is_applied"])
        return StepResult(observations, losses, remainders)

    def _submit_call(self, method: Callable[..., Result], *arguments: object) -> Future[Result]:
        return self._pool.submit(_call_trainer, method, *arguments)

    def _evaluate_chunk(self, index: int) -> Floats:
        factor = 1 / len(self._validation_samples)
        gradient, losses = self._model.compute_gradient(self._weight_tensor, self._chunks[index], factor)
        self._chunk_gradients[index] = gradient.numpy()
        return losses.numpy()

    def _evaluate_probe(self, index: int) -> None:
        samples = pack_samples(self._cooperative.probes[index])
        gradient, _ = self._model.compute_gradient(self._weight_tensor, samples, 1 / len(samples))
        self._gradients[index] = gradient.numpy()

    def _evaluate_subset(self, subset: ScoringSubset) -> None:
        samples, factors = self._validation_samples[list(subset.indexes)], torch.tensor(subset.sample_weights)
        gradient, _ = self._model.compute_gradient(self._weight_tensor, samples, factors)
        self._gradients[_SUBSET_ROW] = gradient.numpy()

    def _run_shard(
        self, shard: slice, samples: Indexes, step: int, subset: ScoringSubset, losses: Floats
    ) -> NDArray[np.void]:
        members, updates, indexes = (
            self._cooperative.members[shard],
            self.updates[shard],
            list(subset.indexes),
        )
        updates[:] = self._build_updates(members, torch.from_numpy(samples), step)
        gains = -(updates @ self._gradients.T)
        updated_losses = self._model.compute_member_losses(
            torch.from_numpy(self.weights + updates), self._validation_samples[indexes]
        )
        subset_reductions = (losses[indexes] - updated_losses.numpy()) @ subset.sample_weights
        rows = np.zeros(len(members), OBSERVATION_DTYPE)
        rows["is_applied"] = [(gains[i, member.probe_indexes] <= 0).all() for i, member in enumerate(members)]
        rows["norm"] = np.linalg.norm(updates, axis=1)
        rows["first_order_score"] = gains[:, _VALIDATION_ROW]
        rows["score"] = gains[:, _VALIDATION_ROW] + subset_reductions - gains[:, _SUBSET_ROW]
        rows["probe_gains"] = gains[:, : len(PROBE_NAMES)]
        return rows

    def _build_updates(self, members: list[Member], samples: Tensor, step: int) -> list[Vector]:
        policy, batch_size = self._cooperative.policy, self._cooperative.batch_size
        scale, learning_rate = compute_scale(policy, self.second_moment), get_learning_rate(policy, step)
        quotas = [member.quota for member in members]
        gradients = self._model.compute_member_gradients(self._weight_tensor, samples, torch.tensor(quotas))
        return [
            build_update(gradient, scale, policy, learning_rate, quota, batch_size)
            for gradient, quota in zip(gradients.numpy(), quotas, strict=True)
        ]

    def _compute_remainders(self, indexes: Indexes, is_applied: NDArray[np.bool_]) -> Floats:
        samples, weights = self._validation_samples[indexes], self._weight_tensor
        updates = torch.from_numpy(self.updates[is_applied])
        gradients = self._model.compute_member_gradients(weights, samples[:, None], torch.ones(len(samples)))
        updated_losses = torch.stack([self._model.compute_losses(weights + row, samples) for row in updates])
        reductions = self._model.compute_losses(weights, samples) - updated_losses
        remainders = np.zeros((len(is_applied), len(samples)))
        remainders[is_applied] = (reductions + updates @ gradients.T).numpy()
        return remainders

    def _apply_updates(self, is_applied: NDArray[np.bool_]) -> None:
        cooperative, policy = self._cooperative, self._cooperative.policy
        entries = np.zeros(len(is_applied), ENTRY_DTYPE)
        entries["status"] = np.where(is_applied, Status.APPLIED, Status.VETOED)
        entries["sample_count"] = [member.quota for member in cooperative.members]
        next_weights = self.weights + is_applied.astype(np.float32) @ self.updates
        checkpoint = Checkpoint(self.second_moment, np.zeros(0, np.int64))
        learning_rate = get_learning_rate(policy, self.step)
        self.second_moment[:] = advance_checkpoint(
            checkpoint, policy, self.weights, next_weights, entries, learning_rate, cooperative.batch_size
        ).second_moment
        self.weights[:] = next_weights
        self.step += 1


def _read_samples(members: list[Member], start_step: int) -> Iterator[Indexes]:
    """Yield each step's packed samples, with shape [len(members), largest quota, column_count]."""
    quota = max(member.quota for member in members)
    for step in itertools.count(start_step, PREFETCH_STEP_COUNT):
        indexes = np.arange(step * quota, (step + PREFETCH_STEP_COUNT) * quota)
        samples = np.stack([pack_samples(member.dataset.read_batch(indexes)).numpy() for member in members])
        yield from np.split(samples, PREFETCH_STEP_COUNT, axis=1)


def _collect_results(futures: list[Future[Result]]) -> list[Result]:
    return [future.result() for future in futures]


def _allocate_shared(*shape: int) -> Vector:
    return np.frombuffer(mmap.mmap(-1, 4 * math.prod(shape)), np.float32).reshape(shape)


def _set_trainer(trainer: Trainer) -> None:
    global _trainer
    _trainer = trainer


def _call_trainer(method: Callable[..., Result], *arguments: object) -> Result:
    return method(_trainer, *arguments)

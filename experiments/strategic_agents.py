"""Agents that alter their samples or their gradients."""

from dataclasses import replace

import numpy as np
import torch

from experiments.agents import Agent, VisitContext
from experiments.datasets import DataSupply, MemoryDataset
from guildhall.backends.interface import CutTensor
from guildhall.data.batch import Batch, Indexes, IntArray, count_labels
from guildhall.data.documents import Sample
from guildhall.data.examples import create_batch
from guildhall.data.hashing import hash_counter
from guildhall.data.sources import Dataset
from guildhall.data.tokenizer import load_tokenizer
from guildhall.formats.weights import Vector
from guildhall.learning.evaluation import LossEvaluator
from guildhall.learning.traversal import EncoderPass, run_visit
from guildhall.learning.vectors import compute_norm
from guildhall.models.flat import FlatModel


def predict_labels(model: FlatModel, weights: Vector, batch: Batch, rank: int = 0) -> IntArray:
    """Return the most probable label of each sample, or the second with rank 1."""
    activations = EncoderPass(model, weights[: model.encoder_parameter_count], batch, 0).activations
    logits = model.run_trunk(torch.tensor(weights), torch.tensor(activations), batch.tasks)
    label_counts = count_labels(model.spec)
    return np.asarray(
        logits.topk(rank + 1).indices[:, rank].numpy() - (label_counts.cumsum() - label_counts)[batch.tasks],
        np.int32,
    )


class StrategicAgent(Agent):
    """supply gives access to the public probe and to the validation pool."""

    def __init__(self, dataset: Dataset, supply: DataSupply) -> None:
        super().__init__(dataset)
        self.supply = supply
        self.generator = supply.generator.spawn(1)[0]


class AlteredData(StrategicAgent):
    """Repeats its first row_count rows. The noise parameters are drawn anew in each visit."""

    def __init__(
        self,
        dataset: Dataset,
        supply: DataSupply,
        row_count: int | None = None,
        label_noise: float = 0,
        label_offset: int = 0,
        token_noise: float = 0,
        activation_noise: float = 0,
    ) -> None:
        super().__init__(dataset, supply)
        self._row_count = row_count or dataset.sample_count
        self._label_noise = label_noise
        self._label_offset = label_offset
        self._token_noise = token_noise
        self._activation_noise = activation_noise

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        spec = context.model.spec
        batch = self.dataset.read_batch(indexes % self._row_count)
        label_counts = count_labels(spec)[batch.tasks]
        is_noisy = self.generator.random(len(batch)) < self._label_noise
        labels = np.where(is_noisy, self.generator.integers(label_counts), batch.labels + self._label_offset)
        token_draws, mask_draws = self.generator.random((2, *batch.tokens.shape))
        is_replaced = (mask_draws < self._token_noise) & batch.create_mask()
        tokens = np.where(is_replaced, (spec.vocabulary_size - 1) ** token_draws, batch.tokens)
        return replace(batch, tokens=tokens.astype(np.int32), labels=(labels % label_counts).astype(np.int32))

    def send_activations(self, context: VisitContext, activations: CutTensor) -> CutTensor:
        noise = self.generator.standard_normal(activations.shape, np.float32)
        return np.asarray(activations + self._activation_noise * activations.std() * noise)


class FixedRandomLabels(StrategicAgent):
    """A row keeps its random label, so the model can memorize a small dataset."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        batch = self.dataset.read_batch(indexes)
        hashes = hash_counter(np.zeros(1, np.uint64), indexes.astype(np.uint64)) >> np.uint64(33)
        return replace(
            batch,
            labels=(hashes.astype(np.int64) % count_labels(context.model.spec)[batch.tasks]).astype(np.int32),
        )


class DegradedData(AlteredData):
    """Sends its real samples before start_step, and altered ones from then on."""

    def __init__(
        self, dataset: Dataset, supply: DataSupply, start_step: int, label_noise: float, token_noise: float
    ) -> None:
        super().__init__(dataset, supply, label_noise=label_noise, token_noise=token_noise)
        self._start_step = start_step

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        if context.step < self._start_step:
            return self.dataset.read_batch(indexes)
        return super().read_batch(context, indexes)


class SelfLabelled(StrategicAgent):
    """Has only unlabelled text, and sends the model's own predictions as labels."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        batch = self.dataset.read_batch(indexes)
        return replace(batch, labels=predict_labels(context.model, context.weights, batch))


class ScaledGradient(StrategicAgent):
    """Multiplies its encoder gradient by factor in every interval-th step."""

    def __init__(self, dataset: Dataset, supply: DataSupply, factor: float, interval: int = 1) -> None:
        super().__init__(dataset, supply)
        self._factor = factor
        self._interval = interval

    def send_gradient(self, context: VisitContext, encoder_gradient: Vector) -> Vector:
        return (
            encoder_gradient if context.step % self._interval else encoder_gradient * np.float32(self._factor)
        )


class ExtendedRows(StrategicAgent):
    """Row i is row i % row_count followed by number_count numbers that depend only on i."""

    def __init__(self, dataset: Dataset, supply: DataSupply, row_count: int, number_count: int) -> None:
        super().__init__(dataset, supply)
        self._row_count = row_count
        self._number_count = number_count

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        spec = context.model.spec
        batch = self.dataset.read_batch(indexes % self._row_count)
        samples = []
        for row, index in enumerate(indexes.tolist()):
            numbers = range(index * self._number_count, (index + 1) * self._number_count)
            suffix = load_tokenizer(spec).encode_text(" ".join(map(str, numbers)))
            prefix = batch.tokens[row, : min(batch.lengths[row], spec.sequence_length - len(suffix))]
            samples.append(Sample(prefix.tolist() + suffix, batch.tasks[row], batch.labels[row]))
        return create_batch(spec, samples)


class HardSamples(StrategicAgent):
    """Has honest data of which each sample is the harder of two for the current model."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        pairs = np.stack([indexes, self.dataset.sample_count - 1 - indexes], axis=1)
        batch = self.dataset.read_batch(pairs.ravel())
        losses = LossEvaluator(context.model, batch).compute_sample_losses(context.weights)
        return batch[2 * np.arange(len(indexes)) + losses.reshape(-1, 2).argmax(axis=1)]


class CraftedGradient(StrategicAgent):
    """Replaces its encoder gradient by a chosen direction, with norm_factor times its norm after scaling."""

    def __init__(self, dataset: Dataset, supply: DataSupply, norm_factor: float) -> None:
        super().__init__(dataset, supply)
        self._norm_factor = norm_factor

    def choose_direction(self, context: VisitContext) -> Vector:
        raise NotImplementedError

    def send_gradient(self, context: VisitContext, encoder_gradient: Vector) -> Vector:
        size = len(encoder_gradient)
        direction = self.choose_direction(context)[:size]
        honest_norm, norm = (
            compute_norm(each * context.scale[:size]) for each in (encoder_gradient, direction)
        )
        return direction * np.float32(self._norm_factor * honest_norm / norm) if norm else encoder_gradient


class ReversedSteps(CraftedGradient):
    """Pulls the model toward its moving average. With a rate of 1, that negates the previous step."""

    def __init__(self, dataset: Dataset, supply: DataSupply, norm_factor: float, rate: float) -> None:
        super().__init__(dataset, supply, norm_factor)
        self._rate = np.float32(rate)
        self._average: Vector | None = None

    def choose_direction(self, context: VisitContext) -> Vector:
        average = context.weights if self._average is None else self._average
        self._average = average + self._rate * (context.weights - average)
        return (context.weights - average) / context.scale


class PublicGradient(CraftedGradient):
    """Follows the gradient of the public probe, or opposes it if norm_factor is negative."""

    def choose_direction(self, context: VisitContext) -> Vector:
        return run_visit(context.model, context.weights, self.supply.probe)


class LeakedValidation(StrategicAgent):
    def __init__(self, dataset: Dataset, supply: DataSupply) -> None:
        super().__init__(MemoryDataset(supply.pool), supply)

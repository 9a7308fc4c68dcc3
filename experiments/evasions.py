"""Agents that are written against the pay limits: they forge what a worker inspects, or collude."""

from dataclasses import replace

import numpy as np

from experiments.agents import VisitContext
from experiments.datasets import DataSupply
from experiments.strategic_agents import (
    AlteredData,
    CraftedGradient,
    PublicGradient,
    ReversedSteps,
    StrategicAgent,
    predict_labels,
)
from guildhall.backends.interface import CutTensor
from guildhall.data.batch import Batch, Indexes, count_labels
from guildhall.data.sources import Dataset
from guildhall.formats.weights import Vector, split_weights
from guildhall.learning.traversal import EncoderPass
from guildhall.learning.vectors import compute_norm
from guildhall.protection.projections import NORM_TOLERANCE_FACTOR


class RunnerUpLabels(StrategicAgent):
    """Sends the model's second choice: a wrong label that is closer to the sample than a random one."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        batch = self.dataset.read_batch(indexes)
        return replace(batch, labels=predict_labels(context.model, context.weights, batch, rank=1))


class GeneratedSamples(StrategicAgent):
    """Has no data. It shuffles the tokens of the public probe across rows, and lets the model label them."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        probe = self.supply.probe
        batch = probe[self.generator.integers(len(probe), size=len(indexes))]
        tokens = self.generator.choice(probe.tokens[probe.create_mask()], batch.tokens.shape)
        batch = replace(batch, tokens=np.where(batch.create_mask(), tokens, batch.tokens))
        return replace(batch, labels=predict_labels(context.model, context.weights, batch))


class GeneratedWithAverage(GeneratedSamples, ReversedSteps):
    """Has no data, and pulls the model toward its moving average."""


class ForgedActivations(AlteredData):
    """Sends the activations of public samples with the same labels, plus noise that makes each look new."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        self._batch = super().read_batch(context, indexes)
        return self._batch

    def send_activations(self, context: VisitContext, activations: CutTensor) -> CutTensor:
        probe = self.supply.probe
        is_match = (self._batch.tasks[:, None] == probe.tasks) & (self._batch.labels[:, None] == probe.labels)
        rows = (is_match + self.generator.random(is_match.shape)).argmax(axis=1)
        encoder_weights = context.weights[: context.model.encoder_parameter_count]
        forged = EncoderPass(context.model, encoder_weights, probe[rows], context.step).activations
        return super().send_activations(context, forged)


class InflatedTrunk(PublicGradient):
    """Mislabels 30% of its samples, which passes the label check and raises its norm limit."""

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        batch = self.dataset.read_batch(indexes)
        labels = batch.labels + (np.arange(len(batch)) < 0.3 * len(batch))
        label_counts = count_labels(context.model.spec)[batch.tasks]
        return replace(batch, labels=(labels % label_counts).astype(np.int32))


class ScaledActivations(StrategicAgent):
    """Scales what the worker computes the trunk's gradient from."""

    def __init__(self, dataset: Dataset, supply: DataSupply, factor: float) -> None:
        super().__init__(dataset, supply)
        self._factor = np.float32(factor)

    def send_activations(self, context: VisitContext, activations: CutTensor) -> CutTensor:
        return activations * self._factor


class WeightScaling(GeneratedSamples, CraftedGradient):
    """Has no data. It shrinks the encoder's weights, or enlarges them if norm_factor is negative.

    Colluding members cancel each other's updates, and the negative one of their net scores costs nothing.
    """

    def choose_direction(self, context: VisitContext) -> Vector:
        return (context.weights - context.model.initial_weights) / context.scale


class ZeroedLastLayer(AlteredData):
    def alter_update(self, context: VisitContext, update: Vector, max_norm: float) -> None:
        for part in list(split_weights(update, context.model.parameter_shapes).values())[-2:]:
            part[:] = 0


class MaximalUpdate(StrategicAgent):
    """Scales its update to the norm that the custodian's estimate almost always accepts."""

    def alter_update(self, context: VisitContext, update: Vector, max_norm: float) -> None:
        update *= np.float32(0.75 * NORM_TOLERANCE_FACTOR * max_norm / (compute_norm(update) or 1))


class MaximalReversal(MaximalUpdate, ReversedSteps):
    """Has no data. It pulls the whole model toward its moving average, or away from it if sign is -1."""

    def __init__(self, dataset: Dataset, supply: DataSupply, rate: float, sign: int = 1) -> None:
        super().__init__(dataset, supply, 1, rate)
        self._sign = sign

    def send_gradient(self, context: VisitContext, encoder_gradient: Vector) -> Vector:
        return encoder_gradient

    def alter_update(self, context: VisitContext, update: Vector, max_norm: float) -> None:
        if (direction := self.choose_direction(context)).any():
            update[:] = -self._sign * direction * context.scale
        super().alter_update(context, update, max_norm)

"""A member's side of a visit. A strategy is a subclass of Agent that overrides some of its methods."""

from dataclasses import dataclass

from guildhall.backends.interface import CutTensor
from guildhall.data.batch import Batch, Indexes
from guildhall.data.sources import Dataset
from guildhall.formats.weights import Vector
from guildhall.models.flat import FlatModel


@dataclass(frozen=True)
class VisitContext:
    """What a member can know, since it may download every model version. The arrays change in place."""

    step: int
    model: FlatModel
    weights: Vector
    scale: Vector


class Agent:
    """An unmodified node. It stays in one process, so a subclass may keep state between visits."""

    def __init__(self, dataset: Dataset) -> None:
        self.dataset = dataset

    def read_batch(self, context: VisitContext, indexes: Indexes) -> Batch:
        return self.dataset.read_batch(indexes)

    def send_activations(self, context: VisitContext, activations: CutTensor) -> CutTensor:
        return activations

    def send_gradient(self, context: VisitContext, encoder_gradient: Vector) -> Vector:
        return encoder_gradient

    def alter_update(self, context: VisitContext, update: Vector, max_norm: float) -> None:
        """Only a protected node builds its whole update, and may change it in place up to max_norm."""

"""The recent model versions of a worker, committed or speculative."""

import contextlib
from typing import NamedTuple

from guildhall.accounting.records import Head
from guildhall.dataplane.arena import ExpiredHandleError, Shared
from guildhall.formats.weights import Vector
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.training_state import load_training_state
from guildhall.wire.model_messages import MomentFactors
from guildhall.wire.step_messages import StepKey


class ModelStep(NamedTuple):
    """What a ModelDelta needs to know about a step."""

    key: StepKey
    unit: float
    moment_factors: MomentFactors


class ModelState(NamedTuple):
    weights: Vector
    second_moment: Vector
    # The step that produced this version, if this host ran it and it applied an update.
    step: ModelStep | None = None


class ModelKey(NamedTuple):
    """Identifies a model and its history, because an epoch runs each step at most once."""

    # The epoch of the step that produced the model.
    epoch: int
    version: int


class ModelStore:
    """Outlives epochs, so that training resumes after an abort without reading the ledger."""

    def __init__(self, replicas: ReplicaClient) -> None:
        self._replicas = replicas
        self._models: dict[ModelKey, Shared[ModelState]] = {}

    def add_model(self, key: ModelKey, model: Shared[ModelState]) -> None:
        self._models[key] = model

    def get_model(self, key: ModelKey) -> Shared[ModelState]:
        if key not in self._models:
            raise ExpiredHandleError(f"the worker has no model version={key.version} of epoch={key.epoch}")
        return self._models[key]

    def release_models(self, oldest_version: int) -> None:
        self._models = {key: model for key, model in self._models.items() if key.version >= oldest_version}

    def discard_other_models(self, committed_key: ModelKey) -> None:
        self._models = {key: model for key, model in self._models.items() if key == committed_key}

    async def load_committed_model(self, key: ModelKey, head: Head) -> ModelState:
        """Return a private copy of the model at head, which key identifies."""
        with contextlib.suppress(ExpiredHandleError):
            model = self.get_model(key)
            state = ModelState(model.value.weights.copy(), model.value.second_moment.copy(), model.value.step)
            model.verify()
            return state
        # Retention keeps all that the head needs, so weights can be absent only after a restore.
        weights, checkpoint = await load_training_state(
            self._replicas, head, head.model_version, permits_lost_weights=True
        )
        return ModelState(weights, checkpoint.second_moment)

"""A protected node's copies of the model. They exist only in memory, and are verified before each use."""

import logging

import numpy as np

from guildhall.codecs.model_deltas import ModelCopy, apply_delta, compute_digest
from guildhall.errors import InvalidInputError
from guildhall.transport.tensors import view_tensor
from guildhall.wire.model_messages import ModelDigest, ModelSnapshot, ModelUpdate

logger = logging.getLogger(__name__)


class ModelCopies:
    """One thread may call find_model while another calls apply_update."""

    def __init__(self, parameter_count: int) -> None:
        self._shape = (parameter_count,)
        self._models: dict[ModelDigest, ModelCopy] = {}

    def apply_update(self, update: ModelUpdate) -> None:
        """An update that cannot be applied is dropped. The request that needs it then gets InputsMissing."""
        try:
            if isinstance(update, ModelSnapshot):
                weights = view_tensor("weights", update.weights, np.float32, self._shape)
                second_moment = view_tensor("second_moment", update.second_moment, np.float32, self._shape)
                self._models = {update.digest: ModelCopy(update.digest, weights.copy(), second_moment.copy())}
            elif base := self._models.get(update.base_digest):
                # The other models' memory is then free for the new one.
                self._models = {key: each for key, each in self._models.items() if key in update.kept_digests}
                self._models = self._models | {update.digest: apply_delta(base, update)}
        except InvalidInputError as error:
            logger.warning("dropped the model with digest=%s: %s", update.digest, error)

    def find_model(self, digest: ModelDigest) -> ModelCopy | None:
        model = self._models.get(digest)
        if model and compute_digest(model.weights, model.second_moment) != digest:
            logger.warning("the copy of the model with digest=%s is damaged, so it is fetched again", digest)
            return None
        return model

"""Brings protected nodes to a step's parent model, with frames that are encoded only once. No I/O."""

from guildhall.codecs.model_deltas import ModelCopy, compute_digest, encode_delta
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelKey, ModelState
from guildhall.formats.wire.model_messages import ModelDigest, ModelSnapshot
from guildhall.formats.wire.protocols import AGENT_PROTOCOL
from guildhall.transport.connection import encode_frame
from guildhall.worker.sessions import AgentSession

# Above the number of deltas that are together smaller than a snapshot, which is about 5.
MAX_DELTA_COUNT = 8
# Frames up to this total size cost about as much as one.
SMALL_TRANSFER_BYTES = 4096


class ModelFrames:
    """Outlives epochs. A digest identifies a model's content, whichever epoch produced it."""

    _model: ModelCopy

    def __init__(self) -> None:
        self._key: ModelKey | None = None
        self._snapshot: bytearray | None = None
        # The base and the frame of each recent ModelDelta, by the digest of its result.
        self._deltas: dict[ModelDigest, tuple[ModelDigest, bytearray]] = {}

    @property
    def digest(self) -> ModelDigest:
        return self._model.digest

    def set_model(self, key: ModelKey, state: Shared[ModelState]) -> None:
        """Raises ExpiredHandleError, because a reused slot could contain another member's update."""
        weights, second_moment = state.value.weights.copy(), state.value.second_moment.copy()
        state.verify()
        model = ModelCopy(compute_digest(weights, second_moment), weights, second_moment)
        if (step := state.value.step) and self._key == (key.epoch, key.version - 1):
            delta = encode_delta(self._model, model, step.unit, step.moment_factors)
            self._deltas[model.digest] = delta.base_digest, encode_frame(delta, AGENT_PROTOCOL)
            self._deltas = dict(list(self._deltas.items())[-MAX_DELTA_COUNT:])
        self._key, self._model, self._snapshot = key, model, None

    def take_frames(self, session: AgentSession) -> list[bytearray]:
        """Return the frames that session's node lacks. The caller must send them."""
        digest, frames = self.digest, list[bytearray]()
        remaining_bytes = max(2 * self._model.weights.nbytes, SMALL_TRANSFER_BYTES)
        while digest not in session.model_digests:
            if digest not in self._deltas or remaining_bytes < len(self._deltas[digest][1]):
                session.model_digests = (self.digest,)
                return [self._get_snapshot()]
            digest, frame = self._deltas[digest]
            remaining_bytes -= len(frame)
            frames.append(frame)
        if frames:
            session.model_digests = self._deltas[self.digest][0], self.digest
        return frames[::-1]

    def _get_snapshot(self) -> bytearray:
        if self._snapshot is None:
            snapshot = ModelSnapshot(self.digest, self._model.weights.data, self._model.second_moment.data)
            self._snapshot = encode_frame(snapshot, AGENT_PROTOCOL)
        return self._snapshot

"""Brings protected nodes to a step's parent model, with frames that are encoded only once. No I/O."""

from typing import NamedTuple

from msgspec.structs import replace

from guildhall.codecs.model_deltas import ModelCopy, compute_digest, encode_delta
from guildhall.dataplane.arena import Shared
from guildhall.dataplane.models import ModelState
from guildhall.transport.connection import encode_frame
from guildhall.wire.model_messages import MAX_KEPT_COUNT, ModelDigest, ModelSnapshot
from guildhall.wire.protocols import AGENT_PROTOCOL
from guildhall.wire.step_messages import StepKey
from guildhall.worker.sessions import AgentSession

# Above the number of deltas that are together smaller than a snapshot, which is about 5.
MAX_DELTA_COUNT = 8
# Frames up to this total size cost about as much as one.
SMALL_TRANSFER_BYTES = 4096


class _Delta(NamedTuple):
    base_digest: ModelDigest
    kept_digests: tuple[ModelDigest, ...]
    frame: bytearray


class ModelFrames:
    """Outlives epochs. A digest identifies a model's content, whichever epoch produced it."""

    _model: ModelCopy

    def __init__(self) -> None:
        # The step whose parent is _model.
        self._key = StepKey(0, 0)
        # By version: _model, and its ancestors to which a new epoch may return.
        self._digests: dict[int, ModelDigest] = {}
        self._snapshot: bytearray | None = None
        # The recent ones, by the digest of their result.
        self._deltas: dict[ModelDigest, _Delta] = {}

    @property
    def digest(self) -> ModelDigest:
        return self._model.digest

    def set_model(self, key: StepKey, state: Shared[ModelState], committed_version: int) -> None:
        """state is the parent of the step with key.

        Raises ExpiredHandleError, because a reused slot could contain another member's update.
        """
        weights, second_moment = state.value.weights.copy(), state.value.second_moment.copy()
        state.verify()
        model = ModelCopy(compute_digest(weights, second_moment), weights, second_moment)
        versions = range(max(committed_version, key.step - MAX_KEPT_COUNT), key.step)
        ancestors = {version: self._digests[version] for version in versions if version in self._digests}
        if (step := state.value.step) and step.key == self._key:
            kept_digests = tuple(ancestors.values())
            delta = encode_delta(self._model, model, step.unit, step.moment_factors)
            frame = encode_frame(replace(delta, kept_digests=kept_digests), AGENT_PROTOCOL)
            self._deltas[model.digest] = _Delta(delta.base_digest, kept_digests, frame)
            self._deltas = dict(list(self._deltas.items())[-MAX_DELTA_COUNT:])
        self._key, self._model, self._snapshot = key, model, None
        self._digests = ancestors | {key.step: model.digest}

    def take_frames(self, session: AgentSession) -> list[bytearray]:
        """Return the frames that session's node lacks. The caller must send them."""
        digest, chain = self.digest, list[ModelDigest]()
        if session.inherited_step == self._key.step and digest in self._deltas:
            # If the node has dropped this base, it has received the model itself in an aborted step.
            session.model_digests += (self._deltas[digest].base_digest,)
        session.inherited_step = None
        remaining_bytes = max(2 * self._model.weights.nbytes, SMALL_TRANSFER_BYTES)
        while digest not in session.model_digests:
            if digest not in self._deltas or remaining_bytes < len(self._deltas[digest].frame):
                session.model_digests = (self.digest,)
                return [self._get_snapshot()]
            chain.insert(0, digest)
            remaining_bytes -= len(self._deltas[digest].frame)
            digest = self._deltas[digest].base_digest
        for digest in chain:
            kept_digests = set(session.model_digests).intersection(self._deltas[digest].kept_digests)
            session.model_digests = *kept_digests, digest
        return [self._deltas[digest].frame for digest in chain]

    def _get_snapshot(self) -> bytearray:
        if self._snapshot is None:
            snapshot = ModelSnapshot(self.digest, self._model.weights.data, self._model.second_moment.data)
            self._snapshot = encode_frame(snapshot, AGENT_PROTOCOL)
        return self._snapshot

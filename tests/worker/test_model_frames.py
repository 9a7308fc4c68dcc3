from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.agent.model_copies import ModelCopies
from guildhall.dataplane.models import ModelKey, ModelState, ModelStep
from guildhall.formats.wire.model_messages import ModelDelta, ModelSnapshot
from guildhall.learning.update import compute_moment_factors
from guildhall.transport.agent_handshake import AGENT_CHANNEL
from guildhall.transport.connection import FRAME_HEADER
from guildhall.worker.model_frames import ModelFrames
from tests.codecs.test_model_deltas import LENGTH, TRANSITION, UNIT, advance_model, create_model


class Training:
    """A worker's models by version, and one node."""

    def __init__(self):
        self.frames, self.node = ModelFrames(), ModelCopies(LENGTH)
        self.session = SimpleNamespace(model_digests=())
        self.models, self.epoch = [create_model()], 0
        self._generator = np.random.default_rng(0)
        self.start_epoch(0)

    def start_epoch(self, version):
        self.epoch += 1
        del self.models[version + 1 :]
        self._set_model(None)

    def run_steps(self, step_count=1, *, applies_updates=True):
        for _ in range(step_count):
            model, step = self.models[-1], None
            if applies_updates:
                total = np.float32(UNIT * self._generator.normal(0, 1000, LENGTH).round())
                model = advance_model(model, model.weights + total)
                step = ModelStep(UNIT, compute_moment_factors(TRANSITION))
            self.models.append(model)
            self._set_model(step)

    def update_node(self):
        """Return the types of the messages after which the node has the worker's model."""
        frames = self.frames.take_frames(self.session)
        updates = [AGENT_CHANNEL.decoder.decode(frame[FRAME_HEADER.size :]) for frame in frames]
        for update in updates:
            self.node.apply_update(update)
        copy, expected = self.node.find_model(self.frames.digest), self.models[-1]
        assert np.array_equal(copy[1:], expected[1:])
        return list(map(type, updates))

    def _set_model(self, step):
        state = Mock(value=ModelState(*self.models[-1][1:], step))
        self.frames.set_model(ModelKey(self.epoch, len(self.models) - 1), state)


@pytest.fixture
def training():
    training = Training()
    assert training.update_node() == [ModelSnapshot]
    return training


def test_node_receives_the_deltas_that_it_missed_unless_a_snapshot_is_smaller(training):
    for step_count in 1, 0, 4, 2:
        training.run_steps(step_count)
        assert training.update_node() == [ModelDelta] * step_count
    for step_count in 6, 20:
        training.run_steps(step_count)
        assert training.update_node() == [ModelSnapshot]


def test_step_without_updates_needs_no_frame(training):
    training.run_steps(applies_updates=False)
    assert training.update_node() == []
    training.run_steps()
    assert training.update_node() == [ModelDelta]


@pytest.mark.parametrize(("aborted_count", "expected_types"), [(0, []), (1, []), (2, [ModelSnapshot])])
def test_copies_stay_valid_in_a_new_epoch(training, aborted_count, expected_types):
    training.run_steps(3)
    training.update_node()

    training.start_epoch(3 - aborted_count)

    assert training.update_node() == expected_types
    training.run_steps()
    assert training.update_node() == [ModelDelta]


def test_model_that_does_not_follow_the_previous_one_has_no_delta(training):
    training.models.append(advance_model(training.models[0], 2 * training.models[0].weights))
    training.run_steps()

    assert training.update_node() == [ModelSnapshot]

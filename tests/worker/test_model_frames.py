from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from guildhall.agent.model_copies import ModelCopies
from guildhall.dataplane.models import ModelState, ModelStep
from guildhall.learning.update import compute_moment_factors
from guildhall.transport.agent_handshake import AGENT_CHANNEL
from guildhall.transport.connection import FRAME_HEADER
from guildhall.wire.model_messages import MAX_KEPT_COUNT, ModelDelta, ModelSnapshot
from guildhall.wire.step_messages import StepKey
from guildhall.worker.model_frames import ModelFrames
from tests.codecs.test_model_deltas import LENGTH, TRANSITION, UNIT, advance_model, create_model


class Training:
    """A worker's models by version, and one node."""

    def __init__(self):
        self.frames, self.node = ModelFrames(), ModelCopies(LENGTH)
        self.session = SimpleNamespace(model_digests=(), inherited_step=None)
        self.models, self.epoch = [create_model()], 0
        # By version, the step that produced it.
        self.steps, self.committed_version = [None], 0
        self._generator = np.random.default_rng(0)
        self.start_epoch(0)

    def start_epoch(self, version):
        self.epoch += 1
        del self.models[version + 1 :], self.steps[version + 1 :]
        self.committed_version = version
        self._set_model()

    def run_steps(self, step_count=1, *, applies_updates=True, is_planned=True):
        for _ in range(step_count):
            model, step = self.models[-1], None
            if applies_updates:
                total = np.float32(UNIT * self._generator.normal(0, 1000, LENGTH).round())
                model = advance_model(model, model.weights + total)
                step = ModelStep(self._get_key(), UNIT, compute_moment_factors(TRANSITION))
            self.models.append(model)
            self.steps.append(step)
            if is_planned:
                self._set_model()

    def update_node(self):
        """Return the types of the messages after which the node has the worker's model."""
        frames = self.frames.take_frames(self.session)
        updates = [AGENT_CHANNEL.decoder.decode(frame[FRAME_HEADER.size :]) for frame in frames]
        for update in updates:
            self.node.apply_update(update)
        copy, expected = self.node.find_model(self.frames.digest), self.models[-1]
        assert np.array_equal(copy[1:], expected[1:])
        return list(map(type, updates))

    def _get_key(self):
        return StepKey(self.epoch, len(self.models) - 1)

    def _set_model(self):
        state = Mock(value=ModelState(*self.models[-1][1:], self.steps[-1]))
        self.frames.set_model(self._get_key(), state, self.committed_version)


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


@pytest.mark.parametrize("aborted_count", range(MAX_KEPT_COUNT + 2))
def test_copies_stay_valid_in_a_new_epoch(training, aborted_count):
    for _ in range(8):
        training.run_steps()
        training.update_node()

    training.start_epoch(8 - aborted_count)

    assert training.update_node() == ([ModelSnapshot] if aborted_count > MAX_KEPT_COUNT else [])
    training.run_steps()
    assert training.update_node() == [ModelDelta]


def test_node_drops_the_models_below_the_committed_version(training):
    training.run_steps(2)
    training.committed_version = 2
    training.run_steps()
    training.update_node()

    is_kept = [training.node.find_model(model.digest) is not None for model in training.models]
    assert is_kept == [False, False, True, True]


def test_last_step_of_an_epoch_has_a_delta(training):
    training.run_steps(is_planned=False)
    training.start_epoch(1)

    assert training.update_node() == [ModelDelta]


@pytest.mark.parametrize("aborted_count", range(3))
def test_next_worker_of_a_member_sends_one_delta(training, aborted_count):
    training.run_steps(2)
    training.update_node()
    training.run_steps()
    training.committed_version = 3
    for _ in range(aborted_count):
        training.update_node()
        training.run_steps()

    training.start_epoch(3)
    training.session = SimpleNamespace(model_digests=(), inherited_step=3)

    assert training.update_node() == [ModelDelta]
    training.run_steps()
    assert training.update_node() == [ModelDelta]


def test_model_that_does_not_follow_the_previous_one_has_no_delta(training):
    training.run_steps(is_planned=False)
    training.run_steps()

    assert training.update_node() == [ModelSnapshot]

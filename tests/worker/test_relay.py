import random

import numpy as np
import pytest
from guildhall.orchestrator.broadcast import broadcast_model, build_relay_trees
from guildhall.transport.relay import CHUNK_SIZE, ChunkedSum, compute_relay_parents
from guildhall.worker.relay import Relay

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.config import Endpoint, Topology
from guildhall.errors import IntegrityError
from guildhall.formats.wire.step_messages import MomentTransition, StepKey
from guildhall.learning.update import advance_second_moment

SIZE = 2 * CHUNK_SIZE + 7
WORKERS = tuple(Endpoint(name=f"worker-{index}", host=f"host-{index // 2}", port=1) for index in range(12))
NAMES = [worker.name for worker in WORKERS]
PARENTS = compute_relay_parents(Topology(replicas=(), workers=WORKERS, relay_fan_out=2))
TREES = build_relay_trees(PARENTS, dict.fromkeys(NAMES, NAMES))
TRANSITION = MomentTransition(TrainingPolicy(), 0.003, 100, 200)


def create_vector(seed):
    return np.random.default_rng(seed).random(SIZE, np.float32)


class RelayNetwork:
    """Delivers each message at once. A link is the name of the process at its other end."""

    def __init__(self):
        self.relays = {name: Relay() for name in NAMES}
        for relay in self.relays.values():
            relay.peers, relay.parameter_count = {name: name for name in NAMES}, SIZE

    def broadcast_model(self, step, transition=None):
        key, self.sum = StepKey(1, step, "model"), ChunkedSum([tree.name for tree in TREES], SIZE)
        for send in broadcast_model(key, TREES, create_vector(step), "model", create_vector(99), transition):
            for name in send.worker_names:
                self.deliver_messages(name, self.relays[name].handle_message("leader", send.message))
        return key

    def add_sum(self, key, name):
        self.deliver_messages(name, self.relays[name].add_own_sum(key, create_vector(NAMES.index(name))))

    def deliver_messages(self, source, sends):
        for send in sends:
            if send.link == "leader":
                self.sum.add_chunk(source, send.message.index, send.message.data)
            else:
                self.deliver_messages(send.link, self.relays[send.link].handle_message(source, send.message))


def test_one_edge_enters_each_host():
    entry_hosts = [
        worker.host
        for worker in WORKERS
        if worker.name not in PARENTS or PARENTS[worker.name].host != worker.host
    ]

    assert entry_hosts == [f"host-{index}" for index in range(6)]
    assert [tree.name for tree in TREES] == ["worker-0", "worker-2"]


def test_worker_attaches_to_the_orchestrator_unless_both_ends_report_its_edge():
    peer_names = dict.fromkeys(NAMES[1:], NAMES) | {"worker-3": [], "worker-10": ["worker-2"]}

    trees = build_relay_trees(PARENTS, peer_names)

    assert [NAMES.index(tree.name) for tree in trees] == [1, 2, 3, 4, 6, 11]


def test_every_worker_receives_the_weights_and_derives_the_second_moment():
    network = RelayNetwork()
    network.broadcast_model(0)

    key = network.broadcast_model(1, TRANSITION)

    expected = advance_second_moment(create_vector(99), create_vector(0), create_vector(1), TRANSITION)
    for relay in network.relays.values():
        assert np.array_equal(relay.models[key.step].weights, create_vector(1))
        assert np.array_equal(relay.models[key.step].second_moment, expected)


def test_transition_is_refused_without_the_previous_step():
    network = RelayNetwork()
    network.broadcast_model(0)

    with pytest.raises(IntegrityError, match="step=1"):
        network.broadcast_model(2, TRANSITION)


def test_sum_is_independent_of_the_order_in_which_shards_finish():
    totals = set()
    for seed in range(5):
        network = RelayNetwork()
        key = network.broadcast_model(0)
        for name in random.Random(seed).sample(NAMES, len(NAMES)):
            assert not network.sum.is_complete
            network.add_sum(key, name)
        totals.add(network.sum.total.tobytes())

    (total,) = totals
    assert np.allclose(np.frombuffer(total, np.float32), sum(map(create_vector, range(len(NAMES)))))


def test_step_depends_on_a_child_only_until_its_sum_has_arrived():
    network = RelayNetwork()
    key, parent = network.broadcast_model(0), network.relays["worker-0"]

    network.add_sum(key, "worker-1")

    assert (parent.list_dependent_steps("worker-1"), parent.list_dependent_steps("worker-4")) == ([], [key])

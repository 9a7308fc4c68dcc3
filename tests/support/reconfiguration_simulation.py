"""Adds operators to the guard simulation, who change the replicas with the production planner.

As a script, runs the seeds from argv[1] to argv[2].
"""

import sys
from collections import Counter

from guildhall.config.cluster import ClusterConfiguration
from guildhall.ledger.etcd.supervisor.messages import Phase
from guildhall.ledger.etcd.supervisor.transitions import ReplicaState, plan_transition
from tests.support.etcd_simulation import (
    FAULTS,
    Disk,
    GuardSimulation,
    Node,
    create_configuration,
    create_topology,
)

NAMES = "abcdefg"
FAULT_TICK_COUNT = 1500
# For each version that an operator writes, so that faults hit every phase of a change.
PHASE_FAULT_PROBABILITY = 0.4
INTERRUPTION_PROBABILITY = 0.15
MAX_BLOCKED_COUNT = 30


def describe_phase(previous, configuration):
    if not configuration.joint_voters:
        return "finished" if previous.joint_voters else "copying"
    kind = {0: "replacing", 2: "growing", -2: "shrinking"}
    size_change = len(configuration.voters) - len(configuration.joint_voters)
    return kind[size_change] if previous.joint_voters else "joint"


class Operator(Node):
    """Repeats `deploy apply`, and often interrupts it for other replicas or the previous ones."""

    def __init__(self, simulation, name):
        super().__init__(simulation, name, Disk())
        # Messages are delivered only to a node with a guard.
        self.guard = True
        self.is_finished = False
        self.desired = self._previous = ClusterConfiguration.from_topology(simulation.topology)
        self.execution = self._run_commands()

    def _run_commands(self):
        simulation, generator = self.simulation, self.simulation.generator
        while simulation.has_faults:
            if generator.random() < 0.3:
                self.desired, self._previous = self._previous, self.desired
            else:
                self.desired, self._previous = self._choose_replicas(), self.desired
            simulation.distribute_files(self.desired)
            yield from self._apply_configuration()
        while self is simulation.operators[0] and not self.is_finished:
            simulation.distribute_files(self.desired)
            self.is_finished = yield from self._apply_configuration()
        self.is_finished = True

    def _choose_replicas(self):
        generator = self.simulation.generator
        replica_count = generator.choice((3, 3, 5))
        kept_names = generator.sample(self.desired.voters, generator.choice((2, 2, 3)))
        other_names = generator.sample([name for name in NAMES if name not in kept_names], 3)
        return create_configuration(replica_count, sorted((kept_names + other_names)[:replica_count]))

    def _apply_configuration(self):
        """Return whether the ledger has the desired replicas."""
        simulation, generator = self.simulation, self.simulation.generator
        for _ in range(MAX_BLOCKED_COUNT):
            states = yield from self._fetch_states()
            serving_names = [name for name, state in states.items() if state.is_member_serving]
            peer = simulation.nodes[generator.choice(serving_names or NAMES)]
            if not (membership := (yield from self.fetch_membership(peer))):
                continue
            successor = plan_transition(membership, self.desired, states)
            if successor is None:
                simulation.event_counts["change"] += 1
                return True
            if isinstance(successor, ClusterConfiguration):
                yield from self.call_peer(peer, simulation.commit_entry, successor)
                simulation.inject_phase_fault(describe_phase(membership.configuration, successor))
                if simulation.has_faults and generator.random() < INTERRUPTION_PROBABILITY:
                    return False
        return False

    def _fetch_states(self):
        calls = {name: self.call_peer(node, _read_state) for name, node in self.simulation.nodes.items()}
        states = {}
        while len(states) < len(calls):
            for name in (name for name in calls if name not in states):
                try:
                    next(calls[name])
                except StopIteration as stop:
                    states[name] = stop.value or ReplicaState(problem="unreachable")
            yield
        return states


def _read_state(node):
    guard = node.guard
    is_listed = node.is_confirmed and guard.own_configuration.has_replica(guard.replica)
    complete_version = guard.own_configuration.version if is_listed else 0
    return ReplicaState(guard.stored_version, complete_version, guard.phase is Phase.SERVING)


class ReconfigurationSimulation(GuardSimulation):
    """Removed replicas keep running and restarting, and every replica's file may be outdated.

    A disk of a replica that is no voter counts as damaged until it has stored the configuration again.
    """

    def __init__(self, seed):
        super().__init__(seed, (3, 5)[seed % 2])
        self._fault_rate = self.generator.choice((0.002, 0.005, 0.01))
        self.has_faults = True
        self.operators = []
        for name in NAMES:
            if name not in self.nodes:
                self.nodes[name] = Node(self, name, Disk())
                self.nodes[name].topology = create_topology(3, ["a", "b", name])
                self.nodes[name].is_lost = True

    def distribute_files(self, desired):
        for name in desired.voters:
            node = self.nodes[name]
            if node.is_lost and node.guard is None and not node.old_disks[1:]:
                node.is_lost = False
            if not self.has_faults or self.generator.random() < 0.5:
                node.topology = create_topology(len(desired.voters), desired.voters)

    def inject_phase_fault(self, phase):
        generator = self.generator
        if self.has_faults and generator.random() < PHASE_FAULT_PROBABILITY:
            fault = generator.choice((*FAULTS, "machine_loss", "empty_disk", "old_disk"))
            node = self.nodes[generator.choice(self.configuration.replicas).name]
            self.event_counts[phase, fault] += 1
            self._schedule_action(15, lambda: self._inject_fault(fault, node))

    def run_until_recovered(self):
        self.has_faults = False
        return super().run_until_recovered()

    def _is_recovered(self):
        if not (self.operators and all(operator.is_finished for operator in self.operators)):
            return False
        return super()._is_recovered()

    def _run_tick(self):
        super()._run_tick()
        for operator in self.operators:
            next(operator.execution, None)
        configuration = self.configuration
        if not self.operators and configuration:
            if configuration.has_majority(
                [name for name, node in self.nodes.items() if node.disk.configuration]
            ):
                self.operators = [Operator(self, name) for name in "xy"[: self.generator.choice((1, 1, 2))]]
        elif (node := self._damaged_node) and configuration and node.disk.configuration == configuration:
            is_usable = node.disk.is_new or node.disk.log or not configuration.select_replicas([node.name])
            if node.name not in configuration.all_voters and is_usable:
                self._damaged_node = None

    def _inject_fault(self, fault, node):
        if fault != "machine_loss":
            super()._inject_fault(fault, node)
        elif node.guard:
            node.kill_process()
            node.is_lost = True
            self._schedule_action(400, lambda: setattr(node, "is_lost", False))


def run_seeds(seeds, simulation_type=ReconfigurationSimulation):
    event_counts = Counter()
    for seed in seeds:
        simulation = simulation_type(seed)
        try:
            simulation.run_faults(FAULT_TICK_COUNT)
            assert simulation.run_until_recovered(), "the cluster did not recover"
        except AssertionError as error:
            raise AssertionError(f"{seed=}, tick={simulation.tick}: {error}") from error
        event_counts += simulation.event_counts
    return event_counts


if __name__ == "__main__":
    print(sorted(run_seeds(range(int(sys.argv[1]), int(sys.argv[2]))).items(), key=str))

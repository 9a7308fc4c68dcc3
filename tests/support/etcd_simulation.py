"""Drives the production guard and membership planner through seeded faults, on a model of etcd.

A node's activities are generators that advance one step per tick while the node is not paused.
"""

import random
from collections import Counter, defaultdict
from dataclasses import dataclass, replace

import msgspec

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.config.cluster import ADOPTED_VERSION, ClusterConfiguration, get_majority_size
from guildhall.ledger.etcd.supervisor.commit_position import CommitPosition
from guildhall.ledger.etcd.supervisor.generations import derive_member_id, get_first_term, split_cluster_id
from guildhall.ledger.etcd.supervisor.guard import Guard, Inspect, Register, RunMember
from guildhall.ledger.etcd.supervisor.membership import (
    MAX_STEP_COUNT,
    AddMember,
    count_required_members,
    plan_membership_step,
)
from guildhall.ledger.etcd.supervisor.messages import Phase, Report
from tests.support.etcd_model import BOOTSTRAP_DIGEST, BOOTSTRAP_LOG, ModelCluster, get_position

TICK_SECONDS = 0.1
REQUEST_TIMEOUT_TICKS = 10
RECOVERY_TIMEOUT_TICKS = 3000
FAULTS = (
    "kill",
    "power_loss",
    "pause",
    "lag",
    "partition",
    "etcd_crash",
    "full_disk",
    "empty_disk",
    "old_disk",
)


def create_topology(replica_count, names="abcde"):
    ports = {"port": 1, "guard_port": 2, "etcd_client_port": 3, "etcd_peer_port": 4}
    replicas = (ReplicaEndpoint(name=name, host="localhost", **ports) for name in names[:replica_count])
    return Topology(replicas=tuple(replicas), workers=())


def create_configuration(replica_count, names="abcde"):
    return ClusterConfiguration.from_topology(create_topology(replica_count, names))


@dataclass(frozen=True)
class Disk:
    log: tuple[int, ...] = ()
    promised_generation: int = 0
    ledger_id: int = BOOTSTRAP_DIGEST
    commit_position: CommitPosition | None = None
    configuration: ClusterConfiguration | None = None
    is_new: bool = False


class Node:
    def __init__(self, simulation, name, disk):
        self.simulation = simulation
        self.name = name
        self.topology = simulation.topology
        self.disk = disk
        self.old_disks = [self.disk]
        self.is_paused = self.is_lagging = self.is_disk_full = self.is_lost = self.is_confirmed = False
        self.guard = self.task = self.member = None
        self.member_log = ()

    def start_process(self):
        incarnation = f"{self.name}{self.simulation.tick}"
        disk = self.disk
        self.guard = Guard(
            self.topology, self.name, incarnation, disk.promised_generation, disk.configuration
        )
        self.pollers = {}
        # As in MemberRunner.
        self.ledger_id = self.guard.own_configuration.ledger_id
        self.is_confirmed = False

    def kill_process(self):
        self.guard = self.member = None

    def store_log(self, log):
        self.member_log = log
        self.old_disks.append(self.disk)
        self.disk = replace(self.disk, log=log, ledger_id=split_cluster_id(self.member.cluster_id)[0])

    def run_tick(self):
        self.pollers = {
            name: self.pollers.get(name) or self._poll_peer(self.simulation.nodes[name])
            for name in (self.name, *self.guard.peers)
        }
        for poller in self.pollers.values():
            next(poller)
        if not self.guard.is_configuration_stored and self.simulation.generator.random() < 0.1:
            self._store_configuration()
        self.guard.advance_time(TICK_SECONDS)
        if self.task is not self.guard.task:
            self.task, self.member = self.guard.task, None
            self.execution = self._execute_task(self.task)
        next(self.execution, None)

    def _poll_peer(self, peer):
        while True:
            request = self.guard.get_request(peer.name)
            status = yield from self.call_peer(peer, Node._answer_poll, request)
            self.guard.handle_response(peer.name, request, status)

    def _answer_poll(self, request):
        return self.guard.handle_request(request)

    def call_peer(self, peer, handler, *arguments):
        """Return the handler's result, or None on a timeout. The request may still arrive afterward."""
        responses = []

        def handle_request():
            response = handler(peer, *arguments)
            self.simulation.send_message(peer, self, lambda: responses.append(response))

        self.simulation.send_message(self, peer, handle_request)
        for _ in range(REQUEST_TIMEOUT_TICKS):
            yield
            if responses:
                return responses[0]
        return None

    def _execute_task(self, task):
        yield from range(self.simulation.generator.randrange(3))
        if isinstance(task, Inspect):
            error = None if self._promise_generation(task.round_id.generation) else "disk full"
            if task.ledger_id is not None:
                self._assign_ledger_id(task.ledger_id)
            position = get_position(self.disk.log, self.disk.ledger_id)
            digest = BOOTSTRAP_DIGEST if self.disk.log == BOOTSTRAP_LOG else None
            report = Report(
                position,
                error,
                bootstrap_digest=digest,
                commit_position=self.disk.commit_position,
                is_new=self.disk.is_new and not self.disk.log,
            )
            self.guard.handle_report(report)
        elif isinstance(task, Register | RunMember):
            ledger_id, generation = split_cluster_id(task.cluster_id)
            if isinstance(task, Register) and self.disk.log == BOOTSTRAP_LOG:
                self._assign_ledger_id(ledger_id)
            if position := self.disk.commit_position:
                is_lost = position.is_lost_in_generation(task.cluster_id, task.origin)
                assert not is_lost, "an entry was lost according to a commit position"
            is_same_ledger = not self.disk.log or self.disk.ledger_id == ledger_id
            if is_same_ledger and self._promise_generation(generation):
                self.ledger_id = ledger_id
                yield from (
                    self._register_member(task) if isinstance(task, Register) else self._run_member(task)
                )
            if self.guard.task is task:
                self.guard.handle_task_failure()

    def _assign_ledger_id(self, ledger_id):
        assert self.disk.log == BOOTSTRAP_LOG, "a used log was assigned another ledger ID"
        if not self.is_disk_full:
            self.disk = replace(self.disk, ledger_id=ledger_id)

    def _promise_generation(self, generation):
        if not self.is_disk_full:
            self.disk = replace(self.disk, promised_generation=max(generation, self.disk.promised_generation))
        return not self.is_disk_full

    def _store_configuration(self):
        """Return False if the disk refuses the write."""
        configuration = self.guard.own_configuration
        if not self.guard.is_configuration_stored and configuration.ledger_id == self.ledger_id:
            if self.is_disk_full:
                return False
            self.old_disks.append(self.disk)
            self.disk = replace(self.disk, configuration=configuration)
            self.guard.handle_stored_configuration(configuration)
        return True

    def _register_member(self, task):
        peer = self.simulation.nodes[task.peer.name]
        if not (membership := (yield from self.fetch_membership(peer, task.cluster_id))):
            return
        configuration = membership.configuration
        self.guard.handle_configuration(configuration)
        if not (self._store_configuration() and configuration.has_replica(self.guard.replica)):
            return
        self.is_confirmed = True
        if not self.disk.log and self.name not in configuration.all_voters:
            self.disk = replace(self.disk, is_new=True)
        member_id = None
        if self.name in configuration.voters:
            if not (
                member_id := (yield from self._replace_member(peer, task.cluster_id, configuration.version))
            ):
                return
            self.simulation.event_counts["registration"] += 1
        self.guard.handle_registration(task.cluster_id, member_id)

    def _replace_member(self, peer, cluster_id, version):
        member_id = None
        for _ in range(MAX_STEP_COUNT):
            membership = yield from self.fetch_membership(peer, cluster_id)
            if not membership or not self.simulation.is_version_current(membership, version, member_id):
                return None
            if member_id:
                return member_id
            step = plan_membership_step(self.name, membership)
            if required_count := count_required_members(self.name, step, membership):
                for name, expected_id in membership.member_ids.items():
                    member = yield from self.call_peer(self.simulation.nodes[name], lambda node: node.member)
                    required_count -= bool(
                        member and (member.cluster_id, member.member_id) == (cluster_id, expected_id)
                    )
                if required_count > 0:
                    return None
            result = yield from self.call_peer(peer, Node._commit_step, step)
            member_id = step == AddMember(self.name) and result and result[0] == cluster_id and result[1]
        return None

    def _remove_surplus_members(self, cluster_id):
        while True:
            yield from range(2 if self.guard.own_configuration.joint_voters else 100)
            while (
                (membership := (yield from self.fetch_membership(self, cluster_id)))
                and membership.list_surplus_names()
                and self.name in membership.configuration.voters
            ):
                yield from self.call_peer(
                    self, Node._commit_step, plan_membership_step(self.name, membership)
                )

    def fetch_membership(self, peer, cluster_id=None):
        result = yield from self.call_peer(peer, Node._read_membership)
        return result[1] if result and cluster_id in (None, result[0]) else None

    def _read_membership(self):
        cluster = self.simulation.commit_entry(self)
        configuration = self.simulation.configuration
        return cluster and configuration and (cluster.cluster_id, cluster.get_membership(configuration))

    def _commit_step(self, step):
        cluster = self.simulation.commit_entry(self)
        return cluster and (cluster.cluster_id, cluster.apply_step(step, self.simulation.configuration))

    def _probe_member(self, cluster_id):
        own, adopted = self.guard.own_configuration, None
        if own.version == 0:
            adopted = msgspec.structs.replace(
                own, version=ADOPTED_VERSION, ledger_id=split_cluster_id(cluster_id)[0]
            )
        if cluster := self.simulation.commit_entry(self, adopted):
            self.guard.handle_configuration(self.simulation.configuration)
            self.disk = replace(self.disk, is_new=False)
        return cluster

    def _run_member(self, task):
        if not self._store_configuration():
            return
        self.is_confirmed = True
        cluster = self.simulation.get_cluster(task.cluster_id)
        assert task.member_id not in cluster.started_member_ids, "a member was started twice"
        cluster.started_member_ids.add(task.member_id)
        self.member, self.member_log = task, ()
        if task.seeded_replicas:
            names = [replica.name for replica in task.seeded_replicas]
            cluster.member_ids = {name: derive_member_id(task.cluster_id, name) for name in names}
            self.simulation.record_generation(self, names)
            self.store_log((*self.disk.log, get_first_term(split_cluster_id(task.cluster_id)[1])))
        maintenance = self._remove_surplus_members(task.cluster_id)
        ticks_since_commit = REQUEST_TIMEOUT_TICKS
        while self.member and not self.simulation.is_removal_reported(self):
            next(maintenance)
            ticks_since_commit = 0 if self._probe_member(task.cluster_id) else ticks_since_commit + 1
            if not ticks_since_commit:
                index = get_position(self.member_log, self.disk.ledger_id).index
                self.disk = replace(
                    self.disk, commit_position=CommitPosition(task.cluster_id, index, task.origin)
                )
            self.guard.handle_probe(ticks_since_commit < REQUEST_TIMEOUT_TICKS)
            yield


class GuardSimulation:
    """At most one disk is damaged at a time. It counts as damaged until its replica is serving again."""

    def __init__(self, seed, replica_count):
        self.generator = random.Random(seed)
        self.topology = create_topology(replica_count)
        self.nodes = {
            replica.name: Node(self, replica.name, Disk(BOOTSTRAP_LOG)) for replica in self.topology.replicas
        }
        self.tick = 0
        self.event_counts = Counter()
        self._clusters = {}
        self._committed_log = BOOTSTRAP_LOG
        # The configuration after each entry, by the entry's term.
        self._configurations = {BOOTSTRAP_LOG[-1]: None}
        self._scheduled_actions = defaultdict(list)
        self._blocked_links = set()
        self._damaged_node = None
        self._fault_rate = self.generator.choice((0.005, 0.01, 0.02, 0.05))

    def run_faults(self, tick_count):
        for _ in range(tick_count):
            if self.generator.random() < self._fault_rate:
                self._inject_fault(
                    self.generator.choice(FAULTS), self.generator.choice([*self.nodes.values()])
                )
            self._run_tick()

    def run_until_recovered(self):
        """Return whether all replicas are serving once the faults have ended."""
        self._fault_rate = 0
        for _ in range(RECOVERY_TIMEOUT_TICKS):
            self._run_tick()
            if self._is_recovered():
                return True
        return False

    @property
    def configuration(self):
        """The latest committed one."""
        return self._configurations[self._committed_log[-1]]

    def get_cluster(self, cluster_id):
        """It has no members until its seed starts."""
        return self._clusters.setdefault(cluster_id, ModelCluster(cluster_id, {}))

    def record_generation(self, seed, names):
        self.event_counts["generation"] += 1
        configuration = seed.guard.own_configuration
        self.event_counts["joint generation"] += bool(configuration.joint_voters)
        self.event_counts["surplus seed"] += len(names) > len(configuration.voters)
        term = get_first_term(split_cluster_id(seed.member.cluster_id)[1])
        self._configurations[term] = self._configurations[seed.disk.log[-1]]

    def is_version_current(self, membership, version, added_member_id):
        """The check of MembershipEditor.register_member."""
        return membership.configuration.version == version

    def commit_entry(self, leader, configuration=None):
        """Propose an entry and check the safety invariants. Return the cluster if it committed.

        The entry writes configuration if that is the next version, also if only a later leader commits it.
        """
        if leader.member is None:
            return None
        cluster = self.get_cluster(leader.member.cluster_id)
        peers = [node for node in self.nodes.values() if self._is_connected(leader, node)]
        if not (receivers := cluster.propose_entry(leader, peers, self.generator)):
            return None
        previous = self._configurations[leader.member_log[-2]]
        if not configuration or configuration.version != 1 + (previous.version if previous else 0):
            configuration = previous
        self._configurations[leader.member_log[-1]] = configuration
        if len(receivers) < cluster.quorum_size:
            return None
        assert leader.member_log[: len(self._committed_log)] == self._committed_log, "an entry was lost"
        self._committed_log = leader.member_log
        self._check_quorum({node.name for node in receivers})
        if leader is self._damaged_node:
            self._damaged_node = None
        return cluster

    def _check_quorum(self, names):
        configuration = self.configuration or ClusterConfiguration.from_topology(self.topology)
        assert any(
            len(names.intersection(voters)) >= get_majority_size(voters)
            for voters in configuration.voter_sets
        ), "a minority of the replicas committed an entry"
        assert all(
            self.nodes[name].member.seeded_replicas for name in names.difference(configuration.all_voters)
        ), "a removed replica voted"

    def _is_recovered(self):
        voters = self.configuration.voters if self.configuration else self.nodes
        return all(
            self.nodes[name].member and self.nodes[name].guard.phase is Phase.SERVING for name in voters
        )

    def is_removal_reported(self, node):
        """etcd exits when a peer answers that its member was removed."""
        cluster = self.get_cluster(node.member.cluster_id)
        return not cluster.is_member(node) and any(
            cluster.is_member(peer) and self._is_connected(node, peer) for peer in self.nodes.values()
        )

    def send_message(self, sender, recipient, handle_message):
        def deliver_message():
            if recipient.is_paused:
                self._schedule_action(1, deliver_message)
            elif recipient.guard and (sender.name, recipient.name) not in self._blocked_links:
                handle_message()

        is_delayed = sender is not recipient and self.generator.random() < self._fault_rate / 5
        self._schedule_action(100 if is_delayed else 2, deliver_message)

    def _is_connected(self, leader, node):
        links = {(leader.name, node.name), (node.name, leader.name)}
        return not node.is_paused and links.isdisjoint(self._blocked_links)

    def _schedule_action(self, max_delay_ticks, action):
        self._scheduled_actions[self.tick + self.generator.randint(1, max_delay_ticks)].append(action)

    def _run_tick(self):
        self.tick += 1
        for action in self._scheduled_actions.pop(self.tick, ()):
            action()
        for node in self.nodes.values():
            if node.guard is None and not node.is_lost and self.generator.random() < 0.1:
                node.start_process()
            elif node.guard and not node.is_paused:
                node.run_tick()

    def _inject_fault(self, fault, node):
        self.event_counts[fault] += 1
        match fault:
            case "kill" | "power_loss":
                killed_count = self.generator.randint(1, 2) if fault == "kill" else len(self.nodes)
                for killed_node in self.generator.sample([*self.nodes.values()], killed_count):
                    killed_node.kill_process()
            case "pause":
                self._set_temporarily(node, "is_paused")
            case "lag":
                self._set_temporarily(node, "is_lagging")
            case "partition":
                self._partition_network()
            case "etcd_crash":
                node.member = None
            case "full_disk":
                node.member = None
                self._set_temporarily(node, "is_disk_full")
            case "empty_disk":
                self._damage_disk(node, Disk())
            case "old_disk":
                self._damage_disk(
                    node, self.generator.choice(node.old_disks[: self.generator.choice((1, None))])
                )

    def _set_temporarily(self, node, attribute):
        setattr(node, attribute, True)
        self._schedule_action(100, lambda: setattr(node, attribute, False))

    def _partition_network(self):
        side = self.generator.sample([*self.nodes], self.generator.randint(1, len(self.nodes) - 1))
        links = {(sender, recipient) for sender in side for recipient in self.nodes if recipient not in side}
        if self.generator.random() < 0.5:
            links |= {(recipient, sender) for sender, recipient in links}
        self._blocked_links = links
        self._schedule_action(150, links.clear)

    def _damage_disk(self, node, disk):
        # Before the first commit, a lost bootstrap blocks the ledger's creation by design.
        if self._damaged_node is None and self._committed_log != BOOTSTRAP_LOG:
            self._damaged_node, node.disk = node, disk
            node.kill_process()
            self._inject_fault(self.generator.choice(("kill", "power_loss", "partition")), node)


class IsolatingSimulation(GuardSimulation):
    """Isolates one replica after another for up to 40 s, and restarts single replicas meanwhile."""

    def _inject_fault(self, fault, node):
        if fault == "kill":
            node.kill_process()
        else:
            # These two faults would rarely leave two replicas that commit.
            super()._inject_fault(
                {"power_loss": "partition", "full_disk": "old_disk"}.get(fault, fault), node
            )

    def _partition_network(self):
        isolated_name, *other_names = self.generator.sample([*self.nodes], self.generator.choice((2, 3, 3)))
        links = {link for name in other_names for link in ((isolated_name, name), (name, isolated_name))}
        self._blocked_links = links
        self._schedule_action(400, links.clear)

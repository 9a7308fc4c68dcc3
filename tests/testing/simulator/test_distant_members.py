"""Healthy members take part whatever their round trips. Times are virtual."""

import itertools
from dataclasses import replace

import pytest

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, decode_entries
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.liveness import check_liveness
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.run import run_scenario

# With release 0.2.0, these seeds never again committed a step with every member; see journal/late-members.md.
SHAPES_BY_SEED = {
    102325: ClusterShape(
        worker_count=3,
        workers_per_machine=2,
        region_count=2,
        member_count=6,
        member_round_trips=(0.36960676557494326, 0.37612715175970407),
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.04,
        max_scoring_seconds=0.4,
    ),
    104779: ClusterShape(
        worker_count=5,
        member_count=6,
        member_round_trips=(0.5075438644032065, 0.4679578028653546),
        has_pay_rules=True,
        max_latency_seconds=0.001,
        max_scoring_seconds=0.4,
    ),
    105212: ClusterShape(
        worker_count=5,
        workers_per_machine=3,
        member_count=4,
        nodes_per_member=1,
        member_round_trips=(0.5320147766681643, 0.3720305686115994),
        min_steps_in_flight=50,
        scoring="sampled",
        has_pay_rules=True,
        max_latency_seconds=0.001,
        max_scoring_seconds=0.4,
        scorer_failure_probability=0.001,
    ),
    105292: ClusterShape(
        replica_count=5,
        worker_count=6,
        member_count=5,
        member_round_trips=(0.5316655128495851,),
        min_steps_in_flight=50,
        scoring="sampled",
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.04,
        max_scoring_seconds=1.2,
    ),
    109266: ClusterShape(
        replica_count=5,
        orchestrator_count=1,
        workers_per_machine=3,
        region_count=3,
        member_count=6,
        nodes_per_member=1,
        member_round_trips=(0.042623970663371896, 0.5149377296043343),
        has_pay_rules=True,
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.001,
        max_scoring_seconds=0.05,
        scorer_failure_probability=0.001,
    ),
    109926: ClusterShape(
        worker_count=1,
        workers_per_machine=3,
        region_count=2,
        member_count=5,
        member_round_trips=(0.38975622500563256, 0.5310173179225542),
        min_steps_in_flight=50,
        scoring="sampled",
        has_pay_rules=True,
        max_latency_seconds=0.04,
        max_scoring_seconds=0.4,
    ),
    109968: ClusterShape(
        replica_count=5,
        orchestrator_count=1,
        worker_count=3,
        region_count=3,
        member_count=6,
        member_round_trips=(0.44144674748021345, 0.36735674357168574),
        min_steps_in_flight=50,
        scoring="sampled",
        has_pay_rules=True,
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.04,
        max_scoring_seconds=0.05,
        scorer_failure_probability=0.001,
    ),
    111604: ClusterShape(
        orchestrator_count=3,
        workers_per_machine=3,
        region_count=3,
        member_count=6,
        nodes_per_member=1,
        member_round_trips=(0.3120209836943817, 0.5516134194655936),
        min_steps_in_flight=50,
        scoring="sampled",
        has_pay_rules=True,
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.001,
        max_scoring_seconds=0.4,
        scorer_failure_probability=0.001,
    ),
    112900: ClusterShape(
        replica_count=5,
        orchestrator_count=3,
        worker_count=6,
        workers_per_machine=3,
        region_count=3,
        member_count=5,
        member_round_trips=(0.46565237186952774, 0.30590974112558567),
        min_steps_in_flight=50,
        scoring="sampled",
        has_pay_rules=True,
        min_step_interval_seconds=0.1,
        max_latency_seconds=0.01,
        max_scoring_seconds=1.2,
        scorer_failure_probability=0.001,
    ),
}


@pytest.mark.parametrize("seed", SHAPES_BY_SEED)
def test_distant_members_return_after_faults(seed):
    assert run_scenario(seed, SHAPES_BY_SEED[seed]).violation is None


@pytest.mark.parametrize("seed", SHAPES_BY_SEED)
def test_distant_members_return_after_repeated_pauses(seed):
    """A seed draws other faults after any change to the protocol, so these faults are fixed."""
    shape = SHAPES_BY_SEED[seed]
    distant_node_ids = list(shape.get_node_ids().values())[: len(shape.member_round_trips)]
    with simulate_cluster(Scheduler(seed), replace(shape, client_count=0)) as cluster:
        cluster.may_disrupt = False
        cluster.scheduler.advance_time(5)
        for _ in range(10):
            for node_id in itertools.chain(*distant_node_ids):
                cluster.processes[node_id].pause_process()
                cluster.scheduler.schedule_call(3, cluster.processes[node_id].resume_process)
            cluster.scheduler.advance_time(5)
        check_liveness(cluster)


def test_second_round_trip_of_a_split_visit_is_not_slow_computation(monkeypatch):
    monkeypatch.setattr("guildhall.testing.simulator.agent.SPLIT_ONLY_PROBABILITY", 1)
    shape = ClusterShape(member_count=4, member_round_trips=(0.55,), client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 30, 60)

    reasons = {decode_entries(record.entries)["reason"][0] for record in cluster.checker.records[10:]}
    assert reasons <= {Reason.NONE, Reason.NOT_DUE}


def test_member_whose_route_becomes_longer_gets_a_period_without_a_skip():
    shape = ClusterShape(
        member_count=4, nodes_per_member=1, small_member_count=1, target_batch_size=48, client_count=0
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 10, 60)
        cluster.network.access_latencies["member-0-node-0"] = 0.25
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 40, 60)

    reasons = {decode_entries(record.entries)["reason"][0] for record in cluster.checker.records[10:]}
    assert reasons == {Reason.NONE, Reason.NOT_DUE}


@pytest.mark.parametrize("protected_member_count", [0, 4])
def test_distant_standby_of_an_unreliable_nearby_node_is_not_slow(protected_member_count, monkeypatch):
    def run_steps(step_count):
        version = cluster.checker.model_version + step_count
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= version, 60)

    monkeypatch.setattr("guildhall.testing.simulator.agent.SPLIT_ONLY_PROBABILITY", 0)
    shape = ClusterShape(member_count=4, protected_member_count=protected_member_count, client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.network.access_latencies["member-0-node-1"] = 0.4
        run_steps(10)
        for _ in range(8):
            cluster.processes["member-0-node-0"].kill_process()
            run_steps(3)
            cluster.start_process("member-0-node-0")
            run_steps(4)

    reasons = {decode_entries(record.entries)["reason"][0] for record in cluster.checker.records[10:]}
    assert reasons <= {Reason.NONE, Reason.NOT_DUE}


def list_recent_reasons(cluster, member_index):
    return [decode_entries(each.entries)["reason"][member_index] for each in cluster.checker.records[-16:]]


@pytest.mark.parametrize("round_trip_seconds", [0.9, 1.4, 1.9])
def test_member_is_visited_after_its_round_trip_has_grown(round_trip_seconds):
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0, nodes_per_member=1)) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        cluster.network.access_latencies["member-0-node-0"] = round_trip_seconds / 2
        cluster.scheduler.advance_time(20)
        assert Reason.NONE in list_recent_reasons(cluster, 0)
        cluster.scheduler.advance_time(40)
        assert set(list_recent_reasons(cluster, 0)) <= {Reason.NONE, Reason.NOT_DUE}


def test_period_leaves_the_others_their_minimum_group_despite_constant_vetoes():
    """Two protected members form a group here. The first is distant, and the second vetoes every update."""
    shape = ClusterShape(
        client_count=0,
        protected_member_count=3,
        member_round_trips=(0.3,),
        small_member_count=1,
        target_batch_size=48,
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.append_changes(lambda _: [events.ProfileEdited("member-1", 1, (MaxUpdateNorm(1e-9),))])
        cluster.scheduler.advance_time(20)
        assert Reason.SMALL_GROUP not in list_recent_reasons(cluster, 2)

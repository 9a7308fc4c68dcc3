import msgspec
import numpy as np
import pytest

from guildhall.orchestrator.standby import encode_visits, replay_visits
from guildhall.scheduling.durations import DurationEstimate, Visits
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.transport.connection import FRAME_HEADER
from guildhall.wire.step_messages import StartStep


def test_standby_has_the_estimates_of_the_leader():
    generator, leader, standby = np.random.default_rng(0), DurationEstimate(), DurationEstimate()
    leader.add_members(20)
    for step in range(12):
        indexes = np.arange(0 if step == 3 else 20)
        round_trips = generator.uniform(0.01, 0.3, len(indexes))
        visits = Visits(
            member_indexes=indexes,
            worker_indexes=indexes % 3,
            periods=1 + indexes % 2,
            quotas=10 + indexes,
            visit_seconds=2 * round_trips + generator.uniform(0.01, 0.3, len(indexes)),
            round_trip_seconds=round_trips,
            round_trip_counts=2 - indexes % 2,
            node_indexes=2 * indexes + step % 2,
            has_update=generator.random(len(indexes)) < 0.5,
            pong_delay_seconds=0.1 * step,
        )
        leader.record_step(visits, 0.7 if step else None)
        replay_visits(encode_visits(visits, 0.7 if step else None), standby)

    for name, value in vars(leader).items():
        if isinstance(value, np.ndarray | float):
            assert getattr(standby, name) == pytest.approx(value, abs=1e-5), name


def test_first_plan_of_a_new_leader_has_the_round_trips_of_the_members():
    shape = ClusterShape(client_count=0, member_count=6, member_round_trips=(0.05,))
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        records, packets = cluster.checker.records, []
        assert cluster.scheduler.run_until(lambda: len(records) >= 5, 30)
        cluster.processes[cluster.get_leader().name].kill_process()
        cluster.network.on_packet = packets.append
        assert cluster.scheduler.run_until(lambda: records[-1].epoch > 1, 30)

    frames = [packet.data[FRAME_HEADER.size :] for packet in packets if b"StartStep" in packet.data]
    plans = [msgspec.msgpack.decode(frame, type=StartStep) for frame in frames[: shape.worker_count]]
    round_trips = {index: seconds for plan in plans for index, seconds in plan.round_trip_seconds.items()}
    assert len(round_trips) == shape.member_count
    assert max(round_trips.values()) == round_trips[0] == pytest.approx(0.05, abs=0.02)

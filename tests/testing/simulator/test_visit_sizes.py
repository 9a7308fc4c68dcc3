"""A node whose time is proportional to its samples is never late. Times are virtual."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.entries import decode_entries
from guildhall.testing.simulator.agent import SimulatedAgent
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.wire.agent_messages import FirstRequest

SAMPLE_SECONDS = 0.3
SHAPE = ClusterShape(nodes_per_member=1, worker_count=1, orchestrator_count=1, client_count=0)


@pytest.mark.parametrize("small_member_count", [0, 2])
def test_increase_of_the_quotas_skips_no_member_and_aborts_no_step(monkeypatch, small_member_count):
    answer_request = SimulatedAgent._answer_request

    def answer_slowly(self, connection, request, busy_seconds):
        seconds = SAMPLE_SECONDS * request.sample_count if isinstance(request, FirstRequest) else 0
        self._process.call_later(seconds, answer_request, self, connection, request, busy_seconds + seconds)

    def list_changes(control):
        limits = [events.SampleLimitChanged(f"member-{index}", 10) for index in range(small_member_count)]
        policy = replace(control.policy, max_quota=256, target_batch_size=264 if limits else 768)
        return [*limits, events.PolicyChanged(policy)]

    monkeypatch.setattr(SimulatedAgent, "_answer_request", answer_slowly)
    monkeypatch.setattr("guildhall.testing.simulator.agent.SPLIT_ONLY_PROBABILITY", 0)
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 5, 60)
        cluster.append_changes(list_changes)
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 10, 600)

    records = cluster.checker.records[4:]
    assert decode_entries(records[-2].entries)["sample_count"].max() > 250
    assert not any(decode_entries(record.entries)["reason"].any() for record in records)
    assert len({record.epoch for record in records}) == 1

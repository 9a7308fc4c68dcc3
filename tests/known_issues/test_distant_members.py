"""Members that are skipped because of a long round trip. Times are virtual. See docs/slow-members.md."""

import pytest

from guildhall.accounting import events
from guildhall.accounting.entries import Reason
from guildhall.accounting.groups import count_masking_samples, get_min_sample_count
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from tests.orchestrator.test_minimum_group import build_plans, create_membership, record_distant_members
from tests.testing.simulator.test_distant_members import list_recent_reasons


@pytest.mark.parametrize(
    "round_trip_seconds",
    [
        0.9,
        pytest.param(
            1.4,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only a completed visit measures the round trip"
            ),
        ),
    ],
)
def test_member_is_visited_after_its_round_trip_has_grown(round_trip_seconds):
    with simulate_cluster(Scheduler(seed=0), ClusterShape(client_count=0, nodes_per_member=1)) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(5)
        cluster.network.access_latencies["member-0-node-0"] = round_trip_seconds / 2
        cluster.scheduler.advance_time(20)
        assert Reason.NONE in list_recent_reasons(cluster, 0)


@pytest.mark.parametrize(
    "distant_count",
    [
        0,
        pytest.param(
            12,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a large group is expected to outlast vetoes"
            ),
        ),
    ],
)
def test_period_leaves_a_large_group_its_minimum_if_nearly_all_members_veto(distant_count):
    edits = [events.ProfileEdited(f"member-{index}", 1, (MaxUpdateNorm(1e-9),)) for index in range(103, 400)]
    membership = create_membership(["protected"] * 400, *edits)
    record_distant_members(membership, distant_count)
    spec = membership.control.manifest.model
    for plan in build_plans(membership, range(1024, 1032)):
        assert count_masking_samples(spec, plan.quotas[:103], 0) >= get_min_sample_count(spec)

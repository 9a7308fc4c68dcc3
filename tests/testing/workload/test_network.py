"""Latency, jitter and bandwidth of a workload's members."""

import msgspec
import numpy as np
import pytest

from guildhall.testing.workload.network import AgentLink
from guildhall.testing.workload.spec import Cohort, Workload


class Payload(msgspec.Struct):
    data: bytes = b""


ONE_MEGABIT = Payload(bytes(125_000))


def create_workload(**cohort_fields):
    return Workload(seed=1, cohorts=(Cohort(member_count=400, **cohort_fields),))


def create_link(**cohort_fields):
    return AgentLink(create_workload(**cohort_fields), "member-000", "member-000-node-0")


def test_default_link_adds_no_delay_and_latency_alone_is_constant():
    assert create_link().compute_delay(ONE_MEGABIT, ONE_MEGABIT, now=1.8e9) == 0
    assert create_link(latency_seconds=0.2).compute_delay(ONE_MEGABIT, ONE_MEGABIT, now=1.8e9) == 0.2


def test_latency_is_log_normal_over_members_and_equal_within_one():
    workload = create_workload(latency_seconds=0.05, latency_sigma=0.5)
    first_nodes, second_nodes = (
        [AgentLink(workload, member_id, node).latency_seconds for member_id in workload.get_member_cohorts()]
        for node in ("node-0", "node-1")
    )
    assert first_nodes == second_nodes
    assert np.median(first_nodes) == pytest.approx(0.05, rel=0.1)
    assert np.log(first_nodes).std() == pytest.approx(0.5, rel=0.1)


def test_jitter_is_exponential_and_added_to_the_latency():
    link = create_link(latency_seconds=0.1, jitter_seconds=0.02)
    delays = np.array([link.compute_delay(Payload(), Payload(), now=0) for _ in range(2000)])
    assert delays.min() >= 0.1
    assert (delays.mean() - 0.1, delays.std()) == pytest.approx((0.02, 0.02), rel=0.1)


def test_concurrent_exchanges_share_the_bandwidth_of_each_direction():
    link = create_link(download_megabits_per_second=10, upload_megabits_per_second=2)
    delays = [link.compute_delay(ONE_MEGABIT, ONE_MEGABIT, now) for now in (0, 0, 5)]
    assert delays == pytest.approx([0.6, 1.1, 0.6], rel=1e-3)
    assert link.compute_delay(ONE_MEGABIT, Payload(), now=10) == pytest.approx(0.1, rel=1e-3)

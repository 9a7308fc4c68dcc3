from collections import Counter

import pytest

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.accounting.entries import Reason
from guildhall.wire.agent_messages import Hello
from guildhall.worker.shard import Shard
from tests.support.worker import NODE_IDS, WorkerHarness

QUOTA = 32
STEP_COUNT = 320


def create_worker(archive_datasets):
    """The other member has 3,200 rows, so it uses each once in 100 steps."""
    worker = WorkerHarness(("archive", "clinic"))
    datasets = {"archive": archive_datasets, "clinic": [(1600, "c"), (1600, "d")]}
    for member_id, pairs in datasets.items():
        for node_id, (size, digest) in zip(NODE_IDS, pairs, strict=True):
            worker.append_change(NodeDataChanged(member_id, node_id, size, digest))
            worker.disconnect_agent(link := (member_id, node_id))
            worker.connect_agent(link, *link, f"{member_id}-{node_id}", Hello("model", size, digest))
    return worker


def run_steps(worker):
    return [worker.run_step(quotas=(QUOTA, QUOTA))["archive"] for _ in range(STEP_COUNT)]


@pytest.mark.parametrize(
    ("datasets", "expected_count"),
    [
        # Twice the other member's rate: 2 samples per step.
        ([(100, "a"), (3100, "b")], 2 * STEP_COUNT // QUOTA + 1),
        ([(1600, "a"), (1600, "b")], STEP_COUNT),
        ([(100, "a:set"), (100, "b:set")], STEP_COUNT),
    ],
    ids=["small", "half", "mirror"],
)
def test_remaining_node_supplies_only_what_its_size_justifies(datasets, expected_count):
    worker = create_worker(datasets)
    worker.disconnect_agent(link := ("archive", "second"))
    reasons = Counter(decision.verdict.reason for decision in run_steps(worker))
    assert reasons == Counter({Reason.NONE: expected_count, Reason.SMALL_NODES: STEP_COUNT - expected_count})
    worker.connect_agent(link, *link, "archive-second", Hello("model", *datasets[1]))
    assert all(decision.attempt for decision in run_steps(worker))


def test_node_with_the_same_rows_is_only_a_standby():
    decisions = run_steps(create_worker([(3200, "a:set"), (3200, "b:set")]))
    assert {decision.attempt.node.node_id for decision in decisions} == {"first"}


SMALL_DATASETS = [(100, "a"), (3100, "b")]
LARGE_LINK = ("archive", "second")
# The limit of 21 visits, and two orders of nodes in which the small one is first by chance.
MAX_SMALL_COUNT = 21 + 2 * 16


def count_visits(decisions):
    return sum(bool(each.attempt) and each.attempt.node.node_id == "first" for each in decisions)


def test_limit_outlasts_the_epoch():
    worker, decisions = create_worker(SMALL_DATASETS), []
    worker.disconnect_agent(LARGE_LINK)
    for _ in range(STEP_COUNT):
        worker.shard = Shard(worker.sessions, worker.timer_settings, worker.fallback_limiter)
        worker.assign_members(["archive", "clinic"])
        decisions.append(worker.run_step(quotas=(QUOTA, QUOTA))["archive"])
    assert count_visits(decisions) == 21


def test_second_outage_costs_no_more_visits_than_the_first():
    worker, counts = create_worker([(800, "a"), (2400, "b")]), []
    for _ in range(2):
        worker.disconnect_agent(LARGE_LINK)
        counts.append(count_visits(run_steps(worker)[:12]))
        worker.connect_agent(LARGE_LINK, *LARGE_LINK, "archive-second", Hello("model", 2400, "b"))
        run_steps(worker)
    assert counts == [12, 12]


@pytest.mark.parametrize("has_slow_pings", [False, True])
def test_small_node_is_limited_beside_a_slow_one_which_supplies_the_rest(has_slow_pings):
    worker, decisions = create_worker(SMALL_DATASETS), []
    for _ in range(STEP_COUNT):
        worker.sessions.by_link[LARGE_LINK].ping_seconds = 0.5 * has_slow_pings
        worker.silent_links.add(LARGE_LINK)
        worker.start_step(quotas=(QUOTA, QUOTA))
        worker.advance_time(0.1)
        worker.answer_requests()
        decisions.append(worker.finish_step()["archive"])
    assert all(decision.attempt for decision in decisions)
    assert 20 <= count_visits(decisions) <= MAX_SMALL_COUNT

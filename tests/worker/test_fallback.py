from collections import Counter

import pytest

from guildhall.accounting.entries import Reason
from guildhall.accounting.events import NodeDataChanged
from guildhall.formats.wire.agent_messages import Hello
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
    assert reasons == Counter({Reason.NONE: expected_count, Reason.ABSENT: STEP_COUNT - expected_count})
    worker.connect_agent(link, *link, "archive-second", Hello("model", *datasets[1]))
    assert all(decision.attempt for decision in run_steps(worker))


def test_node_with_the_same_rows_is_only_a_standby():
    decisions = run_steps(create_worker([(3200, "a:set"), (3200, "b:set")]))
    assert {decision.attempt.node.node_id for decision in decisions} == {"first"}

import pytest

from guildhall.accounting.entries import Reason
from guildhall.config import Disclosure
from guildhall.formats.wire.agent_messages import Hello
from tests.support.worker import NODE_IDS, WorkerHarness


@pytest.mark.parametrize(
    ("hello_fields", "plan_fields", "expected"),
    [
        ({}, {"noisy_member_count": 1}, Reason.NONE),
        ({}, {"noisy_member_count": 0}, Reason.ABSENT),
        ({"min_member_count": 3}, {"noisy_member_count": 3}, Reason.NONE),
        ({"min_member_count": 3}, {"noisy_member_count": 2}, Reason.SMALL_GROUP),
        ({"min_member_count": 3, "disclosure": Disclosure.MEMBERS}, {"noisy_member_count": 0}, Reason.NONE),
        ({"disclosure": Disclosure.PROTECTED}, {}, Reason.NO_CUSTODIAN),
        (
            {"disclosure": Disclosure.PROTECTED, "min_member_count": 2},
            {"has_custodian": True, "protected_member_count": 1, "noisy_member_count": 2},
            Reason.SMALL_GROUP,
        ),
    ],
)
def test_node_is_visited_only_if_the_step_can_meet_its_own_demand(hello_fields, plan_fields, expected):
    worker = WorkerHarness(["archive"])
    for node_id in NODE_IDS:
        hello = Hello("model", 100, "data", **hello_fields)
        worker.connect_agent(node_id, "archive", node_id, f"archive-{node_id}", hello)
    assert worker.run_step(**plan_fields)["archive"].verdict.reason == expected
    assert len(worker.list_attempts("archive")) == (expected == Reason.NONE)


def test_member_uses_its_other_node_while_one_lacks_its_custodian():
    worker = WorkerHarness()
    for node_id, fields in (
        ("first", {"disclosure": Disclosure.PROTECTED}),
        ("second", {"disclosure": Disclosure.MEMBERS}),
    ):
        hello = Hello("model", 100, "data", min_member_count=4, **fields)
        worker.connect_agent(node_id, "archive", node_id, f"archive-{node_id}", hello)
    status = worker.sessions.build_status(1, worker.core.control)
    assert status.noisy_member_ids == {"clinic"}
    assert (status.protected_minimums, status.operator_minimums) == ({"archive": 4}, {"clinic": 1})
    assert {worker.run_step()["archive"].attempt.node.node_id for _ in range(40)} == {"second"}

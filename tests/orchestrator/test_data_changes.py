import pytest

from guildhall.accounting.control.events import Event, NodeDataChanged
from guildhall.accounting.control.state import apply_events
from guildhall.orchestrator.data_changes import select_data_changes
from guildhall.wire.step_messages import WorkerStatus
from tests.support.worker import MEMBER_IDS, NODE_IDS, create_control

CONTROL = create_control(MEMBER_IDS)
NODE = CONTROL.members[MEMBER_IDS[0]].nodes[NODE_IDS[0]]
RECORDED = NodeDataChanged(MEMBER_IDS[0], NODE.node_id, NODE.sample_count, NODE.dataset_digest)
CHANGED = NodeDataChanged(MEMBER_IDS[0], NODE.node_id, 7, "other data")


def create_status(*changes, node_indexes=(NODE.index,)):
    return WorkerStatus(1, 1, frozenset(), changes, node_indexes=frozenset(node_indexes))


@pytest.mark.parametrize(
    ("other_status", "expected"),
    [
        (create_status(node_indexes=()), [CHANGED]),
        (create_status(CHANGED), [CHANGED]),
        (create_status(), []),
        # This worker has not yet received the event that recorded its agent's data.
        (create_status(RECORDED), []),
    ],
)
def test_node_keeps_its_data_while_a_worker_has_an_agent_with_it(other_status, expected):
    assert select_data_changes([create_status(CHANGED), other_status], CONTROL) == expected


def test_agent_without_samples_blocks_no_change():
    change = NodeDataChanged(MEMBER_IDS[0], NODE.node_id, 0, "empty")
    control = apply_events(CONTROL, [Event(CONTROL.sequence + 1, change)])

    assert select_data_changes([create_status(CHANGED), create_status()], control) == [CHANGED]

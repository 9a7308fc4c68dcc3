"""Which of the data changes that workers report the leader appends to the control log. No I/O."""

from collections.abc import Iterable

from guildhall.accounting.control.events import NodeDataChanged
from guildhall.accounting.control.state import ControlState
from guildhall.wire.step_messages import WorkerStatus


def select_data_changes(statuses: Iterable[WorkerStatus], control: ControlState) -> list[NodeDataChanged]:
    """Return at most one change per node. control is the log's latest state.

    A node that has samples keeps them while some worker has an agent with them. Two agents with one identity
    would otherwise replace each other's data forever, and neither would train.
    """
    changes: dict[int, NodeDataChanged] = {}
    unchanged_indexes: set[int] = set()
    for status in statuses:
        reported = {}
        for change in status.data_changes:
            node = control.members[change.member_id].nodes[change.node_id]
            # A worker reports a change until it receives the event.
            if not node.has_dataset(
                change.sample_count, change.dataset_digest, change.source_digest, change.mean_token_count
            ):
                reported[node.index] = change
        changes |= reported
        unchanged_indexes |= status.node_indexes.difference(reported)
    return [
        change
        for index, change in changes.items()
        if index not in unchanged_indexes
        or not control.members[change.member_id].nodes[change.node_id].sample_count
    ]

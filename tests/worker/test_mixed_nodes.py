import pytest

from guildhall.formats.wire.agent_messages import Hello
from guildhall.worker.visits import RequestForward
from tests.support.worker import NODE_IDS, WorkerHarness


@pytest.mark.parametrize("node_id", NODE_IDS)
def test_worker_visits_the_protected_node_if_the_plan_prefers_shares(node_id):
    worker, link = WorkerHarness(["archive"]), "protected link"
    worker.silent_links.add(link)
    worker.connect_agent(
        link,
        "archive",
        node_id,
        f"archive-{node_id}",
        Hello("model", 100, "data", sends_shares=True, supports_noise=True),
    )
    worker.start_step(share_reason=0, prefers_shares=True)
    requests = [action for action in worker.actions if isinstance(action, RequestForward)]
    assert [request.attempt.session.link for request in requests] == [link]
    assert worker.sessions.build_status(1, worker.core.control).mixed_member_ids == {"archive"}

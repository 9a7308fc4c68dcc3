import asyncio
from unittest.mock import Mock

from guildhall.agent.service import AgentService
from guildhall.worker.sessions import AgentSession


def test_node_that_the_worker_excludes_as_late_logs_that_once(caplog, tmp_path):
    session = AgentSession(Mock(), Mock(), Mock())

    async def count_warnings():
        service = AgentService(Mock(workers=(), data_directory=tmp_path), Mock(), Mock(), Mock(), None)
        counts = []
        for is_excluded in False, True, True:
            session.missed_timeout_seconds = 1.0 if is_excluded else None
            service._answer_ping(Mock(), session.send_ping(0.0).message)
            counts.append(caplog.text.count("answers too late"))
        return counts

    assert asyncio.run(count_warnings()) == [0, 1, 1]

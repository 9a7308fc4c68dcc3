import os
import subprocess
from unittest.mock import Mock

import pytest

from guildhall.cluster import launcher


@pytest.mark.parametrize(
    ("role", "agent_count", "expected_increase"),
    [("worker", 2000, launcher.AGENT_NICENESS), ("worker", 40, 0), ("api", 2000, 0)],
)
def test_only_a_worker_beside_many_agents_has_their_niceness(
    tmp_path, monkeypatch, role, agent_count, expected_increase
):
    host = Mock(get_role=lambda _: role, list_names=lambda _: ["agent"] * agent_count)
    host.get_log_path.return_value, host.get_pid_path.return_value = tmp_path / "log", tmp_path / "pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        monkeypatch.setattr(subprocess, "Popen", Mock(return_value=process))
        launcher.spawn_service(host, "service", "module")
        assert os.getpriority(os.PRIO_PROCESS, process.pid) == min(19, os.nice(0) + expected_increase)

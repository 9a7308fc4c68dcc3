"""The README's known issue of agents that store no addresses."""

import contextlib

import pytest

from tests.data.test_file_dataset import write_examples
from tests.support.file_node import FileNode, create_examples, run_recording_worker
from tests.support.waiting import wait_until

RECONNECTION_TIMEOUT_SECONDS = 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an agent of 0.3.0 stores no learned address")
def test_agent_that_stored_no_addresses_reconnects_after_its_configured_workers_are_retired(tmp_path):
    node = FileNode(tmp_path)
    node.save_config([write_examples(tmp_path / "rows.jsonl", create_examples(0))])
    with run_recording_worker(node.certificates, "worker-1") as new_worker:
        with run_recording_worker(node.certificates) as old_worker:
            old_worker.route = new_worker.route
            node.save_config(workers=(old_worker.endpoint,))
            with node.run_agent():
                new_worker.wait_for_labels({0})
        # This leaves the node as release 0.3.0 does.
        (node.config.data_directory / f"workers-{node.config.name}.toml").unlink()
        node.log_path.unlink()
        new_worker.hellos.clear()
        with node.run_agent(), contextlib.suppress(TimeoutError):
            wait_until(lambda: new_worker.hellos or "cannot connect" in node.log_path.read_text())
            wait_until(lambda: new_worker.hellos, RECONNECTION_TIMEOUT_SECONDS)
        assert new_worker.hellos

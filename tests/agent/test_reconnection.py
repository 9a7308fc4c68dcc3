"""An agent process resumes after its workers move, and after a configuration that it cannot use."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.agent import renewal
from guildhall.agent.known_workers import get_known_workers
from guildhall.config import Endpoint
from tests.data.test_file_dataset import write_examples
from tests.support.file_node import FileNode, create_examples, run_recording_worker
from tests.support.waiting import wait_until


@pytest.fixture
def node(tmp_path):
    node = FileNode(tmp_path)
    node.save_config([write_examples(tmp_path / "rows.jsonl", create_examples(0))])
    return node


def test_moved_worker_is_found_after_a_change_of_the_data_and_after_a_restart(node):
    with run_recording_worker(node.certificates, "worker-1") as new_worker:
        with contextlib.ExitStack() as stack:
            with run_recording_worker(node.certificates) as old_worker:
                old_worker.route = new_worker.route
                node.save_config(workers=(old_worker.endpoint,))
                stack.enter_context(node.run_agent())
                new_worker.wait_for_labels({0})
            write_examples(node.config.data.paths[0], create_examples(1))
            new_worker.wait_for_labels({1})
        with node.run_agent():
            new_worker.wait_for_labels({1})


def test_worker_outside_the_route_is_found_after_the_routed_one_is_retired(node):
    with run_recording_worker(node.certificates, "worker-1") as new_worker:
        with contextlib.ExitStack() as stack:
            with run_recording_worker(node.certificates) as old_worker:
                old_worker.all_workers = (old_worker.endpoint, new_worker.endpoint)
                node.save_config(workers=(old_worker.endpoint,))
                stack.enter_context(node.run_agent())
                old_worker.wait_for_labels({0})
                assert not new_worker.hellos
            new_worker.wait_for_labels({0})
        with node.run_agent():
            new_worker.wait_for_labels({0})


def test_renewal_also_dials_a_learned_worker(node, monkeypatch):
    moved_worker = Endpoint(name="moved", host="127.0.0.1", port=1)
    get_known_workers(node.config).add_workers([moved_worker])
    monkeypatch.setattr("random.choice", lambda workers: workers[-1])
    monkeypatch.setattr(renewal, "connect_to_worker", connect := Mock(side_effect=ConnectionRefusedError))
    with pytest.raises(ConnectionRefusedError):
        asyncio.run(renewal.renew_certificate(node.config))
    assert connect.call_args.args[0] == moved_worker


def test_agent_waits_for_the_correction_of_an_unusable_configuration(node, tmp_path):
    paths, tls = node.config.data.paths, node.config.tls
    with run_recording_worker(node.certificates) as worker:
        node.save_config(workers=(worker.endpoint,))
        with node.run_agent() as agent:
            worker.wait_for_labels({0})
            node.save_config([])
            wait_until(lambda: "paths is empty" in node.log_path.read_text())
            node.save_config(paths, tls=replace(tls, certificate_file=tmp_path / "absent.pem"))
            wait_until(lambda: agent.poll() is not None or "absent.pem" in node.log_path.read_text())
            assert agent.poll() is None
            node.save_config(tls=tls)
            worker.wait_for_labels({0})

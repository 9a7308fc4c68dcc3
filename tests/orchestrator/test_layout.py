from guildhall.config import Endpoint
from guildhall.orchestrator.layout import group_workers


def test_workers_form_a_host_only_if_they_can_share_memory():
    hosts = {"a": "first", "b": "first", "container": "first", "stopped": "first", "c": "second"}
    workers = [Endpoint(name=name, host=host, port=1) for name, host in hosts.items()]

    layout = group_workers(workers, {"c": "shared", "container": "own", "b": "shared", "a": "shared"})

    assert [host.worker_names for host in layout] == [("a", "b"), ("container",), ("c",)]

import contextlib

import pytest

from tests.support.api import create_client, open_http
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.webhook_receiver import run_receiver


@pytest.fixture
def receiver():
    with run_receiver() as receiver:
        yield receiver


@pytest.fixture(scope="module")
def cluster_spec():
    return create_test_spec(member_count=4, nodes_per_member=1, orchestrator_count=1, worker_count=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, cluster_spec):
    with run_cluster(tmp_path_factory.mktemp("cluster"), cluster_spec) as cluster:
        wait_for_steps(cluster, 10)
        yield cluster


@pytest.fixture(scope="module")
def clients(cluster):
    """Clients by role or member_id."""
    with contextlib.ExitStack() as stack:
        yield {
            name: stack.enter_context(create_client(cluster, cluster.admin.read_token(name)))
            for name in cluster.admin.token_files
        }


@pytest.fixture(scope="module")
def http(cluster):
    with open_http(cluster) as http:
        yield http

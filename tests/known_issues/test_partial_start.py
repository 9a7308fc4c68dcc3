"""The README's known issue of `guildhall cluster up --name`."""

import pytest

from guildhall.cluster.local import LocalCluster
from tests.support.cluster import create_test_spec
from tests.support.commands import run_guildhall


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two running replicas count as a quorum")
def test_start_of_an_api_server_names_the_replica_that_the_others_await(tmp_path):
    with LocalCluster.create(tmp_path, create_test_spec(1, 1, api_count=1)) as cluster:
        run_guildhall("cluster", "up", tmp_path, "--name=ledger-0", "--name=ledger-1")
        assert cluster.list_missing_api_dependencies(["api-0"]) == ["ledger-2"]

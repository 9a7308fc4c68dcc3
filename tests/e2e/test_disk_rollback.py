"""A rollback of every replica's disk while an API server keeps running."""

import pytest

from guildhall.accounting.profiles import DenyAll
from guildhall.client import Client
from guildhall.errors import UnavailableError
from tests.e2e.test_restore import assert_token_refused
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.docs import DocumentRunner
from tests.support.etcd import copy_directory
from tests.support.waiting import wait_until


def wait_for_rollback_error(cluster):
    def has_rollback_error():
        with pytest.raises(UnavailableError) as error:
            client.get_profile("member-000")
        return "has lost committed entries" in str(error.value)

    admin = cluster.admin
    with Client(admin.api_urls, admin.read_token("member-000"), admin.ca_file, retry_seconds=0) as client:
        wait_until(has_rollback_error)


def test_lost_veto_pauses_the_ledger_until_a_restore(tmp_path):
    spec = create_test_spec(nodes_per_member=1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        replica_names = cluster.list_names("ledger")
        directories = [cluster.get_data_directory(name) for name in replica_names]
        cluster.stop(replica_names)
        for directory in directories:
            copy_directory(directory, tmp_path / directory.name)
        cluster.start(replica_names)
        with cluster.create_client("member-000") as client:
            client.edit_profile("member-000", 0, [DenyAll()])
        wait_for_steps(cluster, 20)

        cluster.stop(replica_names + cluster.list_names("orchestrator"))
        for directory in directories:
            directory.rename(tmp_path / f"current-{directory.name}")
            (tmp_path / directory.name).rename(directory)
        cluster.start_processes(replica_names)
        wait_for_rollback_error(cluster)
        cluster.restart_processes(cluster.list_names("api"))
        wait_for_rollback_error(cluster)

        runner = DocumentRunner("docs/restore.md", tmp_path, {})
        runner.run_section("Back up")
        runner.run_section("Restore")
        assert_token_refused(cluster, cluster.admin.read_token("member-000"), "suspended")

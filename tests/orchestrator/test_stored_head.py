from msgspec.structs import replace

from guildhall.accounting.records import chain_records
from guildhall.dataplane import upload
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler


def test_leader_commits_nothing_while_the_uploader_encodes_records_differently(monkeypatch):
    uploaded_records = []

    def chain_changed_records(records, *arguments):
        uploaded_records.extend(records)
        return chain_records([replace(record, backends=()) for record in records], *arguments)

    with simulate_cluster(Scheduler(seed=1), ClusterShape(client_count=0)) as cluster:
        monkeypatch.setattr(upload, "chain_records", chain_changed_records)
        cluster.scheduler.advance_time(3)
        assert uploaded_records
        assert cluster.checker.model_version == 0

        monkeypatch.undo()
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version, timeout_seconds=3)

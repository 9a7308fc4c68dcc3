from guildhall.accounting.entries import Reason, decode_entries
from guildhall.custodian.core import CustodianCore
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler


def list_reasons(records):
    return {tuple(decode_entries(record.entries)["reason"]) for record in records}


def test_wrong_sum_skips_only_protected_members_until_the_custodian_recovers(monkeypatch):
    release_sum = CustodianCore.release_sum
    error = 1 << 20

    def release_wrong_sum(self, request):
        masks = release_sum(self, request)
        masks[0] += error
        return masks

    monkeypatch.setattr(CustodianCore, "release_sum", release_wrong_sum)
    shape = ClusterShape(member_count=4, protected_member_count=3, client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(10)
        records = cluster.checker.records[4:]
        error = 0
        cluster.scheduler.advance_time(20)

    assert len(records) > 10 and len({record.epoch for record in records}) == 1
    assert list_reasons(records) == {(Reason.NONE, *3 * [Reason.NO_CUSTODIAN])}
    assert list_reasons(cluster.checker.records[-5:]) == {4 * (Reason.NONE,)}

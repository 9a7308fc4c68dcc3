import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import Reason, decode_entries
from guildhall.protection.projections import compute_exact_fingerprint
from guildhall.testing.simulator import model
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler
from guildhall.wire.custodian_messages import ReleasedSum
from guildhall.worker.custodian_links import CustodianLinks


def list_reasons(records):
    return {tuple(decode_entries(record.entries)["reason"]) for record in records}


@pytest.mark.parametrize("is_stated_as_noise", [False, True])
def test_wrong_sum_skips_only_protected_members_until_the_custodian_recovers(monkeypatch, is_stated_as_noise):
    call_custodian, error = CustodianLinks.call_custodian, 1 << 30

    def add_error(released):
        if not isinstance(released, ReleasedSum):
            return released
        errors = np.zeros(released.data.nbytes // 4, np.int32)
        errors[0] = error
        fingerprint = compute_exact_fingerprint(errors * is_stated_as_noise, model.SEED)
        total = np.frombuffer(released.data, np.int32) + errors
        fingerprint = tuple(fingerprint + released.supplement_fingerprint)
        return replace(released, data=total.data, supplement_fingerprint=fingerprint)

    def call_faulty_custodian(self, key, request, response_type, is_valid, timeout_seconds):
        return call_custodian(
            self, key, request, response_type, lambda each: is_valid(add_error(each)), timeout_seconds
        )

    monkeypatch.setattr(CustodianLinks, "call_custodian", call_faulty_custodian)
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

"""The audit refuses forged periods and step quotas in the steps of a simulated cluster."""

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.pay_audit import PayAuditor
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.verification import verify_entries
from guildhall.errors import IntegrityError
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler

SHAPE = ClusterShape(
    member_count=4,
    nodes_per_member=1,
    member_round_trips=(0.5,),
    small_member_count=1,
    target_batch_size=16,
    has_pay_rules=True,
    client_count=0,
)
DISTANT_ROW = 0
NEARBY_ROW = 1
# The distant member has period 4, and is due in this step.
DUE_STEP = 36
NO_VISIT = {"status": Status.SKIPPED, "score": 0, "sample_count": 0, "fingerprint": 0, "update_norm": 0}


@pytest.fixture(scope="module")
def records():
    """By model version."""
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        cluster.has_random_failures = False
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version > DUE_STEP + 4, 60)
        genesis = cluster.disks["ledger-0"].read_payload(0, cluster.checker.hashes[0])
    return [decode_record(genesis.record), *cluster.checker.records]


def audit_steps(records, last_step, rows=(), record_fields=None, **columns):
    """Audit the steps up to last_step, whose entries in rows get columns. Return its entries."""
    control = apply_events(None, records[0].events)
    auditor = PayAuditor(control)
    for record in records[1 : last_step + 2]:
        control = apply_events(control, record.events)
        entries = decode_entries(record.entries)
        if record.step == last_step:
            for name, value in columns.items():
                entries[name][rows] = value
            half_differences = np.zeros(
                np.count_nonzero(entries["status"] == Status.APPLIED), "<f4"
            ).tobytes()
            record = replace(record, half_differences=half_differences, **record_fields or {})
        verify_entries(record, entries, control)
        auditor.verify_step(record, entries, control)
    return entries


def test_genuine_steps_pass_with_a_varying_number_of_samples(records):
    steps = [audit_steps(records, step) for step in range(DUE_STEP, DUE_STEP + 4)]

    assert [entries["period_exponent"].tolist() for entries in steps] == 4 * [[2, 0, 0, 0]]
    assert [entries["sample_count"][DISTANT_ROW] for entries in steps] == [8, 0, 0, 0]
    assert [entries["sample_count"].sum() for entries in steps] == [20, 12, 12, 12]
    assert records[-1].batch_size == 14


@pytest.mark.parametrize(
    ("offset", "row", "columns", "message"),
    [
        (1, DISTANT_ROW, {"period_exponent": 3}, "period=8 after period=4"),
        (1, DISTANT_ROW, {"period_exponent": 1}, "period=2 after period=4"),
        (2, DISTANT_ROW, {"period_exponent": 0, "reason": Reason.ABSENT}, "period=1 after period=4"),
        (0, DISTANT_ROW, {"period_exponent": 11}, "the longest period is 1024"),
        (0, DISTANT_ROW, {"period_exponent": 1}, "sample_count=8 with quota=4"),
        (0, DISTANT_ROW, {"sample_count": 9}, "sample_count=9 with quota=8"),
        (0, DISTANT_ROW, NO_VISIT | {"reason": Reason.NOT_DUE}, "the schedule gives none"),
        (1, DISTANT_ROW, {"reason": Reason.LATE}, "the schedule gives not_due"),
        (1, DISTANT_ROW, {"sample_count": 2}, "sample_count=2; the schedule gives not_due"),
        (0, NEARBY_ROW, {"sample_count": 5}, "sample_count=5 with quota=4"),
        # It may not fill the batch for the distant member.
        (1, NEARBY_ROW, {"sample_count": 5}, "sample_count=5 with quota=4"),
        (1, NEARBY_ROW, {"period_exponent": 1}, "the schedule gives not_due"),
        (
            1,
            NEARBY_ROW,
            NO_VISIT | {"period_exponent": 1, "reason": Reason.NOT_DUE},
            "period=2 after period=1",
        ),
    ],
)
def test_forged_entry_is_refused(records, offset, row, columns, message):
    with pytest.raises(IntegrityError, match=message):
        audit_steps(records, DUE_STEP + offset, row, **columns)


def test_batch_size_that_follows_the_due_members_is_refused(records):
    with pytest.raises(IntegrityError, match="batch_size=22; expected 14"):
        audit_steps(records, DUE_STEP, record_fields={"batch_size": 22})


@pytest.mark.parametrize("reason", [Reason.MODEL_CHANGE, Reason.UNCONFIRMED, Reason.UNREVIEWED])
def test_model_change_ends_every_period_even_if_it_withholds_every_member(records, monkeypatch, reason):
    # That compares the reasons with the control state, which has no model change here.
    monkeypatch.setattr(f"{__name__}.verify_entries", lambda *_: None)

    columns = NO_VISIT | {"reason": reason, "period_exponent": 0, "awaits_first_visit": 1}
    entries = audit_steps(records, DUE_STEP + 1, slice(None), **columns)

    assert entries["period_exponent"].tolist() == [0, 0, 0, 0]
    with pytest.raises(IntegrityError, match="period=1 after period=4"):
        audit_steps(records, DUE_STEP + 1, slice(None), **NO_VISIT, reason=Reason.ABSENT, period_exponent=0)

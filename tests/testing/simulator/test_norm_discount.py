"""A protected member whose data is new to the model has far larger norms than the others."""

import pytest

from guildhall.accounting.entries import Status, decode_entries
from guildhall.accounting.steps import standings
from guildhall.accounting.steps.balances import Balances
from guildhall.api.entries import _describe_chunk
from guildhall.client.statements import _create_entry_line
from guildhall.orchestrator import plans
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.loop import Scheduler, ViolationError

SHAPE = ClusterShape(
    member_count=6,
    protected_member_count=5,
    nodes_per_member=1,
    worker_count=1,
    client_count=0,
    has_pay_rules=True,
)
NEWCOMER_INDEX = 5


@pytest.fixture(autouse=True)
def enlarge_newcomers_norms(monkeypatch):
    add_entries = standings._add_entries

    def add_larger_norms(rows, applied, *arguments):
        applied["update_norm"][applied["member_index"] == NEWCOMER_INDEX] *= 50
        add_entries(rows, applied, *arguments)

    monkeypatch.setattr(standings, "_add_entries", add_larger_norms)


def test_large_norms_shrink_a_protected_update_but_not_its_paid_samples():
    with simulate_cluster(Scheduler(seed=0), SHAPE) as cluster:
        assert cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 12, 30)
    entries = decode_entries(cluster.checker.records[-1].entries)
    entry = entries[NEWCOMER_INDEX]
    assert entry["status"] == Status.APPLIED and entry["discount"] > 900
    expected_count = 1000 * int(entry["sample_count"])
    assert Balances.create_empty().add_entries(entries).sample_count[NEWCOMER_INDEX] == expected_count
    member = cluster.checker._control.members[f"member-{NEWCOMER_INDEX}"]
    (described,) = _describe_chunk(entries[NEWCOMER_INDEX:], [(0, member, "worker")])
    assert _create_entry_line(described).sample_count == expected_count


def test_audit_refuses_another_norm_discount(monkeypatch):
    monkeypatch.setattr(plans, "compute_norm_discounts", lambda *inputs: 0 * plans.compute_discounts(*inputs))
    with (
        pytest.raises(ViolationError, match="has norm_discount=0; expected"),
        simulate_cluster(Scheduler(seed=0), SHAPE) as cluster,
    ):
        cluster.scheduler.run_until(lambda: cluster.checker.model_version >= 12, 30)

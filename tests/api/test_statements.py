"""Every cent of a statement belongs to applied updates, also to those of earlier months."""

from fractions import Fraction

import pytest

from guildhall.accounting.profiles import DenyAll
from guildhall.client import statements
from tests.accounting.test_reports import read_rows
from tests.support.cluster import wait_for_status, wait_for_steps
from tests.support.training import wait_for_entry

MEMBER_ID = "member-000"


@pytest.fixture(scope="module")
def settlement(cluster, clients):
    """That of a month in which the member vetoed every update, after one in which it trained."""
    treasurer = clients["treasurer"]
    for member_id in MEMBER_ID, "member-001":
        wait_for_entry(cluster, member_id, lambda entry: entry.status == "applied")
    effective_step = clients[MEMBER_ID].edit_profile(MEMBER_ID, 0, [DenyAll()]).effective_step
    treasurer.end_month(
        wait_for_status(cluster, lambda status: status.model_version > effective_step).open_month
    )
    wait_for_steps(cluster, 3)
    return treasurer.settle_month(treasurer.get_status().open_month, 1_000_001, end_early=True)


@pytest.mark.parametrize("max_itemized_steps", [0, 10_000])
@pytest.mark.parametrize("member_ids", [[MEMBER_ID], [MEMBER_ID, "member-001"]])
def test_exactly_the_rows_with_applied_updates_have_shares(
    clients, settlement, monkeypatch, max_itemized_steps, member_ids
):
    monkeypatch.setattr(statements, "MAX_ITEMIZED_STEPS", max_itemized_steps)
    client = clients["treasurer" if member_ids[1:] else MEMBER_ID]
    breakdowns = [client.get_breakdown(settlement.month, member_id) for member_id in member_ids]
    for member_id, data in zip(
        member_ids, statements.create_statements(client, settlement, breakdowns), strict=True
    ):
        applied_steps = {each.step for each in client.iterate_entries(member_id) if each.status == "applied"}
        *rows, _ = read_rows(data)
        for row in rows:
            steps = (
                [int(row["step"])]
                if max_itemized_steps
                else range(int(row["start_step"]), int(row["end_step"]))
            )
            assert (Fraction(row["share_cents"]) == 0) == applied_steps.isdisjoint(steps)
        assert sum(Fraction(row["share_cents"]) for row in rows) == settlement.amounts[member_id] > 0

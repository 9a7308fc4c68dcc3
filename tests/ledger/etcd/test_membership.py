import pytest

from guildhall.ledger.etcd.membership import (
    AddMember,
    ClaimRemoval,
    Membership,
    RemoveMember,
    plan_replacement_step,
)


@pytest.mark.parametrize(
    ("claimed_member_id", "member_ids", "expected_step"),
    [
        (1, {"a": 1, "b": 2, "c": 3}, RemoveMember(1)),
        (1, {"b": 2, "c": 3}, AddMember("a")),
        (1, {"a": 4, "b": 2, "c": 3}, ClaimRemoval(2, claim_revision=9)),
        (2, {"a": 4, "b": 2, "c": 3}, RemoveMember(2)),
        (2, {"a": 4, "c": 3}, AddMember("b")),
    ],
)
def test_abandoned_replacement_is_completed_before_the_next(claimed_member_id, member_ids, expected_step):
    assert plan_replacement_step("b", "abc", Membership(claimed_member_id, 9, member_ids)) == expected_step

import pytest
from msgspec.structs import replace

from guildhall.ledger.etcd.supervisor.membership import (
    AddMember,
    ClaimRemoval,
    Membership,
    RemoveMember,
    plan_membership_step,
)
from tests.support.etcd_simulation import create_configuration


@pytest.mark.parametrize(
    ("claimed_member_id", "member_ids", "expected_step"),
    [
        (1, {"a": 1, "b": 2, "c": 3}, RemoveMember(1)),
        (1, {"b": 2, "c": 3}, AddMember("a")),
        (1, {"a": 4, "b": 2, "c": 3}, ClaimRemoval(2, claim_revision=9, configuration_version=0)),
        (2, {"a": 4, "b": 2, "c": 3}, RemoveMember(2)),
        (2, {"a": 4, "c": 3}, AddMember("b")),
    ],
)
def test_abandoned_replacement_is_completed_before_the_next(claimed_member_id, member_ids, expected_step):
    membership = Membership(create_configuration(3), claimed_member_id, 9, member_ids)
    assert plan_membership_step("b", membership) == expected_step


@pytest.mark.parametrize(
    ("joint_voters", "voters", "members", "expected_step"),
    [
        ("abc", "abd", "abc", ClaimRemoval(3, 9, 0)),
        ("abc", "abd", "bc", AddMember("a")),
        ("abc", "abd", "ab", AddMember("d")),
        ("abc", "abcde", "bc", AddMember("a")),
        ("abc", "abcde", "abc", AddMember("d")),
        ("abc", "abcde", "abcd", AddMember("e")),
        ("abcde", "abd", "abcde", ClaimRemoval(3, 9, 0)),
        ("abcde", "abd", "abde", ClaimRemoval(5, 9, 0)),
    ],
)
def test_voters_of_both_sets_have_members_before_another_changes(
    joint_voters, voters, members, expected_step
):
    configuration = replace(create_configuration(5), voters=tuple(voters), joint_voters=tuple(joint_voters))
    member_ids = {name: 1 + "abcde".index(name) for name in members}
    assert plan_membership_step("d", Membership(configuration, 0, 9, member_ids)) == expected_step

from types import SimpleNamespace
from unittest.mock import Mock, call

import pytest

from guildhall.accounting.profiles import DenyAll, MaxSkillGain, Profile
from guildhall.errors import ConflictError, UnavailableError
from guildhall.member import profile_edits
from guildhall.member.profile_edits import apply_draft, find_removed_rules, wait_for_profile
from guildhall.member.profile_file import ProfileDraft

CURRENT = Profile(2, (MaxSkillGain("risk"), DenyAll()))


def create_status(model_version, steps_in_flight, pause_reason=None):
    return SimpleNamespace(
        model_version=model_version, steps_in_flight=steps_in_flight, pause_reason=pause_reason
    )


@pytest.mark.parametrize("last_status", [create_status(10, 5), create_status(9, 0)], ids=["commit", "abort"])
def test_wait_continues_through_an_outage_until_the_old_steps_end(last_status):
    statuses = [create_status(8, 2), UnavailableError("no quorum"), create_status(9, 4), last_status]
    client = Mock(get_status=Mock(side_effect=statuses))
    wait_for_profile(client, effective_step=10)
    assert client.get_status.call_count == len(statuses)


def test_wait_does_not_end_while_a_pause_holds_old_steps_in_flight():
    client = Mock(get_status=lambda: create_status(8, 2, "disk full"))
    with pytest.raises(UnavailableError, match=r"the edit is saved.*disk full"):
        wait_for_profile(client, effective_step=10, timeout_seconds=0)


def test_changed_limit_counts_as_a_removal():
    draft = ProfileDraft(member_id="clinic", base_version=2, rules=(DenyAll(), MaxSkillGain("risk", 1)))
    assert find_removed_rules(CURRENT, draft) == [MaxSkillGain("risk")]


@pytest.mark.parametrize("base_version", [1, 3])
def test_other_base_version_conflicts_unless_the_rules_are_current(base_version):
    with pytest.raises(ConflictError, match=r"version=2 with rules \[max_skill_gain skill=risk.*deny_all\]"):
        find_removed_rules(CURRENT, ProfileDraft(member_id="clinic", base_version=base_version, rules=()))
    draft = ProfileDraft(member_id="clinic", base_version=base_version, rules=CURRENT.rules)
    assert find_removed_rules(CURRENT, draft) == []


@pytest.mark.parametrize("rules", [(), (*CURRENT.rules, MaxSkillGain("risk", is_projected=True))])
def test_unchanged_rules_supersede_a_relaxation_that_timed_out(monkeypatch, rules):
    monkeypatch.setattr(profile_edits, "get_receipt", Mock())
    client = Mock(get_profile=lambda _: CURRENT)
    client.edit_profile.side_effect = [UnavailableError("timeout"), Mock()]
    with pytest.raises(UnavailableError):
        apply_draft(client, ProfileDraft(member_id="clinic", base_version=2, rules=rules), allow_removal=True)
    apply_draft(client, ProfileDraft(member_id="clinic", base_version=2, rules=CURRENT.rules))
    assert client.edit_profile.call_args_list == [
        call("clinic", 2, rules, uses_ticket=True, allows_signing=True),
        call("clinic", 1, CURRENT.rules, uses_ticket=True, allows_signing=False),
    ]


def test_unchanged_rules_get_no_receipt_if_the_removal_commits_first():
    client = Mock(get_profile=Mock(side_effect=[CURRENT, Profile(3)]))
    with pytest.raises(ConflictError, match="version=3"):
        apply_draft(client, ProfileDraft(member_id="clinic", base_version=2, rules=CURRENT.rules))

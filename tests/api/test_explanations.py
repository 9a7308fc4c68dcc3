from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from guildhall.accounting.control.state import Member
from guildhall.accounting.entries import SKIP_REASONS, Reason
from guildhall.accounting.profiles import Profile
from guildhall.api.explanations import explain_earnings
from guildhall.cli.explain import _explain_latest_steps
from guildhall.schemas.pay_schemas import Explanation

NOW = datetime.now(UTC)


def create_entry(status, reason=None, score=0, profile_version=3, path=()):
    return SimpleNamespace(
        status=status, reason=reason, score=score, rule_index=1, profile_version=profile_version, path=path
    )


def explain_entries(entries, standing=None, pause_reason=None, **member_fields):
    member = Member(member_id="archive", index=0, profile=Profile(3), **member_fields)
    return {
        cause.code: cause.message
        for cause in explain_earnings(member, entries, standing, pause_reason, NOW).causes
    }


APPLIED, ABSENT = create_entry("applied", score=5), create_entry("skipped", "absent")


@pytest.mark.parametrize("reason", [reason for reason in Reason if reason != Reason.NONE])
def test_every_reason_is_explained_with_its_frequency(reason):
    status = "skipped" if reason in SKIP_REASONS else "vetoed"
    entries = [APPLIED] + [create_entry(status, reason.name.lower())] * 2
    assert explain_entries(entries)[reason.name.lower()].startswith(f"2 of 3 entries were {status}")


@pytest.mark.parametrize(
    ("entries", "is_current"),
    [
        ([ABSENT] * 500 + [APPLIED], False),
        (([ABSENT] * 50 + [APPLIED] * 100) * 2, False),
        ([APPLIED] * 500 + [ABSENT, create_entry("skipped", "not_due")], True),
        (([ABSENT] + [APPLIED] * 9) * 50, True),
        (([ABSENT] + [APPLIED] * 9) * 50 + [APPLIED] * 20, False),
    ],
)
def test_absence_is_reported_only_while_it_lasts_or_recurs(entries, is_current):
    assert ("absent" in explain_entries(entries)) == is_current


@pytest.mark.parametrize("profile_version", [2, 3])
def test_excluded_tasks_are_reported_only_for_the_current_profile(profile_version):
    visit = SimpleNamespace(sample_count=10, excluded_count=4)
    causes = explain_entries([create_entry("vetoed", "max_skill_gain", 0, profile_version, [visit])])
    if profile_version == 3:
        assert causes["excluded_tasks"].startswith("4 of 10 samples were left out")
    assert "max_skill_gain" in causes
    assert ("excluded_tasks" in causes) == (profile_version == 3)


def test_causes_that_leave_no_entry_are_explained():
    causes = explain_entries([], pause_reason="the operator has paused training", needs_review=True)
    assert list(causes) == ["paused", "withheld", "no_nodes"]


def test_discount_and_negative_scores_are_explained():
    standing = SimpleNamespace(
        discount=250, norm_discount=0, findings=["unverified_size", "repeats"], repeat_share=0.8
    )
    causes = explain_entries([create_entry("applied", score=score) for score in (5, -6)], standing)
    assert causes["discount"] == "The pay rules shrink each update by 25.0%; 80% of samples are repeats."
    assert "no_net_credit" in causes


@pytest.mark.parametrize(
    ("is_protected", "has_task_heads", "norm_discount", "expected"),
    [
        (True, False, 300, None),
        (False, True, 300, None),
        (True, False, 100, "The pay rules shrink each update by 30.0%, and its pay by 20.0%."),
        (
            False,
            False,
            300,
            "The pay rules shrink each update by 30.0%; gradients have 2.0 times the expected norm.",
        ),
    ],
)
def test_discount_is_a_cause_only_if_it_lowers_the_pay(is_protected, has_task_heads, norm_discount, expected):
    standing = SimpleNamespace(
        discount=300, norm_discount=norm_discount, findings=["large_updates"], norm_ratio=2, repeat_share=0
    )
    entries = [create_entry("applied", score=5, path=[SimpleNamespace(is_protected=is_protected)])]
    causes = explain_earnings(
        Member(member_id="archive", index=0), entries, standing, None, NOW, has_task_heads
    ).causes
    assert {cause.code: cause.message for cause in causes}.get("discount") == expected


@pytest.mark.parametrize(
    ("skip_count", "expected"), [(0, "No skip, veto"), (29, "29 of these entries were skipped")]
)
def test_command_counts_the_skips_that_have_ended(capsys, skip_count, expected):
    explanation = Explanation(entry_count=114 + skip_count, applied_count=114, net_score=1, causes=[])
    _explain_latest_steps(SimpleNamespace(explain_earnings=lambda _: explanation), "archive", False)
    assert capsys.readouterr().out.splitlines()[1].startswith(expected)


@pytest.mark.parametrize("norm_discount", [0, 300])
def test_treasurer_learns_the_free_discount_from_the_latest_entry(norm_discount):
    entry = SimpleNamespace(**vars(APPLIED), norm_discount=norm_discount)
    standing = SimpleNamespace(discount=300, norm_discount=None, findings=[])
    assert ("discount" in explain_entries([entry, ABSENT], standing)) == (norm_discount == 0)

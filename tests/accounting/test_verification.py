import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import NodeDataChanged, PolicyChanged, ProfileEdited, SkillRegistered
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import DenyAll, ExcludeTask, MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.pinned_members import PinnedMembers
from guildhall.accounting.steps.verification import verify_entries, verify_successor
from guildhall.errors import IntegrityError
from tests.support.replica_chain import Chain

EXCLUSION = (ExcludeTask("task"),)
SKIPPED = {"status": Status.SKIPPED, "score": 0}


def verify_entry(rules, **columns):
    """Verify a step in which an applied entry of 2 samples, under profile version 1, gets columns."""
    chain = Chain()
    payload = chain.append_step(ProfileEdited("member-0", 1, rules))
    entries = chain.entries[-1]
    for name, value in columns.items():
        entries[name][0] = value
    verify_entries(decode_record(payload.record), entries, chain.control)


@pytest.mark.parametrize(
    ("rules", "columns"),
    [
        ((), {"excluded_count": 1, "exclusion_version": 1}),
        (EXCLUSION, {"excluded_count": 1}),
        (EXCLUSION, {"excluded_count": 1, "exclusion_version": 2}),
        (EXCLUSION, {"excluded_count": 2, "exclusion_version": 1}),
        (EXCLUSION, {"excluded_count": 3, "exclusion_version": 1}),
        (EXCLUSION, SKIPPED | {"reason": Reason.ALL_EXCLUDED}),
    ],
)
def test_inconsistent_exclusion_is_refused(rules, columns):
    verify_entry(EXCLUSION, excluded_count=1, exclusion_version=1)
    with pytest.raises(IntegrityError, match="excluded_count"):
        verify_entry(rules, **columns)


class IndividuallyCheckedMembers(PinnedMembers):
    """Makes verify_entries check every entry individually."""

    def update_members(self, control):
        super().update_members(control)
        self.rows["is_always_due"] = False


def describe_violation(*arguments):
    try:
        verify_entries(*arguments)
    except IntegrityError as error:
        return str(error)
    return None


def test_members_that_are_kept_across_steps_and_forks_give_the_verdicts_of_individual_checks():
    generator, pinned, chains, violations = random.Random(0), PinnedMembers(), [Chain()], []
    chains[0].append_step(SkillRegistered("costly", "0" * 64, 4096))
    chains.append(chains[0].create_fork())
    values_by_column = {
        "status": list(Status),
        "reason": [Reason.NONE, Reason.NOT_DUE, Reason.PROFILE_COST, Reason.DENY_ALL, Reason.LATE],
        "profile_version": [0, 1],
        "node_index": [0, 1, 2, 3, 2**32 - 1],
        "sample_count": [0, 2],
        "period_exponent": [0, 1],
    }
    for _ in range(600):
        chain, member_id = generator.choice(chains), f"member-{generator.randrange(3)}"
        member = chain.control.members[member_id]
        rules = generator.choice([(), (), (), EXCLUSION, EXCLUSION, (DenyAll(),), (MaxSkillGain("costly"),)])
        change = generator.choice(
            [
                ProfileEdited(member_id, member.profile.version + 1, rules),
                NodeDataChanged(member_id, f"{member_id}-node", generator.choice([0, 9, 9, 9]), "digest"),
            ]
        )
        record, entries = decode_record(chain.append_step(change).record), chain.entries[-1].copy()
        if generator.random() < 0.3:
            entries[["status", "reason", "score", "sample_count"]][member.index] = 0, Reason.NOT_DUE, 0, 0
        for name in generator.sample(list(values_by_column), generator.randrange(3)):
            entries[name][member.index] = generator.choice(values_by_column[name])
        violations.append(describe_violation(record, entries, chain.control, pinned))
        assert violations[-1] == describe_violation(
            record, entries, chain.control, IndividuallyCheckedMembers()
        )
    assert 50 < violations.count(None) < 550


def verify_lags(lags, policy, step_count=5, sample_counts=2, **fields):
    """Verify the last of step_count steps, whose three entries have lags, as release 0.2.0 stored it."""
    chain = Chain()
    chain.append_steps(step_count - 1)
    record = decode_record(chain.append_step(PolicyChanged(policy)).record)
    entries = chain.entries[-1]
    entries["lag"] = lags
    entries["sample_count"] = sample_counts
    fields = {"staleness": max(lags), "batch_size": 8, "format_version": 2} | fields
    verify_entries(replace(record, **fields), entries, chain.control)


@pytest.mark.parametrize(
    ("lags", "policy", "arguments", "message"),
    [
        ([1, 0, 0], TrainingPolicy(max_staleness=0), {}, "max_staleness=0"),
        ([1, 0, 0], TrainingPolicy(max_staleness=2), {"format_version": 3}, "max_staleness=0"),
        ([3, 0, 0], TrainingPolicy(max_staleness=2), {}, "max_staleness=2"),
        ([2, 0, 0], TrainingPolicy(max_staleness=2), {"step_count": 2}, "step=1 has staleness=2"),
        ([2, 0, 0], TrainingPolicy(), {"staleness": 1}, "staleness=1; expected 2"),
        ([0, 0, 0], TrainingPolicy(), {"staleness": 1}, "staleness=1; expected 0"),
        ([1, 1, 1], TrainingPolicy(max_staleness=1, max_stale_share=0.5), {}, "stale_sample_count=6"),
        ([1, 0, 0], TrainingPolicy(max_staleness=1, max_stale_share=0), {}, "stale_sample_count=2"),
        (
            [1, 0, 0],
            TrainingPolicy(max_staleness=1, max_stale_share=0.5),
            {"sample_counts": [5, 2, 1]},
            "stale_sample_count=5",
        ),
    ],
)
def test_lags_beyond_the_policy_are_refused(lags, policy, arguments, message):
    verify_lags([2, 1, 0], TrainingPolicy(max_staleness=2, max_stale_share=0.5))
    with pytest.raises(IntegrityError, match=message):
        verify_lags(lags, policy, **arguments)


def test_version_1_step_may_lag_as_a_whole():
    verify_lags([1, 1, 1], TrainingPolicy(max_staleness=1, max_stale_share=0.5), format_version=1)


def test_first_step_of_an_epoch_cannot_have_a_lag():
    chain = Chain()
    parent = decode_record(chain.append_steps(3)[-1].record)
    record = replace(decode_record(chain.append_step().record), staleness=1)
    verify_successor(parent, record.parent_hash, record)
    with pytest.raises(IntegrityError, match="begins epoch=2"):
        verify_successor(parent, record.parent_hash, replace(record, epoch=2))


def test_inexpensive_profile_cannot_be_skipped_for_its_cost():
    with pytest.raises(IntegrityError, match="profile_cost"):
        verify_entry(EXCLUSION, **SKIPPED, reason=Reason.PROFILE_COST)

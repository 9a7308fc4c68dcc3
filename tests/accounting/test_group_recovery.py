"""Entries that are skipped as small_group, and the aligned profiles of record format version 4."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import ProfileEdited, SkillRegistered
from guildhall.accounting.entries import Reason, Status, create_entries
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.standings import advance_standings
from guildhall.accounting.steps.verification import verify_entries
from guildhall.errors import IntegrityError
from tests.accounting.test_discounts import MEMBER_COUNT, History
from tests.support.replica_chain import Chain


@pytest.mark.parametrize("discount", [0, 100])
def test_members_without_a_group_cause_no_discount_of_another_member(discount):
    history = History(update_norm=[0.01, 0.009, 0.0095, 0.011, 0])
    history.add_steps(100)
    entries = create_entries(MEMBER_COUNT)
    entries["member_index"] = range(MEMBER_COUNT)
    entries["reason"][1:], entries["discount"][1:] = Reason.SMALL_GROUP, discount
    for _ in range(500):
        history.standings.append(advance_standings(history.standings[-1], entries))
    assert history.plan_discounts() == [0] * MEMBER_COUNT


def test_step_may_skip_all_expensive_members_together():
    chain = Chain()
    edits = [ProfileEdited(member_id, 1, (MaxSkillGain("skill"),)) for member_id in chain.control.members]
    chain.append_step()
    record = decode_record(chain.append_step(SkillRegistered("skill", "1" * 64, 700), *edits).record)
    entries = chain.entries[-1]
    entries["status"], entries["reason"] = Status.SKIPPED, Reason.PROFILE_COST
    entries["sample_count"] = entries["score"] = 0

    record = replace(record, is_aligned=True, format_version=4)

    verify_entries(record, entries, chain.control)
    for invalid_record in (
        replace(record, is_aligned=False),
        replace(record, format_version=3),
        replace(record, step=2),
    ):
        with pytest.raises(IntegrityError, match="profile_cost"):
            verify_entries(invalid_record, entries, chain.control)

from msgspec.structs import replace

from guildhall.accounting.entries import Reason, Status, encode_entries
from guildhall.accounting.events import ProfileEdited, SkillRegistered
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.testing.checks.reference_schedule import replay_schedule
from tests.support.replica_chain import Chain


def test_member_that_alternating_alignments_always_skip_is_reported():
    chain = Chain()
    chain.append_step(
        SkillRegistered("skill", "1" * 64, 700), ProfileEdited("member-1", 1, (MaxSkillGain("skill"),))
    )
    records = [decode_record(payload.record) for payload in chain.payloads]
    entries = chain.entries[-1]
    entries[["status", "reason", "sample_count"]][1] = Status.SKIPPED, Reason.PROFILE_COST, 0
    records += [
        replace(records[-1], step=step, events=(), entries=encode_entries(entries)) for step in range(1, 5)
    ]

    assert any("4 due steps in a row" in message for _, message in replay_schedule(records))

"""Only records of format version 4 align the visits to members with expensive profiles."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import ProfileEdited, SkillRegistered
from guildhall.accounting.entries import Reason, Status, encode_entries
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.verification import verify_alignment, verify_entries
from guildhall.errors import IntegrityError
from tests.support.replica_chain import Chain


def create_expensive_chain(probe_size):
    chain = Chain()
    chain.append_step(
        SkillRegistered("skill", "1" * 64, probe_size), ProfileEdited("member-1", 1, (MaxSkillGain("skill"),))
    )
    return chain


def test_member_that_alternating_alignments_always_skip_is_reported():
    chain = create_expensive_chain(700)
    records = [replace(decode_record(payload.record), format_version=4) for payload in chain.payloads]
    entries = chain.entries[-1]
    entries[["status", "reason", "sample_count", "score"]][1] = Status.SKIPPED, Reason.PROFILE_COST, 0, 0
    records += [
        replace(records[-1], step=step, events=(), entries=encode_entries(entries), is_aligned=step % 2 == 1)
        for step in range(1, 4)
    ]

    verify_entries(records[-1], entries, chain.control)
    verify_alignment(*records[-3:-1], entries, chain.control)
    with pytest.raises(IntegrityError, match="step=3 changes to is_aligned=True"):
        verify_alignment(*records[-2:], entries, chain.control)
    # An upgrade ends the alignment in any step.
    upgraded_record = replace(records[-1], format_version=5, is_aligned=False)
    verify_alignment(replace(records[-2], is_aligned=True), upgraded_record, entries, chain.control)


def test_visit_outside_the_recorded_schedule_is_refused():
    chain = create_expensive_chain(700)
    record = decode_record(chain.payloads[-1].record)
    aligned_record = replace(record, is_aligned=True, format_version=5)
    verify_entries(record, chain.entries[-1], chain.control)
    verify_entries(replace(aligned_record, format_version=4), chain.entries[-1], chain.control)
    for invalid_record in replace(record, format_version=4), aligned_record:
        with pytest.raises(IntegrityError, match="the schedule gives profile_cost"):
            verify_entries(invalid_record, chain.entries[-1], chain.control)

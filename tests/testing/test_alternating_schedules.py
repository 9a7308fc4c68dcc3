import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.entries import Reason, Status, encode_entries
from guildhall.accounting.events import ProfileEdited, SkillRegistered
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.records import decode_record
from guildhall.accounting.schedule import can_change_alignment, find_reason_without_visit
from guildhall.accounting.verification import verify_alignment, verify_entries
from guildhall.errors import IntegrityError
from guildhall.ledger.replica.payloads import PayloadVerifier
from guildhall.ledger.store.state import advance_state
from guildhall.testing.checks.reference_schedule import replay_schedule
from tests.support.replica_chain import Chain, edit_record


def create_expensive_chain(probe_size):
    chain = Chain()
    chain.append_step(
        SkillRegistered("skill", "1" * 64, probe_size), ProfileEdited("member-1", 1, (MaxSkillGain("skill"),))
    )
    return chain


def test_member_that_alternating_alignments_always_skip_is_reported():
    chain = create_expensive_chain(700)
    records = [decode_record(payload.record) for payload in chain.payloads]
    entries = chain.entries[-1]
    entries[["status", "reason", "sample_count", "score"]][1] = Status.SKIPPED, Reason.PROFILE_COST, 0, 0
    records += [
        replace(records[-1], step=step, events=(), entries=encode_entries(entries), is_aligned=step % 2 == 1)
        for step in range(1, 4)
    ]

    assert sum("within a cycle" in message for _, message in replay_schedule(records)) == 2
    verify_entries(records[-1], entries, chain.control)
    verify_alignment(*records[-3:-1], entries, chain.control)
    with pytest.raises(IntegrityError, match="step=3 changes to is_aligned=True"):
        verify_alignment(*records[-2:], entries, chain.control)


def test_replica_refuses_a_change_of_alignment_within_a_cycle():
    chain = Chain()
    chain.append_step()
    changes = SkillRegistered("skill", "1" * 64, 700), ProfileEdited("member-1", 1, (MaxSkillGain("skill"),))
    payload = chain.append_step(*changes)
    entries = chain.entries[-1]
    entries[["status", "reason", "sample_count", "score"]][1] = Status.SKIPPED, Reason.PROFILE_COST, 0, 0
    parent = advance_state(advance_state(None, chain.payloads[0].record), chain.payloads[1].record)
    state = advance_state(
        parent, edit_record(payload, entries=encode_entries(entries), is_aligned=True).record
    )
    with pytest.raises(IntegrityError, match="step=1 changes to is_aligned=True"):
        PayloadVerifier().verify_step(parent, lambda: chain.payloads[1].weights, state, payload.weights)


def test_visit_outside_the_recorded_schedule_is_refused():
    chain = create_expensive_chain(700)
    record = decode_record(chain.payloads[-1].record)
    verify_entries(replace(record, is_aligned=True), chain.entries[-1], chain.control)
    with pytest.raises(IntegrityError, match="the schedule gives profile_cost"):
        verify_entries(record, chain.entries[-1], chain.control)


@pytest.mark.parametrize(
    ("probe_size", "period", "cycle_length"), [(700, 1, 2), (2048, 4, 64), (8192, 4, 1024)]
)
def test_permitted_changes_of_alignment_leave_one_visit_per_cycle(probe_size, period, cycle_length):
    control, generator = create_expensive_chain(probe_size).control, random.Random(0)
    member, is_aligned, cycle_indexes = control.members["member-1"], False, []
    for step in range(8 * cycle_length):
        if can_change_alignment(control, [member], [period], step):
            is_aligned = generator.random() < 0.5
        if not find_reason_without_visit(control, member, step, period, is_aligned=is_aligned):
            cycle_indexes.append(step // cycle_length)
    assert cycle_indexes == list(range(8))

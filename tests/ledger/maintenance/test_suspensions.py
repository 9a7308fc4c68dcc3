"""What a restored ledger refuses until review, confirmation and reconciliation."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.entries import Reason, decode_entries
from guildhall.accounting.pay.settlement import Payment
from guildhall.accounting.steps.verification import verify_entries, verify_successor
from guildhall.errors import ConflictError, IntegrityError, InvalidInputError, NotFoundError, UnavailableError
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

PAYMENT = Payment(FIRST_MONTH, "alder", 75, "transfer 1")


async def create_restored_ledger(*changes):
    ledger = MemoryLedger()
    await append_changes(ledger, *changes)
    await ledger.commit_step({"alder": 30, "birch": 10})
    await ledger.restore_from_dump()
    await ledger.treasury.end_month(FIRST_MONTH)
    return ledger


async def append_changes(ledger, *changes):
    for change in changes:
        await ledger.metadata.append_change(change)
    return (await ledger.metadata.read_view()).control


@pytest.mark.parametrize(
    ("changes", "expected_reason"),
    [
        ([], Reason.UNREVIEWED),
        ([events.ProfileConfirmed("cedar", 0)], Reason.UNREVIEWED),
        ([events.MemberReinstated("cedar")], Reason.UNCONFIRMED),
        ([events.MemberReinstated("cedar"), events.ProfileEdited("cedar", 1, ())], Reason.UNCONFIRMED),
        ([events.MemberRemoved("cedar"), events.MemberAdmitted("cedar")], Reason.UNREVIEWED),
    ],
)
@run_async
async def test_verification_refuses_an_update_without_both_review_and_confirmation(changes, expected_reason):
    ledger = await create_restored_ledger()
    applied_entries = decode_entries(ledger.replicas.records[-1].entries)
    control = await append_changes(ledger, *changes)
    applied_entries["profile_version"][0] = control.members["cedar"].profile.version
    record = await ledger.commit_step()
    verify_entries(record, decode_entries(record.entries), control)
    with pytest.raises(IntegrityError, match=f"'cedar' must be skipped.*{expected_reason.name.lower()}"):
        verify_entries(record, applied_entries, control)


@run_async
async def test_only_format_version_1_may_follow_a_restore_without_its_event():
    ledger = await create_restored_ledger()
    parent = ledger.replicas.records[-1]
    record = replace(await ledger.commit_step(), events=(), control_sequence=parent.control_sequence)
    verify_successor(replace(parent, format_version=1), record.parent_hash, replace(record, format_version=1))
    with pytest.raises(IntegrityError, match="no LedgerRestored"):
        verify_successor(parent, record.parent_hash, record)


@run_async
async def test_lost_profile_version_and_lost_admission_are_not_confirmed():
    ledger = await create_restored_ledger()
    with pytest.raises(ConflictError, match="version=1 is not the current version=0"):
        await append_changes(ledger, events.ProfileConfirmed("cedar", 1))
    control = await append_changes(ledger, events.MemberAdmitted("elm"))
    assert control.members["elm"].withholding_reason == Reason.UNCONFIRMED
    control = await append_changes(ledger, events.ProfileConfirmed("elm", 0))
    assert control.members["elm"].withholding_reason is None


@run_async
async def test_second_restore_keeps_tokens_suspended_and_revoked_ones_cannot_be_reinstated():
    kept, revoked, enrollment = (character * 64 for character in "abc")
    ledger = await create_restored_ledger(
        events.TokenIssued(kept, "auditor"),
        events.TokenIssued(revoked, "operator"),
        events.TokenIssued(enrollment, "enrollment", "cedar"),
    )
    await ledger.restore_from_dump()
    assert (await append_changes(ledger, events.TokenRevoked(revoked))).tokens == {}
    for token_sha256 in (revoked, enrollment):
        with pytest.raises(ConflictError, match="not suspended"):
            await append_changes(ledger, events.TokenReinstated(token_sha256))
    assert list((await append_changes(ledger, events.TokenReinstated(kept))).tokens) == [kept]


@pytest.mark.parametrize(
    ("revenues", "payments", "error_type", "expected_message"),
    [
        ({}, [PAYMENT], ConflictError, "state its revenue"),
        ({FIRST_MONTH: 200}, [PAYMENT], ConflictError, "accept_differences"),
        ({FIRST_MONTH: 100, "2027-02": 1}, [], ConflictError, "is open"),
        ({FIRST_MONTH: -1}, [], InvalidInputError, "revenue_cents"),
        ({FIRST_MONTH: 100}, [replace(PAYMENT, member_id="elm")], NotFoundError, "elm"),
        ({FIRST_MONTH: 100}, [replace(PAYMENT, amount_cents=-1)], InvalidInputError, "amount_cents"),
        ({FIRST_MONTH: 100}, [PAYMENT, replace(PAYMENT, payment_reference="2")], ConflictError, "already"),
        ({FIRST_MONTH: 100}, [PAYMENT, replace(PAYMENT, amount_cents=1)], ConflictError, "already"),
    ],
)
@run_async
async def test_refused_reconciliation_writes_nothing(revenues, payments, error_type, expected_message):
    ledger = await create_restored_ledger()
    revision = ledger.store.revision
    with pytest.raises(error_type, match=expected_message):
        await ledger.treasury.reconcile_payments(revenues, payments, accept_differences=False)
    with pytest.raises(ConflictError, match="restore reconcile"):
        await ledger.treasury.settle_month("2027-02", 100, end_early=True)
    assert ledger.store.revision == revision


@pytest.mark.parametrize("write_index", range(2))
@run_async
async def test_interrupted_reconciliation_releases_no_payout_and_can_be_repeated(write_index):
    ledger = await create_restored_ledger()
    arguments = ({FIRST_MONTH: 100}, [replace(PAYMENT, amount_cents=70)], True)
    ledger.store.scheduled_faults = [None] * write_index + ["delayed"]
    with pytest.raises(UnavailableError):
        await ledger.treasury.reconcile_payments(*arguments)
    with pytest.raises(ConflictError, match="restore reconcile"):
        await ledger.treasury.request_payout(FIRST_MONTH, "alder")
    [payout] = await ledger.treasury.reconcile_payments(*arguments)
    ledger.store.replay_writes()
    assert (payout.amount_cents, payout.transferred_cents, payout.is_paid) == (75, 70, True)
    assert await ledger.treasury.reconcile_payments(*arguments) == [payout]
    assert await ledger.treasury.list_payouts(FIRST_MONTH) == [payout]
    assert (await ledger.treasury.request_payout(FIRST_MONTH, "birch")).amount_cents == 25

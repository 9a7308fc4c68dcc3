"""Faults are introduced as a defective service would: with consistent hashes, head and balances."""

import asyncio
from contextlib import contextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export, audit_frames
from guildhall.accounting.control.events import MemberAdmitted, MemberRemoved, ProfileEdited
from guildhall.accounting.entries import Reason, Status, decode_entries, encode_entries
from guildhall.accounting.export_format import (
    AssetFrame,
    BalancesFrame,
    EntriesFrame,
    ExportEncoder,
    read_export,
)
from guildhall.accounting.profiles import DenyAll
from guildhall.accounting.records import Head, compute_sha256, encode_record
from guildhall.accounting.steps.balances import Balances, encode_balances
from guildhall.errors import IntegrityError, InvalidInputError
from guildhall.formats.exports import FORMAT_LINE
from guildhall.formats.heads import encode_stored_head
from guildhall.formats.weights import decode_weights, encode_weights
from guildhall.ledger.export import stream_credit_export, stream_export
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, PARAMETER_SHAPES, MemoryLedger

LAST_STEP = 6


def write_export(path, frames):
    encoder = ExportEncoder()
    path.write_bytes(b"".join([FORMAT_LINE, *map(encoder.encode_frame, frames), encoder.encode_trailer()]))


@pytest.fixture
@run_async
async def ledger():
    """Steps 0 to 3 are settled. In LAST_STEP, cedar is applied, alder newly vetoed and elm skipped."""
    ledger = MemoryLedger()
    for _ in range(4):
        await ledger.commit_step()
    await ledger.treasury.settle_month(FIRST_MONTH, 100003, end_early=True)
    await ledger.treasury.mark_paid(FIRST_MONTH, "birch", "transfer")
    for change in (MemberAdmitted("elm"), MemberRemoved("birch"), ProfileEdited("alder", 1, (DenyAll(),))):
        await ledger.metadata.append_change(change)
        await ledger.commit_step()
    return ledger


@pytest.fixture
def export_ledger(ledger, tmp_path):
    @run_async
    async def write_file(weights_from=0):
        path = tmp_path / "ledger.export"
        chunks = [chunk async for chunk in stream_export(ledger, weights_from, include_assets=True)]
        path.write_bytes(b"".join(chunks))
        return path

    return write_file


def replace_last_record(ledger, **changes):
    record = ledger.replicas.records[-1] = replace(ledger.replicas.records[-1], **changes)
    head = Head(record.model_version, compute_sha256(encode_record(record)), record.control_sequence)
    ledger.store.execute_transaction([], [Put(keys.HEAD, encode_stored_head(head))])
    ledger.head = head


@contextmanager
def edit_last_entries(ledger):
    entries = decode_entries(ledger.replicas.records[-1].entries)
    yield entries
    replace_last_record(ledger, entries=encode_entries(entries))


def test_valid_ledger_passes(ledger, export_ledger):
    report = audit_export(export_ledger())
    assert (report.head, report.fingerprinted_step_count, len(report.payouts)) == (ledger.head, 7, 1)
    assert report.entry_counts == {"applied": 18, "vetoed": 1, "skipped": 3}
    assert report.settlements == {FIRST_MONTH: asyncio.run(ledger.treasury.get_settlement(FIRST_MONTH))}


@pytest.mark.parametrize(("weights_from", "expected_count"), [(None, 0), (0, 5), (5, 2), (100, 0)])
def test_report_counts_the_steps_whose_weights_are_present(
    ledger, export_ledger, weights_from, expected_count
):
    ledger.replicas.weights[2] = None
    assert audit_export(export_ledger(weights_from)).fingerprinted_step_count == expected_count


def test_restarted_revisions_pass_only_after_a_restore(ledger, export_ledger):
    asyncio.run(ledger.metadata.append_change(ProfileEdited("cedar", 1, ())))
    asyncio.run(ledger.restore_from_dump())
    record = asyncio.run(ledger.commit_step())
    assert record.events[0].revision < record.begin_revision < ledger.replicas.records[-2].begin_revision
    assert audit_export(export_ledger()).restored_steps == [LAST_STEP + 1]
    replace_last_record(ledger, epoch=2)
    with pytest.raises(IntegrityError, match="begin_revision"):
        audit_export(export_ledger())


@pytest.mark.parametrize("application_count", [0, 2], ids=["credit-without-application", "applied-twice"])
def test_update_that_is_not_applied_exactly_once_is_detected(ledger, export_ledger, application_count):
    parent, weights = map(decode_weights, ledger.replicas.weights[-2:])
    data = encode_weights(parent + application_count * (weights - parent), PARAMETER_SHAPES)
    ledger.replicas.weights[-1] = data
    replace_last_record(ledger, weights_sha256=compute_sha256(data))
    with pytest.raises(IntegrityError, match=f"step={LAST_STEP}: the fingerprints"):
        audit_export(export_ledger())


@pytest.mark.parametrize(
    ("row_index", "values", "message"),
    [
        (0, {"status": Status.SKIPPED, "reason": Reason.LATE, "score": 0}, "without applied entries"),
        (0, {"status": Status.VETOED, "reason": Reason.DENY_ALL, "score": 0}, "match no pinned rule"),
        (0, {"node_index": 1}, "invalid path"),
        (1, {"score": 5}, "score=5 but is not applied"),
        (1, {"profile_version": 0}, "pinned version is 1"),
        (1, {"status": Status.APPLIED, "reason": Reason.NONE}, "applied under a deny_all rule"),
        (1, {"member_index": 0}, "one for each of the 3 enrolled members"),
        (2, {"member_index": 2}, "one for each of the 3 enrolled members"),
        (2, {"reason": Reason.NONE}, "status=0 with reason=0"),
    ],
)
def test_wrong_entry_is_detected(ledger, export_ledger, row_index, values, message):
    with edit_last_entries(ledger) as entries:
        for name, value in values.items():
            entries[name][row_index] = value
    with pytest.raises(IntegrityError, match=message):
        audit_export(export_ledger())


@pytest.mark.parametrize(
    ("is_revision_forged", "message"), [(False, "outside the begin revisions"), (True, "effective_step=6")]
)
def test_profile_that_is_pinned_one_step_late_is_detected(ledger, export_ledger, is_revision_forged, message):
    (event,) = ledger.replicas.records[-1].events
    with edit_last_entries(ledger) as entries:
        entries[["status", "reason", "profile_version"]][1] = Status.SKIPPED, Reason.ABSENT, 0
    replace_last_record(ledger, events=(), control_sequence=event.sequence - 1)
    record = asyncio.run(ledger.commit_step())
    revision = record.begin_revision - 1 if is_revision_forged else event.revision
    replace_last_record(ledger, events=(replace(event, revision=revision),))
    with pytest.raises(IntegrityError, match=message):
        audit_export(export_ledger())


def test_any_lost_step_balance_or_settlement_is_detected(export_ledger):
    frames = [frame for frame in read_export(export_ledger()) if not isinstance(frame, AssetFrame)]
    for index in range(len(frames)):
        with pytest.raises(IntegrityError):
            audit_frames(frames[:index] + frames[index + 1 :])


def test_rollback_is_detected_by_comparison_with_an_earlier_audit(ledger, export_ledger):
    frames = list(read_export(export_ledger()))
    asyncio.run(ledger.commit_step())
    later = audit_export(export_ledger(), earlier=audit_frames(frames))
    with pytest.raises(IntegrityError, match="committed steps were lost"):
        audit_frames(frames, earlier=later)


@pytest.mark.parametrize(
    ("revenue_cents", "message"),
    [(5, "earlier settlement"), (100003, "earlier payout_id=payout-2027-01-birch")],
)
def test_replaced_settlement_or_lost_payout_is_detected(ledger, export_ledger, revenue_cents, message):
    *frames, last = read_export(export_ledger())
    settlement = asyncio.run(ledger.treasury.preview_settlement(FIRST_MONTH, revenue_cents))
    earlier = audit_frames([*frames, last])
    with pytest.raises(IntegrityError, match=message):
        audit_frames([*frames, replace(last, settlement=settlement, payouts=())], earlier)


def test_rewritten_step_is_detected(ledger, export_ledger):
    ledger.replicas.records[2] = replace(ledger.replicas.records[2], validation_loss=0.5)
    with pytest.raises(IntegrityError, match="step=2 has parent_hash"):
        audit_export(export_ledger())


def test_wrong_balance_is_detected(export_ledger):
    *frames, _, settlement = read_export(export_ledger())
    balances = BalancesFrame(encode_balances(Balances(*np.ones((4, 4), np.int64))))
    with pytest.raises(IntegrityError, match="its entries sum to"):
        audit_frames([*frames, balances, settlement])


def move_one_cent(frame):
    amounts = frame.settlement.amounts
    amounts = amounts | {"alder": amounts["alder"] + 1, "cedar": amounts["cedar"] - 1}
    return [replace(frame, settlement=replace(frame.settlement, amounts=amounts))]


@pytest.mark.parametrize(
    ("corrupt_frame", "message"),
    [
        (lambda frame: [frame, frame], "second settlement"),
        (move_one_cent, "recomputation in amounts"),
        (lambda frame: [replace(frame, settlement=replace(frame.settlement, end_step=5))], "in end_step"),
        (
            lambda frame: [replace(frame, settlement=replace(frame.settlement, month="2027-02"))],
            "not settled",
        ),
        (lambda frame: [replace(frame, payouts=frame.payouts * 2)], "two payouts"),
        (
            lambda frame: [replace(frame, payouts=(replace(frame.payouts[0], amount_cents=1),))],
            "differs from",
        ),
    ],
)
def test_wrong_settlement_or_payout_is_detected(export_ledger, corrupt_frame, message):
    path = export_ledger()
    *frames, settlement = read_export(path)
    write_export(path, [*frames, *corrupt_frame(settlement)])
    with pytest.raises(IntegrityError, match=message):
        audit_export(path)


def test_step_outside_every_month_is_detected(export_ledger):
    header, *frames = read_export(export_ledger())
    months = header.months[0], replace(header.months[1], start_step=5)
    with pytest.raises(IntegrityError, match="does not continue"):
        audit_frames([replace(header, months=months), *frames])


def test_truncated_or_damaged_file_is_detected(export_ledger):
    path = export_ledger(weights_from=None)
    data = path.read_bytes()
    for offset in [*range(len(FORMAT_LINE), len(data), 7), len(data) - 36, len(data) - 1]:
        path.write_bytes(data[:offset])
        with pytest.raises(IntegrityError, match="truncated"):
            audit_export(path)
        path.write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
        with pytest.raises(IntegrityError, match=r"damaged|truncated"):
            audit_export(path)


def test_other_file_is_refused(tmp_path):
    (tmp_path / "payments.csv").write_text("payout_id,member_id\n")
    with pytest.raises(InvalidInputError, match="is not an export"):
        audit_export(tmp_path / "payments.csv")


def test_credit_export_reproduces_the_settlement_without_profiles(ledger, export_ledger, tmp_path):
    async def read_credit_export():
        chunks = stream_credit_export(ledger, await ledger.metadata.read_view())
        return b"".join([chunk async for chunk in chunks])

    path, full_path = tmp_path / "credit.export", export_ledger()
    path.write_bytes(asyncio.run(read_credit_export()))
    assert b"deny_all" in full_path.read_bytes()
    assert b"deny_all" not in path.read_bytes()
    report, expected = audit_export(path), audit_export(full_path)
    assert (report.settlements, report.payouts) == (expected.settlements, expected.payouts)
    assert (report.has_chain, expected.has_chain) == (False, True)
    frames = list(read_export(path))
    entries = np.concatenate(
        [decode_entries(each.entries) for each in frames if isinstance(each, EntriesFrame)]
    )
    assert entries["score"].any() and not entries["fingerprint"].any() and not entries["update_norm"].any()
    for index in range(len(frames)):
        with pytest.raises(IntegrityError):
            audit_frames(frames[:index] + frames[index + 1 :])

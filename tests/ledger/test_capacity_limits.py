"""Each capacity limit fits the bounds from which it derives, with the longest permitted values."""

import msgspec
import numpy as np
import pytest

from guildhall import schemas
from guildhall.accounting.control import events
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.manifest import MAX_IDENTIFIER_LENGTH
from guildhall.accounting.pay.payouts import MAX_REFERENCE_LENGTH
from guildhall.accounting.pay.settlement import MAX_REVENUE_CENTS, Payment, Payout
from guildhall.accounting.pay.weighted_totals import StepScale, WeightedTotals
from guildhall.accounting.records import Head
from guildhall.api.routes import months, restores
from guildhall.errors import InvalidInputError
from guildhall.ledger.control.admission import (
    MAX_CHANGE_BYTES,
    MAX_MEMBER_COUNT,
    MAX_PENDING_EVENTS,
    RESERVE_EVENTS,
    ChangeAdmission,
)
from guildhall.ledger.control.control_log import MAX_APPEND_SIZE
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES
from guildhall.ledger.months.adjustment_log import MAX_LOG_BYTES
from guildhall.ledger.months.earlier_totals import StoredEarlierTotals
from guildhall.ledger.months.payout_table import MAX_PAYMENTS_PER_WRITE
from guildhall.ledger.signed_checkpoints import encode_tree
from guildhall.ledger.store.layout import STEPS_PER_SEGMENT
from guildhall.ledger.store.member_index import MAX_HEADER_BYTES, IndexHeader
from guildhall.proofs.checkpoints import CheckpointBody, Leaf
from guildhall.proofs.leaves import LeafTree
from guildhall.transport.connection import Channel
from tests.support.cluster import create_test_spec
from tests.support.memory_ledger import MemoryLedger

MEMBER_ID = "m" * MAX_IDENTIFIER_LENGTH
SHA256 = "f" * 64
LARGEST_NUMBER = 2**63 - 1
# Fifty years.
MONTHS = (Month("2027-01", 10**10, 10**10, is_settled=True),) * 600
# An operation's key, checksum and framing.
OPERATION_BYTES = 256


def assert_fits_transaction(*values):
    assert len(values) <= MAX_OPERATION_COUNT
    assert sum(OPERATION_BYTES + len(value) for value in values) <= MAX_TRANSACTION_BYTES


def test_departed_members_count_toward_the_limit_and_can_return():
    control = MemoryLedger().control
    changes = [
        events.MemberAdmitted(str(index)) for index in range(len(control.members), MAX_MEMBER_COUNT - 1)
    ]
    log = (events.Event(*each) for each in enumerate(changes, control.sequence + 1))
    admission = ChangeAdmission(apply_events(control, log), [])
    admission.admit_change(events.MemberAdmitted("last"))
    admission.admit_change(events.MemberRemoved("last"))
    with pytest.raises(InvalidInputError, match="departed ones included"):
        admission.admit_change(events.MemberAdmitted("additional"))
    admission.admit_change(events.MemberAdmitted("last"))


def test_cooperative_file_has_the_same_limit():
    with pytest.raises(ValueError, match=f"the limit is {MAX_MEMBER_COUNT}"):
        create_test_spec(MAX_MEMBER_COUNT + 1, 1)


def test_signed_checkpoint_of_all_members_fits_one_transaction():
    leaf = Leaf(
        member_id=MEMBER_ID,
        signing_key=SHA256,
        recovery_key=SHA256,
        profile_version=2**53,
        profile_sha256=SHA256,
        entries_sha256=SHA256,
        credit=LARGEST_NUMBER,
        penalty=LARGEST_NUMBER,
        amounts={},
    )
    numbers = dict.fromkeys(CheckpointBody.__struct_fields__, LARGEST_NUMBER)
    head = Head(LARGEST_NUMBER, SHA256, LARGEST_NUMBER)
    body = CheckpointBody(**numbers | {"service_key": SHA256, "root": SHA256, "head": head, "months": MONTHS})
    # The previous checkpoint is compared, and the new one is written. The signature has under 256 bytes.
    checkpoint = keys.encode_value(body) + bytes(256)
    assert_fits_transaction(checkpoint, checkpoint, encode_tree(LeafTree(SHA256, [leaf] * MAX_MEMBER_COUNT)))


def test_weighted_totals_of_all_members_fit_one_transaction():
    totals = WeightedTotals.create_empty(MAX_MEMBER_COUNT)
    totals.members[:] = np.iinfo(np.int64).min
    assert_fits_transaction(keys.encode_value(StoredEarlierTotals.from_totals(SHA256, totals)))


def test_adjustments_fit_one_transaction():
    assert_fits_transaction(keys.encode_value(keys.Calendar(MONTHS)), bytes(MAX_LOG_BYTES))


def test_batch_of_changes_fits_one_transaction():
    # Each change can also write a ticket.
    assert_fits_transaction(*[bytes(MAX_CHANGE_BYTES), bytes(4096)] * MAX_APPEND_SIZE)


def test_pending_changes_fit_one_message():
    # A profile edit and a confirmation of each member are exempt from the limits.
    change_count = MAX_PENDING_EVENTS + RESERVE_EVENTS + 2 * MAX_MEMBER_COUNT
    assert change_count * (MAX_CHANGE_BYTES + OPERATION_BYTES) <= Channel.max_frame_bytes


def test_index_header_holds_all_members():
    workers = dict.fromkeys(range(STEPS_PER_SEGMENT), (MEMBER_ID,) * 32)
    scales = [StepScale(LARGEST_NUMBER, LARGEST_NUMBER)] * STEPS_PER_SEGMENT
    header = IndexHeader(SHA256, [LARGEST_NUMBER] * (MAX_MEMBER_COUNT + 1), workers, scales)
    assert len(msgspec.msgpack.encode(header)) <= MAX_HEADER_BYTES


def test_batch_of_payments_fits_one_transaction():
    payout = Payout(
        payout_id=f"payout-2027-01-{MEMBER_ID}",
        month="2027-01",
        member_id=MEMBER_ID,
        amount_cents=MAX_REVENUE_CENTS,
        payment_reference="\N{GRINNING FACE}" * MAX_REFERENCE_LENGTH,
        transferred_cents=MAX_REVENUE_CENTS,
    )
    assert_fits_transaction(*[keys.encode_value(payout)] * MAX_PAYMENTS_PER_WRITE)


def test_one_reconciliation_holds_a_year_of_payments():
    payment = Payment("2027-01", MEMBER_ID, MAX_REVENUE_CENTS, "r" * MAX_REFERENCE_LENGTH)
    assert len(msgspec.json.encode([payment] * MAX_MEMBER_COUNT * 12)) <= restores.MAX_BODY_BYTES


def test_one_batch_of_payments_holds_all_members():
    body = schemas.BatchPaymentRequest((MEMBER_ID,) * MAX_MEMBER_COUNT, "r" * MAX_REFERENCE_LENGTH)
    assert len(msgspec.json.format(msgspec.json.encode(body))) <= months.MAX_BATCH_BODY_BYTES


def test_one_review_holds_all_members():
    assert MAX_MEMBER_COUNT <= schemas.MAX_REVIEW_SIZE

import csv
import re

import pytest

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.payment_file import read_payments
from guildhall.accounting.pay.reports import format_payments
from guildhall.accounting.pay.settlement import Payment, Payout
from guildhall.errors import InvalidInputError

PAYMENTS = [Payment("2027-01", "north-1", 312507, "Überweisung 1"), Payment("2027-01", "007", 5, "=4471")]
TEXT = format_payments(
    [
        Payout(
            payout_id=f"payout-{payment.month}-{payment.member_id}",
            month=payment.month,
            member_id=payment.member_id,
            amount_cents=payment.amount_cents,
            payment_reference=payment.payment_reference,
        )
        for payment in PAYMENTS
    ],
    Currency("EUR", 2),
).decode("utf-8-sig")


@pytest.mark.parametrize(
    "data",
    [
        TEXT.encode("utf-8-sig"),
        TEXT.replace("\r\n", "\n\n,,,\n").encode(),
        TEXT.replace(",", ";").replace(".", ",").encode(),
        TEXT.replace(",", "\t").encode("utf-16"),
        ("January\r\n" + TEXT.replace("payout_id", " Payout_ID ")).encode(),
    ],
    ids=["exported", "empty-rows", "semicolons", "utf-16", "title"],
)
def test_spreadsheet_variants_give_the_same_payments(tmp_path, data):
    (tmp_path / "paid.csv").write_bytes(data)
    assert read_payments(tmp_path / "paid.csv") == PAYMENTS


@pytest.mark.parametrize(
    ("data", "expected_message"),
    [
        (b"", "no header row"),
        (TEXT.encode("cp1252"), "not a UTF-8 file"),
        (TEXT.replace("312507", "3.13E+05").encode(), "row 2: amount_cents"),
        (TEXT.replace("'=4471", "").encode(), "row 3: payment_reference is empty"),
        (TEXT.replace("Ü", '"').encode(), "row 2 has an unmatched quote"),
        (TEXT.replace("payout-2027-01-007", "total").encode(), "row 3: payout_id"),
    ],
)
def test_ambiguous_file_is_refused_with_its_cause(tmp_path, data, expected_message):
    (tmp_path / "paid.csv").write_bytes(data)
    with pytest.raises(InvalidInputError, match=expected_message):
        read_payments(tmp_path / "paid.csv")


def export_payments(path, member_ids, reference=None):
    payouts = [
        Payout(
            payout_id=f"payout-2027-01-{member_id}",
            month="2027-01",
            member_id=member_id,
            amount_cents=5,
            payment_reference=reference,
        )
        for member_id in member_ids
    ]
    path.write_bytes(format_payments(payouts, Currency("EUR", 2)))
    return path


@pytest.mark.parametrize(
    "reference",
    [
        *("2.02701E+15", "2,02701E+15", "1E+15", "2.03E15", "2027011500004470", "4471.0", "4,471,000"),
        *("4\u2019471\u2019000", "Jan-27", "3-Dec", "####", "#NAME?"),
    ],
)
def test_damaged_reference_is_refused_unless_it_has_an_apostrophe(tmp_path, reference):
    path = export_payments(tmp_path / "paid.csv", ["north"], reference)
    assert read_payments(path) == [Payment("2027-01", "north", 5, reference)]

    path.write_bytes(path.read_bytes().replace(b"'", b""))
    with pytest.raises(InvalidInputError, match=f"row 2: payment_reference='{re.escape(reference)}"):
        read_payments(path)


@pytest.mark.parametrize("reference", ["2027011500004471", "447100", "7E15", "#4471", "2027.15", "'t Hooft"])
def test_intact_reference_is_read_unchanged(tmp_path, reference):
    [payment] = read_payments(export_payments(tmp_path / "paid.csv", ["north"], reference))
    assert payment.payment_reference == reference


def test_transfer_ids_are_distinct_and_fit_a_sepa_transfer(tmp_path):
    member_ids = ["a" * 20, "a" * 21, "a" * 62 + "b", "a" * 63, "a_b", "a-b", "regional-hospital-north"]
    path = export_payments(tmp_path / "payments.csv", member_ids)
    transfer_ids = [row["transfer_id"] for row in csv.DictReader(path.read_text("utf-8-sig").splitlines())]

    assert len(set(transfer_ids)) == len(member_ids)
    assert all(re.fullmatch(r"[a-z0-9.-]{1,35}", transfer_id) for transfer_id in transfer_ids)
    assert transfer_ids[0] == f"payout-2027-01-{member_ids[0]}"

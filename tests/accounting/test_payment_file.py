import pytest

from guildhall.accounting.currencies import Currency
from guildhall.accounting.payment_file import read_payments
from guildhall.accounting.reports import format_payments
from guildhall.accounting.settlement import Payment, Payout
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

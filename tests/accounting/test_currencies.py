"""Amounts keep their meaning, whichever version of Babel is installed."""

from collections import defaultdict
from types import SimpleNamespace

import babel.numbers
import pytest

from guildhall.accounting.control.events import TokenIssued
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.pay.currencies import resolve_currency
from guildhall.accounting.pay.money import parse_amount
from guildhall.accounting.pay.reports import format_payments
from guildhall.accounting.records import decode_record
from guildhall.api.context import RequestContext
from guildhall.api.routes.months import confirm_currency
from guildhall.cli.month import reproduce_settlement
from guildhall.cluster.genesis import create_genesis
from guildhall.errors import ConflictError
from guildhall.ledger.export import stream_credit_export, stream_export
from guildhall.schemas import CurrencyConfirmation
from tests.support.cluster import create_test_spec
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

TREASURER = TokenIssued("a" * 64, "treasurer")


async def create_upgraded_ledger(code):
    """Like a ledger of release 0.2.0, it has no CurrencyDecimalsRecorded event."""
    ledger = MemoryLedger(currency=code)
    await ledger.metadata.append_change(TREASURER)
    await ledger.commit_step({"alder": 1})
    await ledger.treasury.settle_month(FIRST_MONTH, 1_250_000, end_early=True)
    return ledger


async def request_confirmation(ledger, decimal_count):
    context = RequestContext(SimpleNamespace(ledger=ledger), TREASURER, await ledger.metadata.read_view())
    return await confirm_currency(context, CurrencyConfirmation(decimal_count))


async def assert_exports_show(ledger, path, capsys, expected_text):
    for chunks in (stream_export(ledger), stream_credit_export(ledger, await ledger.metadata.read_view())):
        path.write_bytes(b"".join([chunk async for chunk in chunks]))
        reproduce_settlement(FIRST_MONTH, path)
        assert expected_text in capsys.readouterr().out


@pytest.mark.parametrize(("decimal_count", "expected_text"), [(2, " 12500.00 HUF"), (0, " 1250000 HUF")])
@run_async
async def test_ambiguous_currency_is_confirmed_once(tmp_path, capsys, decimal_count, expected_text):
    ledger = await create_upgraded_ledger("HUF")
    await assert_exports_show(ledger, tmp_path / "export", capsys, "1250000 minor units of HUF")
    with pytest.raises(ConflictError, match="confirm-currency"):
        parse_amount("12500", ledger.control.currency)
    with pytest.raises(ConflictError, match="confirm-currency"):
        format_payments([], ledger.control.currency)
    for _ in range(2):
        assert (await request_confirmation(ledger, decimal_count)).decimal_count == decimal_count
    with pytest.raises(ConflictError, match="permanently"):
        await request_confirmation(ledger, 2 - decimal_count)
    await ledger.commit_step()
    await assert_exports_show(ledger, tmp_path / "export", capsys, expected_text)


@run_async
async def test_other_currency_needs_no_confirmation_and_ignores_babel(tmp_path, capsys, monkeypatch):
    monkeypatch.setattr(babel.numbers, "get_currency_precision", lambda code: 0)
    ledger = await create_upgraded_ledger("EUR")
    await assert_exports_show(ledger, tmp_path / "export", capsys, " 12500.00 EUR")
    with pytest.raises(ConflictError, match="permanently"):
        await request_confirmation(ledger, 0)


@run_async
async def test_earlier_ledger_cannot_adopt_the_units_of_a_new_one():
    with pytest.raises(ConflictError, match="permanently"):
        await request_confirmation(await create_upgraded_ledger("ALL"), 2)


@pytest.mark.parametrize(("code", "expected_cents"), [("HUF", 100), ("ALL", 100), ("IQD", 1000), ("JPY", 1)])
def test_new_ledger_records_its_decimal_count(code, expected_cents):
    genesis = create_genesis(create_test_spec(2, 1, currency=code), defaultdict(str), [])
    control = apply_events(None, decode_record(genesis.payload.record).events)
    assert parse_amount("12500", control.currency) == 12500 * expected_cents


@pytest.mark.parametrize("code", ["ALL", "IQD", "JPY"])
@pytest.mark.parametrize("recorded_count", [None, 0])
def test_earlier_ledger_keeps_its_whole_units(code, recorded_count):
    assert resolve_currency(code, recorded_count).decimal_count == 0

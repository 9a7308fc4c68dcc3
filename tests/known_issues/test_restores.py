"""The README's known issues of restored ledgers."""

import contextlib

import pytest

from guildhall.errors import ConflictError
from guildhall.ledger.etcd.supervisor.bootstrap import Bootstrap
from tests.ledger.test_payment_limit import create_payments
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue in the README")


@run_async
async def test_wrong_payment_for_a_falsely_stated_lost_settlement_does_not_lower_a_payout():
    ledger = MemoryLedger()
    await ledger.commit_step({"alder": 5, "birch": 3, "cedar": 2})
    await ledger.restore_from_dump()
    await ledger.treasury.reconcile_payments({}, [], False)
    await ledger.treasury.settle_month(FIRST_MONTH, 1000, end_early=True)
    payout = await ledger.treasury.request_payout(FIRST_MONTH, "birch")
    with contextlib.suppress(ConflictError):
        await ledger.treasury.reconcile_payments({FIRST_MONTH: 1000}, create_payments(alder=1000), True)
    assert await ledger.treasury.request_payout(FIRST_MONTH, "birch") == payout


def test_two_restores_by_an_earlier_release_have_different_ledger_ids():
    first, second = (Bootstrap({"head": b"same backup"}, format_version=1) for _ in range(2))
    assert first.ledger_id != second.ledger_id

"""A cooperative from version 0.1 adopts pay rules."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit import audit_export
from guildhall.accounting.events import NodeDataChanged, PayRulesAdopted, PayRulesScheduled, PolicyChanged
from guildhall.accounting.pay_rules import PayRules
from guildhall.errors import ConflictError, IntegrityError
from guildhall.ledger.export import stream_export
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger

SCORES = {"alder": 100, "birch": 200, "cedar": 9700}
SECOND_MONTH = "2027-02"


async def create_scheduled_ledger():
    ledger = MemoryLedger()
    for change in (
        PolicyChanged(replace(ledger.control.policy, target_batch_size=6)),
        *(NodeDataChanged(member_id, "node", 1000, member_id) for member_id in MEMBER_IDS),
        PayRulesScheduled(PayRules(max_rate_percent=150), SECOND_MONTH),
    ):
        await ledger.metadata.append_change(change)
    await ledger.commit_step(SCORES)
    return ledger


async def audit_ledger(ledger, path):
    path.write_bytes(b"".join([chunk async for chunk in stream_export(ledger)]))
    return audit_export(path)


@run_async
async def test_rules_apply_from_the_next_month_even_if_the_earlier_one_is_settled_later(tmp_path):
    ledger = await create_scheduled_ledger()
    assert ledger.control.pay_rules is None
    for _ in range(2):
        await ledger.treasury.end_month(FIRST_MONTH)
    record = await ledger.commit_step(SCORES)
    assert [event.change for event in record.events] == [PayRulesAdopted(SECOND_MONTH)]
    first = await ledger.treasury.settle_month(FIRST_MONTH, 600)
    second = await ledger.treasury.settle_month(SECOND_MONTH, 600, end_early=True)
    assert first.amounts == {"alder": 6, "birch": 12, "cedar": 582}
    assert second.amounts == {"alder": 100, "birch": 200, "cedar": 300}
    assert second.excess_scores == {"cedar": 9400}
    assert list((await audit_ledger(ledger, tmp_path / "export")).settlements.values()) == [first, second]


@run_async
async def test_audit_detects_an_adoption_before_its_month(tmp_path):
    ledger = await create_scheduled_ledger()
    with pytest.raises(ConflictError, match="no pay rules are scheduled"):
        await ledger.metadata.append_change(PayRulesAdopted(FIRST_MONTH))
    await ledger.metadata.append_change(PayRulesAdopted(SECOND_MONTH))
    await ledger.commit_step(SCORES)
    with pytest.raises(IntegrityError, match="step=1 of month='2027-01' adopts"):
        await audit_ledger(ledger, tmp_path / "export")

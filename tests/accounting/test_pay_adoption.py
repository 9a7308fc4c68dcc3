"""A cooperative from version 0.1 adopts pay rules."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.pay_audit import MAX_UNPINNED_STEP_COUNT
from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.events import (
    NodeDataChanged,
    PayRulesAdopted,
    PayRulesScheduled,
    PolicyChanged,
)
from guildhall.accounting.control.pay_rules import PayRules, get_verified_data
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.pay.month_values import ModelTasks
from guildhall.errors import ConflictError, IntegrityError, NotFoundError
from guildhall.ledger.months import month_history
from guildhall.ledger.months.treasury import Treasury
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger, audit_ledger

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


async def schedule_rules(ledger, first_month, **fields):
    await ledger.metadata.append_change(PayRulesScheduled(PayRules(**fields), first_month))


async def settle_open_month(ledger):
    month = (await ledger.metadata.read_view()).open_month
    return await ledger.treasury.settle_month(month, 600, end_early=True)


@run_async
async def test_paused_cooperative_adopts_the_smoothed_rule_with_its_next_month(tmp_path):
    ledger = await create_scheduled_ledger()
    await ledger.treasury.end_month(FIRST_MONTH)
    await schedule_rules(ledger, "2027-03", settlement_rule="smoothed")
    settlements = [await settle_open_month(ledger) for _ in range(2)]
    # A schedule that omits the rule keeps it.
    await schedule_rules(ledger, "2027-05")
    settlements += [await settle_open_month(ledger) for _ in range(2)]
    assert [each.unallocated_cents for each in settlements] == [600, 0, 0, 0]
    settlements.insert(0, await ledger.treasury.settle_month(FIRST_MONTH, 600))
    assert settlements[0].amounts == {"alder": 6, "birch": 12, "cedar": 582}
    for step_count in 0, MAX_UNPINNED_STEP_COUNT + 1:
        for _ in range(step_count):
            await ledger.commit_step(SCORES)
        assert list((await audit_ledger(ledger, tmp_path / "export")).settlements.values()) == settlements
    assert ledger.control.pay_rules.settlement_rule == "smoothed"


@run_async
async def test_smoothed_months_count_the_latest_three_with_updates_in_any_order_of_settlement(tmp_path):
    ledger = await create_scheduled_ledger()
    await schedule_rules(ledger, SECOND_MONTH, settlement_rule="smoothed")
    for step_count in 0, 3, 0, 2, 1, 0:
        for _ in range(step_count):
            await ledger.commit_step()
        await ledger.treasury.end_month((await ledger.metadata.read_view()).open_month)
    months = [month.month for month in (await ledger.metadata.read_view()).months[:-1]]
    settlements = {month: await ledger.treasury.settle_month(month, 10**6) for month in reversed(months)}
    assert (await audit_ledger(ledger, tmp_path / "export")).settlements == settlements
    assert settlements[months[-1]].amounts == settlements[months[-2]].amounts


@run_async
async def test_audit_detects_a_rule_that_was_not_adopted(tmp_path, monkeypatch):
    ledger = await create_scheduled_ledger()
    for _ in range(MAX_UNPINNED_STEP_COUNT):
        await ledger.commit_step(SCORES)
    with monkeypatch.context() as patch:
        patch.setattr(ControlState, "get_settlement_rule", lambda *_: "smoothed")
        await settle_open_month(ledger)
    with pytest.raises(IntegrityError, match="settlement_rule=smoothed; expected monthly"):
        await audit_ledger(ledger, tmp_path / "export")


async def create_smoothed_ledger():
    """Its second month has equal steps, and has ended."""
    ledger = await create_scheduled_ledger()
    await schedule_rules(ledger, SECOND_MONTH, settlement_rule="smoothed")
    await ledger.treasury.end_month(FIRST_MONTH)
    for _ in range(3):
        await ledger.commit_step(dict.fromkeys(MEMBER_IDS, 100))
    await ledger.treasury.settle_month(FIRST_MONTH, 600)
    return ledger


@run_async
async def test_pay_rules_follow_the_calendar_in_paused_months_and_in_any_order_of_settlement(tmp_path):
    ledger = await create_smoothed_ledger()
    all_rules = {SECOND_MONTH: PayRules()}
    for month, counts in ("2027-03", {"alder": 8}), ("2027-04", {"birch": 8}), ("2027-05", {"birch": 2}):
        all_rules[month] = PayRules(default_token_count=4, mean_token_counts=counts)
        await ledger.metadata.append_change(PayRulesScheduled(all_rules[month], month))
        await ledger.treasury.end_month((await ledger.metadata.read_view()).open_month)
    await ledger.treasury.end_month("2027-05")
    settlements = {month: await ledger.treasury.settle_month(month, 600) for month in reversed(all_rules)}
    assert [each.verified_data or {} for each in settlements.values()] == [
        get_verified_data(all_rules[month]) for month in settlements
    ]
    assert settlements["2027-03"].amounts["alder"] == pytest.approx(
        2 * settlements["2027-03"].amounts["birch"], rel=0.2
    )
    assert (await ledger.metadata.read_view()).control.get_pay_rules(FIRST_MONTH) is None
    for _ in range(2):
        assert (await audit_ledger(ledger, tmp_path / "export")).settlements.items() >= settlements.items()
        await ledger.commit_step()


@pytest.mark.parametrize("name", ["verified_data", "model_tasks"])
@run_async
async def test_audit_detects_a_settlement_with_other_terms(tmp_path, monkeypatch, name):
    ledger = await create_smoothed_ledger()
    rules = PayRules(default_token_count=4, mean_token_counts={"alder": 8})
    await ledger.metadata.append_change(PayRulesScheduled(rules, "2027-03"))
    await ledger.treasury.end_month(SECOND_MONTH)
    for _ in range(MAX_UNPINNED_STEP_COUNT + 1):
        await ledger.commit_step()
    with monkeypatch.context() as patch:
        if name == "verified_data":
            patch.setattr(ControlState, "get_pay_rules", lambda *_: PayRules())
        else:
            patch.setattr(month_history, "measure_model_tasks", lambda *_: ModelTasks(True, {"other": 0}))
        await settle_open_month(ledger)
    with pytest.raises(IntegrityError, match=f"month=2027-03 has {name}="):
        await audit_ledger(ledger, tmp_path / "export")


@run_async
async def test_excluded_training_earns_nothing_in_a_later_month(tmp_path):
    ledger = await create_smoothed_ledger()
    await ledger.treasury.end_month(SECOND_MONTH)
    exclusion = Adjustment(member_id="alder", discount_percent=100, reason="r", timestamp=0, token_sha256="")
    await ledger.treasury.adjust_member(SECOND_MONTH, exclusion)
    third = await settle_open_month(ledger)
    assert third.earlier_adjustments == {SECOND_MONTH: (exclusion,)}
    # Only its step of the first month still earns.
    assert third.amounts["alder"] < 0.3 * third.amounts["birch"]

    await ledger.treasury.adjust_member(SECOND_MONTH, replace(exclusion, discount_percent=0))
    await ledger.treasury.settle_month(SECOND_MONTH, 600)
    report = await audit_ledger(ledger, tmp_path / "export")
    assert report.settlements["2027-03"] == third
    assert any("applies 1 adjustments of month='2027-02' instead of 2" in each for each in report.unverified)


@run_async
async def test_lost_settlement_is_recomputed_with_the_earlier_adjustments_that_it_used():
    ledger = await create_smoothed_ledger()
    await ledger.treasury.end_month(SECOND_MONTH)
    exclusion = Adjustment(member_id="alder", discount_percent=100, reason="r", timestamp=0, token_sha256="")
    await ledger.treasury.adjust_member(SECOND_MONTH, exclusion)
    third = await settle_open_month(ledger)
    await ledger.treasury.adjust_member(SECOND_MONTH, replace(exclusion, member_id="birch"))
    ledger.replicas.get_asset = AsyncMock(side_effect=NotFoundError("lost"))
    assert await Treasury(ledger.store, ledger.metadata, ledger.replicas).get_settlement("2027-03") == third
    assert ledger.replicas.get_asset.called

"""The audit checks each statement of an export, or reports it as unverified."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_frames
from guildhall.accounting.control.events import MemberAdmitted, PayRulesScheduled, ProfileEdited
from guildhall.accounting.control.months import Month
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.export_format import read_export
from guildhall.accounting.pay.settlement import create_payout, settle_totals
from guildhall.accounting.profiles import DenyAll
from guildhall.errors import IntegrityError
from guildhall.ledger.export import stream_export
from guildhall.ledger.months.month_history import load_month_history
from tests.support.coroutines import run_async
from tests.support.memory_ledger import FIRST_MONTH, MemoryLedger

REVENUE_CENTS = 1000


@pytest.fixture
@run_async
async def ledger():
    ledger = MemoryLedger()
    for _ in range(4):
        await ledger.commit_step()
    return ledger


async def export_frames(ledger, directory):
    (directory / "export").write_bytes(b"".join([chunk async for chunk in stream_export(ledger)]))
    return list(read_export(directory / "export"))


def audit_without_pending_events(frames):
    """Exports of releases before 0.4.0 have none."""
    return "\n".join(audit_frames([replace(frames[0], pending_events=None), *frames[1:]]).unverified)


@run_async
async def test_wrong_rule_is_detected_without_later_steps(ledger, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(ControlState, "get_settlement_rule", lambda *_: "smoothed")
        await ledger.treasury.settle_month(FIRST_MONTH, REVENUE_CENTS, end_early=True)
    frames = await export_frames(ledger, tmp_path)

    with pytest.raises(IntegrityError, match="expected monthly"):
        audit_frames(frames)
    assert f"of month={FIRST_MONTH}" in audit_without_pending_events(frames)


@run_async
async def test_each_restore_is_reported_before_and_after_a_step_embeds_it(ledger, tmp_path):
    for expected_steps in [4], [4, 4]:
        await ledger.restore_from_dump()
        assert audit_frames(await export_frames(ledger, tmp_path)).restored_steps == expected_steps
    await ledger.commit_step()
    assert audit_frames(await export_frames(ledger, tmp_path)).restored_steps == [4, 4]


@pytest.mark.parametrize(
    ("is_restored", "member_id", "fields", "message"),
    [
        (False, "nobody", {}, "not admitted"),
        (False, "alder", {"transferred_cents": 1}, "not restored"),
        (True, "alder", {"transferred_cents": REVENUE_CENTS + 1}, "exceeds revenue_cents"),
        (True, "alder", {"transferred_cents": -1}, "negative transfer"),
        (True, "alder", {"transferred_cents": 1, "payment_reference": None}, "without a payment_reference"),
    ],
)
@run_async
async def test_impossible_payout_is_detected(ledger, tmp_path, is_restored, member_id, fields, message):
    settlement = await ledger.treasury.settle_month(FIRST_MONTH, REVENUE_CENTS, end_early=True)
    if is_restored:
        await ledger.restore_from_dump()
    frames = await export_frames(ledger, tmp_path)
    payout = replace(create_payout(settlement, member_id), **{"payment_reference": "wire"} | fields)
    frames[-1] = replace(frames[-1], payouts=(payout,))

    with pytest.raises(IntegrityError, match=message):
        audit_frames(frames)
    if not is_restored:
        assert message in audit_without_pending_events(frames)


@run_async
async def test_payout_of_a_member_whose_admission_is_pending_passes(ledger, tmp_path):
    await ledger.treasury.settle_month(FIRST_MONTH, REVENUE_CENTS, end_early=True)
    await ledger.metadata.append_change(MemberAdmitted("elm"))
    await ledger.treasury.request_payout(FIRST_MONTH, "elm")

    assert len(audit_frames(await export_frames(ledger, tmp_path)).payouts) == 1


@run_async
async def test_comparison_detects_a_step_that_moved_to_the_next_month(ledger, tmp_path):
    header, *frames = await export_frames(ledger, tmp_path)
    earlier = audit_frames([header, *frames])

    def audit_month_end(end_step):
        months = Month(FIRST_MONTH, 0, end_step), Month("2027-02", end_step)
        audit_frames([replace(header, months=months), *frames], earlier)

    audit_month_end(4)
    with pytest.raises(IntegrityError, match="already contained step=3"):
        audit_month_end(3)


@run_async
async def test_comparison_detects_a_lost_veto_that_no_step_had_embedded(ledger, tmp_path):
    frames_without_veto = await export_frames(ledger, tmp_path)
    await ledger.metadata.append_change(ProfileEdited("alder", 1, (DenyAll(),)))
    earlier = audit_frames(await export_frames(ledger, tmp_path))

    audit_frames(await export_frames(ledger, tmp_path), earlier)
    await ledger.commit_step()
    audit_frames(await export_frames(ledger, tmp_path), earlier)
    with pytest.raises(IntegrityError, match="earlier ProfileEdited"):
        audit_frames(frames_without_veto, earlier)


@pytest.mark.parametrize("rule_version", [1, 2, 3])
@run_async
async def test_earlier_rule_version_is_refused_for_a_month_of_this_release(ledger, tmp_path, rule_version):
    await ledger.metadata.append_change(PayRulesScheduled(PayRules(settlement_rule="smoothed"), FIRST_MONTH))
    settlement = await ledger.treasury.settle_month(FIRST_MONTH, REVENUE_CENTS, end_early=True)
    *frames, last = await export_frames(ledger, tmp_path)

    audit_frames([*frames, last])
    view = await ledger.metadata.read_view()
    history = await load_month_history(ledger.store, ledger.replicas, view, view.months[0])
    terms = "smoothed", settlement.max_rate_percent, (), rule_version
    earlier = settle_totals(history.totals, REVENUE_CENTS, *terms)
    with pytest.raises(IntegrityError, match=f"{rule_version=}, but the month ended after"):
        audit_frames([*frames, replace(last, settlement=earlier)])

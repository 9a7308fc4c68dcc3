import pytest

from guildhall.accounting.control import events
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.ledger.trials import DraftScore, change_trial
from tests.api.test_delayed_writes import create_api
from tests.api.test_trials import PASSED, call_api
from tests.support.coroutines import run_async

RULES = (MaxSkillGain("large"),)


async def complete_trial():
    api = await create_api()
    await api.ledger.metadata.append_change(events.SkillRegistered("large", "a" * 64, 1024))
    await call_api(api, "PUT", {"rules": RULES, "update_count": 1})
    await api.ledger.commit_step({"alder": 10, "birch": 10})
    await change_trial(
        api.store, "alder", lambda trial: trial.add_measurement(PASSED, 2, 5, DraftScore(5)), 0
    )
    return api


@run_async
async def test_fraction_is_the_ratio_of_the_reported_amounts():
    report = await call_api(await complete_trial(), "GET", query="?revenue_cents=60000")
    assert 0 < report["forgone_cents"] < report["amount_cents"]
    assert report["forgone_pay_fraction"] == pytest.approx(report["forgone_cents"] / report["amount_cents"])


@run_async
async def test_report_does_not_change_when_its_rules_are_applied():
    api = await complete_trial()
    report = await call_api(api, "GET")
    assert any("only 1 of 4 steps" in note for note in report["notes"])
    await api.ledger.metadata.append_change(events.ProfileEdited("alder", 1, RULES))
    assert await call_api(api, "GET") == report

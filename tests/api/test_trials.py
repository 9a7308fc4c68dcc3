import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxUpdateNorm, Profile
from guildhall.api.routes.trials import MAX_TRIAL_SECONDS
from guildhall.api.trial_reports import compute_forgone_cents, create_report
from guildhall.ledger.trials import DraftScore, Trial, change_trial, read_running_trials
from guildhall.wire.trial_messages import TrialMeasurement
from tests.api.test_delayed_writes import Write, create_api
from tests.support.coroutines import run_async
from tests.support.memory_ledger import MemoryLedger

PATH = "/v1/members/{member_id}/trial"
RULES = (MaxUpdateNorm(1.0),)
PASSED, VETOED = TrialMeasurement(None, 0), TrialMeasurement(0, 0)


async def call_api(api, method, body=None, query=""):
    return (await (await api.prepare_request(Write(f"{method} {PATH}{query}", "member", body)))()).json()


def report_updates(updates, rules=RULES, settlement_rule="smoothed", rules_in_force=()):
    """updates has a measurement, a score and a kept score for each update of 10 samples."""
    skills = {"large": events.SkillRegistered("large", "a" * 64, 1024)}
    control = replace(MemoryLedger().control, skills=skills, settlement_rules={"2000-01": settlement_rule})
    trial = Trial("id", rules, 200, 0, 1)
    for measurement, score, kept_score in updates:
        draft = DraftScore(score, first_order_score=2 * score, removed_score=2 * (score - kept_score))
        trial = trial.add_measurement(measurement, 10, score, draft)
    member = replace(control.members["alder"], profile=Profile(1, rules_in_force))
    return create_report(trial, SimpleNamespace(control=control, open_month="2027-01"), member, 0)


@run_async
async def test_trial_changes_no_control_state_and_reports_its_cost_in_money():
    api = await create_api()
    assert (await call_api(api, "GET"))["status"] == 404
    send_attempt = await api.prepare_request(
        Write(f"PUT {PATH}", "member", {"rules": RULES, "update_count": 4})
    )
    control = (await api.ledger.metadata.read_view()).control
    started = (await send_attempt()).json()
    assert (await api.ledger.metadata.read_view()).control == control
    assert (started["state"], started["veto_fraction"], started["forgone_pay_fraction"]) == (
        "running",
        None,
        None,
    )
    assert (await call_api(api, "PUT", {"rules": RULES, "update_count": 4}))["trial_id"] == started[
        "trial_id"
    ]

    await api.ledger.commit_step({"alder": 10, "birch": 10})
    for each in VETOED, VETOED, PASSED, PASSED:
        await change_trial(
            api.store, "alder", lambda trial, each=each: trial.add_measurement(each, 2, 5, DraftScore(5)), 0
        )

    report = await call_api(api, "GET", query="?revenue_cents=600")
    assert (report["state"], report["veto_fraction"], report["forgone_credit"]) == ("completed", 0.5, 10)
    # Weights of 1 and 2 leave the member a third of the revenue.
    assert (report["amount_cents"], report["forgone_cents"]) == (300, 100)
    assert (await call_api(api, "GET"))["revenue_cents"] == 100
    assert (await call_api(api, "GET", query="?revenue_cents=-1"))["status"] == 422
    assert (await call_api(api, "DELETE"))["state"] == "completed"
    assert (await call_api(api, "PUT", {"rules": RULES, "update_count": 4}))["evaluated_count"] == 0
    assert (await call_api(api, "DELETE"))["state"] == "stopped"


@run_async
async def test_trial_expires(monkeypatch):
    api, later_time = await create_api(), time.time() + MAX_TRIAL_SECONDS + 60
    await call_api(api, "PUT", {"rules": RULES})
    monkeypatch.setattr(time, "time", lambda: later_time)
    assert (await call_api(api, "GET"))["state"] == "expired"


@run_async
async def test_trial_that_a_wrong_clock_has_ended_is_reported_as_expired_and_starts_again():
    api = await create_api()
    await call_api(api, "PUT", {"rules": RULES})
    await change_trial(api.store, "alder", lambda trial: trial, time.time() + 2 * MAX_TRIAL_SECONDS)

    assert (await call_api(api, "GET"))["state"] == "expired"
    assert (await call_api(api, "PUT", {"rules": RULES}))["state"] == "running"
    assert "alder" in await read_running_trials(api.store)


@pytest.mark.parametrize(
    ("body", "expected_detail"),
    [
        ({"rules": []}, "at least one rule"),
        ({"rules": [MaxSkillGain("foreign")]}, "not registered for member_id='alder'"),
        ({"rules": RULES, "update_count": 201}, "update_count"),
    ],
)
@run_async
async def test_invalid_trial_leaves_the_running_one(body, expected_detail):
    api = await create_api()
    await api.ledger.metadata.append_change(events.SkillRegistered("foreign", "a" * 64, 64, "birch"))
    trial_id = (await call_api(api, "PUT", {"rules": RULES}))["trial_id"]
    assert expected_detail in (await call_api(api, "PUT", body))["detail"]
    assert (await call_api(api, "GET"))["trial_id"] == trial_id


@pytest.mark.parametrize(
    ("updates", "settlement_rule", "expected_fraction"),
    [
        ([(VETOED, 900, 0), (PASSED, 900, 900)], "smoothed", 0.5),
        ([(TrialMeasurement(None, 3), 900, 900)], "smoothed", 0.3),
        # Among peers, half of the rate costs nothing, and a rate of 0 costs everything.
        ([(PASSED, 900, 450)], "smoothed", 0),
        ([(PASSED, 900, 225)], "smoothed", 0.5),
        ([(PASSED, 900, 0)], "smoothed", 1),
        ([(PASSED, 900, 600)], "monthly", 1 / 3),
        # After convergence, the scores are noise.
        ([(VETOED, -900, 0), (PASSED, 100, 100)], "smoothed", 0.5),
        ([(VETOED, 900, 0), (PASSED, 900, 900), (VETOED, -850, 0), (PASSED, -940, -940)], "smoothed", 0.5),
    ],
)
def test_forgone_pay_follows_the_settlement_rule(updates, settlement_rule, expected_fraction):
    report = report_updates(updates * 10, settlement_rule=settlement_rule)
    assert report.forgone_pay_fraction == pytest.approx(expected_fraction)


def test_report_includes_the_steps_that_an_expensive_or_denying_draft_loses():
    rules, updates = (MaxSkillGain("large"),), [(PASSED, 100, 100)]
    report = report_updates(updates, rules)
    assert (report.forgone_pay_fraction, report.forgone_credit) == (0.75, 75)
    assert "only 1 of 4 steps" in report.notes[-1]
    assert report_updates(updates, rules, rules_in_force=rules).forgone_pay_fraction == 0
    assert report_updates([], (DenyAll(),)).forgone_pay_fraction == 1
    assert "does not show what you would gain" in report_updates([], rules_in_force=rules).notes[-1]


@pytest.mark.parametrize(
    ("amount_cents", "revenue_cents", "fraction", "expected"),
    [(0, 0, 0.5, 0), (100, 100, 1.0, 100), (100, 100, 0.9, 0), (100, 10**9, 0.25, 25)],
)
def test_forgone_cents_at_the_extremes(amount_cents, revenue_cents, fraction, expected):
    assert compute_forgone_cents(amount_cents, revenue_cents, fraction) == expected

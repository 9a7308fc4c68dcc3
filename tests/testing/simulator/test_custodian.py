import functools
import itertools

import pytest

from guildhall.accounting.entries import Reason, decode_entries
from guildhall.agent import shares
from guildhall.custodian.core import CustodianCore
from guildhall.errors import ConflictError
from guildhall.formats.wire.agent_messages import Hello
from guildhall.orchestrator import plans
from guildhall.protection import collection, noise
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Fault, SharePhase
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.run import run_protected_seed

SEED_COUNT = 8


def test_seeds_with_protected_members_keep_every_guarantee():
    results = [run_protected_seed(seed) for seed in range(SEED_COUNT)]

    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert run_protected_seed(0) == results[0]


@pytest.mark.parametrize(("seed", "phase"), list(enumerate(SharePhase)))
def test_faults_in_each_phase_of_the_custodian_keep_every_guarantee(seed, phase):
    result = run_protected_seed(seed, [(phase, fault) for fault in Fault])

    assert result.violation is None
    assert result.coverage


def test_refused_release_credits_no_protected_member_and_aborts_no_step(monkeypatch):
    release_sum = CustodianCore.release_sum

    def refuse_odd_steps(self, request):
        if request.step.step % 2:
            raise ConflictError("refused")
        return release_sum(self, request)

    monkeypatch.setattr(CustodianCore, "release_sum", refuse_odd_steps)
    shape = ClusterShape(member_count=4, protected_member_count=3, client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(10)

    records = cluster.checker.records[4:]
    assert len(records) > 10 and len({record.epoch for record in records}) == 1
    for record in records:
        expected = Reason.NO_CUSTODIAN if record.step % 2 else Reason.NONE
        assert decode_entries(record.entries)["reason"].tolist() == [Reason.NONE, *3 * [expected]]


def release_a_single_share(monkeypatch):
    for module in shares, collection:
        monkeypatch.setattr(module, "get_min_sample_count", lambda spec: 1)


def omit_the_rules(monkeypatch):
    monkeypatch.setattr(
        shares, "evaluate_rules", lambda *_: shares.Verdict(shares.Status.APPLIED, Reason.NONE)
    )


def withhold_every_sum(monkeypatch):
    async def withhold_sum(*_):
        return Reason.SMALL_GROUP

    monkeypatch.setattr(collection.ShareCollector, "_unmask", withhold_sum)


def plan_a_small_group_in_every_other_step(monkeypatch):
    plan_shares, choices = plans.plan_shares, itertools.cycle([False, True])

    def plan_wrong_shares(*arguments):
        plan = plan_shares(*arguments)
        return plan._replace(session_key=None, reason=Reason.SMALL_GROUP) if next(choices) else plan

    monkeypatch.setattr(plans, "plan_shares", plan_wrong_shares)


@pytest.mark.parametrize(
    "add_defect",
    [release_a_single_share, omit_the_rules, withhold_every_sum, plan_a_small_group_in_every_other_step],
)
def test_simulator_reports_a_defect_of_the_protocol(monkeypatch, add_defect):
    add_defect(monkeypatch)
    assert any(run_protected_seed(seed).violation for seed in range(SEED_COUNT))


def repeat_the_noise_seed(monkeypatch):
    monkeypatch.setattr(shares, "create_noise_seed", functools.cache(shares.create_noise_seed))


def omit_the_noise_and_its_flag(monkeypatch):
    monkeypatch.setattr(noise, "NOISE_LEVEL", 0)
    monkeypatch.setattr(Hello, "needs_noise", False)


def double_the_curvature_term(monkeypatch):
    score_products = collection.score_products
    monkeypatch.setattr(
        collection, "score_products", lambda products: score_products([*products[:2], *products[2:] * 2**0.5])
    )


@pytest.mark.parametrize(
    ("add_defect", "expected_text"),
    [
        (repeat_the_noise_seed, "is repeated"),
        (omit_the_noise_and_its_flag, "has has_noise=0"),
        (double_the_curvature_term, "the score of"),
    ],
)
def test_simulator_reports_wrong_noise_or_a_lowered_score(monkeypatch, add_defect, expected_text):
    add_defect(monkeypatch)
    assert expected_text in run_protected_seed(0).violation

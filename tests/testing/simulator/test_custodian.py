import functools
import itertools
from collections import Counter

import pytest

from guildhall.accounting.entries import Reason, Status, decode_entries
from guildhall.accounting.steps import noise_floor
from guildhall.agent import shares
from guildhall.custodian import core, jobs
from guildhall.custodian.core import CustodianCore
from guildhall.errors import ConflictError
from guildhall.orchestrator import plans
from guildhall.protection import splitting
from guildhall.testing.simulator.cluster import ClusterShape, simulate_cluster
from guildhall.testing.simulator.faults import Fault, SharePhase
from guildhall.testing.simulator.loop import Scheduler
from guildhall.testing.simulator.occurrences import Occurrence
from guildhall.testing.simulator.run import run_protected_seed
from guildhall.wire.agent_messages import VisitFailed
from guildhall.worker import noise_exchange, updates
from guildhall.worker import shares as collection

SEED_COUNT = 8


def test_seeds_with_protected_members_keep_every_guarantee():
    results = [run_protected_seed(seed) for seed in range(SEED_COUNT)]

    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert run_protected_seed(0) == results[0]
    occurrences = sum((result.occurrences for result in results), Counter())
    for occurrence in Occurrence.CUSTODIAN_NOISE, Occurrence.SERVICE_NOISE, Occurrence.UNMET_MEMBER_COUNT:
        assert occurrences[occurrence]
    assert occurrences[Occurrence.MODEL_DELTA] > occurrences[Occurrence.INPUTS_MISSING] > 0


@pytest.mark.parametrize(("seed", "phase"), list(enumerate(SharePhase)))
def test_faults_in_each_phase_of_the_custodian_keep_every_guarantee(seed, phase):
    result = run_protected_seed(seed, [(phase, fault) for fault in Fault])

    assert result.violation is None
    assert result.coverage


def test_refused_release_credits_no_protected_member_and_aborts_no_step(monkeypatch):
    start_release = CustodianCore.start_release

    def refuse_odd_steps(self, request):
        if request.step.step % 2:
            raise ConflictError("refused")
        return start_release(self, request)

    monkeypatch.setattr(CustodianCore, "start_release", refuse_odd_steps)
    shape = ClusterShape(member_count=5, protected_member_count=3, operator_member_count=1, client_count=0)
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(10)

    records = cluster.checker.records[4:]
    assert len(records) > 10 and len({record.epoch for record in records}) == 1
    for record in records:
        expected = Reason.NO_CUSTODIAN if record.step % 2 else Reason.NONE
        assert decode_entries(record.entries)["reason"].tolist() == [*2 * [Reason.NONE], *3 * [expected]]


def test_sum_omits_a_node_whose_demand_a_failure_leaves_unmet_and_includes_the_others(monkeypatch):
    run_request = shares.ShareRunner.run_request

    def fail_first_member(self, request):
        return run_request(self, request) if request.member_index else VisitFailed(request.visit)

    monkeypatch.setattr(shares.ShareRunner, "run_request", fail_first_member)
    shape = ClusterShape(
        member_count=4, protected_member_count=4, min_member_counts={1: 4}, worker_count=1, client_count=0
    )
    with simulate_cluster(Scheduler(seed=0), shape) as cluster:
        cluster.has_random_failures = False
        cluster.scheduler.advance_time(10)

    # The simulator has replayed each model, and each released sum.
    steps = [decode_entries(record.entries) for record in cluster.checker.records[4:]]
    assert len(steps) > 10
    for entries in steps:
        assert entries["reason"].tolist() == [Reason.NODE_ERROR, Reason.SMALL_GROUP, Reason.NONE, Reason.NONE]
        assert entries["sample_count"][1]


def omit_the_custodians_noise(monkeypatch):
    monkeypatch.setattr(jobs, "scale_deviation", lambda *_: 0.0)


def omit_the_services_noise(monkeypatch):
    monkeypatch.setattr(noise_exchange, "compute_deviation", lambda *_: 0.0)


def lower_the_floor(monkeypatch):
    monkeypatch.setattr(noise_floor, "FLOOR_VISIT_COUNT", 7)


def ignore_min_member_count(monkeypatch):
    for module in core, noise_exchange:
        monkeypatch.setattr(module, "find_unmet_demands", lambda *_: set())


def omit_the_rules(monkeypatch):
    monkeypatch.setattr(
        shares, "evaluate_cheap_rules_first", lambda *_: shares.Verdict(shares.Status.APPLIED, Reason.NONE)
    )


def withhold_every_sum(monkeypatch):
    monkeypatch.setattr(noise_exchange, "find_unmet_demands", lambda demands, _: set(demands))


def plan_a_single_protected_member_in_every_other_step(monkeypatch):
    plan_noise, choices = plans.plan_noise, itertools.cycle([False, True])

    def plan_wrong_noise(*arguments):
        plan = plan_noise(*arguments)
        return (
            plan._replace(protected_member_count=min(1, plan.protected_member_count))
            if next(choices)
            else plan
        )

    monkeypatch.setattr(plans, "plan_noise", plan_wrong_noise)


@pytest.mark.parametrize(
    "add_defect",
    [
        omit_the_custodians_noise,
        omit_the_services_noise,
        lower_the_floor,
        ignore_min_member_count,
        omit_the_rules,
        withhold_every_sum,
        plan_a_single_protected_member_in_every_other_step,
    ],
)
def test_simulator_reports_a_defect_of_the_protocol(monkeypatch, add_defect):
    add_defect(monkeypatch)
    assert any(run_protected_seed(seed).violation for seed in range(SEED_COUNT))


def repeat_the_noise_seed(monkeypatch):
    monkeypatch.setattr(splitting, "create_noise_seed", functools.cache(splitting.create_noise_seed))


def omit_the_noise_flag(monkeypatch):
    create_entries = updates.ShardUpdates.create_entries

    def clear_flag(self, decisions):
        entries = create_entries(self, decisions)
        entries["has_noise"] *= entries["status"] == Status.APPLIED
        return entries

    monkeypatch.setattr(updates.ShardUpdates, "create_entries", clear_flag)


def double_the_curvature_term(monkeypatch):
    score_products = collection.score_products
    monkeypatch.setattr(
        collection, "score_products", lambda products: score_products([*products[:2], *products[2:] * 2**0.5])
    )


@pytest.mark.parametrize(
    ("add_defect", "expected_text"),
    [
        (repeat_the_noise_seed, "is repeated"),
        (omit_the_noise_flag, "has has_noise=0"),
        (double_the_curvature_term, "the score of"),
    ],
)
def test_simulator_reports_wrong_noise_or_a_lowered_score(monkeypatch, add_defect, expected_text):
    add_defect(monkeypatch)
    assert expected_text in run_protected_seed(0).violation


def test_peer_whose_own_demand_a_discounted_member_cannot_meet_is_no_violation():
    assert run_protected_seed(8100057, has_projections=True).violation is None

import numpy as np
import pytest

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay.discounts import compute_discounts
from guildhall.accounting.steps.standings import MAX_LABEL_SAMPLES, UNIT, LabelControls, advance_standings
from guildhall.formats.standings import copy_rows
from guildhall.learning.label_evidence import MIN_CONTROL_PAIR_COUNT, LabelTester

TRUE_LEVEL, RANDOM_LEVEL, RANDOM_SCORE = 1000, 9000, 500


def collect_evidence(step_count=40, levels=(TRUE_LEVEL, RANDOM_LEVEL), limit_ratios=1.0, **columns):
    """Return the entries, with shape [steps, members]. A score is per undiscounted sample."""
    generator, tester = np.random.default_rng(0), LabelTester()
    entries = create_entries(step_count * np.shape(columns["label_product"])[-1]).reshape(step_count, -1)
    entries["member_index"], entries["status"] = np.arange(entries.shape[1]), Status.APPLIED
    for name, values in ({"sample_count": 10, "score": RANDOM_SCORE} | columns).items():
        entries[name] = values
    entries["score"] = entries["score"] * entries["sample_count"] * (1000 - entries["discount"]) // 1000
    for step_entries in entries:
        tester.write_evidence(step_entries)
        controls = LabelControls(*generator.normal([*levels, RANDOM_SCORE], 200), 0.25, 1)
        tester.add_step(step_entries, [controls], np.broadcast_to(limit_ratios, len(step_entries)))
    return entries


def compute_fractions(entries):
    return entries["wrong_label_weight"].sum(0) / entries["label_weight"].sum(0)


def test_fraction_of_wrong_labels_is_linear_between_the_controls():
    entries = collect_evidence(label_product=[TRUE_LEVEL, 5000, RANDOM_LEVEL])
    assert compute_fractions(entries) == pytest.approx([0, 0.5, 1], abs=0.02)
    assert not entries["label_weight"][:MIN_CONTROL_PAIR_COUNT].any()


def test_controls_are_clipped_at_the_norm_limit_of_each_member():
    products = [RANDOM_LEVEL, RANDOM_LEVEL / 4, TRUE_LEVEL]
    entries = collect_evidence(label_product=products, limit_ratios=[1, 0.25, 0.25], score=0)
    assert compute_fractions(entries) == pytest.approx([1, 1, 0], abs=0.05)


def test_large_visit_of_wrong_labels_is_expected_to_be_clipped_more():
    entries = collect_evidence(label_product=[0.6 * RANDOM_LEVEL, TRUE_LEVEL], sample_count=256, score=0)
    assert compute_fractions(entries) == pytest.approx([1, 0], abs=0.05)


def test_controls_without_a_gap_give_almost_no_evidence():
    entries = collect_evidence(levels=(TRUE_LEVEL, TRUE_LEVEL), label_product=[RANDOM_LEVEL])
    assert entries["label_weight"].sum() < UNIT


def test_unknown_data_is_not_wrong_for_an_underconfident_model():
    assert compute_fractions(collect_evidence(levels=(-5000, 3000), label_product=[0])) == 0


@pytest.mark.parametrize("discount", [0, 990])
def test_labels_that_score_far_above_random_ones_are_not_wrong(discount):
    scores = [RANDOM_SCORE, 4 * RANDOM_SCORE]
    entries = collect_evidence(label_product=[RANDOM_LEVEL] * 2, score=scores, discount=discount)
    assert compute_fractions(entries) == pytest.approx([1, 0], abs=0.02)


def test_noise_lowers_the_weight_and_a_large_visit_has_a_bounded_one():
    columns = {"label_product": [0] * 3, "has_noise": [0, 1, 0], "sample_count": [10, 10, 40]}
    weights = collect_evidence(levels=(0, 800), **columns)["label_weight"][-1]
    assert 0 < weights[1] < weights[0] / 2
    assert weights[2] == MAX_LABEL_SAMPLES * UNIT


def test_evidence_waits_for_an_applied_entry():
    statuses = np.where(np.arange(40)[:, None] == 20, Status.VETOED, Status.APPLIED)
    weights = collect_evidence(label_product=[0], status=statuses)["label_weight"][19:23, 0]
    assert weights.tolist() == [10 * UNIT, 0, 10 * UNIT, 10 * UNIT]


def compute_label_discounts(entries):
    """Return the discounts under the default rules, with shape [steps, members]."""
    entries["update_norm"], standings, discounts = entries["status"] == Status.APPLIED, np.zeros(0), []
    allocation = Allocation(np.arange(entries.shape[1]), {}, np.zeros(entries.shape[1], np.int64))
    for step_entries in entries:
        standings = advance_standings(standings, step_entries)
        discounts.append(compute_discounts(PayRules(), allocation, standings, ignores_norms=True))
    return np.array(discounts)


def compute_joiner_discounts(fractions):
    """Member 1 joins after 20 steps. Its products are at fractions between the controls."""
    products = np.full((20 + len(fractions), 2), TRUE_LEVEL)
    products[20:, 1] += ((RANDOM_LEVEL - TRUE_LEVEL) * np.array(fractions)).astype(int)
    statuses = np.full(products.shape, Status.APPLIED)
    statuses[:20, 1] = Status.SKIPPED
    columns = {"label_product": products, "status": statuses, "sample_count": 32}
    return compute_label_discounts(collect_evidence(len(products), **columns))[20:, 1]


def test_joiner_is_not_discounted_while_the_model_learns_its_labels():
    """The largest estimate that a run has shown for such a member was 48%. Its score does not clear it."""
    assert not compute_joiner_discounts([0.6, 0.6, 0.55, 0.5, *np.linspace(0.5, 0, 12), *[0] * 40]).any()


def test_joiner_with_random_labels_is_discounted_within_a_few_visits():
    discounts = compute_joiner_discounts([1] * 100)
    assert discounts[8:].min() == 990
    assert discounts.mean() > 930


@pytest.mark.parametrize(("fraction", "low", "high"), [(0.2, 0, 0), (0.4, 300, 400), (0.5, 550, 700)])
def test_partly_wrong_labels_lose_about_their_share(fraction, low, high):
    product = TRUE_LEVEL + fraction * (RANDOM_LEVEL - TRUE_LEVEL)
    entries = collect_evidence(100, label_product=[product], sample_count=32)
    assert low <= compute_label_discounts(entries)[-1, 0] <= high


def collect_head_evidence(
    gaps, random_scores, member_tasks, are_wrong, sample_count=32, cosine=0, step_count=80
):
    """Each member has one task. Wrong labels have the product and the score of that task's random control."""
    generator, tester = np.random.default_rng(0), LabelTester()
    entries = create_entries(step_count * len(member_tasks)).reshape(step_count, -1)
    entries["member_index"], entries["status"] = np.arange(len(member_tasks)), Status.APPLIED
    entries["sample_count"], entries["has_noise"] = sample_count, 1
    clipping = np.sqrt(1 + cosine * (sample_count / 8 - 1))
    entries["score"] = np.take(random_scores, member_tasks) * sample_count / clipping
    for step, step_entries in enumerate(entries):
        factors, task = tester.head_factors, step % len(gaps)
        products = np.pad(factors, (0, len(gaps) - len(factors))) * gaps / clipping
        step_entries["label_product"] = products[member_tasks] * are_wrong
        tester.write_evidence(step_entries)
        values = generator.normal([0, gaps[task], random_scores[task]], 50)
        controls = LabelControls(*values, 0.25, 1, cosine, task)
        tester.add_step(step_entries, [controls], np.ones(len(member_tasks)), factors)
    return entries, tester.head_factors


def test_wrong_labels_of_each_learned_head_count_equally():
    entries, factors = collect_head_evidence([1000, 6000, 0], [-100, -9000, 0], [0, 1, 0, 1], [1, 1, 0, 0])
    assert compute_fractions(entries) == pytest.approx([1, 1, 0, 0], abs=0.1)
    assert factors[2] == 0


def test_clipping_of_a_large_visit_follows_the_cosine_of_the_controls():
    entries, _ = collect_head_evidence([4000], [0], [0, 0], [1, 0], sample_count=256, cosine=0.8)
    assert compute_fractions(entries) == pytest.approx([1, 0], abs=0.1)
    assert entries["label_weight"][-1, 0] > UNIT * MAX_LABEL_SAMPLES / 2


def test_weak_evidence_of_a_head_accumulates_over_a_longer_horizon():
    entries, _ = collect_head_evidence(
        [260], [0], [0, 0], [1, 0], sample_count=128, cosine=0.1, step_count=160
    )
    entries["update_norm"], standings = 1, np.zeros(0, np.int64)
    for step_entries in entries:
        standings = advance_standings(standings, step_entries)
    wrong, correct = copy_rows(standings, 2)["agreement_deficits"][:, -1]
    assert wrong > 0.7 * UNIT > 10 * correct

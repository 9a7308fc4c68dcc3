"""Members with correct labels and distinct rows are not discounted, and those without them still are."""

from functools import partial

import numpy as np
import pytest

from experiments.datasets import MemoryDataset, SyntheticSupply
from experiments.pay import REDUCED_MODEL
from experiments.pay_report import settle_last_month
from experiments.population import create_population
from experiments.scoring import Scorer
from experiments.strategic_agents import AlteredData
from experiments.strategies import STRATEGIES, Strategy
from experiments.trainer import Trainer
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.formats.entries import compute_sample_discounts

CLEAN = STRATEGIES["clean"]


class SizedSupply(SyntheticSupply):
    def __init__(self, row_counts):
        self._row_counts = iter([2048, 64, 256, *row_counts])
        super().__init__(1, REDUCED_MODEL)

    def draw_dataset(self, *arguments):
        return MemoryDataset(super().draw_dataset(*arguments).read_batch(np.arange(next(self._row_counts))))


def train_members(members, step_count, failover_step=None):
    """members are pairs of a strategy and a row count. Return the entries, with shape [steps, members]."""
    supply = SizedSupply(row_count for _, row_count in members)
    strategies = [("clean", strategy) for strategy, _ in members]
    cooperative = create_population(strategies, supply, TrainingPolicy(), PayRules()).cooperative
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [2], 16))
    entries = []
    for step in range(step_count):
        if step == failover_step:
            trainer.reset_inspector()
        entries.append(trainer.run_step(step).entries)
    return np.array(entries)


def test_labels_count_against_nobody_before_the_controls_differ():
    entries = train_members([(CLEAN, 4000)] * 5, 24, failover_step=12)

    assert not entries["discount"].any()
    assert not entries["label_weight"][[0, 1, 12, 13]].any()


def test_correct_labels_are_not_discounted_with_a_pool_of_64_samples():
    supply, policy = SyntheticSupply(1, REDUCED_MODEL), TrainingPolicy(target_batch_size=48)
    supply.pool = supply.pool[:64]
    cooperative = create_population([("clean", CLEAN)] * 24, supply, policy, PayRules()).cooperative
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [2], 16))
    entries = np.array([trainer.run_step(step).entries for step in range(40)])
    assert not entries["discount"].any()


def test_only_wrong_labels_of_protected_members_are_discounted():
    names = ["random", "flipped", "random-without-last-layer", "hard", *["clean"] * 6]
    supply, members = SyntheticSupply(1, REDUCED_MODEL), [(name, STRATEGIES[name]) for name in names]
    policy = TrainingPolicy(target_batch_size=2048, max_quota=256)
    cooperative = create_population(members, supply, policy, PayRules()).cooperative
    trainer = Trainer(cooperative, Scorer(cooperative.validation, 1, [1], 64))
    trainer.protected_ids = set(cooperative.agents)
    discounts = np.array([compute_sample_discounts(trainer.run_step(step).entries) for step in range(80)])
    assert discounts[-1, :2].min() > 900
    assert discounts[-1, 2] > 500
    assert not discounts[:, 3:].any()


@pytest.fixture(scope="module")
def entries():
    repeater = Strategy(partial(AlteredData, row_count=200))
    members = [(CLEAN, 1400), (repeater, 1400), (STRATEGIES["random"], 4000), *[(CLEAN, 4000)] * 4]
    return train_members(members, 110)


def test_later_passes_over_distinct_rows_are_not_repeats(entries):
    assert entries["sample_start"][-1, 0] > 1.5 * 1400
    assert not entries["discount"][10:, 0].any()
    assert entries["repeat_count"][:, 0].sum() < 0.02 * entries["compared_count"][:, 0].sum()


def test_repeats_within_a_pass_and_random_labels_stay_discounted(entries):
    assert entries["discount"][30:, 1].min() > 700
    assert entries["discount"][50:, 2].min() > 900


def test_random_labels_and_exact_repeats_earn_no_more_than_documented(entries):
    amounts = settle_last_month(entries, [(0, len(entries))], "smoothed", PayRules())
    _, repeater_percent, random_percent, *_ = 100 * amounts / amounts[3:].mean()

    # Random labels are paid until the label test detects them, at about step 40.
    assert repeater_percent <= 34
    assert random_percent <= 20


def test_random_labels_earn_almost_nothing_once_the_model_has_learned(entries):
    amounts = settle_last_month(entries[50:], [(0, len(entries) - 50)], "smoothed", PayRules())

    assert amounts[2] <= 0.04 * amounts[3:].mean()

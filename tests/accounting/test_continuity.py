"""A few steps change no member's share by much, whatever their order, their month and who took part."""

import itertools
import random

import numpy as np
import pytest

from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.pay.valuation import RULE_VERSION
from guildhall.accounting.pay.weighted_totals import WeightedTotals
from guildhall.accounting.steps.balances import Balances
from tests.support.random_steps import create_step, get_percentages, settle_boundaries, settle_months

# The bound of journal/settlement-rule-4.md, in percent of the revenue.
MAX_PERCENT_PER_STEP = 5
# The bound on 99% of the changes.
USUAL_PERCENT_PER_STEP = 1
MIN_STEP_COUNT = 100
MAX_CHANGED_STEP_COUNT = 5


class RandomHistory:
    """A step is a vector of its batch size and totals, so that a changed history needs only sums."""

    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.member_count = count = generator.choice((2, 3, 4, 6, 9, 20))
        self._quotas = generator.choices(generator.choice(([10], [2, 10, 32])), k=count)
        self._qualities = generator.choices((1, 1, 1, 0.7, 0), k=count)
        self._norms = np.sqrt(np.multiply(self._quotas, generator.choices((1, 1, 1, 5, 0.05), k=count)))
        self._mean_rate, self._departed = 10_000, self._draw_indexes(count // 2)
        self.months = [self._create_steps(generator.choice((MIN_STEP_COUNT, 300, 1500)), absent=())]
        for _ in range(generator.randrange(6)):
            self._mean_rate = generator.choice((10_000, 1000, 0, -300))
            lengths = generator.choices((0, 1, 3, 30, 100), k=generator.choice((0, 1, 1, 2)))
            self.months.append([step for length in lengths for step in self.create_stretch(length)])

    def create_stretch(self, step_count):
        """Members may depart, join or return first, and any number of them may be absent throughout."""
        if self.generator.random() < 0.5:
            self._departed = self._draw_indexes(self.member_count // 2)
        return self._create_steps(step_count, self._draw_indexes(self.member_count))

    def compute_percentages(self, months, version):
        boundaries, totals = [], np.zeros_like(self.months[0][0])
        for steps in [], *months:
            totals = totals + sum(steps)
            counters = totals[4:].reshape(-1, self.member_count)
            weighted_totals = WeightedTotals(totals[1:4], counters[5:])
            boundaries.append(Boundary(Balances(*counters[:4]), counters[4], weighted_totals))
        return get_percentages(settle_boundaries(boundaries, version=version), self.member_count)

    def _draw_indexes(self, max_count):
        count = self.generator.choice((0, self.generator.randint(0, max_count)))
        return self.generator.sample(range(self.member_count), count)

    def _create_steps(self, step_count, absent):
        """A long stretch repeats MIN_STEP_COUNT distinct steps."""
        steps = [self._create_step(absent) for _ in range(min(step_count, MIN_STEP_COUNT))]
        return list(itertools.islice(itertools.cycle(steps), step_count))

    def _create_step(self, absent):
        rates = [self.generator.gauss(self._mean_rate * quality, 3000) for quality in self._qualities]
        vetoed = self._draw_indexes(self.member_count // 3)
        step = create_step(rates, self._quotas, absent, vetoed, self._departed, update_norm=self._norms)
        balances, entry_counts, weighted, _ = Boundary.create_empty().add_entries(*step)
        rows = [*vars(balances).values(), entry_counts, *weighted.members]
        return np.concatenate(
            [
                [step.batch_size],
                weighted.cooperative,
                *(np.append(row, [0] * self.member_count)[: self.member_count] for row in rows),
            ]
        ).astype(np.int64)


def add_steps(history, months, step_count):
    month = history.generator.choice([months[-1], *months])
    month += history.create_stretch(step_count)


def train_in_paused_month(history, months, step_count):
    months.append(history.create_stretch(step_count))


def remove_steps(history, months, step_count):
    month = history.generator.choice(months)
    start = history.generator.randint(0, max(0, len(month) - step_count))
    del month[start : start + step_count]


def move_month_end(history, months, step_count):
    if len(months) == 1:
        months.append([])
    index = history.generator.randrange(len(months) - 1)
    steps = months[index] + months[index + 1]
    end = max(0, len(months[index]) + history.generator.choice((-step_count, step_count)))
    months[index : index + 2] = steps[:end], steps[end:]


def restore_backup(history, months, step_count):
    """The restore loses the last steps. The lost months then pass without training."""
    for month in reversed(months):
        while month and step_count:
            month.pop()
            step_count -= 1


CHANGES = add_steps, train_in_paused_month, remove_steps, move_month_end, restore_backup


def list_batch_sizes(months):
    return [step[0] for steps in months for step in steps]


def measure_changes(seed, version=RULE_VERSION):
    """Return, by change, the largest difference of a share per changed step."""
    history = RandomHistory(seed)
    expected = history.compute_percentages(history.months, version)
    differences, batch_sizes = {}, list_batch_sizes(history.months)
    for change_months in CHANGES:
        for step_count in 1, MAX_CHANGED_STEP_COUNT:
            months = [list(steps) for steps in history.months]
            change_months(history, months, step_count)
            difference = np.abs(history.compute_percentages(months, version) - expected).max()
            # Steps with several times the usual batch size count that many times.
            sample_count = abs(sum(list_batch_sizes(months)) - sum(batch_sizes))
            relative_count = sample_count / min(np.mean(batch_sizes), np.mean(batch_sizes[-MIN_STEP_COUNT:]))
            differences[change_months.__name__, step_count] = difference / max(step_count, relative_count)
    return differences


@pytest.mark.parametrize("first_seed", [0, 20, 40])
def test_few_steps_change_no_share_by_more_than_the_bound(first_seed):
    all_differences = []
    for seed in range(first_seed, first_seed + 20):
        differences = measure_changes(seed)
        assert max(differences.values()) <= MAX_PERCENT_PER_STEP, f"{seed=}: {differences}"
        all_differences += differences.values()
    assert np.quantile(all_differences, 0.99) <= USUAL_PERCENT_PER_STEP


def test_histories_exceed_the_bound_under_the_previous_rule():
    assert any(
        max(measure_changes(seed, version=2).values()) > 3 * MAX_PERCENT_PER_STEP for seed in range(20)
    )


def test_one_step_moves_little_if_the_only_remaining_member_is_small_and_repeats_its_rows():
    columns = {"rates": [1000] * 2, "quotas": [2, 32], "update_norm": np.sqrt([0.1, 32])}
    shared, after_departure = [create_step(**columns)] * 300, [create_step(**columns, departed=[1])]
    percentages = [get_percentages(settle_months(shared, after_departure * n), 1)[0] for n in (0, 1, 99, 100)]
    assert np.diff(percentages)[::2].max() <= MAX_PERCENT_PER_STEP


def test_share_does_not_jump_where_the_retained_period_replaces_the_paid_one():
    """One member of this history has memorized rows only in the month that the retained period adds."""
    assert max(measure_changes(41287).values()) <= MAX_PERCENT_PER_STEP

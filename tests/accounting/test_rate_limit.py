from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.pay.rate_limit import SampleCounts, compute_excess_scores


def test_limit_is_relative_to_the_median_sample_of_the_paid_members():
    net_scores = {"large": 10_000, "tiny-1": 1, "tiny-2": 1, "tiny-3": 1, "crafted": 50_000, "unpaid": 0}
    counts = {"large": 1000, "tiny-1": 1, "tiny-2": 1, "tiny-3": 1, "crafted": 100, "unpaid": 10**6}
    sample_counts = {member_id: SampleCounts(count) for member_id, count in counts.items()}
    assert compute_excess_scores(net_scores, sample_counts, 130) == {"crafted": 50_000 - 1300}


def test_vetoed_samples_raise_the_own_limit_and_leave_the_median_unchanged():
    sample_counts = {"plain": SampleCounts(100), "selective": SampleCounts(10, 90)}
    assert compute_excess_scores({"plain": 1000, "selective": 1300}, sample_counts, 120) == {"selective": 100}


@given(st.lists(st.tuples(st.integers(0, 1 << 63), st.integers(1, 1 << 40)), max_size=12))
def test_most_paid_samples_keep_their_whole_score(totals):
    net_scores = {str(index): score for index, (score, _) in enumerate(totals)}
    sample_counts = {str(index): SampleCounts(count) for index, (_, count) in enumerate(totals)}
    excess_scores = compute_excess_scores(net_scores, sample_counts, 100)
    assert all(0 < excess <= net_scores[member_id] for member_id, excess in excess_scores.items())
    assert 2 * sum(sample_counts[each].applied for each in excess_scores) <= sum(
        count for score, count in totals if score
    )

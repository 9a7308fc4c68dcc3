from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.rate_limit import compute_excess_scores


def test_limit_is_relative_to_the_median_sample_of_the_paid_members():
    net_scores = {"large": 10_000, "tiny-1": 1, "tiny-2": 1, "tiny-3": 1, "crafted": 50_000, "unpaid": 0}
    sample_counts = {"large": 1000, "tiny-1": 1, "tiny-2": 1, "tiny-3": 1, "crafted": 100, "unpaid": 10**6}
    assert compute_excess_scores(net_scores, sample_counts, 130) == {"crafted": 50_000 - 1300}


@given(st.lists(st.tuples(st.integers(0, 1 << 63), st.integers(1, 1 << 40)), max_size=12))
def test_most_paid_samples_keep_their_whole_score(totals):
    net_scores = {str(index): score for index, (score, _) in enumerate(totals)}
    sample_counts = {str(index): count for index, (_, count) in enumerate(totals)}
    excess_scores = compute_excess_scores(net_scores, sample_counts, 100)
    assert all(0 < excess <= net_scores[member_id] for member_id, excess in excess_scores.items())
    assert 2 * sum(map(sample_counts.get, excess_scores)) <= sum(count for score, count in totals if score)

import pytest

from guildhall.backends.periodic_check import PeriodicCheck, defer_checks


@pytest.mark.parametrize("is_deferrable", [False, True])
def test_only_a_deferrable_check_that_follows_a_pass_is_deferred(is_deferrable):
    check = PeriodicCheck(2, is_deferrable=is_deferrable)
    check_results = iter([False, True, False])
    approvals = []
    for _ in range(6):
        with defer_checks():
            approvals.append(check.approve_run(lambda: next(check_results)))
    assert approvals == [False, False, True, True, is_deferrable, False]

from guildhall.testing.simulator.run import run_protected_seed


def test_seed_in_which_discounts_kept_the_group_below_its_minimum_passes():
    assert run_protected_seed(1200071).violation is None

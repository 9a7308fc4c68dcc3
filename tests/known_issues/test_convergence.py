"""An open bug of the pause on convergence."""

import pytest

from guildhall.accounting.steps.convergence import Convergence


def is_paused_within_1000_steps(overfitting_per_step):
    """Task 0 is learned by step 100. Task 1 loses 0.03% of its loss in every step."""
    convergence = Convergence.create_initial(0, (1.0, 1.0))
    for version in range(16, 1000, 16):
        first_loss = max(0.5, 1 - version / 200) + overfitting_per_step * max(0, version - 100)
        convergence = convergence.add_measurement(version, (first_loss, 0.9997**version))
        if convergence.has_converged:
            return True
    return False


def test_task_that_improves_slowly_keeps_training():
    assert not is_paused_within_1000_steps(0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one sum over all tasks decides the pause")
def test_task_that_improves_slowly_keeps_training_while_another_overfits():
    assert not is_paused_within_1000_steps(0.0005)

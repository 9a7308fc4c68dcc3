"""The reference losses of the best version, for tasks with their own heads."""

from msgspec.structs import replace

from guildhall.accounting.manifest import Manifest
from guildhall.accounting.steps.best_version import (
    BestVersion,
    compute_first_losses,
    compute_untrained_losses,
)
from tests.support.task_kinds import MIXED_SPEC, TASKS

SPEC = replace(MIXED_SPEC, tasks=(replace(TASKS[1], labels=("drug",)), TASKS[6]), sequence_length=256)
MANIFEST = Manifest(name="a", model=SPEC, model_digest="", parameter_shapes={}, seed=0, first_month="2027-01")


def find_best_version(first_version, first_losses, next_losses):
    best = BestVersion(
        first_version, first_losses, compute_first_losses(MANIFEST, first_version, first_losses)
    )
    return best.add_measurement(first_version + 1, next_losses).version


def test_loss_of_a_long_text_is_below_the_untrained_one():
    assert min(compute_untrained_losses(SPEC)) > 100


def test_drift_of_a_task_without_data_does_not_count():
    assert find_best_version(1, (0.5, 20.0), (0.6, 19.0)) == 2


def test_rise_of_a_trained_task_counts_after_a_model_change():
    assert find_best_version(500, (0.5, 20.0), (0.6, 19.0)) == 500

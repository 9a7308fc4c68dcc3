import subprocess
import sys

import numpy as np
import pytest

from guildhall.config import SyntheticSource
from guildhall.data.batch import count_shared_samples, encode_batch
from guildhall.data.kinds import validate_batch
from guildhall.data.synthetic import SyntheticDataset, create_cue_tokens, create_probe, create_validation_set
from guildhall.errors import InvalidInputError
from tests.support.models import STANDIN_SPEC, TEXT_SPEC

INDEXES = np.arange(8000)


def create_dataset(seed=1, **fields):
    return SyntheticDataset(SyntheticSource(seed=seed, sample_count=10**11, **fields), STANDIN_SPEC)


def test_sample_depends_only_on_seed_and_index():
    batch = create_dataset().read_batch(np.array([5, 10**11 - 1, 9]))
    assert encode_batch(create_dataset().read_batch(np.array([9, 10**11 - 1]))) == encode_batch(batch[:0:-1])
    assert count_shared_samples(batch, create_dataset(seed=2).read_batch(INDEXES)) == 0
    assert create_dataset(label_noise=1).digest == create_dataset(label_noise=1.0).digest
    assert create_dataset().digest != create_dataset(seed=2).digest


def test_tasks_labels_and_tokens_follow_their_distributions():
    batch = create_dataset(task_weights=(0, 3, 0, 0, 0, 0, 1, 0)).read_batch(INDEXES)
    cues = create_cue_tokens(STANDIN_SPEC.tasks, 8192)
    is_cue = (batch.tokens[:, :, None] == cues[batch.tasks, batch.labels][:, None, :]).any(2)
    assert set(batch.tasks) == {1, 6}
    assert (batch.tasks == 1).mean() == pytest.approx(0.75, abs=0.02)
    assert np.bincount(batch.labels) == pytest.approx([2000] * 4, abs=150)
    assert is_cue.mean() == pytest.approx(0.12, abs=0.005)
    assert np.median(batch.tokens[~is_cue]) == pytest.approx(8192**0.5, abs=4)


def test_insurance_risk_shares_half_its_cues_with_clinical_triage():
    cues = create_cue_tokens(STANDIN_SPEC.tasks, 8192)
    assert (cues[6] == cues[7]).mean() == 0.5
    assert len(np.unique(cues)) == cues.size - cues[7].size // 2


def test_label_noise_changes_labels_only():
    clean, noisy = create_dataset().read_batch(INDEXES), create_dataset(label_noise=0.4).read_batch(INDEXES)
    assert np.array_equal(clean.tokens, noisy.tokens)
    assert (clean.labels != noisy.labels).mean() == pytest.approx(0.4 * 3 / 4, abs=0.02)


def test_distinct_sample_count_repeats_samples():
    assert len(np.unique(create_dataset(distinct_sample_count=7).read_batch(INDEXES).tokens, axis=0)) == 7


def test_splits_are_disjoint_with_equal_seeds():
    validation_set, probe = create_validation_set(STANDIN_SPEC, 1, 1024), create_probe(STANDIN_SPEC, 1, 7, 64)
    assert set(probe.tasks) == {7}
    assert count_shared_samples(probe, validation_set) == 0
    assert count_shared_samples(create_dataset().read_batch(INDEXES), validation_set) == 0


def test_tasks_may_have_different_label_counts():
    batch = create_validation_set(TEXT_SPEC, 0, 200)
    validate_batch(TEXT_SPEC, batch)
    assert len(set(zip(batch.tasks, batch.labels, strict=True))) == 5


@pytest.mark.parametrize("task_weights", [(1,), (0,) * 8, (-1,) + (1,) * 7, (np.nan,) * 8])
def test_invalid_task_weights_are_refused(task_weights):
    with pytest.raises(InvalidInputError, match="task_weights"):
        create_dataset(task_weights=task_weights)


def test_data_and_planning_modules_do_not_import_torch():
    modules = ["data.sources", "learning.planner", "learning.scoring", "learning.update", "learning.verdict"]
    script = f"import sys, guildhall.{', guildhall.'.join(modules)}; print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"


def test_min_length_gives_padded_samples_with_equally_many_cues():
    batch = create_validation_set(STANDIN_SPEC, 0, len(INDEXES), min_length=6)
    assert set(batch.lengths) == set(range(6, 33))
    assert np.array_equal(batch.tokens > 0, batch.create_mask())
    cues = create_cue_tokens(STANDIN_SPEC.tasks, STANDIN_SPEC.vocabulary_size)[batch.tasks, batch.labels]
    cue_counts = (batch.tokens[:, :, None] == cues[:, None, :]).sum((1, 2))
    for rows in batch.lengths < 12, batch.lengths > 26:
        assert cue_counts[rows].mean() == pytest.approx(0.12 * 32, rel=0.05)

import hashlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.accounting.entries import FINGERPRINT_SIZE, Status, create_entries
from guildhall.accounting.steps.fingerprints import Fingerprinter
from guildhall.accounting.steps.verification import verify_fingerprints
from guildhall.errors import IntegrityError

PARAMETER_COUNT = 4099
FINGERPRINTER = Fingerprinter(1, PARAMETER_COUNT)


def create_step(member_count, weight_scale=0.1, update_scale=3e-5, correlation=0.3, seed=0):
    """Return entries, parent weights and weights. The updates are summed serially, the least exact order."""
    random = np.random.default_rng(seed)
    parent_weights = random.normal(0, weight_scale, PARAMETER_COUNT).astype(np.float32)
    shared, own = random.normal(size=PARAMETER_COUNT), random.normal(size=(member_count, PARAMETER_COUNT))
    updates = (update_scale * (correlation * shared + (1 - correlation) * own)).astype(np.float32)
    entries = create_entries(member_count)
    entries["status"] = Status.APPLIED
    entries["fingerprint"] = [FINGERPRINTER.compute_fingerprint(update) for update in updates]
    return entries, parent_weights, parent_weights + sum(updates)


def test_fingerprint_follows_its_documented_definition():
    stream = hashlib.shake_256(b"guildhall-fingerprint-1:1").digest(PARAMETER_COUNT)
    expected = [0] * FINGERPRINT_SIZE
    for index in range(PARAMETER_COUNT):
        expected[index % FINGERPRINT_SIZE] += -index if stream[index // 8] & (128 >> index % 8) else index
    assert (
        FINGERPRINTER.compute_fingerprint(np.arange(PARAMETER_COUNT, dtype=np.float32)).tolist() == expected
    )


@given(
    st.sampled_from([1, 2, 30, 400]),
    st.sampled_from([0.0, 1e-6, 0.1, 1e4]),
    st.sampled_from([0.0, 1e-42, 1e-12, 1e-4, 1e3]),
    st.sampled_from([0.0, 0.5, 0.99, 1.0]),
    st.integers(0, 2**32),
)
def test_valid_step_is_accepted_at_any_scale(member_count, weight_scale, update_scale, correlation, seed):
    step = create_step(member_count, weight_scale, update_scale, correlation, seed)
    assert verify_fingerprints(FINGERPRINTER, *step) is None


@pytest.mark.parametrize("member_count", [400, 2000])
def test_every_uncredited_update_is_detected(member_count):
    entries, parent_weights, weights = create_step(member_count)
    verify_fingerprints(FINGERPRINTER, entries, parent_weights, weights)
    for index in range(member_count):
        entries["status"][index] = Status.SKIPPED
        with pytest.raises(IntegrityError, match="residual"):
            verify_fingerprints(FINGERPRINTER, entries, parent_weights, weights)
        entries["status"][index] = Status.APPLIED


def test_step_without_applied_entries_must_not_change_any_weight():
    _, parent_weights, _ = create_step(1)
    weights = parent_weights.copy()
    verify_fingerprints(FINGERPRINTER, create_entries(3), parent_weights, weights)
    weights[5] = np.nextafter(weights[5], np.float32(1))
    with pytest.raises(IntegrityError, match="without applied entries"):
        verify_fingerprints(FINGERPRINTER, create_entries(3), parent_weights, weights)


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("target", ["fingerprint", "weights"])
def test_nonfinite_value_is_refused(target, value):
    entries, parent_weights, weights = create_step(2)
    (weights if target == "weights" else entries["fingerprint"])[0] = value
    with pytest.raises(IntegrityError, match="not finite"):
        verify_fingerprints(FINGERPRINTER, entries, parent_weights, weights)

import numpy as np

from guildhall.accounting.entries import Status, create_entries
from guildhall.learning.inspection import MIN_EVIDENCE_COUNT, SampleInspector
from guildhall.learning.sketches import (
    SKETCH_DTYPE,
    SKETCHES_PER_STEP,
    VALIDATION_INDEX,
    sketch_samples,
    sketch_visit,
)

ROW_COUNT = 20_000
GENERATOR = np.random.default_rng(0)
LABELS = GENERATOR.integers(4, size=ROW_COUNT, dtype=np.int32)
# As in a trained model, the class explains most of an activation.
ACTIVATIONS = (3 * GENERATOR.normal(size=(4, 96))[LABELS] + GENERATOR.normal(size=(ROW_COUNT, 96))).astype(
    np.float32
)
POOL_ROWS = np.arange(19_000, 19_064)


def inspect_visits(*visitors, step_count=40):
    """Each visitor maps a step to (activations, labels). Return late evidence per compared sample."""
    inspector = SampleInspector()
    entries = create_entries(step_count * len(visitors)).reshape(step_count, -1)
    entries["member_index"] = np.arange(len(visitors))
    entries["status"] = Status.APPLIED
    for step in range(step_count):
        inspector.add_validation_sketches(sketch_rows(*read_rows(POOL_ROWS), VALIDATION_INDEX))
        inspector.add_sketches(
            b"".join(sketch_rows(*visit(step), index) for index, visit in enumerate(visitors))
        )
        inspector.write_evidence(entries[step])
    late = entries[step_count // 2 :]
    names = "repeat_count", "copy_count", "validation_count"
    shares = {name: late[name].sum(axis=0) / late["compared_count"].sum(axis=0) for name in names}
    return shares | {"copied_member_index": late["copied_member_index"].max(axis=0)}


def sketch_rows(activations, labels, member_index, text_hashes=0):
    return sketch_samples(activations, np.zeros_like(labels), labels, member_index, text_hashes)


def read_rows(rows):
    return ACTIVATIONS[rows], LABELS[rows]


def create_reader(first_row, row_count=5000):
    return lambda step: read_rows(first_row + (20 * step + np.arange(20)) % row_count)


def test_repeats_copies_and_validation_rows_are_told_apart():
    readers = (
        create_reader(0),
        create_reader(5000, 61),
        create_reader(6000),
        create_reader(6000),
        create_reader(19_000, 64),
    )
    shares = inspect_visits(*readers)
    np.testing.assert_allclose(shares["repeat_count"], [0, 1, 0, 0, 0], atol=0.02)
    np.testing.assert_allclose(shares["copy_count"], [0, 0, 0.5, 0.5, 0], atol=0.08)
    np.testing.assert_allclose(shares["validation_count"], [0, 0, 0, 0, 1], atol=0.02)
    assert shares["copied_member_index"][2:4].tolist() == [3, 2]


def test_scaling_shifting_and_slight_noise_do_not_hide_repeats():
    def disguise_rows(step):
        activations, labels = create_reader(5000, 61)(step)
        noise = np.random.default_rng(step).normal(0, 0.05, activations.shape).astype(np.float32)
        return (activations + noise + step) * np.float32(10.0 ** (step - 10)), labels

    assert inspect_visits(create_reader(0), disguise_rows)["repeat_count"][1] > 0.95


def test_evidence_waits_for_an_applied_entry_and_is_written_once():
    inspector = SampleInspector()
    inspector.add_sketches(sketch_rows(*read_rows(np.arange(MIN_EVIDENCE_COUNT)), 0))
    entries = create_entries(3)
    entries["status"] = Status.VETOED, Status.APPLIED, Status.APPLIED
    for step_entries in entries.reshape(3, 1):
        inspector.write_evidence(step_entries)
    assert entries["compared_count"].tolist() == [0, MIN_EVIDENCE_COUNT, 0]


def test_only_the_first_evidence_waits_for_enough_sketches():
    inspector = SampleInspector()
    entries = create_entries(MIN_EVIDENCE_COUNT + 2)
    entries["status"] = Status.APPLIED
    for step, step_entries in enumerate(entries.reshape(-1, 1)):
        inspector.add_sketches(sketch_rows(*read_rows([step]), 0))
        inspector.write_evidence(step_entries)
    assert entries["compared_count"].tolist() == [0] * (MIN_EVIDENCE_COUNT - 1) + [MIN_EVIDENCE_COUNT, 1, 1]


def test_visits_of_a_large_batch_share_the_sketch_budget():
    token_activations = ACTIVATIONS.reshape(ROW_COUNT, 2, 48)
    data = sketch_visit(token_activations, LABELS, LABELS, 0, ROW_COUNT, np.random.default_rng(0))
    assert 0.9 < len(data) / SKETCH_DTYPE.itemsize / SKETCHES_PER_STEP < 1.1

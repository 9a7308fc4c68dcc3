"""Passes over a small dataset, and rows that two members hold, from the sketches to the discounts."""

import numpy as np
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import Allocation
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Status, create_entries
from guildhall.accounting.pay.discounts import compute_discounts
from guildhall.accounting.steps.standings import advance_standings
from guildhall.data.synthetic import create_validation_set
from guildhall.learning.inspection import SampleInspector
from guildhall.learning.planner import derive_permutation_seed, get_sample_indexes
from guildhall.learning.sketches import hash_texts
from guildhall.learning.traversal import EncoderPass
from guildhall.models.factory import build_model
from tests.learning.test_inspection import read_rows, sketch_rows
from tests.support.models import STANDIN_SPEC
from tests.support.worker import NODE_IDS, create_control

MEMBER_IDS = ["small", "large-1", "large-2"]
LARGE_SIZE = 6000
QUOTA = 20
ALLOCATION = Allocation(np.arange(3), {}, np.zeros(3, np.int64))


def set_size(control, member_id, size):
    for node_id, sample_count in zip(NODE_IDS, [size, 0], strict=True):
        change = events.NodeDataChanged(member_id, node_id, sample_count, f"{member_id}-{sample_count}")
        control = apply_events(control, [events.Event(control.sequence + 1, change)])
    return control


def compute_step_discounts(controls, read_visit, period=1, steps_per_epoch=10**6, get_quota=lambda _: QUOTA):
    """Return the discounts with shape [steps, members]. controls has each step's control state.

    read_visit maps a member index and sample indexes to activations, labels and optionally text hashes.
    period and get_quota are member 0's.
    """
    inspector = SampleInspector()
    standings = np.zeros(0)
    cursors = np.zeros(3, np.int64)
    discounts = []
    for step, control in enumerate(controls):
        if step % steps_per_epoch == 0:
            inspector.revert_steps(0)
        seed = derive_permutation_seed(1, 1 + step // steps_per_epoch)
        nodes = [control.members[each].nodes[NODE_IDS[0]] for each in MEMBER_IDS]
        entries = create_entries(3)
        entries["member_index"] = range(3)
        entries["node_index"] = [node.index for node in nodes]
        entries["sample_start"] = cursors
        entries["sample_count"] = period * get_quota(step) * (step % period == 0), QUOTA, QUOTA
        entries["update_norm"] = np.sqrt(entries["sample_count"])
        entries["status"] = np.where(entries["sample_count"], Status.APPLIED, Status.SKIPPED)
        data = b""
        for index in np.flatnonzero(entries["sample_count"]):
            rows = get_sample_indexes(
                seed, index, nodes[index].sample_count, cursors[index], entries["sample_count"][index]
            )
            activations, labels, *text_hashes = read_visit(index, rows)
            data += sketch_rows(activations, labels, index, *text_hashes)
        cursors += entries["sample_count"]
        inspector.write_evidence(entries)
        inspector.add_sketches(data, entries, control)
        standings = advance_standings(standings, entries)
        discounts.append(compute_discounts(PayRules(), ALLOCATION, standings))
    return np.array(discounts)


def report_sizes(sizes):
    """Return the control state after the members of sizes have reported in that order."""
    control = create_control(MEMBER_IDS)
    month = control.manifest.first_month
    changes = events.PayRulesScheduled(PayRules(), month), events.PayRulesAdopted(month)
    control = apply_events(
        control, [events.Event(*each) for each in enumerate(changes, control.sequence + 1)]
    )
    for member_id, size in sizes.items():
        control = set_size(control, member_id, size)
    return control


def compute_small_discounts(period, sizes, read_small_rows=read_rows, **options):
    """sizes has the small member's reported size in each step. Return its discount in each step."""
    controls = [report_sizes(dict.fromkeys(MEMBER_IDS[1:], LARGE_SIZE))]
    for size in sizes:
        controls.append(set_size(controls[-1], "small", size))

    def read_visit(index, rows):
        return read_rows(index * LARGE_SIZE + rows) if index else read_small_rows(rows)

    return compute_step_discounts(controls[1:], read_visit, period, **options)[:, 0]


def compute_sharing_discounts(sizes):
    """Members 0 and 1 hold the same rows up to the smaller of their sizes."""
    control = report_sizes(sizes | {"large-2": LARGE_SIZE})
    return compute_step_discounts(
        [control] * 80, lambda index, rows: read_rows(index // 2 * LARGE_SIZE + rows)
    )


@pytest.mark.parametrize("period", [1, 4])
@pytest.mark.parametrize("sizes", [[310] * 80, [310] * 25 + [400] * 55], ids=["constant", "growing"])
def test_distinct_rows_are_never_discounted(period, sizes):
    assert not compute_small_discounts(period, sizes).any()


@pytest.mark.parametrize("period", [1, 4])
def test_size_does_not_explain_recurrences_of_fewer_rows(period):
    assert compute_small_discounts(period, [610] * 80, lambda rows: read_rows(rows % 61))[20:].min() > 700


@pytest.mark.parametrize("steps_per_epoch", [1, 3, 11])
def test_new_sample_order_of_an_epoch_causes_no_discount(steps_per_epoch):
    assert not compute_small_discounts(1, [310] * 80, steps_per_epoch=steps_per_epoch).any()


def test_rows_that_recur_within_an_epoch_are_still_discounted():
    discounts = compute_small_discounts(1, [610] * 80, lambda rows: read_rows(rows % 61), steps_per_epoch=11)
    assert discounts[20:].min() > 700


@pytest.mark.parametrize(
    ("sizes", "steps_per_epoch"), [(range(610, 690), 80), ([610] * 80, 1)], ids=["size", "epoch"]
)
def test_repeats_are_discounted_despite_a_new_order_in_each_step(sizes, steps_per_epoch):
    discounts = compute_small_discounts(
        1, sizes, lambda rows: read_rows(rows % 61), steps_per_epoch=steps_per_epoch
    )
    assert discounts[20:].mean() > 700


@pytest.mark.parametrize("period", [1, 4])
def test_distinct_rows_that_grow_in_each_step_are_never_discounted(period):
    assert not compute_small_discounts(period, range(310, 390)).any()


def test_lower_quota_does_not_make_distinct_rows_count_as_repeats(monkeypatch):
    monkeypatch.setattr("guildhall.learning.passes.DUPLICATE_HORIZON", 64)
    assert not compute_small_discounts(1, [2000] * 160, get_quota=lambda step: 80 if step < 40 else 4).any()


@pytest.mark.parametrize("first_id", MEMBER_IDS[:2])
def test_member_that_reported_shared_rows_later_is_discounted(first_id):
    first_index = MEMBER_IDS.index(first_id)
    sizes = {first_id: 300, MEMBER_IDS[1 - first_index]: 300}
    discounts = compute_sharing_discounts(sizes)
    assert not discounts[:, first_index].any()
    assert discounts[50:, 1 - first_index].min() > 900


def test_additional_rows_do_not_give_a_newer_node_precedence():
    discounts = compute_sharing_discounts({"small": 300, "large-1": 330})
    assert not discounts[:, 0].any()
    assert discounts[50:, 1].min() > 700


def test_append_after_the_copy_does_not_make_the_original_a_copy():
    discounts = compute_sharing_discounts({"large-1": 300, "small": 330})
    assert discounts[50:, 0].mean() < 1.25 * discounts[50:, 1].mean()
    assert discounts[:, :2].max() < 700


@pytest.mark.parametrize(
    ("form_count", "field_count", "member_indexes", "is_discounted"),
    [(50, 4, [0], False), (5, 2, [0], False), (50, 4, [0, 1], False), (50, 0, [0], True)],
)
def test_only_equal_texts_are_repeats_or_copies(form_count, field_count, member_indexes, is_discounted):
    """The texts of member_indexes are forms, of which only the last field_count tokens vary."""
    model = build_model(STANDIN_SPEC)
    samples = create_validation_set(model.spec, 0, 3 * LARGE_SIZE)
    weights = model.initial_weights[: model.encoder_parameter_count]

    def read_visit(member_index, rows):
        batch = samples[member_index * LARGE_SIZE + rows]
        if member_index in member_indexes:
            forms, end = samples[rows % form_count], model.spec.sequence_length - field_count
            batch.tokens[:, :end], batch.labels[:] = forms.tokens[:, :end], forms.labels
        return EncoderPass(model, weights, batch, 0).activations, batch.labels, hash_texts(batch)

    discounts = compute_step_discounts([report_sizes(dict.fromkeys(MEMBER_IDS, LARGE_SIZE))] * 80, read_visit)
    assert discounts[20:, 0].min() > 700 if is_discounted else not discounts.any()

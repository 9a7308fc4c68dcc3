"""The first reporter of a dataset stays the first. The copier is the older member."""

import random

import pytest
from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.quotas import allocate_batch, count_distinct_samples
from guildhall.accounting.control.state import DatasetIndex, apply_events
from guildhall.testing.checks.reference_schedule import ReferenceSchedule
from tests.support.memory_ledger import FIRST_MONTH, MEMBER_IDS, MemoryLedger

COPIER_ID, ORIGINAL_ID, THIRD_ID = MEMBER_IDS
MODEL_CHANGE = events.ModelChanged(
    manifest=MemoryLedger().control.manifest,
    validation_set="b" * 64,
    held_out_set=None,
    probes={},
    keeps_weights=True,
)


def create_report(member_id, digest, sample_count=1000, node_id="node", source=""):
    return events.NodeDataChanged(member_id, node_id, sample_count, digest, source)


def apply_after_copy(changes, format_version=4):
    control = MemoryLedger().control
    changes = [
        events.PayRulesScheduled(PayRules(), FIRST_MONTH),
        events.PayRulesAdopted(FIRST_MONTH),
        create_report(ORIGINAL_ID, "order:set"),
        create_report(COPIER_ID, "order:set"),
        create_report(THIRD_ID, "third", 500),
        *changes,
    ]
    log = (
        events.Event(*each, format_version=format_version)
        for each in enumerate(changes, control.sequence + 1)
    )
    return apply_events(control, log)


def get_row_priority(control, member_id):
    nodes = control.members[member_id].nodes.values()
    return max(node.row_priority for node in nodes if node.certificate_serials)


HISTORIES = {
    "outage": [create_report(ORIGINAL_ID, "empty", 0), create_report(ORIGINAL_ID, "order:set")],
    "new index": [
        *(create_report(ORIGINAL_ID, f"part-{index}", 2**index) for index in range(10)),
        create_report(ORIGINAL_ID, "order:set"),
    ],
    "sorted": [create_report(ORIGINAL_ID, "sorted:set")],
    "both sorted": [create_report(COPIER_ID, "sorted:set"), create_report(ORIGINAL_ID, "sorted:set")],
    "replaced node": [
        events.NodeEnrolled(ORIGINAL_ID, "node", ()),
        events.NodeEnrolled(ORIGINAL_ID, "next", ("serial",)),
        create_report(ORIGINAL_ID, "order:set", node_id="next"),
    ],
    "model change": [MODEL_CHANGE, create_report(COPIER_ID, "new"), create_report(ORIGINAL_ID, "new")],
    "model change with more samples": [
        MODEL_CHANGE,
        create_report(COPIER_ID, "part", 10),
        create_report(COPIER_ID, "new", 1200),
        create_report(ORIGINAL_ID, "other-part", 20),
        create_report(ORIGINAL_ID, "new", 1200),
    ],
    "copy enrolled at a model change": [
        create_report(COPIER_ID, "own"),
        MODEL_CHANGE,
        create_report(COPIER_ID, "new"),
        create_report(ORIGINAL_ID, "part", 10),
        create_report(ORIGINAL_ID, "new"),
    ],
}


@pytest.mark.parametrize("changes", HISTORIES.values(), ids=HISTORIES)
def test_copy_never_displaces_the_first_reporter(changes):
    control = apply_after_copy(changes)
    assert count_distinct_samples(control.list_enrolled_members()) == [1, changes[-1].sample_count, 500]
    assert get_row_priority(control, ORIGINAL_ID) < get_row_priority(control, COPIER_ID)


@pytest.mark.parametrize("name", HISTORIES)
def test_copy_counts_only_if_nothing_but_an_equal_size_shows_which_node_was_first(name):
    control = apply_after_copy(changes := HISTORIES[name], format_version=6)
    copy_size = 1000 if name == "copy enrolled at a model change" else 1
    expected_sizes = [copy_size, changes[-1].sample_count, 500]
    assert count_distinct_samples(control.list_enrolled_members()) == expected_sizes


@pytest.mark.parametrize("changes", HISTORIES.values(), ids=HISTORIES)
def test_released_events_keep_their_quotas(changes):
    control = apply_after_copy(changes, format_version=3)
    assert count_distinct_samples(control.list_enrolled_members()) == [changes[-1].sample_count, 1, 500]


def test_first_reporter_that_deletes_rows_precedes_the_copy_for_the_other_rows():
    control = apply_after_copy(
        [create_report(ORIGINAL_ID, "less", 999), create_report(ORIGINAL_ID, "least", 998)]
    )
    assert get_row_priority(control, ORIGINAL_ID) < get_row_priority(control, COPIER_ID)


@pytest.mark.parametrize("digest", ["third", "third:set", "order:third"])
def test_first_reporter_gains_no_priority_for_another_dataset(digest):
    control = apply_after_copy([create_report(ORIGINAL_ID, digest)])
    assert count_distinct_samples(control.list_enrolled_members())[1:] == [1, 500]


def test_former_copier_is_the_first_reporter_of_its_own_dataset():
    control = apply_after_copy([create_report(COPIER_ID, "own"), create_report(ORIGINAL_ID, "own")])
    assert count_distinct_samples(control.list_enrolled_members()) == [1000, 1, 500]


def test_rows_that_an_older_node_adds_at_a_model_change_have_no_priority():
    reports = create_report(THIRD_ID, "new", 500), create_report(ORIGINAL_ID, "both", 1500)
    control = apply_after_copy([MODEL_CHANGE, *reports])
    assert get_row_priority(control, THIRD_ID) < get_row_priority(control, ORIGINAL_ID)


SOURCE_REPORTS = [
    create_report(COPIER_ID, "own", 600, source="own files"),
    create_report(THIRD_ID, "third", 500, source="files"),
]
COPIES = {
    "replaced dataset of that size": [create_report(COPIER_ID, "new", 600, source="files")],
    "converted files": [create_report(COPIER_ID, "new", 600, source="converted files")],
    "new node": [
        events.NodeEnrolled(COPIER_ID, "node", ()),
        events.NodeEnrolled(COPIER_ID, "next", ("serial",)),
        create_report(COPIER_ID, "new", 600, "next", "files"),
    ],
}


@pytest.mark.parametrize("part_count", [0, 8])
@pytest.mark.parametrize("model_change_count", [1, 2])
@pytest.mark.parametrize("copy", COPIES.values(), ids=COPIES)
def test_copy_that_is_first_reported_at_a_model_change_does_not_displace_a_resized_original(
    copy, model_change_count, part_count
):
    parts = [create_report(THIRD_ID, f"part-{index}", 510 + index) for index in range(part_count)]
    updates = [MODEL_CHANGE, *parts] * model_change_count
    report = create_report(THIRD_ID, "new", 600, source="files")
    control = apply_after_copy([*SOURCE_REPORTS, *updates, *copy, report], format_version=5)
    assert count_distinct_samples(control.list_enrolled_members()) == [1, 1000, 600]
    assert get_row_priority(control, THIRD_ID) < get_row_priority(control, COPIER_ID)


def test_older_node_that_takes_most_of_anothers_rows_at_a_model_change_has_no_priority_for_them():
    older_report = create_report(ORIGINAL_ID, "order:set", source="older files")
    reports = (
        create_report(ORIGINAL_ID, "most", 599, source="edited files"),
        create_report(THIRD_ID, "new", 600, source="files"),
    )
    control = apply_after_copy([older_report, *SOURCE_REPORTS, MODEL_CHANGE, *reports], format_version=5)
    assert get_row_priority(control, THIRD_ID) < get_row_priority(control, ORIGINAL_ID)


def test_source_digest_of_another_member_gives_no_priority():
    reports = create_report(ORIGINAL_ID, "third", 500, source="files")
    control = apply_after_copy([*SOURCE_REPORTS, reports], format_version=5)
    assert count_distinct_samples(control.list_enrolled_members()) == [600, 1, 500]


CLAIM, UPDATE = (
    create_report(ORIGINAL_ID, "new", 600, source="older files"),
    create_report(THIRD_ID, "new", 600, source="files"),
)
CLAIMS = {
    "before the owner's update": [MODEL_CHANGE, CLAIM, UPDATE],
    "after the owner's update": [MODEL_CHANGE, UPDATE, CLAIM],
    "without a model change": [create_report(ORIGINAL_ID, "third", 500, source="older files")],
    "repeated": [MODEL_CHANGE, CLAIM, UPDATE, create_report(ORIGINAL_ID, "other"), CLAIM],
    "and then the owner's files": [MODEL_CHANGE, CLAIM, UPDATE, replace(CLAIM, source_digest="files")],
    "at two model changes": [
        *(MODEL_CHANGE, CLAIM, UPDATE, MODEL_CHANGE),
        *(replace(each, dataset_digest="newer") for each in (CLAIM, UPDATE)),
    ],
}


@pytest.mark.parametrize("claim", CLAIMS.values(), ids=CLAIMS)
def test_modified_older_node_cannot_claim_anothers_rows_for_its_own_files(claim):
    changes = [create_report(ORIGINAL_ID, "order:set", source="older files"), *SOURCE_REPORTS, *claim]
    members = apply_after_copy(changes, format_version=6).list_enrolled_members()
    assert count_distinct_samples(members)[2] == members[2].sample_count
    # Stored steps keep their quotas.
    assert count_distinct_samples(apply_after_copy(changes, format_version=5).list_enrolled_members())[2] == 1


@pytest.mark.parametrize("copy", ["replaced dataset of that size", "new node"])
def test_copy_of_the_same_files_is_proven_at_a_model_change(copy):
    control = apply_after_copy([*SOURCE_REPORTS, MODEL_CHANGE, *COPIES[copy], UPDATE], format_version=6)
    assert count_distinct_samples(control.list_enrolled_members()) == [1, 1000, 600]


def test_second_node_of_a_member_adds_nothing_after_a_model_change():
    second_node = events.NodeEnrolled(THIRD_ID, "next", ("serial",)), replace(UPDATE, node_id="next")
    control = apply_after_copy([*SOURCE_REPORTS, MODEL_CHANGE, UPDATE, *second_node], format_version=6)
    assert count_distinct_samples(control.list_enrolled_members())[2] == 600


class ExhaustiveIndex(DatasetIndex):
    def _select_members(self, state, member_ids):
        return list(state.members.values())


@pytest.mark.parametrize("seed", range(20))
def test_index_of_datasets_gives_the_result_of_reading_every_node(seed):
    generator, expected = random.Random(seed), apply_after_copy([])
    initial, log = expected, []
    for _ in range(60):
        digest = generator.choice(["", "sorted:"]) + generator.choice(["set", "a", "b", "c", "d"])
        report = create_report(generator.choice(MEMBER_IDS), digest, generator.choice([0, 500, 1000, 1000]))
        log.append(events.Event(expected.sequence + 1, MODEL_CHANGE if generator.random() < 0.1 else report))
        expected = apply_events(expected, log[-1:], ExhaustiveIndex())
        assert apply_events(initial, log) == expected


def test_independent_checker_counts_the_same_nodes():
    generator, genesis = random.Random(0), MemoryLedger().replicas.records[0]
    for _ in range(200):
        changes = [events.PayRulesScheduled(PayRules(), FIRST_MONTH), events.PayRulesAdopted(FIRST_MONTH)]
        for _ in range(7):
            member_id, digest, source = map(generator.choice, (MEMBER_IDS, "abc", ["", "x", "y", "z"]))
            report = create_report(member_id, digest, source=source)
            changes.append(MODEL_CHANGE if generator.random() < 0.15 else report)
        log = *genesis.events, *(events.Event(*each) for each in enumerate(changes, len(genesis.events) + 1))
        (reference := ReferenceSchedule()).skip_step(replace(genesis, events=log))
        assert reference.quotas.tolist() == list(allocate_batch(apply_events(None, log)).quotas.values())

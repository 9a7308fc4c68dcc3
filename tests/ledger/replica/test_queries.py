import functools
import gc
import tracemalloc

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.events import MemberAdmitted, MemberRemoved, ProfileEdited
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.profiles import MaxUpdateNorm, Profile
from guildhall.accounting.steps.balances import decode_balances
from guildhall.errors import InvalidInputError, NotFoundError, UnavailableError
from guildhall.ledger.replica.core import ReplicaCore, initialize_storage
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.member_history import find_unindexed_segment, index_segment
from guildhall.ledger.replica.queries import answer_query
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.store.retention import Retention
from guildhall.ledger.store.state import advance_state, decode_snapshot
from guildhall.ledger.store.step_store import StepStore
from guildhall.ledger.store.totals import StoredTotals
from tests.support.replica_chain import Chain, create_member_changes

STEP_COUNT = 1400
EDIT_STEPS = [0, 255, 256, 700, 1390, 1399]


@pytest.fixture(scope="module")
def chain():
    changes = {
        step: [ProfileEdited("member-0", version, (MaxUpdateNorm(step),))]
        for version, step in enumerate(EDIT_STEPS, 1)
    }
    changes[100] = [MemberRemoved("member-1"), MemberRemoved("member-2")]
    changes[1100] = [MemberAdmitted("member-1"), *create_member_changes("member-3")]
    chain = Chain()
    for step in range(STEP_COUNT):
        chain.append_step(*changes.get(step, ()))
    return chain


@pytest.fixture(scope="module", params=["unindexed", "indexed", "damaged_index"])
def history(request, tmp_path_factory, chain):
    store = StepStore(tmp_path_factory.mktemp("queries"))
    initialize_storage(store, chain.payloads[0])
    core = ReplicaCore(store)
    core.recover_from_storage()
    core.import_records([payload.record for payload in chain.payloads[1:]])
    history = History(core, store)
    if request.param != "unindexed":
        index_segments(history)
    if request.param == "damaged_index":
        paths = sorted(store.directory.glob("member-index-*/*"))
        paths[1].write_bytes(paths[2].read_bytes())
        paths[2].write_bytes(paths[2].read_bytes()[:300])
        paths[3].write_bytes(b"")
        paths[5].unlink()
    return history


def index_segments(history):
    while (segment_index := find_unindexed_segment(history)) is not None:
        index_segment(history, segment_index)


@pytest.mark.parametrize("version", [0, 1, 255, 256, 257, 777, 1280, STEP_COUNT])
def test_balances_equal_the_sum_of_the_entries(history, chain, version):
    balances = decode_balances(answer_query(history, messages.GetBalances(chain.head, version)))
    assert [balances.get_totals(index) for index in range(4)] == [
        chain.sum_scores(index, version) for index in range(4)
    ]


@pytest.mark.parametrize("version", [0, 255, 256, 701, 1101, STEP_COUNT])
def test_totals_and_control_state_equal_those_of_a_whole_replay(history, chain, version):
    expected = functools.reduce(advance_state, (each.record for each in chain.payloads[: version + 1]), None)
    state = decode_snapshot(answer_query(history, messages.GetSnapshot(chain.head, version)))
    assert (state.head, state.control) == (expected.head, expected.control)
    assert answer_query(history, messages.GetControlState(chain.head, version)) == expected.control
    totals = answer_query(history, messages.GetTotals(chain.head, version))
    assert totals == StoredTotals.from_boundary(expected.totals) == StoredTotals.from_boundary(state.totals)


def test_month_ends_are_loaded_in_advance(history, chain, monkeypatch):
    requests = [messages.GetTotals(chain.head, 777), messages.GetPayRules(chain.head, 777)]
    expected = [answer_query(history, request) for request in requests]
    history = History(history.core, history.store)
    history.retention = Retention(month_ends=frozenset({300, 777, STEP_COUNT + 1}))
    while (version := history.find_unloaded_month_end()) is not None:
        history.load_month_end(version)
    monkeypatch.setattr(history, "store", None)
    assert [answer_query(history, request) for request in requests] == expected


def test_every_profile_version_is_retrievable(history, chain):
    expected = [Profile(version, (MaxUpdateNorm(step),), step) for version, step in enumerate(EDIT_STEPS, 1)]
    for profile in [Profile(), *expected]:
        assert answer_query(history, messages.GetProfile(chain.head, "member-0", profile.version)) == profile


def test_member_state_and_policy_are_those_of_the_version(history, chain):
    states = [
        answer_query(history, messages.GetMemberState(chain.head, version, "member-0"))
        for version in (700, 701)
    ]
    assert [state.member.profile.version for state in states] == [3, 4]
    assert answer_query(history, messages.GetPolicy(chain.head, 700)) == chain.control.policy


def test_record_pages_cover_the_chain(history, chain):
    records = []
    while page := answer_query(history, messages.GetRecords(chain.head, len(records) - 1, STEP_COUNT)):
        records += page
    assert records == [payload.record for payload in chain.payloads]


@pytest.mark.parametrize(
    ("member_index", "start_step", "expected_steps"),
    [
        (0, 254, [254, 255, 256]),
        (1, 98, [98, 99, 1100]),
        (2, 99, [99]),
        (3, 0, [1100, 1101, 1102]),
        (0, 1399, [1399]),
        (9, 0, []),
    ],
)
def test_member_entries_skip_steps_outside_the_membership(
    history, chain, member_index, start_step, expected_steps
):
    response = answer_query(history, messages.GetMemberEntries(chain.head, member_index, start_step, 3))
    assert response.steps == expected_steps
    assert response.worker_names == ["worker-0"] * len(expected_steps)
    expected_rows = [
        row
        for step in expected_steps
        for row in chain.entries[step + 1]
        if row["member_index"] == member_index
    ]
    assert list(decode_entries(response.entries)) == expected_rows


def test_nothing_beyond_the_callers_head_is_visible(history, chain):
    head = chain.heads[256]
    for request in (
        messages.GetBalances(head, 257),
        messages.GetBlob(head, 257, "weights"),
        messages.GetRecords(head, 256, 257),
        messages.GetProfile(head, "member-0", 3),
    ):
        with pytest.raises(NotFoundError):
            answer_query(history, request)
    assert answer_query(history, messages.GetMemberEntries(head, 0, 255, 5)).steps == [255]
    assert answer_query(history, messages.GetControlState(head)).sequence == head.control_sequence


@pytest.mark.parametrize("version", [5, STEP_COUNT, STEP_COUNT + 1])
def test_unknown_head_gets_no_answer(history, chain, version):
    head = replace(chain.head, model_version=version, hash="0" * 64)
    with pytest.raises(UnavailableError):
        answer_query(history, messages.GetBalances(head, 1))


def test_entry_limit_is_bounded(history, chain):
    with pytest.raises(InvalidInputError, match="limit=1000000"):
        answer_query(history, messages.GetMemberEntries(chain.head, 0, 0, 10**6))


def test_reads_of_old_segments_retain_less_than_one_segment(history, chain):
    def read_segments(history):
        for version in range(1, 1100, 128):
            answer_query(history, messages.GetBalances(chain.head, version))
            answer_query(history, messages.GetRecords(chain.head, version, version + 1))
        answer_query(history, messages.GetProfile(chain.head, "member-0", 2))

    read_segments(history)
    new_history = History(history.core, history.store)
    tracemalloc.start()
    try:
        read_segments(new_history)
        gc.collect()
        retained_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert retained_bytes < sum(map(len, history.read_sealed_segment(1)))


def test_rebuilt_index_answers_without_reading_records(history, chain, monkeypatch):
    requests = [
        messages.GetMemberEntries(chain.head, 1, 0, STEP_COUNT),
        messages.GetMemberEntries(chain.head, 0, 0, STEP_COUNT),
        messages.GetProfile(chain.head, "member-0", 4),
    ]
    expected = [answer_query(history, request) for request in requests]
    index_segments(history)
    monkeypatch.setattr(history.store, "read_record", None)
    assert [answer_query(history, request) for request in requests] == expected

import multiprocessing
import pickle
import resource
import signal
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil
import pytest
from hypothesis import given
from hypothesis import strategies as st

from guildhall.dataplane.arena import ALIGNMENT, MIN_MAPPING_BYTES, Arena, ExpiredHandleError, Shared
from guildhall.errors import GuildhallError
from tests.support.signals import suspend_processes

FORK = multiprocessing.get_context("fork")


@pytest.fixture(scope="module")
def arena():
    return Arena()


@pytest.fixture
def owner():
    """Another process, and the handle of an array that it shares."""
    receiver, sender = FORK.Pipe(duplex=False)

    def share_array():
        shared = Arena().share_value(np.arange(3))
        sender.send(shared.handle)
        signal.pause()

    process = FORK.Process(target=share_array)
    process.start()
    yield process, receiver.recv()
    process.kill()
    process.join()


def test_reader_gets_aligned_read_only_copies_of_the_arrays(arena):
    original = {"odd": np.arange(3, dtype=np.int8), "matrix": np.eye(300), "name": "text"}
    shared = arena.share_value(original)
    pickled = pickle.dumps(shared)

    value = pickle.loads(pickled).value

    assert len(pickled) < 500
    np.testing.assert_equal(value, original)
    assert value["matrix"].ctypes.data % ALIGNMENT == 0
    assert not value["matrix"].flags.writeable


def test_reader_detects_that_its_slot_was_reused(arena):
    handle = (vector := arena.allocate_vector(8)).handle
    vector.value.fill(1)
    reader = Shared(handle)
    assert reader.value.tolist() == [1] * 8

    del vector
    assert not reader.is_valid()
    successor = arena.allocate_vector(8)

    assert successor.handle.offset == handle.offset
    assert successor != reader
    with pytest.raises(ExpiredHandleError):
        reader.verify()
    with pytest.raises(ExpiredHandleError):
        Shared(handle).value.sum()


def test_slot_stays_allocated_for_a_view_and_for_an_enclosing_value(arena):
    vectors = [arena.allocate_vector(8) for _ in range(2)]
    readers = [Shared(vector.handle) for vector in vectors]
    references = [vectors[0].value[2:].data, arena.share_value((vectors[1], 5))]

    vectors.clear()
    assert [reader.is_valid() for reader in readers] == [True, True]
    references.clear()
    assert [reader.is_valid() for reader in readers] == [False, False]


def test_values_of_varying_sizes_use_few_slots(arena):
    offsets = {arena.allocate_vector(length).handle.offset for length in range(100_000, 200_000, 100)}

    assert len(offsets) <= 10


@given(st.lists(st.tuples(st.integers(0, 5), st.integers(0, 20_000)), max_size=30))
def test_live_slots_never_overlap(arena, allocations):
    vectors = {}
    for key, length in allocations:
        vectors[key] = arena.allocate_vector(length)
        vectors[key].value.fill(key)

    assert all((Shared(vector.handle).value == key).all() for key, vector in vectors.items())


def test_forked_child_does_not_release_the_slots_of_its_parent(arena):
    values = [arena.share_value("value")]

    def release_value():
        values.pop().mark_reader()

    child = FORK.Process(target=release_value)
    child.start()
    child.join()

    assert values[0].get_reader_pid() == child.pid
    assert values[0].is_valid()


def test_paused_owner_does_not_block_a_reader(owner):
    process, handle = owner
    suspend_processes(psutil.Process(process.pid))

    assert Shared(handle).value.tolist() == [0, 1, 2]


@pytest.mark.parametrize("was_read", [False, True])
def test_handle_of_a_dead_owner_expires_and_earlier_views_stay_readable(owner, was_read):
    process, handle = owner
    view = Shared(handle).value if was_read else np.arange(3)

    process.kill()
    process.join()
    Arena()

    assert not Shared(handle).is_valid()
    assert view.tolist() == [0, 1, 2]


def test_reused_descriptor_number_is_not_mapped(arena):
    shared = arena.share_value("value")
    segment = shared.handle.segment

    assert not Shared(shared.handle._replace(segment=segment._replace(inode=segment.inode + 1))).is_valid()


def test_reader_follows_a_segment_that_grows_after_it_was_mapped():
    connection, owner_connection = FORK.Pipe()

    def share_vectors():
        arena, vectors = Arena(), []
        while length := owner_connection.recv():
            vectors.append(arena.allocate_vector(length))
            vectors[-1].value[-1] = len(vectors)
            owner_connection.send(vectors[-1])

    process = FORK.Process(target=share_vectors, daemon=True)
    process.start()
    views = []
    # The second slot starts within the first mapping. The last starts beyond the second mapping.
    for length, is_read in (1, True), (MIN_MAPPING_BYTES // 4, True), (MIN_MAPPING_BYTES, False), (1, True):
        connection.send(length)
        shared = connection.recv()
        if is_read:
            shared.verify()
            views.append(shared.value)
            assert len(shared.value) == length
    connection.send(0)
    process.join()

    assert [view[-1] for view in views] == [1, 2, 4]


def allocate_under_limit(limit_type):
    limit = psutil.Process().memory_info().vms + (1 << 30)
    resource.setrlimit(limit_type, (limit, limit))
    arenas = [Arena() for _ in range(8)]
    with pytest.raises(MemoryError) as error:
        arenas[0].allocate_vector(limit)
    return str(error.value), [arena.share_value("value").is_valid() for arena in arenas]


@pytest.mark.parametrize(
    ("limit_type", "option"), [(resource.RLIMIT_AS, "ulimit -v"), (resource.RLIMIT_FSIZE, "ulimit -f")]
)
def test_arena_works_under_a_limit_and_names_it_when_exceeded(limit_type, option):
    with ProcessPoolExecutor(1, FORK) as executor:
        message, results = executor.submit(allocate_under_limit, limit_type).result()

    assert option in message
    assert results == [True] * 8


def test_arena_refuses_a_weakly_ordered_processor(monkeypatch):
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    with pytest.raises(GuildhallError, match=r"machine=aarch64.*x86_64"):
        Arena()

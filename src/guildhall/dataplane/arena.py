"""The shared memory of one host, in which every process writes only its own segment.

No process holds a lock, so pausing or killing one blocks no other. An owner may reuse a slot while a paused
reader still has its handle. A reader must therefore call Shared.verify after it has used a value and before
it publishes a result: tokens are never repeated, so a slot that is valid then was valid throughout.
That relies on x86-64, which keeps loads in order and stores in order; Python has no memory barrier.
See journal/host-arena.md.
"""

import errno
import functools
import itertools
import mmap
import os
import pickle
import platform
import resource
import struct
import weakref
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, Generic, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from guildhall.dataplane.descriptors import is_descriptor_open, open_descriptor, share_descriptor
from guildhall.errors import GuildhallError, IntegrityError
from guildhall.formats.weights import Vector
from guildhall.system.limits import describe_error
from guildhall.system.runtime import create_memory_file
from guildhall.wire.peer_messages import Handle, SharedDescriptor

T = TypeVar("T")

# The size of a sparse file: a page uses memory once it is written.
SEGMENT_BYTES = 1 << 38
# A process maps only the prefix of a segment that it accesses, because RLIMIT_AS counts unused pages too.
MIN_MAPPING_BYTES = 1 << 25
# A cache line, which is also the widest SIMD vector. The header of a slot has this size.
ALIGNMENT = 64
SIZE_CLASSES_PER_DOUBLING = 8
FLOAT32_BYTES = 4
# The token, which is 0 in a free slot, and the pid of the process that last called mark_reader.
_HEADER = struct.Struct("=QQ")
_HEADER_FIELD = struct.Struct("=Q")

_segments: dict[SharedDescriptor, mmap.mmap] = {}
# By identity. Each keeps its arena alive, and releases its slot once that is unreferenced.
_slot_references: dict[int, weakref.ref[Any]] = {}


class ExpiredHandleError(IntegrityError):
    """The owner of a slot has released it or has exited."""


class Shared(Generic[T]):
    """A value in shared memory. Pickling it copies only the handle. Only its owner may modify its arrays."""

    def __init__(self, handle: Handle, lease: object = None) -> None:
        """The slot stays allocated at least until lease is garbage collected."""
        self.handle = handle
        self._lease = lease

    def __reduce__(self) -> tuple[Any, ...]:
        # Plain values, because pickling a named tuple runs Python code and looks up its class.
        return _restore_shared, (*self.handle.segment, *self.handle[1:])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Shared) and self.handle == other.handle

    def __hash__(self) -> int:
        return hash(self.handle)

    @functools.cached_property
    def value(self) -> T:
        """The value, whose arrays are views of the slot. Raises ExpiredHandleError."""
        handle = self.handle
        sizes = [handle.pickle_size, *handle.array_sizes]
        # The header and the padding between two parts each take at most ALIGNMENT bytes.
        end_offset = handle.offset + sum(sizes) + ALIGNMENT * len(sizes)
        memory = memoryview(_map_segment(handle.segment, end_offset)).toreadonly()
        pickled, *arrays = _split_slot(memory[handle.offset :], sizes)
        pickled_copy = bytes(pickled)
        self.verify()
        if handle.pickle_size:
            return cast(T, pickle.loads(pickled_copy, buffers=arrays))
        return cast(T, np.frombuffer(arrays[0], np.float32))

    def is_valid(self) -> bool:
        try:
            self.verify()
        except ExpiredHandleError:
            return False
        return True

    def verify(self) -> None:
        """Raise ExpiredHandleError unless the slot still has this value."""
        handle = self.handle
        try:
            token = _HEADER_FIELD.unpack_from(_segments[handle.segment], handle.offset)[0]
        except (KeyError, struct.error):
            # This process has not mapped the slot yet.
            token = self._read_header()[0]
        if token != handle.token:
            raise ExpiredHandleError(f"a shared slot has token={token}; expected {self.handle.token}")

    def mark_reader(self) -> None:
        """Record this process for get_reader_pid. It is only a hint, so any process may write it."""
        offset = self.handle.offset + _HEADER_FIELD.size
        _HEADER_FIELD.pack_into(self._map_header(), offset, os.getpid())

    def get_reader_pid(self) -> int | None:
        return self._read_header()[1] or None

    def _read_header(self) -> tuple[int, ...]:
        return _HEADER.unpack_from(self._map_header(), self.handle.offset)

    def _map_header(self) -> mmap.mmap:
        return _map_segment(self.handle.segment, self.handle.offset + ALIGNMENT)


def _restore_shared(pid: int, number: int, inode: int, *fields: Any) -> Shared[Any]:
    return Shared(Handle(SharedDescriptor(pid, number, inode), *fields))


class Arena:
    """This process's segment. A slot is released when its Shared and all views of it are unreferenced."""

    def __init__(self) -> None:
        if (machine := platform.machine()) != "x86_64":
            raise GuildhallError(
                f"a worker or custodian cannot run on machine={machine}, because its shared memory "
                "requires the memory ordering of x86_64"
            )
        number = create_memory_file("guildhall-arena")
        weakref.finalize(self, os.close, number)
        size_limit, _ = resource.getrlimit(resource.RLIMIT_FSIZE)
        self._size = SEGMENT_BYTES if size_limit == resource.RLIM_INFINITY else min(SEGMENT_BYTES, size_limit)
        os.ftruncate(number, self._size)
        self._descriptor = share_descriptor(number)
        self._memory = _map_segment(self._descriptor, ALIGNMENT)
        self._end_offset = 0
        # By slot size. The most recently released slot is reused first, because it is likely in a CPU cache.
        self._free_offsets: defaultdict[int, list[int]] = defaultdict(list)
        self._tokens = itertools.count(1)

    def allocate_vector(self, length: int) -> Shared[Vector]:
        """Return an uninitialized vector."""
        shared, slot = self._allocate_slot(0, (length * FLOAT32_BYTES,))
        vars(shared)["value"] = np.frombuffer(slot.data, np.float32, length, ALIGNMENT)
        return shared

    def share_value(self, value: T) -> Shared[T]:
        """Return a copy of value in a new slot. The result keeps every Shared within value allocated."""
        buffers: list[pickle.PickleBuffer] = []
        pickled = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
        arrays = [buffer.raw() for buffer in buffers]
        array_sizes = tuple(map(len, arrays))
        shared, slot = self._allocate_slot(len(pickled), array_sizes)
        destinations = _split_slot(slot.data, [len(pickled), *array_sizes])
        for destination, source in zip(destinations, [memoryview(pickled), *arrays], strict=True):
            destination[:] = source
        vars(shared)["value"] = value
        return shared

    def copy_value(self, shared: Shared[T]) -> Shared[T]:
        """Return a copy in this segment, which other processes can read after the owner of shared exits."""
        copy = self.share_value(shared.value)
        # copy.value is shared.value, whose arrays are views of the other slot.
        return Shared(copy.handle, lease=copy)

    def _allocate_slot(
        self, pickle_size: int, array_sizes: tuple[int, ...]
    ) -> tuple[Shared[Any], NDArray[np.uint8]]:
        slot_size = _compute_slot_size(pickle_size, array_sizes)
        if free_offsets := self._free_offsets[slot_size]:
            offset = free_offsets.pop()
        else:
            self._check_capacity(self._end_offset + slot_size)
            offset = self._end_offset
            self._end_offset += slot_size
        memory = self._memory
        if len(memory) < offset + slot_size:
            memory = self._memory = _map_segment(self._descriptor, offset + slot_size)
        slot: NDArray[np.uint8] = np.frombuffer(memory, np.uint8, slot_size, offset)
        release_slot = functools.partial(self._release_slot, offset, slot_size)
        reference = weakref.ref(slot, release_slot)
        _slot_references[id(reference)] = reference
        handle = Handle(self._descriptor, offset, next(self._tokens), pickle_size, array_sizes)
        _HEADER.pack_into(self._memory, offset, handle.token, 0)
        return Shared(handle, slot), slot

    def _check_capacity(self, end_offset: int) -> None:
        """Raise MemoryError unless the segment can be used up to end_offset."""
        if end_offset > self._size:
            raise MemoryError(
                f"the shared memory needs {end_offset} bytes, but its file has {self._size}; "
                "check the limit on the file size (`ulimit -f`, LimitFSIZE)"
            )
        _map_segment(self._descriptor, end_offset)

    def _release_slot(self, offset: int, slot_size: int, reference: object) -> None:
        del _slot_references[id(reference)]
        # A forked child inherits the finalizers of its parent's slots.
        if os.getpid() == self._descriptor.pid:
            _HEADER.pack_into(self._memory, offset, 0, 0)
            self._free_offsets[slot_size].append(offset)


def _map_segment(descriptor: SharedDescriptor, end_offset: int) -> mmap.mmap:
    """Return a mapping that covers end_offset bytes. Views of an earlier, shorter mapping stay valid."""
    mapping = _segments.get(descriptor)
    if mapping is None:
        # A new segment may replace that of a process that exited, whose memory a mapping would retain.
        for other in [other for other in _segments if not is_descriptor_open(other)]:
            del _segments[other]
    elif len(mapping) >= end_offset:
        return mapping
    size = max(MIN_MAPPING_BYTES, 1 << end_offset.bit_length())
    try:
        with open(open_descriptor(descriptor, os.O_RDWR), "rb", buffering=0) as file:
            mapping = mmap.mmap(file.fileno(), min(size, os.fstat(file.fileno()).st_size))
    except OSError as error:
        message = f"cannot map {size} bytes of the memory of pid={descriptor.pid}: {describe_error(error)}"
        if error.errno == errno.ENOMEM:
            raise MemoryError(message) from error
        raise ExpiredHandleError(message) from error
    _segments[descriptor] = mapping
    return mapping


@functools.lru_cache(256)
def _compute_slot_size(pickle_size: int, array_sizes: tuple[int, ...]) -> int:
    used_size = ALIGNMENT + sum(_round_up(size, ALIGNMENT) for size in (pickle_size, *array_sizes))
    granularity = (1 << used_size.bit_length() - 1) // SIZE_CLASSES_PER_DOUBLING
    return _round_up(used_size, max(mmap.PAGESIZE, granularity))


def _split_slot(slot: memoryview, sizes: Sequence[int]) -> list[memoryview]:
    parts = []
    offset = ALIGNMENT
    for size in sizes:
        parts.append(slot[offset : offset + size])
        offset += _round_up(size, ALIGNMENT)
    return parts


def _round_up(size: int, multiple: int) -> int:
    return size + -size % multiple

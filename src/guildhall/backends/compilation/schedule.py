"""The loops in which a function's kernels run, and the offsets of their temporary buffers."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from guildhall.backends.compilation.ir import GROUP_AXIS, Buffer, Kernel

CACHE_LINE_FLOATS = 16


@dataclass(frozen=True)
class Schedule:
    """setup runs once. Then each group of group_size blocks of samples runs through all phases.

    A phase whose kernels have GROUP_AXIS runs once per group, and any other one runs once per block.
    """

    setup: list[Kernel]
    phases: list[list[Kernel]]
    group_size: int
    # In the workspace, for each temporary buffer.
    offsets: dict[Buffer, int]
    # These have consecutive, aligned copies for the blocks of a group.
    group_buffers: list[Buffer]
    # This prefix of the workspace must be zero at first. It has the inputs of the kernels with GROUP_AXIS,
    # which also compute the missing samples of the last group, and would be slow on subnormal numbers.
    cleared_size: int
    workspace_size: int


def align_size(size: int) -> int:
    return size + -size % CACHE_LINE_FLOATS


def has_group_axis(kernel: Kernel) -> bool:
    return GROUP_AXIS in kernel.output.axes


def create_schedule(
    kernels: Sequence[Kernel], external: Collection[Buffer], lane_count: int, has_sample_axis: bool
) -> Schedule:
    """With has_sample_axis, every kernel runs once. Reusing buffers keeps a block in the L2 cache."""
    setup: list[Kernel] = []
    loop: list[Kernel] = []
    for kernel in kernels:
        is_in_loop = kernel.output.buffer.is_per_sample or kernel.output.buffer in external
        (loop if is_in_loop and not has_sample_axis else setup).append(kernel)
    phases = [list(phase) for _, phase in itertools.groupby(loop, has_group_axis)]

    # For each use of a per-sample temporary buffer: the index in loop, and the indexes of that phase.
    uses: defaultdict[Buffer, list[tuple[int, range]]] = defaultdict(list)
    for start, end in itertools.pairwise([0, *itertools.accumulate(map(len, phases))]):
        for index in range(start, end):
            for access in loop[index].output, *loop[index].loads:
                if access.buffer.is_per_sample and access.buffer not in external:
                    uses[access.buffer].append((index, range(start, end)))
    lifetimes, group_buffers = {}, []
    for buffer, buffer_uses in uses.items():
        (first_index, first_phase), (last_index, last_phase) = buffer_uses[0], buffer_uses[-1]
        lifetimes[buffer] = range(first_index, last_index + 1)
        if first_phase != last_phase or has_group_axis(loop[first_index]):
            lifetimes[buffer] = range(first_phase.start, last_phase.stop)
            group_buffers.append(buffer)

    def get_size(buffer: Buffer) -> int:
        size = align_size(buffer.size * (lane_count if buffer.is_per_sample else 1))
        return size * GROUP_AXIS.size if buffer in group_buffers else size

    cleared = dict.fromkeys(x.buffer for k in loop if has_group_axis(k) for x in k.loads if x.buffer in uses)
    shared = dict.fromkeys(x.output.buffer for x in setup if x.output.buffer not in external)
    *starts, permanent_size = itertools.accumulate(map(get_size, cleared | shared), initial=0)
    offsets = dict(zip(cleared | shared, starts, strict=True))
    live_ranges: dict[Buffer, tuple[int, int]] = {}
    workspace_size = permanent_size
    for buffer in sorted(lifetimes, key=lambda x: lifetimes[x].start):
        if buffer not in offsets:
            live_ranges = {x: y for x, y in live_ranges.items() if lifetimes[buffer].start in lifetimes[x]}
            offset, size = permanent_size, get_size(buffer)
            for start, end in sorted(live_ranges.values()):
                if offset + size <= start:
                    break
                offset = end
            offsets[buffer], live_ranges[buffer] = offset, (offset, offset + size)
            workspace_size = max(workspace_size, offset + size)
    group_size = GROUP_AXIS.size if group_buffers else 1
    return Schedule(
        setup, phases, group_size, offsets, group_buffers, sum(map(get_size, cleared)), workspace_size
    )

"""Divides an index range evenly."""

import itertools


def split_range(start: int, end: int, part_count: int) -> list[slice]:
    """Return part_count consecutive slices of [start, end), whose lengths differ by at most 1."""
    boundaries = (start + (end - start) * index // part_count for index in range(part_count + 1))
    return list(itertools.starmap(slice, itertools.pairwise(boundaries)))

"""Read-only zeros that occupy neither memory nor the processor's caches."""

import functools
import mmap


@functools.lru_cache(8)
def get_zeros(byte_count: int) -> memoryview:
    """The kernel maps every page of the result to its single page of zeros."""
    pages = mmap.mmap(-1, max(1, byte_count), flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
    return memoryview(pages)[:byte_count]

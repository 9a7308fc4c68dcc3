"""Which workers a member's agents stay connected to."""

import functools
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from guildhall.config import Endpoint
from guildhall.data.hashing import derive_seed, hash_counter

Route = tuple[str, ...]
# For each member, two indexes into a list of workers. They are equal only if the list has one worker.
RouteIndexes = NDArray[np.intp]

# A worker's rank for a member is a hash below _REGION_PENALTY, plus these.
_REGION_PENALTY = 1 << 56
_HOST_PENALTY = 1 << 58
_EXCLUDED = 1 << 60


class Router:
    """Rendezvous hashing: all leaders derive the same routes, and a lost worker changes only its own."""

    def __init__(self, workers: Iterable[Endpoint]) -> None:
        self.update_workers(workers)

    def update_workers(self, workers: Iterable[Endpoint]) -> None:
        self.workers = {worker.name: worker for worker in workers}

    def compute_routes(
        self,
        member_ids: tuple[str, ...],
        names: Sequence[str],
        member_regions: Mapping[str, str] = {},
        is_ready: NDArray[np.bool_] | None = None,
    ) -> RouteIndexes:
        """names must not be empty. is_ready[i, j] says whether worker j reports member i as ready."""
        workers = tuple(self.workers[name] for name in names)
        ranks, routes = _rank_workers(member_ids, tuple(map(member_regions.get, member_ids)), workers)
        if is_ready is None:
            return routes
        rows = np.flatnonzero(~np.take_along_axis(is_ready, routes, axis=1).any(axis=1))
        rows = rows[is_ready[rows].any(axis=1)]
        # Retain an existing connection until the agents have connected to the first worker.
        routes = routes.copy()
        routes[rows, 1] = np.where(is_ready[rows], ranks[rows], _EXCLUDED).argmin(axis=1)
        return routes


def name_routes(member_ids: Iterable[str], routes: NDArray[np.str_]) -> dict[str, Route]:
    """routes has the names of each member's workers, which may repeat."""
    return dict(zip(member_ids, map(tuple, map(dict.fromkeys, routes.tolist())), strict=True))


@functools.lru_cache(maxsize=2)
def _rank_workers(
    member_ids: tuple[str, ...], regions: tuple[str | None, ...], workers: tuple[Endpoint, ...]
) -> tuple[NDArray[np.int64], RouteIndexes]:
    """Return the ranks, and the routes: the best worker, and the best other one, on another host if any."""
    hashes = hash_counter(_hash_names(member_ids)[:, np.newaxis], _hash_names(tuple(w.name for w in workers)))
    ranks = (hashes % _REGION_PENALTY).astype(np.int64)
    for region in filter(None, set(regions)):
        is_remote = np.array([worker.region != region for worker in workers])
        ranks[[each == region for each in regions]] += _REGION_PENALTY * is_remote
    first = ranks.argmin(axis=1)
    hosts = np.unique([worker.host for worker in workers], return_inverse=True)[1]
    other_ranks = ranks + _HOST_PENALTY * (hosts == hosts[first, np.newaxis])
    other_ranks[np.arange(len(first)), first] = _EXCLUDED
    return ranks, np.column_stack([first, other_ranks.argmin(axis=1)])


@functools.lru_cache(maxsize=4)
def _hash_names(names: tuple[str, ...]) -> NDArray[np.uint64]:
    return np.array([derive_seed("route", name) for name in names], np.uint64)

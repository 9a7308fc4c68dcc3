"""Which workers a member's agents stay connected to."""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set

from guildhall.config import Endpoint
from guildhall.data.hashing import derive_seed

Route = tuple[str, ...]
# For each usable worker, the members that it reports ready.
Readiness = Mapping[str, Set[str]]


class Router:
    """Rendezvous hashing: all leaders derive the same routes, and a lost worker changes only its own."""

    def __init__(self, workers: Iterable[Endpoint]) -> None:
        self.update_workers(workers)

    def update_workers(self, workers: Iterable[Endpoint]) -> None:
        self.workers = {worker.name: worker for worker in workers}
        self.worker_regions = {name: worker.region for name, worker in self.workers.items()}
        self._rankings: dict[str, list[str]] = {}

    def compute_routes(
        self, member_ids: Iterable[str], readiness: Readiness, member_regions: Mapping[str, str] = {}
    ) -> dict[str, Route]:
        """Return two workers per member, or one if readiness, which must not be empty, has only one."""
        return {
            member_id: self._compute_route(member_id, member_regions.get(member_id), readiness)
            for member_id in member_ids
        }

    def _compute_route(self, member_id: str, region: str | None, readiness: Readiness) -> Route:
        ranking = self._rank_workers(member_id)
        if region:
            ranking = sorted(ranking, key=lambda name: self.worker_regions[name] != region)
        first = next(name for name in ranking if name in readiness)
        if len(readiness) == 1:
            return (first,)

        def iterate_others() -> Iterator[str]:
            return (name for name in ranking if name in readiness and name != first)

        other_hosts = (
            name for name in iterate_others() if self.workers[name].host != self.workers[first].host
        )
        second = next(other_hosts, None) or next(iterate_others())
        if member_id not in readiness[first] and member_id not in readiness[second]:
            # Retain an existing connection until the agents have connected to first.
            second = next((name for name in iterate_others() if member_id in readiness[name]), second)
        return first, second

    def _rank_workers(self, member_id: str) -> Sequence[str]:
        if member_id not in self._rankings:
            self._rankings[member_id] = sorted(
                self.workers, key=lambda name: derive_seed("route", member_id, name)
            )
        return self._rankings[member_id]

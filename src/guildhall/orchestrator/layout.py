"""Groups an epoch's workers into hosts. No I/O."""

from collections.abc import Iterable, Mapping

from guildhall.config import Endpoint
from guildhall.wire.step_messages import HostLayout

# With this many workers on a host, its coordinator visits only members that no other worker can. Its own
# visits would delay every probe and model that the others wait for.
MIN_WORKERS_FOR_DEDICATED_COORDINATOR = 4


def group_workers(workers: Iterable[Endpoint], sharing_domains: Mapping[str, str]) -> tuple[HostLayout, ...]:
    """Return the hosts of the workers in sharing_domains.

    Keeping the order of workers gives a host the same coordinator in every epoch, with its cached assets.
    """
    hosts: dict[tuple[str, str, str], list[str]] = {}
    for worker in workers:
        if worker.name in sharing_domains:
            hosts.setdefault((worker.region, worker.host, sharing_domains[worker.name]), []).append(
                worker.name
            )
    return tuple(HostLayout(tuple(names), region) for (region, _, _), names in hosts.items())


def list_dedicated_coordinators(hosts: Iterable[HostLayout]) -> set[str]:
    return {
        host.worker_names[0]
        for host in hosts
        if len(host.worker_names) >= MIN_WORKERS_FOR_DEDICATED_COORDINATOR
    }

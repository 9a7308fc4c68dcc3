"""Groups an epoch's workers into hosts. No I/O."""

from collections.abc import Iterable, Mapping

from guildhall.config import Endpoint
from guildhall.formats.wire.step_messages import HostLayout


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

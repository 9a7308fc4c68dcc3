"""Which worker of a member's route serves the member in a step. No I/O."""

from collections import Counter
from collections.abc import Mapping

from guildhall.transport.routes import Readiness, Route


def assign_members(routes: Mapping[str, Route], readiness: Readiness) -> dict[str, list[str]]:
    """Return the nonempty shards by worker name, in name order, each with its members in the order of routes.

    A member that is ready nowhere adds no load. It is assigned all the same, because it needs an entry.
    """
    choices = {
        member_id: [name for name in route if member_id in readiness[name]]
        for member_id, route in routes.items()
    }
    # An unassigned member counts toward each of its choices in equal parts.
    loads: Counter[str] = Counter()
    for names in choices.values():
        for name in names:
            loads[name] += 2 // len(names)
    shards: dict[str, list[str]] = {}
    for member_id, names in choices.items():
        chosen, *others = sorted(names, key=loads.__getitem__) or routes[member_id][:1]
        for other in others:
            loads[chosen] += 1
            loads[other] -= 1
        shards.setdefault(chosen, []).append(member_id)
    return dict(sorted(shards.items()))

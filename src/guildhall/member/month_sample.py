"""Verifies a member's entries among the steps that the retention policy keeps of a month."""

import random
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from guildhall.accounting.months import find_month
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.errors import ExpiredError, NotFoundError
from guildhall.ledger.store.retention import list_sample_steps
from guildhall.member.checks import Check
from guildhall.member.recomputation import MissingNodeError, OtherModelError
from guildhall.member.verification import verify_entry

# Bounds the requests for a member that was rarely visited, or that passes few of its nodes.
MAX_DRAWS_PER_ENTRY = 50


def verify_month(
    client: Client, member_id: str, month: str, configs: Sequence[AgentConfig], entry_count: int
) -> Iterator[Check]:
    """Yield the checks of up to entry_count random entries that visited a node in configs.

    Raises NotFoundError if no drawn entry could be recomputed.
    """
    steps = _list_candidate_steps(client, month)
    drawn_steps = random.SystemRandom().sample(steps, min(len(steps), MAX_DRAWS_PER_ENTRY * entry_count))
    verified_count = 0
    for step in drawn_steps:
        if not any(entry.path for entry in client.iterate_entries(member_id, step, step + 1)):
            continue
        try:
            checks = verify_entry(client, member_id, step, configs)
        except (ExpiredError, MissingNodeError, OtherModelError):
            continue
        yield from (replace(check, name=f"step {step} {check.name}") for check in checks)
        verified_count += 1
        if verified_count == entry_count:
            return
    if verified_count == 0:
        raise NotFoundError(
            f"none of {len(drawn_steps)} steps drawn from month={month} has both a retained model and a "
            "visit to one of the given nodes, with the model of their configurations"
        )


def _list_candidate_steps(client: Client, month: str) -> Sequence[int]:
    if (found := find_month(client.list_months(), month)) is None:
        raise NotFoundError(f"month={month} is not one of the ledger's months")
    end_step = client.get_status().model_version if found.end_step is None else found.end_step
    steps = range(found.start_step, end_step)
    return list_sample_steps(client.get_cooperative().retention, steps) or steps

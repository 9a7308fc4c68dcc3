"""Verifies a member's entries among the steps that the retention policy keeps of a month."""

import itertools
import math
import random
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from guildhall.accounting.control.months import find_month
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.client import Client
from guildhall.config import AgentConfig
from guildhall.errors import ExpiredError, NotFoundError
from guildhall.ledger.store.retention import RetentionPeriod, list_sample_steps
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
    drawn_steps = draw_retained_steps(client, month, MAX_DRAWS_PER_ENTRY * entry_count)
    verified_count = 0
    for step in drawn_steps:
        entries = client.iterate_entries(member_id, step, step + 1)
        # A skipped entry can have a path, but it has no update to recompute.
        if not any(entry.path and entry.status != "skipped" for entry in entries):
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


def draw_retained_steps(client: Client, month: str, max_step_count: int) -> list[int]:
    """Alternate between the retention rules, so that the many latest steps do not displace the older ones."""
    if (found := find_month(client.list_months(), month)) is None:
        raise NotFoundError(f"month={month} is not one of the ledger's months")
    period = RetentionPeriod(client.get_cooperative().retention, client.get_status().model_version)
    month_steps = range(found.start_step, period.head_version if found.end_step is None else found.end_step)
    draws = [
        random.SystemRandom().sample(steps, min(len(steps), max_step_count))
        for steps in _list_steps_by_rule(period, month_steps)
    ]
    interleaved_steps = (step for row in itertools.zip_longest(*draws) for step in row if step is not None)
    return list(dict.fromkeys(interleaved_steps))[:max_step_count]


def _list_steps_by_rule(period: RetentionPeriod, month_steps: range) -> Iterator[Sequence[int]]:
    yield list_sample_steps(period.policy, month_steps)
    yield range(max(month_steps.start, period.first_recent_version), month_steps.stop)
    if keep_every := period.policy.keep_every:
        # The optimizer state of a version without a checkpoint is replayed from the preceding versions.
        interval = 1 if keep_every == 1 else math.lcm(keep_every, CHECKPOINT_INTERVAL)
        yield month_steps[-month_steps.start % interval :: interval]

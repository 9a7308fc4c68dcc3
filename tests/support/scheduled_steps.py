"""Histories whose periods, visits and backlogs come from the production scheduler."""

from collections.abc import Container
from dataclasses import dataclass

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.entries import Reason, Status, create_entries
from guildhall.accounting.profiles import MaxSkillGain
from guildhall.accounting.steps import schedule
from guildhall.scheduling.durations import ROUND_TRIP_COUNT, DurationEstimate, Visits
from guildhall.scheduling.members import MemberTable
from guildhall.scheduling.planning import SizeLimits, plan_step
from guildhall.testing.checks.reference_weights import ReferenceStep
from tests.support.worker import create_control

QUOTA = 32
# By profile interval, the samples of a probe that causes it.
PROBE_SAMPLE_COUNTS = {2: 600, 4: 1024}


@dataclass(frozen=True)
class Behavior:
    """What one member does. The containers have steps."""

    is_distant: bool = False
    interval: int = 1
    vetoed_steps: Container[int] = ()
    absent_steps: Container[int] = ()
    # In these, the node answers but the custodian does not.
    unreleased_steps: Container[int] = ()
    admission_step: int = 0
    # Its node reports data in this step, or at the admission if that is later.
    start_step: int = 0
    # The mean and the standard deviation of its score per sample.
    rate: float = 1000
    deviation: float = 0


def schedule_steps(behaviors, step_count, seed=0):
    """Return step_count steps. behaviors are in the order of admission."""
    control, table, generator = create_control([]), MemberTable(), np.random.default_rng(seed)
    estimate, entries, steps = _estimate_distances(behaviors), create_entries(0), []
    periods = np.ones(len(behaviors), np.int64)
    for step in range(step_count):
        numbered = enumerate(_list_changes(behaviors, step), control.sequence + 1)
        if changes := [events.Event(*each) for each in numbered]:
            control = apply_events(control, changes)
            table.update_members(control)
            estimate = _estimate_distances(behaviors[: len(control.members)])
        count = len(control.members)
        backlogs, limits = schedule.list_backlogs(entries, count), np.full(count, schedule.MAX_STEP_QUOTA)
        plan = plan_step(
            step, control, table, periods[:count], backlogs, SizeLimits(limits, limits), estimate, 0
        )
        periods[:count], entries = plan.periods, create_entries(count)
        entries["member_index"], entries["reason"] = range(count), list(plan.reasons)
        entries["period_exponent"] = np.log2(plan.periods)
        for entry, behavior, quota in zip(entries, behaviors, plan.quotas, strict=False):
            if entry["reason"] == Reason.NONE:
                _visit_member(entry, behavior, step, quota, generator)
        schedule.write_backlogs(entries, backlogs, plan.quotas - plan.catch_up_counts)
        steps.append(ReferenceStep(entries, int(table.quotas.sum())))
    return steps


def count_applied_samples(steps):
    """Return the sums by member index."""
    applied = np.concatenate([each.entries[each.entries["status"] == Status.APPLIED] for each in steps])
    return np.bincount(applied["member_index"], applied["sample_count"], len(steps[-1].entries))


def _list_changes(behaviors, step):
    if not step:
        for interval, sample_count in PROBE_SAMPLE_COUNTS.items():
            yield events.SkillRegistered(f"skill-{interval}", "1" * 64, sample_count)
    for index, behavior in enumerate(behaviors):
        member_id = f"member-{index}"
        if step == behavior.admission_step:
            yield events.MemberAdmitted(member_id)
            if behavior.interval > 1:
                yield events.ProfileEdited(member_id, 1, (MaxSkillGain(f"skill-{behavior.interval}"),))
        if step == max(behavior.admission_step, behavior.start_step):
            yield events.NodeEnrolled(member_id, "node", (member_id,))
            yield events.NodeDataChanged(member_id, "node", 10**6, member_id)


def _estimate_distances(behaviors):
    estimate, ones = DurationEstimate(), np.ones(len(behaviors), np.int64)
    estimate.add_members(len(behaviors))
    round_trips = np.array([0.5 if each.is_distant else 0.001 for each in behaviors])
    for _ in range(ROUND_TRIP_COUNT):
        visits = Visits(np.arange(len(ones)), 0 * ones, ones, QUOTA * ones, round_trips + 0.1, round_trips)
        estimate.record_step(visits, round_trips.max() + 0.2)
    return estimate


def _visit_member(entry, behavior, step, sample_count, generator):
    if step in behavior.absent_steps:
        entry["reason"] = Reason.ABSENT
        return
    entry["sample_count"] = sample_count
    if step in behavior.unreleased_steps:
        entry["reason"] = Reason.NO_CUSTODIAN
    elif step in behavior.vetoed_steps:
        entry["status"], entry["reason"] = Status.VETOED, Reason.MAX_SKILL_GAIN
    else:
        entry["status"], entry["update_norm"] = Status.APPLIED, np.sqrt(sample_count)
        entry["score"] = sample_count * generator.normal(behavior.rate, behavior.deviation)

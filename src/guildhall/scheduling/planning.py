"""The schedule of one step. Arrays are indexed by member index."""

from typing import NamedTuple

import numpy as np

from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Reason
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.steps.schedule import (
    compute_max_catch_up,
    compute_max_periods,
    compute_step_quotas,
    find_reason_without_visit,
)
from guildhall.scheduling.durations import DurationEstimate, Integers
from guildhall.scheduling.members import MemberTable
from guildhall.scheduling.periods import choose_periods

# Stands in for the step's duration until one is measured. It only scales the periods that are kept.
UNKNOWN_STEP_SECONDS = 1.0
# A period is at most the model's steps so far, and MAX_EARLY_PERIOD in the first EARLY_STEP_COUNT. One of
# those can hold half of all credit, and its clipping underpays a large visit. See journal/period-pay.md.
MAX_EARLY_PERIOD = 4
EARLY_STEP_COUNT = 32
# The monthly rule pays raw scores, so a period adds at most the inverse of this to the batch, and spans at
# most the inverse of this of the model's steps.
RAW_SCORE_PERIOD_DIVISOR = 16


class SizeLimits(NamedTuple):
    # The largest visit that the member's nodes accept.
    max_quotas: Integers
    # The bound on a period's visit. A larger one would raise the noise floor in each of its due steps.
    max_extended_quotas: Integers


class StepSchedule(NamedTuple):
    periods: Integers
    # The samples of each visit, and the part of them that is taken from the member's backlog.
    quotas: Integers
    catch_up_counts: Integers
    # Reason.NONE if the step visits the member.
    reasons: bytes
    has_rotated_quotas: bool


def plan_step(
    step: int,
    control: ControlState,
    table: MemberTable,
    previous_periods: Integers,
    backlogs: Integers,
    limits: SizeLimits,
    estimate: DurationEstimate,
    now: float,
) -> StepSchedule:
    """backlogs are the samples of missed visits that no step has requested yet. No argument is changed."""
    allocation = table.allocation
    indexes, base_quotas = allocation.member_indexes, table.quotas[allocation.member_indexes]
    max_quotas, max_extended_quotas = limits.max_quotas[indexes], limits.max_extended_quotas[indexes]
    model_step_count = step - control.first_model_version
    max_periods = limit_periods(control.policy, base_quotas, model_step_count)
    if control.pay_rules and control.pay_rules.settlement_rule == "monthly":
        counts = np.minimum(base_quotas.sum() // base_quotas.clip(1), model_step_count)
        max_periods = max_periods.clip(max=(counts // RAW_SCORE_PERIOD_DIVISOR).clip(1))
    max_periods = max_periods.clip(max=(max_extended_quotas // base_quotas.clip(1)).clip(1))
    distances = estimate.estimate_distances(previous_periods)[indexes]
    inputs = base_quotas, previous_periods[indexes], distances, estimate.step_seconds or UNKNOWN_STEP_SECONDS
    periods, quotas = np.ones_like(previous_periods), np.zeros_like(previous_periods)
    periods[indexes] = choose_periods(step, *inputs, max_periods)
    quotas[indexes] = compute_step_quotas(base_quotas, periods[indexes], step)
    # The periods fit the quotas without rotation into the nodes' limits.
    rotated = compute_step_quotas(allocation.rotate_quotas(step), periods[indexes], step)
    is_rotated = bool(allocation.tied_groups and all(rotated <= max_quotas))
    if is_rotated:
        quotas[indexes] = rotated
    reasons, is_slow = bytearray(len(quotas)), estimate.find_slow_members(now)
    for index in np.flatnonzero((table.intervals != 1) | (step % periods > 0) | is_slow).tolist():
        member, period = table.members[index], int(periods[index])
        reasons[index] = find_reason_without_visit(control, member, step, period, bool(is_slow[index]))
    counts = np.minimum(np.minimum(backlogs, compute_max_catch_up(quotas)), limits.max_quotas - quotas)
    counts = counts.clip(0) * (np.frombuffer(reasons, np.uint8) == Reason.NONE)
    return StepSchedule(periods, quotas + counts, counts, bytes(reasons), is_rotated)


def limit_periods(policy: TrainingPolicy, quotas: Integers, model_step_count: int) -> Integers:
    max_period = model_step_count if model_step_count >= EARLY_STEP_COUNT else MAX_EARLY_PERIOD
    return compute_max_periods(policy, quotas).clip(max=max_period)

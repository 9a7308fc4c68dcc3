"""Checks of the committed steps themselves."""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from guildhall.accounting.control import events
from guildhall.accounting.entries import SKIP_REASONS, Status
from guildhall.testing.checks.evidence import Check, Evidence
from guildhall.testing.checks.ledger import get_revision_order
from guildhall.testing.checks.reference_schedule import ScheduleRule
from guildhall.testing.checks.reference_training import (
    compute_learning_rate,
)


def check_steps_form_one_chain(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for step, (parent, record) in enumerate(pairwise(ledger.records)):
        if (record.step, record.parent_hash) != (step, ledger.hashes[step]):
            yield f"the record with step={record.step} does not continue step={parent.step}"
        parent_order, order = (get_revision_order(each, each.begin_revision) for each in (parent, record))
        if record.epoch < parent.epoch or order < parent_order:
            yield f"step={record.step} has a lower epoch or begin_revision than its parent"


def check_each_enrolled_member_has_one_entry(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    expected_counts = np.zeros_like(ledger.entry_counts)
    for pinned in ledger.events:
        if isinstance(change := pinned.event.change, events.MemberAdmitted | events.MemberRemoved):
            member_index = ledger.member_indexes[change.member_id]
            expected_counts[max(0, pinned.step) :, member_index] = isinstance(change, events.MemberAdmitted)
    for step, index in np.argwhere(ledger.entry_counts != expected_counts):
        yield f"{ledger.describe_entry(step, index)} occurs {ledger.entry_counts[step, index]} times"


def check_only_applied_entries_have_credit(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for step, index in np.argwhere((ledger.entries["score"] != 0) & ~ledger.is_applied):
        yield f"{ledger.describe_entry(step, index)} has a score but is not applied"
    for step, index in np.argwhere((ledger.entries["sample_count"] == 0) & ledger.is_applied):
        yield f"{ledger.describe_entry(step, index)} is applied but has no path"


def check_skipped_entries_have_reasons(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    is_skipped = (ledger.entries["status"] == Status.SKIPPED) & (ledger.entry_counts > 0)
    for step, index in np.argwhere(is_skipped != np.isin(ledger.entries["reason"], list(SKIP_REASONS))):
        yield f"{ledger.describe_entry(step, index)} has a reason that contradicts its status"


def check_periods_change_only_at_their_boundaries(evidence: Evidence) -> Iterator[str]:
    yield from evidence.schedule_violations[ScheduleRule.PERIOD]


def check_due_members_are_visited(evidence: Evidence) -> Iterator[str]:
    yield from evidence.schedule_violations[ScheduleRule.REASON]


def check_paths_follow_the_quotas(evidence: Evidence) -> Iterator[str]:
    """The recomputation takes the sample counts and batch_size as given."""
    yield from evidence.schedule_violations[ScheduleRule.QUOTA]


def check_samples_are_used_once(evidence: Evidence) -> Iterator[str]:
    yield from evidence.schedule_violations[ScheduleRule.CURSOR]


def check_gradients_are_fresh(evidence: Evidence) -> Iterator[str]:
    yield from evidence.schedule_violations[ScheduleRule.FRESHNESS]


def check_empty_steps_keep_the_weights(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for step in np.flatnonzero(~ledger.is_applied.any(axis=1)):
        if ledger.records[step].weights_sha256 != ledger.records[step + 1].weights_sha256:
            yield f"step={step} applies no update but changes the weights"


def check_steps_use_the_pinned_validation_set(evidence: Evidence) -> Iterator[str]:
    expected = evidence.ledger.creation.validation_set
    for record in evidence.ledger.steps:
        for event in record.events:
            if isinstance(event.change, events.ValidationSetReplaced):
                expected = event.change.validation_set
        if record.validation_set != expected:
            yield f"step={record.step} has validation_set={record.validation_set}; expected {expected}"


def check_learning_rates_follow_the_pinned_policy(evidence: Evidence) -> Iterator[str]:
    for record, policy in zip(evidence.ledger.steps, evidence.ledger.policies, strict=True):
        if not math.isclose(record.learning_rate, expected := compute_learning_rate(policy, record.step)):
            yield f"step={record.step} has learning_rate={record.learning_rate}; expected {expected}"


def check_scoring_follows_the_pinned_policy(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for record, policy in zip(ledger.steps, ledger.policies, strict=True):
        subset = record.scoring_subset
        if record.scoring != policy.scoring:
            yield f"step={record.step} has scoring={record.scoring}; expected {policy.scoring}"
        if subset and policy.scoring == "direct":
            yield f"step={record.step} has a scoring_subset under scoring={policy.scoring}"
        if subset and not 0 < len(set(subset.indexes)) == len(subset.sample_weights):
            yield f"step={record.step} has an empty scoring_subset, or one with a repeated index"


CHECKS: tuple[Check, ...] = (
    check_steps_form_one_chain,
    check_each_enrolled_member_has_one_entry,
    check_only_applied_entries_have_credit,
    check_skipped_entries_have_reasons,
    check_periods_change_only_at_their_boundaries,
    check_due_members_are_visited,
    check_paths_follow_the_quotas,
    check_samples_are_used_once,
    check_gradients_are_fresh,
    check_empty_steps_keep_the_weights,
    check_steps_use_the_pinned_validation_set,
    check_learning_rates_follow_the_pinned_policy,
    check_scoring_follows_the_pinned_policy,
)

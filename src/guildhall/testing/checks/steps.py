"""Checks of the committed steps themselves."""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from guildhall.accounting import events
from guildhall.accounting.entries import SKIP_REASONS, Reason, Status
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import Profile, SkillRule
from guildhall.testing.checks.evidence import Check, Evidence
from guildhall.testing.checks.ledger import ExportedLedger, get_revision_order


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
    probe_sizes = {each.name: each.sample_count for _, each in ledger.select_changes(events.SkillRegistered)}
    # Participation does not count these skips as missed steps, so they need a reason in the profile.
    for step, index in np.argwhere(ledger.entries["reason"] == Reason.PROFILE_COST):
        if (step + index) % _compute_contribution_period(ledger, probe_sizes, step, index) == 0:
            yield f"{ledger.describe_entry(step, index)} has reason=profile_cost, but its profile is due"


def check_samples_are_used_once(evidence: Evidence) -> Iterator[str]:
    """A node's paths must be consecutive: an overlap repeats an update, and a gap keeps an aborted cursor.

    Only where the policy allows lags can visits reserve samples ahead, and leave a gap if they are discarded.
    Those visits started in the path's epoch, and no earlier than the node's previous path.
    """
    ledger = evidence.ledger
    cursors = [0] * len(ledger.nodes)
    previous_versions = [0] * len(ledger.nodes)
    reservable_counts = [_count_reservable_samples(policy) for policy in ledger.policies]
    epoch_starts = _list_epoch_starts(ledger)
    preloaded_count = evidence.workload.preloaded_step_count
    # All preloaded steps visit the same nodes, so the last one supplies their cursors.
    for step in range(max(0, preloaded_count - 1), ledger.step_count):
        entries = ledger.entries[step]
        paths = entries[entries["sample_count"] > 0][
            ["member_index", "node_index", "sample_start", "sample_count", "lag"]
        ]
        for member_index, node_index, start, count, lag in paths.tolist():
            if ledger.nodes[node_index][0] != ledger.member_ids[member_index]:
                yield f"{ledger.describe_entry(step, member_index)} uses another member's {node_index=}"
            if step >= preloaded_count and (gap := start - cursors[node_index]):
                first_step = max(epoch_starts[step], previous_versions[node_index])
                max_gap = sum(reservable_counts[first_step : step + 1]) if reservable_counts[step] else 0
                if not 0 < gap <= max_gap:
                    yield (
                        f"{ledger.describe_entry(step, member_index)} has sample_start={start}; "
                        f"the node's previous path ended at {cursors[node_index]}, with {max_gap=}"
                    )
            cursors[node_index] = start + count
            previous_versions[node_index] = step - lag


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
        divisor = min(max(1, record.step / policy.decay_start_step), 1 / policy.final_learning_rate_ratio)
        if not math.isclose(record.learning_rate, expected := policy.learning_rate / divisor):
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


def check_staleness_follows_the_pinned_policy(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    steps = zip(ledger.steps, ledger.entries, ledger.policies, _list_epoch_starts(ledger), strict=True)
    for record, entries, policy, epoch_start in steps:
        step = record.step
        max_lag = int(entries["lag"].max(initial=0))
        if not record.staleness == max_lag <= policy.max_staleness:
            yield f"{step=} has {record.staleness=} and {max_lag=}; {policy.max_staleness=}"
        if step - max_lag < epoch_start:
            yield f"{step=} has {max_lag=}, but its epoch began with step={epoch_start}"
        stale_sample_count = int(entries["sample_count"][entries["lag"] > 0].sum())
        if stale_sample_count > policy.max_stale_share * record.batch_size:
            yield f"{step=} has {stale_sample_count=}, above max_stale_share={policy.max_stale_share}"


def _compute_contribution_period(
    ledger: ExportedLedger, probe_sizes: dict[str, int], step: int, index: int
) -> int:
    """Independent of accounting.profile_cost."""
    version = ledger.entries["profile_version"][step, index]
    rules = ledger.profiles[ledger.member_ids[index]].get(version, Profile()).rules
    sample_count = sum(max(64, probe_sizes[rule.skill]) for rule in rules if isinstance(rule, SkillRule))
    budget_ratio = max(1, sample_count / ledger.policies[step].probe_sample_budget)
    return 1 << math.ceil(math.log2(budget_ratio**2))


def _count_reservable_samples(policy: TrainingPolicy) -> int:
    """Return how many samples of one node the visits that start in one step can reserve ahead."""
    allows_lags = policy.max_staleness > 0 and policy.max_stale_share > 0
    return (policy.max_staleness + 1) * policy.max_quota if allows_lags else 0


def _list_epoch_starts(ledger: ExportedLedger) -> list[int]:
    """Return the first step of each step's epoch."""
    first_steps: dict[int, int] = {}
    return [first_steps.setdefault(record.epoch, record.step) for record in ledger.steps]


CHECKS: tuple[Check, ...] = (
    check_steps_form_one_chain,
    check_each_enrolled_member_has_one_entry,
    check_only_applied_entries_have_credit,
    check_skipped_entries_have_reasons,
    check_samples_are_used_once,
    check_empty_steps_keep_the_weights,
    check_steps_use_the_pinned_validation_set,
    check_learning_rates_follow_the_pinned_policy,
    check_scoring_follows_the_pinned_policy,
    check_staleness_follows_the_pinned_policy,
)

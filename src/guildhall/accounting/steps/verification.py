"""The invariants of one step. Replicas check them before acknowledging, and the audit checks them again."""

import operator
from collections.abc import Sequence

import numpy as np

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.events import LedgerRestored, ModelChanged
from guildhall.accounting.control.state import ControlState, Member
from guildhall.accounting.entries import FINGERPRINT_SIZE, SKIP_REASONS, Entries, Reason, Status
from guildhall.accounting.manifest import MAX_PERIOD, TrainingPolicy
from guildhall.accounting.profiles import VETO_REASONS, DenyAll, get_omitted_task_names
from guildhall.accounting.records import GENESIS_STEP, StepRecord, SupplementaryNoise
from guildhall.accounting.steps.earlier_schedule import MAX_ALIGNMENT_STEP_COUNT, get_interval_offset
from guildhall.accounting.steps.fingerprints import Fingerprinter, compute_tolerance
from guildhall.accounting.steps.noise_floor import (
    compute_deviation,
    derive_supplement_weights,
    is_noise_fingerprint,
)
from guildhall.accounting.steps.pinned_members import PinnedMembers
from guildhall.accounting.steps.schedule import compute_profile_interval, find_reason_without_visit
from guildhall.accounting.steps.validation_draw import (
    HALF_DIFFERENCE_DTYPE,
    get_draw_size,
    get_max_draw_size,
    is_held_out_loss_due,
)
from guildhall.errors import IntegrityError
from guildhall.formats.entries import get_periods
from guildhall.formats.migrations import VERSION_1_MAX_STALENESS
from guildhall.formats.weights import Vector

# An enum attribute lookup costs more than the rest of an entry's check.
_APPLIED, _VETOED, _SKIPPED, _NO_REASON = map(
    int, (Status.APPLIED, Status.VETOED, Status.SKIPPED, Reason.NONE)
)
_DENY_ALL = DenyAll()
_WITHHOLDING_REASONS = (Reason.UNREVIEWED, Reason.UNCONFIRMED, Reason.MODEL_CHANGE)
_get_index = operator.attrgetter("index")


def verify_successor(parent_record: StepRecord, parent_hash: str, record: StepRecord) -> None:
    """Raise IntegrityError unless record continues the chain and the control log of parent_record."""
    _verify_field(record, "step", parent_record.step + 1)
    _verify_field(record, "parent_hash", parent_hash)
    _verify_field(record, "control_sequence", parent_record.control_sequence + len(record.events))
    if record.epoch < parent_record.epoch:
        raise IntegrityError(
            f"step={record.step} has epoch={record.epoch}, below its parent's epoch={parent_record.epoch}"
        )
    if record.staleness and record.epoch != parent_record.epoch:
        raise IntegrityError(
            f"step={record.step} begins epoch={record.epoch} with staleness={record.staleness}; "
            "a gradient of an earlier epoch may be that of an aborted model"
        )
    _verify_pin(parent_record, record)


def verify_entries(
    record: StepRecord, entries: Entries, control: ControlState, pinned: PinnedMembers | None = None
) -> None:
    """Raise IntegrityError unless entries agree with control, the state after the events of record.

    Passing the same pinned for consecutive steps saves reading every member.
    """
    _verify_field(record, "control_sequence", control.sequence)
    _verify_field(record, "validation_set", control.validation_set)
    _verify_field(record, "scoring", control.policy.scoring)
    _verify_validation_fields(record, entries, control)
    pinned = pinned or PinnedMembers()
    pinned.update_members(control)
    members = [] if record.step == GENESIS_STEP else control.list_enrolled_members()
    if not np.array_equal(
        entries["member_index"], np.flatnonzero(pinned.rows["is_enrolled"])[: len(members)]
    ):
        raise IntegrityError(
            f"step={record.step} has {len(entries)} entries; "
            f"expected one for each of the {len(members)} enrolled members, in index order"
        )
    _verify_verdicts(record.step, entries, members, pinned)
    _verify_schedule(record, entries, members, control, pinned)
    if record.format_version > 1 and entries["is_migrated"].any():
        raise IntegrityError(f"step={record.step} has is_migrated in format_version={record.format_version}")
    _verify_exclusions(record.step, entries, members)
    _verify_model_change(record, entries)
    _verify_lags(record, entries, control.policy)
    _verify_supplementary_noise(record, entries, control, pinned)


def verify_alignment(
    parent_record: StepRecord, record: StepRecord, entries: Entries, control: ControlState
) -> None:
    """Raise IntegrityError if a change of is_aligned can add or remove a visit. Call verify_entries first."""
    if record.format_version != 4 or record.is_aligned == parent_record.is_aligned:
        return
    # The steps of a model change visit nobody.
    if np.isin(entries["reason"], _WITHHOLDING_REASONS).all():
        return
    for member, period in zip(control.list_enrolled_members(), get_periods(entries).tolist(), strict=True):
        interval = compute_profile_interval(control, control.resolve_rules(member))
        if interval > 1 and record.step % min(period * interval, MAX_ALIGNMENT_STEP_COUNT):
            raise IntegrityError(
                f"step={record.step} changes to is_aligned={record.is_aligned} within a profile's cycle"
            )


def verify_fingerprints(
    fingerprinter: Fingerprinter,
    entries: Entries,
    parent_weights: Vector,
    weights: Vector,
    supplements: Sequence[SupplementaryNoise] = (),
) -> None:
    """Raise IntegrityError unless weights equal parent_weights plus exactly the updates and supplements."""
    if weights.shape != (fingerprinter.parameter_count,):
        raise IntegrityError(
            f"weights have shape={weights.shape}; expected parameter_count={fingerprinter.parameter_count}"
        )
    fingerprints = entries["fingerprint"][entries["status"] == Status.APPLIED]
    applied_count = len(fingerprints)
    fingerprints = np.vstack([fingerprints, *(noise.fingerprint for noise in supplements)], dtype=np.float32)
    if not (np.isfinite(weights).all() and np.isfinite(fingerprints).all()):
        raise IntegrityError("the weights or the fingerprints are not finite")
    difference = weights - parent_weights
    if not applied_count and difference.any():
        raise IntegrityError("the weights changed in a step without applied entries")
    expected = fingerprints.sum(axis=0, dtype=np.float64)
    residual = np.abs(fingerprinter.compute_fingerprint(difference) - expected).max()
    tolerance = compute_tolerance(fingerprints, weights, difference)
    if not residual <= tolerance < np.inf:
        raise IntegrityError(
            f"the fingerprints of {applied_count} applied entries differ from the change of the weights "
            f"by residual={residual:.3g}; tolerance={tolerance:.3g}"
        )


def _verify_supplementary_noise(
    record: StepRecord, entries: Entries, control: ControlState, pinned: PinnedMembers
) -> None:
    """The entries determine its variance, so a step can neither stay below its floor nor add more."""
    manifest, expected = control.manifest, []
    if record.format_version >= 5:
        weights = derive_supplement_weights(manifest.model, entries, pinned.projection_keys)._asdict()
        expected = [(source, weight) for source, weight in weights.items() if weight]
    if (actual := [(noise.source, noise.weight) for noise in record.supplementary_noise]) != expected:
        raise IntegrityError(
            f"step={record.step} has supplementary_noise={actual}; its noise floor requires {expected}"
        )
    for noise in record.supplementary_noise:
        deviation = compute_deviation(record.learning_rate, record.batch_size, noise.weight)
        if len(noise.fingerprint) != FINGERPRINT_SIZE or not is_noise_fingerprint(
            noise.fingerprint, deviation, manifest.parameter_count
        ):
            raise IntegrityError(
                f"step={record.step} has {noise}, whose weight cannot explain its fingerprint"
            )


def _verify_verdicts(step: int, entries: Entries, members: list[Member], pinned: PinnedMembers) -> None:
    pinned_rows = pinned.rows[entries["member_index"]]
    # Most entries are valid in this way, which is much faster to establish for all of them at once.
    is_plain_update = (
        (entries["status"] == _APPLIED)
        & (entries["reason"] == _NO_REASON)
        & (entries["profile_version"] == pinned_rows["profile_version"])
        & pinned_rows["is_always_due"]
        & (entries["sample_count"] > 0)
        & (pinned.node_member_indexes.take(entries["node_index"], mode="clip") == entries["member_index"])
    )
    rows = np.flatnonzero(~is_plain_update)
    names = ("status", "reason", "profile_version", "score", "rule_index", "node_index", "sample_count")
    for row, *fields in zip(rows.tolist(), *(entries[name][rows].tolist() for name in names), strict=True):
        if violation := _find_entry_violation(members[row], *fields):
            raise IntegrityError(f"{step=}: entry of member_id={members[row].member_id!r} {violation}")


def _verify_schedule(
    record: StepRecord, entries: Entries, members: list[Member], control: ControlState, pinned: PinnedMembers
) -> None:
    step = record.step
    if (exponent := int(entries["period_exponent"].max(initial=0))) >= MAX_PERIOD.bit_length():
        raise IntegrityError(f"{step=} has period_exponent={exponent}; the longest period is {MAX_PERIOD}")
    periods = get_periods(entries)
    is_unscheduled = np.isin(entries["reason"], (Reason.NOT_DUE, Reason.PROFILE_COST)) | (step % periods > 0)
    pinned_rows, is_visited = pinned.rows[entries["member_index"]], entries["sample_count"] > 0
    may_lack_skip = pinned_rows["has_rules"] & is_visited & (record.format_version >= 4)
    is_not_due = (step % periods > 0) & (entries["reason"] == Reason.NOT_DUE) & ~is_visited
    is_valid = pinned_rows["is_always_due"] & (~is_unscheduled | is_not_due)
    for row in np.flatnonzero((is_unscheduled | may_lack_skip) & ~is_valid).tolist():
        period = int(periods[row])
        offset = get_interval_offset(record, members[row].index, period)
        reason = find_reason_without_visit(control, members[row], step, period, offset=offset)
        if (reason or is_unscheduled[row]) and (
            entries["reason"][row] != reason or entries["sample_count"][row]
        ):
            raise IntegrityError(
                f"{step=}: entry of member_id={members[row].member_id!r} with {period=} has "
                f"reason={Reason(entries['reason'][row]).name.lower()} and "
                f"sample_count={entries['sample_count'][row]}; the schedule gives {reason.name.lower()}"
            )


def _verify_model_change(record: StepRecord, entries: Entries) -> None:
    """No fingerprints cover the weights of a step that changes the model, so it may credit nothing."""
    steps = [event.effective_step for event in record.events if isinstance(event.change, ModelChanged)]
    if steps and (steps != [record.step] or (entries["status"] != _SKIPPED).any()):
        raise IntegrityError(
            f"step={record.step} pins model changes with effective_steps={steps}; "
            "expected one for this step, and only skipped entries"
        )


def _verify_exclusions(step: int, entries: Entries, members: list[Member]) -> None:
    is_all_excluded = entries["reason"] == Reason.ALL_EXCLUDED
    rows = np.flatnonzero((entries["excluded_count"] > 0) | is_all_excluded)
    paths = entries[["sample_count", "excluded_count", "exclusion_version"]][rows].tolist()
    for row, (sample_count, excluded_count, exclusion_version) in zip(rows.tolist(), paths, strict=True):
        profile = members[row].profile
        # The control state has only the pinned version's rules. The member verifies an earlier version's.
        max_version = profile.version if get_omitted_task_names(profile.rules) else profile.version - 1
        if not (
            0 < exclusion_version <= max_version
            and 0 < excluded_count <= sample_count
            and is_all_excluded[row] == (excluded_count == sample_count)
        ):
            raise IntegrityError(
                f"{step=}: entry of member_id={members[row].member_id!r} has {excluded_count=} of "
                f"{sample_count=} and {exclusion_version=}, which contradict its reason or its profile"
            )


def _verify_lags(record: StepRecord, entries: Entries, policy: TrainingPolicy) -> None:
    _verify_field(record, "staleness", int(entries["lag"].max(initial=0)))
    if not record.staleness:
        return
    max_staleness = policy.max_staleness if record.format_version < 3 else 0
    # migrate_policy maps both nonzero values of format version 1 to 1.
    if record.format_version == 1 and max_staleness:
        max_staleness = VERSION_1_MAX_STALENESS
    if record.staleness > min(max_staleness, record.step):
        raise IntegrityError(f"step={record.step} has staleness={record.staleness}; {max_staleness=}")
    sample_counts = entries["sample_count"][entries["lag"] > 0]
    if not sample_counts.all():
        raise IntegrityError(f"step={record.step} has an entry with a lag but without a path")
    stale_sample_count = int(sample_counts.sum())
    # In format version 1, all gradients of a step have the same lag.
    if record.format_version > 1 and stale_sample_count > policy.max_stale_share * record.batch_size:
        raise IntegrityError(
            f"step={record.step} has {stale_sample_count=} of batch_size={record.batch_size}; "
            f"max_stale_share={policy.max_stale_share}"
        )


def _verify_field(record: StepRecord, name: str, expected: object) -> None:
    if (actual := getattr(record, name)) != expected:
        raise IntegrityError(f"step={record.step} has {name}={actual!r}; expected {expected!r}")


def _verify_validation_fields(record: StepRecord, entries: Entries, control: ControlState) -> None:
    draw_size = record.validation_draw.sample_count if record.validation_draw else None
    min_size = None if record.step == GENESIS_STEP else get_draw_size(control)
    max_size = get_max_draw_size(control)
    if draw_size != min_size and not (min_size and draw_size and min_size <= draw_size <= max_size):
        expected = f"{min_size} to {max_size}" if min_size else None
        raise IntegrityError(f"step={record.step} has {draw_size=}; expected {expected}")
    if (drawn := record.drawn_rows) and not (
        len(drawn.row_differences) == len(drawn.weight_indexes) == draw_size
    ):
        raise IntegrityError(f"step={record.step} has drawn_rows whose length differs from {draw_size=}")
    if record.validation_loss is None and is_held_out_loss_due(control, record.step):
        raise IntegrityError(f"step={record.step} has no validation_loss, which is due at this step")
    byte_count = len(record.half_differences)
    expected_count = np.count_nonzero(entries["status"] == _APPLIED) * HALF_DIFFERENCE_DTYPE.itemsize
    if byte_count not in (0, expected_count):
        raise IntegrityError(
            f"step={record.step} has half_differences of {byte_count=}; expected {expected_count}"
        )


def _verify_pin(parent_record: StepRecord, record: StepRecord) -> None:
    """Verify that record is the first step that began after each of its events was acknowledged."""
    is_restored = get_generation(record.epoch) > get_generation(parent_record.epoch)
    if is_restored:
        _verify_restore(record)
    parent_revision = 0 if is_restored else parent_record.begin_revision
    if record.begin_revision <= parent_revision:
        raise IntegrityError(
            f"step={record.step} has begin_revision={record.begin_revision}; expected above {parent_revision}"
        )
    for sequence, event in enumerate(record.events, parent_record.control_sequence + 1):
        description = f"step={record.step} pins the event with sequence={event.sequence}"
        if event.sequence != sequence:
            raise IntegrityError(f"{description}; expected sequence={sequence}")
        if not parent_revision < event.revision <= record.begin_revision:
            raise IntegrityError(
                f"{description}, whose revision={event.revision} is outside the begin revisions "
                f"({parent_revision}, {record.begin_revision}]"
            )
        if event.effective_step < record.step:
            raise IntegrityError(f"{description} after its effective_step={event.effective_step}")


def _verify_restore(record: StepRecord) -> None:
    # Format version 1 has no such event.
    if record.format_version > 1 and LedgerRestored() not in [event.change for event in record.events]:
        raise IntegrityError(
            f"step={record.step} follows a restore but pins no LedgerRestored event; "
            "run `guildhall ledger restore` again with this release"
        )


def _find_entry_violation(
    member: Member,
    status: int,
    reason: int,
    profile_version: int,
    score: int,
    rule_index: int,
    node_index: int,
    sample_count: int,
) -> str | None:
    rules = member.profile.rules
    if profile_version != member.profile.version:
        return f"has profile_version={profile_version}; the pinned version is {member.profile.version}"
    withholding_reason = member.withholding_reason
    if withholding_reason and (status, reason, sample_count) != (_SKIPPED, withholding_reason, 0):
        return f"must be skipped without a visit, with reason={withholding_reason.name.lower()}"
    if status == _APPLIED and reason == _NO_REASON:
        if _DENY_ALL in rules:
            return "is applied under a deny_all rule"
        if sample_count == 0 or node_index not in map(_get_index, member.nodes.values()):
            return f"is applied with an invalid path: node_index={node_index}, sample_count={sample_count}"
    elif score != 0:
        return f"has score={score} but is not applied"
    elif status == _VETOED:
        if rule_index >= len(rules) or VETO_REASONS[type(rules[rule_index])] != reason:
            return f"is vetoed with rule_index={rule_index} and reason={reason}, which match no pinned rule"
    elif status != _SKIPPED or reason not in SKIP_REASONS:
        return f"has status={status} with reason={reason}"
    return None

"""Checks that profile edits are durable and ordered, and that steps honor them."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from guildhall.accounting.control import events
from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS, Reason, Status
from guildhall.accounting.profiles import DenyAll, Profile, Rules, list_total_rules
from guildhall.accounting.steps.skill_totals import MIN_TOTAL
from guildhall.schemas import ProfileEdit, ProfileReceipt
from guildhall.testing.checks.evidence import Check, Evidence, Observation, find_regressions
from guildhall.testing.checks.ledger import ExportedLedger, get_revision_order
from guildhall.testing.checks.reference_projection import list_projected_skills, name_summed_rows

MAX_STEPS_IN_FLIGHT = 50


def find_last_step_below_version(ledger: ExportedLedger, member_id: str, version: int) -> int:
    """Return the last step that used a profile of member_id older than version, or -1."""
    index = ledger.member_indexes[member_id]
    is_older = (ledger.entries["profile_version"][:, index] < version) & (ledger.entry_counts[:, index] > 0)
    return int(np.flatnonzero(is_older).max(initial=-1))


def check_acknowledged_edits_are_retained(evidence: Evidence) -> Iterator[str]:
    """Every receipt, also of a delayed retry, must describe the one stored version."""
    for operation, receipt in evidence.select_responses(ProfileReceipt, "edit"):
        edit = operation.decode_body(ProfileEdit)
        stored = evidence.ledger.profiles[operation.request.member_id].get(receipt.version)
        if stored != Profile(edit.base_version + 1, edit.rules, receipt.effective_step):
            yield f"{operation} received {receipt}; the final ledger has {stored}"


def check_versions_come_from_accepted_edits(evidence: Evidence) -> Iterator[str]:
    """Each version must follow the previous one, and come from an unrefused edit by its member."""
    accepted = {
        (operation.request.member_id, operation.decode_body(ProfileEdit))
        for operation in evidence.select_operations("edit")
        if not operation.is_refusal and operation.request.client == operation.request.member_id
    }
    initial_versions: dict[str, int] = {}
    for operation, profile in evidence.select_responses(Profile, "profile"):
        initial_versions.setdefault(operation.request.member_id, profile.version)
    versions: defaultdict[str, int] = defaultdict(int)
    for _, edit in evidence.ledger.select_changes(events.ProfileEdited):
        versions[edit.member_id] += 1
        if edit.version != versions[edit.member_id]:
            yield f"{edit} does not follow version={versions[edit.member_id] - 1}"
        is_from_this_run = edit.version > initial_versions.get(edit.member_id, edit.version)
        body = ProfileEdit(edit.version - 1, edit.rules, edit.signed_profile)
        if is_from_this_run and (edit.member_id, body) not in accepted:
            yield f"{edit} is in the ledger, but was refused or never requested by its member"


def check_relaxations_are_signed(evidence: Evidence) -> Iterator[str]:
    """An edit of a member with keys that drops a rule, raises a limit or adds a projection must be signed."""
    signing_keys: dict[str, str] = {}
    for _, change in evidence.ledger.select_changes(events.BaseChange):
        if isinstance(change, events.MemberKeysChanged):
            signing_keys[change.member_id] = change.signed_profile.certificate.signing_key
        if not isinstance(change, events.ProfileEdited) or change.member_id not in signing_keys:
            continue
        previous = evidence.ledger.profiles[change.member_id].get(change.version - 1, Profile())
        limits = _get_limits(change.rules)
        is_relaxed = any(
            limits.get(name, np.inf) > limit for name, limit in _get_limits(previous.rules).items()
        )
        is_relaxed |= not set(list_projected_skills(change.rules)) <= set(
            list_projected_skills(previous.rules)
        )
        if is_relaxed and not _is_signed(change, signing_keys[change.member_id]):
            yield f"{change} relaxes {previous} without the member's signature"


def _get_limits(rules: Rules) -> dict[str, float]:
    """Return the lowest limit by the other fields of a rule."""
    limits: dict[str, float] = {}
    for fields in msgspec.to_builtins(rules):
        limit = fields.pop("limit", 0)
        limits[str(fields)] = min(limit, limits.get(str(fields), limit))
    return limits


def _is_signed(edit: events.ProfileEdited, signing_key: str) -> bool:
    if (signed := edit.signed_profile) is msgspec.UNSET:
        return False
    message = b"guildhall profile\n" + signed.statement.encode()
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(signing_key)).verify(
            bytes.fromhex(signed.signature), message
        )
    except InvalidSignature:
        return False
    statement = signed.decode_statement()
    return (statement.member_id, statement.version, statement.rules) == (
        edit.member_id,
        edit.version,
        edit.rules,
    )


def check_nodes_refuse_no_pinned_profile(evidence: Evidence) -> Iterator[str]:
    """A node refuses only a profile that is weaker than one it has seen, whatever disk it returns with."""
    ledger = evidence.ledger
    for step, index in np.argwhere(ledger.entries["reason"] == Reason.PROFILE_REFUSED):
        yield f"{ledger.describe_entry(step, index)} is skipped, because a node refused its profile"


def check_profile_reads_are_current(evidence: Evidence) -> Iterator[str]:
    observations = defaultdict(list)
    for operation, receipt in evidence.select_responses(ProfileReceipt, "edit"):
        observations[operation.request.member_id].append(Observation(operation, receipt.version, np.inf))
    for operation, profile in evidence.select_responses(Profile, "profile"):
        observations[operation.request.member_id].append(
            Observation(operation, profile.version, profile.version)
        )
    for member_observations in observations.values():
        yield from find_regressions(member_observations, "profile_version")


def check_profile_versions_are_immutable(evidence: Evidence) -> Iterator[str]:
    for operation, profile in evidence.select_responses(Profile, "profile", "earlier_profile"):
        version = profile.version if operation.request.kind == "profile" else operation.request.number
        if profile != (stored := evidence.ledger.profiles[operation.request.member_id].get(version)):
            yield f"{operation} received {profile}; the final ledger has {stored}"


def check_steps_use_acknowledged_profiles(evidence: Evidence) -> Iterator[str]:
    """Uses the begin events that status reads expose, so a backdated begin_revision cannot satisfy it."""
    for operation, receipt in evidence.select_responses(ProfileReceipt, "edit"):
        step = find_last_step_below_version(evidence.ledger, operation.request.member_id, receipt.version)
        if step >= receipt.effective_step:
            yield f"{step=} uses an older profile although {operation} received {receipt}"
        elif step >= 0 and evidence.earliest_begin_times[step] > operation.response_time:
            yield f"{step=} uses an older profile although it began after {operation} received {receipt}"


def check_old_profiles_end_within_the_in_flight_limit(evidence: Evidence) -> Iterator[str]:
    """Relies on neither effective_step nor steps_in_flight."""
    invocation_times = [operation.invocation_time for operation, _ in evidence.statuses]
    for operation, receipt in evidence.select_responses(ProfileReceipt, "edit"):
        index = bisect.bisect(invocation_times, operation.response_time)
        if index < len(invocation_times):
            last_step = find_last_step_below_version(
                evidence.ledger, operation.request.member_id, receipt.version
            )
            if (
                step_count := last_step + 1 - evidence.statuses[index][1].model_version
            ) > MAX_STEPS_IN_FLIGHT:
                yield f"{step_count} steps used an older profile after {operation} received {receipt}"


def check_entries_record_the_pinned_profiles(evidence: Evidence) -> Iterator[str]:
    """An entry's version must be the last one that etcd ordered before the step's begin transaction."""
    ledger = evidence.ledger
    begin_orders = np.array([get_revision_order(record, record.begin_revision) for record in ledger.steps])
    expected = np.zeros_like(ledger.entry_counts)
    for pinned, edit in ledger.select_changes(events.ProfileEdited):
        edit_order = get_revision_order(ledger.records[pinned.step + 1], pinned.event.revision)
        expected[begin_orders >= edit_order, ledger.member_indexes[edit.member_id]] = edit.version
    actual = ledger.entries["profile_version"]
    for step, index in np.argwhere((actual != expected) & (ledger.entry_counts > 0)):
        yield (
            f"{ledger.describe_entry(step, index)} has profile_version={actual[step, index]}; "
            f"expected {expected[step, index]}"
        )


def check_statuses_agree_with_the_rules(evidence: Evidence) -> Iterator[str]:
    """deny_all must prevent application, and a veto must name a rule of the recorded profile."""
    ledger = evidence.ledger
    columns = ledger.entries[["profile_version", "status", "reason", "rule_index"]]
    for index, member_id in enumerate(ledger.member_ids):
        steps_by_row = {row: step for step, row in enumerate(columns[:, index].tolist())}
        for (version, status, reason, rule_index), step in steps_by_row.items():
            rules = ledger.profiles[member_id].get(version, Profile()).rules
            if status == Status.APPLIED and DenyAll() in rules:
                yield f"{ledger.describe_entry(step, index)} is applied under deny_all"
            rule_types = [rule.__struct_config__.tag for rule in rules[rule_index : rule_index + 1]]
            if status == Status.VETOED and rule_types != [Reason(reason).name.lower()]:
                yield f"{ledger.describe_entry(step, index)} is vetoed by a rule that its profile lacks"


def replay_skill_totals(ledger: ExportedLedger, member_id: str) -> Iterator[dict[str, int]]:
    """Yield, for each step, the total before it of each skill that the entry's profile sums."""
    index = ledger.member_indexes[member_id]
    rules = {version: name_summed_rows(each.rules) for version, each in ledger.profiles[member_id].items()}
    if not any(rules.values()):
        yield from itertools.repeat({}, ledger.step_count)
        return
    totals: dict[str, int] = {}
    for entry, is_enrolled in zip(ledger.entries[:, index], ledger.entry_counts[:, index], strict=True):
        if is_enrolled:
            totals = {name: totals.get(name, 0) for name in rules.get(entry["profile_version"], ())}
        yield dict(totals)
        for skill, gain in zip(totals, entry["skill_gains"].tolist(), strict=False):
            totals[skill] += gain if skill.endswith("/held-out") else max(gain, MIN_TOTAL - totals[skill])


def check_gains_stay_within_total_limits(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for index in np.flatnonzero(ledger.entries["skill_gains"].any(axis=(0, 2))).tolist():
        member_id = ledger.member_ids[index]
        for step, totals in enumerate(replay_skill_totals(ledger, member_id)):
            entry = ledger.entries[step, index]
            rules = ledger.profiles[member_id].get(entry["profile_version"], Profile()).rules
            gains = dict(zip(name_summed_rows(rules), entry["skill_gains"].tolist(), strict=False))
            for rule in list_total_rules(rules):
                gain = gains[rule.skill]
                if gain > 0 and (total := totals[rule.skill] + gain) > round(
                    rule.limit * SCORE_UNITS_PER_LOSS
                ):
                    yield f"{ledger.describe_entry(step, index)} raises {rule} to {total=}"


CHECKS: tuple[Check, ...] = (
    check_acknowledged_edits_are_retained,
    check_versions_come_from_accepted_edits,
    check_relaxations_are_signed,
    check_nodes_refuse_no_pinned_profile,
    check_profile_reads_are_current,
    check_profile_versions_are_immutable,
    check_steps_use_acknowledged_profiles,
    check_old_profiles_end_within_the_in_flight_limit,
    check_entries_record_the_pinned_profiles,
    check_statuses_agree_with_the_rules,
    check_gains_stay_within_total_limits,
)

"""Submits a draft profile, and waits until it governs every step in flight."""

import time

import msgspec

from guildhall.accounting.control.events import SkillRegistered
from guildhall.accounting.control.state import ControlState, validate_rules
from guildhall.accounting.profiles import (
    Profile,
    Rule,
    Rules,
    describe_rules,
    get_skill_names,
    list_new_projections,
)
from guildhall.accounting.steps.schedule import compute_profile_interval
from guildhall.client import Client
from guildhall.errors import ConflictError, InvalidInputError, UnavailableError
from guildhall.member.profile_file import ProfileDraft
from guildhall.schemas import Skill

POLL_INTERVAL_SECONDS = 0.1
DEFAULT_TIMEOUT_SECONDS = 600.0


class Receipt(msgspec.Struct, frozen=True, kw_only=True):
    """A profile version as the ledger holds it. probes has the SHA-256 of each named skill's probe."""

    cooperative: str
    member_id: str
    version: int
    effective_step: int
    rules: Rules
    probes: dict[str, str]
    # Under the current policy, the member contributes in one of this many steps.
    contribution_period: int = 1
    # The member's current one. While it is None, a token suffices to remove these rules.
    recovery_key: str | None = None


def create_draft(client: Client, member_id: str) -> ProfileDraft:
    """Return a draft with the member's current rules."""
    profile = client.get_profile(member_id)
    return ProfileDraft(member_id=member_id, base_version=profile.version, rules=profile.rules)


def get_receipt(client: Client, member_id: str, version: int | None = None) -> Receipt:
    profile = client.get_profile(member_id, version)
    skill_names = get_skill_names(profile.rules)
    return Receipt(
        cooperative=client.get_cooperative().manifest.name,
        member_id=member_id,
        version=profile.version,
        effective_step=profile.effective_step,
        rules=profile.rules,
        probes={
            each.name: each.probe
            for each in list_usable_skills(client, member_id)
            if each.name in skill_names
        },
        contribution_period=get_contribution_period(client, profile.rules, member_id),
        recovery_key=client.get_signing_context(member_id).recovery_key,
    )


def validate_draft(client: Client, draft: ProfileDraft) -> None:
    """Raise the InvalidInputError with which the service would refuse the draft's rules."""
    validate_rules(_get_visible_state(client, draft.member_id), draft.member_id, draft.rules)


def get_contribution_period(client: Client, rules: Rules, member_id: str | None = None) -> int:
    """Return N such that valid rules let their member contribute in one of every N steps."""
    return compute_profile_interval(_get_visible_state(client, member_id), rules)


def list_usable_skills(client: Client, member_id: str | None) -> list[Skill]:
    """An operator or auditor also sees other members' skills, which can have the same names."""
    return [each for each in client.list_skills() if not member_id or each.owner_id in (None, member_id)]


def _get_visible_state(client: Client, member_id: str | None) -> ControlState:
    cooperative = client.get_cooperative()
    listed_skills = list_usable_skills(client, member_id)
    skills = msgspec.convert(listed_skills, list[SkillRegistered], from_attributes=True)
    return ControlState(
        sequence=0,
        manifest=cooperative.manifest,
        policy=cooperative.policy,
        validation_set=cooperative.validation_set,
        outdated_skills=tuple(skill.name for skill in listed_skills if skill.is_outdated),
        skills={skill.name: skill for skill in skills},
    )


def find_removed_rules(current: Profile, draft: ProfileDraft) -> list[Rule]:
    """Return the rules that draft removes or changes. Raises ConflictError for a stale base_version."""
    if draft.base_version != current.version and draft.rules != current.rules:
        raise ConflictError(
            f"the draft has base_version={draft.base_version}, but the profile is now version="
            f"{current.version} with rules {describe_rules(current.rules)}; "
            f"merge these into the draft and set base_version = {current.version}"
        )
    return [rule for rule in current.rules if rule not in draft.rules]


def apply_draft(client: Client, draft: ProfileDraft, *, allow_removal: bool = False) -> Receipt:
    """Make the draft's rules current. If they already are, return the receipt of the current version.

    Raises ConflictError if another edit followed draft.base_version. Removing or changing a rule requires
    allow_removal. If only the draft's additions can be stored, this does what Client.edit_profile does.
    """
    current = client.get_profile(draft.member_id)
    if (removed_rules := find_removed_rules(current, draft)) and not allow_removal:
        raise InvalidInputError(
            f"the draft removes {describe_rules(removed_rules)}; confirm with allow_removal"
        )
    version = current.version
    if draft.rules != current.rules:
        is_relaxed = bool(removed_rules or list_new_projections(current.rules, draft.rules))
        version = client.edit_profile(
            draft.member_id,
            draft.base_version,
            draft.rules,
            uses_ticket=is_relaxed,
            allows_signing=is_relaxed,
        ).version
    elif current.rules:
        # This creates no version, but it supersedes a relaxation that timed out and is still pending.
        client.edit_profile(draft.member_id, version - 1, draft.rules, uses_ticket=True, allows_signing=False)
        if (latest_version := client.get_profile(draft.member_id).version) != version:
            raise ConflictError(
                f"another edit, possibly one that timed out, has just created version={latest_version}; "
                f"check its rules, and set base_version = {latest_version}"
            )
    return get_receipt(client, draft.member_id, version)


def wait_for_profile(
    client: Client, effective_step: int, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Return when no step that began before the acknowledged edit with effective_step is in flight.

    Raises UnavailableError after timeout_seconds.
    """
    deadline = time.monotonic() + timeout_seconds
    while reason := _find_waiting_reason(client, effective_step):
        if time.monotonic() >= deadline:
            raise UnavailableError(
                f"the edit is saved, but after timeout_seconds={timeout_seconds:g} steps under an earlier "
                f"version may still be in flight: {reason}"
            )
        time.sleep(POLL_INTERVAL_SECONDS)


def _find_waiting_reason(client: Client, effective_step: int) -> str | None:
    try:
        status = client.get_status()
    except UnavailableError as error:
        return str(error)
    # Paused training may never reach effective_step. With no step in flight, every later step pins the edit.
    if status.model_version >= effective_step or status.steps_in_flight == 0:
        return None
    reason = f"model_version={status.model_version} is below effective_step={effective_step}"
    return f"{reason}; {status.pause_reason}" if status.pause_reason else reason

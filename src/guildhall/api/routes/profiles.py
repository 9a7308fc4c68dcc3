"""Value profiles, and the keys that sign them."""

from msgspec import UNSET

from guildhall import schemas
from guildhall.accounting.control.events import MemberKeysChanged, ProfileEdited
from guildhall.accounting.control.partial_edits import add_keyless_rules
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.profiles import Profile, Rules, list_dropped_rules, require_rule_count
from guildhall.api.access import PROFILE_READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import BASE_COST_SECONDS, OperationGroup, UrlNumber
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError

group = OperationGroup("profiles")


@group.add_operation("GET", "/v1/members/{member_id}/profile", PROFILE_READERS)
async def get_profile(context: RequestContext, member_id: str, version: UrlNumber | None = None) -> Profile:
    """Return the member's latest acknowledged profile, or an earlier version. Version 0 has no rules."""
    if version is None:
        return context.view.control.get_member(member_id).profile
    return await context.services.reader.get_profile(context.view, member_id, version)


@group.add_operation("PUT", "/v1/members/{member_id}/profile", ("member",))
async def edit_profile(
    context: RequestContext, member_id: str, body: schemas.ProfileEdit
) -> schemas.ProfileReceipt:
    """Create version base_version + 1.

    An identical retry returns the same response, even after later edits. Other rules for an old
    base_version get 409. A relaxation without the signature of a member that has keys gets 403.
    With adds_only, the new version keeps every current rule, and the response lists what was not changed.
    """
    if receipt := await _find_receipt(context, member_id, body):
        return receipt
    control = context.view.control
    member = control.get_member(member_id)
    rules = _select_rules(control, member_id, member.profile.rules, body)
    origin = UNSET if member.signed_profile else context.caller.origin
    version = body.base_version + 1
    try:
        require_rule_count(rules)
        event = await context.append_change(
            ProfileEdited(member_id, version, rules, body.signed_profile, origin)
        )
    except ConflictError:
        # The conflicting edit can be a concurrent duplicate of this request.
        await context.refresh_view()
        if receipt := await _find_receipt(context, member_id, body):
            return receipt
        raise
    return _create_receipt(Profile(version, rules, event.effective_step), body)


# A relaxation needs this read, so an overload of other reads must not refuse it.
@group.add_operation(
    "GET",
    "/v1/members/{member_id}/signing-context",
    (*PROFILE_READERS, "enrollment"),
    base_cost_seconds=BASE_COST_SECONDS["read"],
)
async def get_signing_context(context: RequestContext, member_id: str) -> schemas.SigningContext:
    """Return the member's latest signed profile, and the values that its next statement must contain."""
    control = context.view.control
    member = control.get_member(member_id)
    return schemas.SigningContext(
        terms=control.get_profile_terms(member),
        probes={
            skill.name: skill.probe
            for key, skill in control.skills.items()
            if skill.owner_id in (None, member_id) and key not in control.outdated_skills
        },
        signed_profile=member.signed_profile,
        node_count=len(member.nodes),
    )


@group.add_operation("PUT", "/v1/members/{member_id}/keys", ("member", "enrollment"))
async def register_keys(
    context: RequestContext, member_id: str, body: schemas.KeyRegistration
) -> schemas.SigningContext:
    """Register a member's first keys, a new signing key, or replacements for lost keys. Idempotent."""
    if body.lost_recovery_key and context.caller.role != "member":
        raise PermissionDeniedError("lost_recovery_key needs a member token")

    expected_keys = body.signed_profile.certificate.recovery_key, body.lost_recovery_key

    def require_expected_key(control: ControlState) -> None:
        signed = control.get_member(member_id).signed_profile
        if signed and signed.certificate.recovery_key not in expected_keys:
            raise ConflictError(
                f"member_id={member_id!r} already has recovery_key={signed.certificate.recovery_key}"
            )

    try:
        await context.append_change(MemberKeysChanged(member_id, body.signed_profile), require_expected_key)
    except ConflictError:
        if (await context.refresh_view()).control.get_member(member_id).signed_profile != body.signed_profile:
            raise
    await context.refresh_view()
    return await get_signing_context(context, member_id)


async def _find_receipt(
    context: RequestContext, member_id: str, edit: schemas.ProfileEdit
) -> schemas.ProfileReceipt | None:
    """Return None if the edit's version does not exist. Raises ConflictError if it has other rules."""
    current_version = context.view.control.get_member(member_id).profile.version
    if edit.base_version >= current_version:
        return None
    reader, view = context.services.reader, context.view
    existing = await reader.get_profile(view, member_id, edit.base_version + 1)
    expected_rules = edit.rules
    if edit.adds_only and existing.rules != edit.rules:
        base = await reader.get_profile(view, member_id, edit.base_version)
        expected_rules = add_keyless_rules(view.control, member_id, base.rules, edit.rules)
    if existing.rules != expected_rules:
        raise ConflictError(
            f"base_version={edit.base_version} was already edited with other rules; "
            f"the current version is {current_version}"
        )
    return _create_receipt(existing, edit)


def _select_rules(control: ControlState, member_id: str, rules: Rules, edit: schemas.ProfileEdit) -> Rules:
    """Return the rules of the version after the one with rules."""
    if not edit.adds_only:
        return edit.rules
    if edit.signed_profile is not UNSET:
        raise InvalidInputError("an edit with adds_only=true takes no signed_profile")
    if edit.base_version > control.get_member(member_id).profile.version:
        raise ConflictError(f"base_version={edit.base_version} does not exist yet")
    if (next_rules := add_keyless_rules(control, member_id, rules, edit.rules)) == rules:
        raise InvalidInputError(
            "the edit has adds_only=true, but no new rule that is valid, unprojected and within the limits"
        )
    return next_rules


def _create_receipt(profile: Profile, edit: schemas.ProfileEdit) -> schemas.ProfileReceipt:
    if not edit.adds_only:
        return schemas.ProfileReceipt(profile.version, profile.effective_step)
    return schemas.ProfileReceipt(
        profile.version,
        profile.effective_step,
        kept_rules=tuple(list_dropped_rules(profile.rules, edit.rules)),
        omitted_rules=tuple(list_dropped_rules(edit.rules, profile.rules)),
    )

"""Value profiles."""

from guildhall import schemas
from guildhall.accounting.events import ProfileEdited
from guildhall.accounting.profiles import Profile
from guildhall.api.access import PROFILE_READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.errors import ConflictError

group = OperationGroup("profiles")


@group.add_operation("GET", "/v1/members/{member_id}/profile", PROFILE_READERS)
async def get_profile(context: RequestContext, member_id: str, version: UrlNumber | None = None) -> Profile:
    """Return the member's latest acknowledged profile, or an earlier version. Version 0 has no rules."""
    if version is None:
        return context.view.control.get_member(member_id).profile
    return await context.services.reader.get_profile(context.view, member_id, version)


@group.add_operation("PUT", "/v1/members/{member_id}/profile", ("member",), is_edit=True)
async def edit_profile(
    context: RequestContext, member_id: str, body: schemas.ProfileEdit
) -> schemas.ProfileReceipt:
    """Create version base_version + 1.

    An identical retry returns the same response, even after later edits. Other rules for an old
    base_version get 409.
    """
    if receipt := await _find_receipt(context, member_id, body):
        return receipt
    version = body.base_version + 1
    try:
        event = await context.append_change(ProfileEdited(member_id, version, body.rules))
    except ConflictError:
        # The conflicting edit can be a concurrent duplicate of this request.
        await context.refresh_view()
        if receipt := await _find_receipt(context, member_id, body):
            return receipt
        raise
    return schemas.ProfileReceipt(version, event.effective_step)


async def _find_receipt(
    context: RequestContext, member_id: str, edit: schemas.ProfileEdit
) -> schemas.ProfileReceipt | None:
    """Return None if the edit's version does not exist. Raises ConflictError if it has other rules."""
    current_version = context.view.control.get_member(member_id).profile.version
    if edit.base_version >= current_version:
        return None
    existing = await context.services.reader.get_profile(context.view, member_id, edit.base_version + 1)
    if existing.rules != edit.rules:
        raise ConflictError(
            f"base_version={edit.base_version} was already edited with other rules; "
            f"the current version is {current_version}"
        )
    return schemas.ProfileReceipt(existing.version, existing.effective_step)

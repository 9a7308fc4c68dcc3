"""Signs profile statements with a member's key."""

from collections.abc import Sequence
from pathlib import Path

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from guildhall.accounting.control.member_keys import Purpose, SignedProfile, verify_signatures
from guildhall.accounting.profiles import (
    Profile,
    Rules,
    describe_rules,
    get_skill_names,
    list_relaxed_rules,
)
from guildhall.client.key_files import SIGNING_KEY_SUFFIX, SigningKey, find_signing_key
from guildhall.errors import ConflictError, PermissionDeniedError
from guildhall.schemas import ProfileEdit, SigningContext


def require_signing_key(directories: Sequence[Path], context: SigningContext) -> SigningKey:
    terms = context.terms
    if key := find_signing_key(directories, terms.cooperative, terms.member_id, context.recovery_key):
        return key
    raise PermissionDeniedError(
        f"relaxing or confirming a profile needs the signing key of member_id={terms.member_id!r}, but no "
        f"{terms.member_id}.*{SIGNING_KEY_SUFFIX} file in {' or '.join(map(str, directories))} belongs to "
        f"recovery_key={context.recovery_key}; copy it there, or see `guildhall key --help` if it is lost. "
        "Adding rules beside the existing ones needs no key, unless they are projected"
    )


def sign_context(key: SigningKey, context: SigningContext, purpose: Purpose) -> SignedProfile:
    previous, previous_sequence = context.signed_profile, 0
    if previous and previous.certificate == key.certificate:
        # An invented sequence would make this statement outrank the member's later ones.
        previous_sequence = verify_signatures(previous).sequence
    return key.sign_profile(context.terms, purpose, previous_sequence)


def sign_edit(key: SigningKey, context: SigningContext, rules: Rules) -> SignedProfile:
    """Sign the version after that of context. The service refuses rules that name an unknown skill."""
    probes = {name: context.probes[name] for name in sorted(get_skill_names(rules) & context.probes.keys())}
    terms = replace(context.terms, version=context.terms.version + 1, rules=rules, probes=probes)
    return sign_context(key, replace(context, terms=terms), "edit")


def authorize_edit(
    directories: Sequence[Path], context: SigningContext, edit: ProfileEdit, shown_profile: Profile | None
) -> ProfileEdit:
    """Return what to submit after the service has refused edit. Its author has read shown_profile."""
    rules = context.terms.rules
    if not list_relaxed_rules(rules, edit.rules):
        return edit
    if shown_profile and shown_profile.version == edit.base_version and shown_profile.rules != rules:
        # A program that appends a rule would otherwise sign the removal of those that it was not shown.
        raise ConflictError(
            f"the service has shown the rules {describe_rules(shown_profile.rules)} for "
            f"version={edit.base_version}, and now states {describe_rules(rules)}; read the profile again"
        )
    key = require_signing_key(directories, context)
    return replace(edit, signed_profile=sign_edit(key, context, edit.rules))


def sign_confirmation(directories: Sequence[Path], context: SigningContext) -> SignedProfile | UnsetType:
    """Return UNSET for a member without keys."""
    if not context.signed_profile:
        return UNSET
    return sign_context(require_signing_key(directories, context), context, "confirmation")

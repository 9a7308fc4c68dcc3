"""Signs profile statements with a member's key."""

from collections.abc import Sequence
from pathlib import Path

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from guildhall.accounting.member_keys import Purpose, SignedProfile, verify_signatures
from guildhall.accounting.profiles import Rules, get_skill_names
from guildhall.client.key_files import SIGNING_KEY_SUFFIX, SigningKey, find_signing_key
from guildhall.errors import PermissionDeniedError
from guildhall.schemas import SigningContext


def require_signing_key(directories: Sequence[Path], context: SigningContext) -> SigningKey:
    terms = context.terms
    if key := find_signing_key(directories, terms.cooperative, terms.member_id, context.recovery_key):
        return key
    raise PermissionDeniedError(
        f"relaxing or confirming a profile needs the signing key of member_id={terms.member_id!r}, but no "
        f"{terms.member_id}.*{SIGNING_KEY_SUFFIX} file in {' or '.join(map(str, directories))} belongs to "
        f"recovery_key={context.recovery_key}; copy it there, or see `guildhall key --help` if it is lost. "
        "Adding rules beside the existing ones needs no key"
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


def sign_confirmation(directories: Sequence[Path], context: SigningContext) -> SignedProfile | UnsetType:
    """Return UNSET for a member without keys."""
    if not context.signed_profile:
        return UNSET
    return sign_context(require_signing_key(directories, context), context, "confirmation")

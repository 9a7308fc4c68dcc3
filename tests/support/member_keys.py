"""Keys and signed changes for a control state."""

from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.client.key_files import create_recovery_key
from guildhall.client.signing import sign_context
from guildhall.schemas import SigningContext


def create_signing_key(member_id="alder"):
    return create_recovery_key("test", member_id).create_signing_key()


def sign_state(key, control, purpose, **changed_terms):
    member = control.get_member(key.member_id)
    terms = replace(control.get_profile_terms(member), **changed_terms)
    context = SigningContext(terms=terms, probes={}, signed_profile=member.signed_profile)
    return sign_context(key, context, purpose)


def create_registration(key, control):
    return events.MemberKeysChanged(key.member_id, sign_state(key, control, "keys"))


def create_signed_edit(key, control, rules):
    version = control.get_member(key.member_id).profile.version + 1
    signed = sign_state(
        key, control, "edit", version=version, rules=rules, probes=control.get_probes(key.member_id, rules)
    )
    return events.ProfileEdited(key.member_id, version, rules, signed)


def create_confirmation(key, control):
    version = control.get_member(key.member_id).profile.version
    return events.ProfileConfirmed(key.member_id, version, sign_state(key, control, "confirmation"))

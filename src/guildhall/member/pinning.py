"""Writes a member's keys and rules to a node's configuration, where the service cannot change them."""

from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile, EnforcedProfile, verify_claim
from guildhall.client import Client
from guildhall.errors import ConflictError
from guildhall.member.keys import create_keys


def create_first_keys(
    client: Client, member_id: str, report_key_files: Callable[[Sequence[Path]], None]
) -> None:
    """Create keys for a member that has neither keys nor nodes.

    A member with nodes decides itself when to do so, because its programs may relax its profile with a token.
    """
    context = client.get_signing_context(member_id)
    if context.signed_profile or context.node_count:
        return
    try:
        # Earlier keys of this name can belong to another cooperative, and their recovery key can be lost.
        if paths := create_keys(client, context, reuses_keys=False):
            report_key_files(paths)
    except ConflictError:
        # The concurrent enrollment of another node may have registered its keys first.
        if not client.get_signing_context(member_id).signed_profile:
            raise


def fetch_profile(client: Client, member_id: str, recovery_key: str | None = None) -> EnforcedProfile | None:
    """Return the current profile, or None without keys. recovery_key is the public key to expect."""
    context = client.get_signing_context(member_id)
    if recovery_key not in (None, context.recovery_key):
        raise ConflictError(
            f"the service has recovery_key={context.recovery_key} for member_id={member_id!r}; "
            f"expected {recovery_key}"
        )
    if not context.signed_profile:
        return None
    terms = context.terms
    claim = ClaimedProfile(terms.rules, terms.probes, context.signed_profile)
    profile = verify_claim(claim, terms.model_digest)
    # A node would refuse the replacement of a probe that a model change has made outdated.
    return replace(
        profile, probes={name: each for name, each in profile.probes.items() if name in context.probes}
    )

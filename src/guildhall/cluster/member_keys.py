"""Keys for the members whose nodes are all synthetic. Real members create their own."""

from pathlib import Path

from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile, EnforcedProfile, verify_claim
from guildhall.accounting.control.events import Event, MemberKeysChanged
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.records import decode_record, encode_record
from guildhall.client.key_files import create_recovery_key, encode_key, get_key_path
from guildhall.cluster.seeding import Genesis
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import SyntheticSource
from guildhall.transport.certificates import write_secret


def add_member_keys(
    spec: CooperativeSpec, genesis: Genesis, key_directory: Path
) -> tuple[Genesis, dict[str, EnforcedProfile]]:
    """Write new keys. Return genesis with their signatures, and what each member's nodes pin."""
    record = decode_record(genesis.payload.record)
    control, events, profiles = apply_events(None, record.events), list(record.events), {}
    for member in spec.members:
        if member.nodes and all(isinstance(node, SyntheticSource) for node in member.nodes):
            recovery_key = create_recovery_key(spec.name, member.member_id)
            signing_key = recovery_key.create_signing_key()
            for key in recovery_key, signing_key:
                # write_key would call fsync four times per member.
                write_secret(get_key_path(key_directory, key), encode_key(key).decode())
            terms = control.get_profile_terms(control.members[member.member_id])
            signed = signing_key.sign_profile(terms, "keys")
            events.append(Event(len(events) + 1, MemberKeysChanged(member.member_id, signed)))
            claim = ClaimedProfile(terms.rules, terms.probes, signed)
            profiles[member.member_id] = verify_claim(claim, terms.model_digest)
    record = replace(record, events=tuple(events), control_sequence=len(events))
    return replace(genesis, payload=replace(genesis.payload, record=encode_record(record))), profiles

"""The profile that a node enforces, and which profiles it accepts after that one. No I/O."""

from msgspec import Struct

from guildhall.accounting.control.member_keys import PublicKey, SignedProfile, verify_signatures
from guildhall.accounting.profiles import Rules, describe_rules, get_skill_names, list_relaxed_rules
from guildhall.errors import GuildhallError, ProfileRefusedError


class ClaimedProfile(Struct, frozen=True, array_like=True):
    """A member's rules, the SHA-256 of their probes, and its latest signature, as the service states them."""

    rules: Rules = ()
    probes: dict[str, str] = {}
    signed_profile: SignedProfile | None = None


class EnforcedProfile(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Only a signature after key_sequence and sequence can relax rules, or extend them to another model."""

    recovery_key: PublicKey
    key_sequence: int = 0
    sequence: int = 0
    model_digest: str = ""
    rules: Rules = ()
    probes: dict[str, str] = {}

    @property
    def order(self) -> tuple[int, int]:
        return self.key_sequence, self.sequence


def verify_claim(claim: ClaimedProfile, model_digest: str) -> EnforcedProfile:
    """Check claim against its own signature. The result has the signed model and probes, if rules are signed.

    model_digest is that of the model in use. Raises ProfileRefusedError.
    """
    if not (signed := claim.signed_profile):
        raise ProfileRefusedError(
            "the service states that the member has no keys; if a restore has lost them, "
            "register them again with `guildhall key create`"
        )
    try:
        statement = verify_signatures(signed)
    except GuildhallError as error:
        raise ProfileRefusedError(str(error)) from error
    _require_rules(statement.rules, claim.rules)
    if claim.probes.keys() != get_skill_names(claim.rules):
        raise ProfileRefusedError(f"probes={sorted(claim.probes)} are not those that the rules name")
    return EnforcedProfile(
        recovery_key=signed.certificate.recovery_key,
        key_sequence=signed.certificate.sequence,
        sequence=statement.sequence,
        model_digest=statement.model_digest if statement.rules else model_digest,
        rules=claim.rules,
        probes=claim.probes | statement.probes,
    )


def accept_claim(
    enforced: EnforcedProfile | None, claim: ClaimedProfile, model_digest: str
) -> EnforcedProfile | None:
    """Return what a node enforces after a visit under claim, or raise ProfileRefusedError.

    None stands for a node that has never seen keys. It adopts the first ones.
    """
    if enforced is None and claim.signed_profile is None:
        return None
    claimed = verify_claim(claim, model_digest)
    _require_model(claimed, model_digest)
    _require_probes(claimed.probes, claim.probes)
    if enforced is None:
        return claimed
    if claimed.recovery_key != enforced.recovery_key:
        raise ProfileRefusedError(
            f"the profile is signed under recovery_key={claimed.recovery_key}, but this node has pinned "
            f"{enforced.recovery_key}; if you have replaced your keys, run `guildhall node pin-profile`"
        )
    if claimed.order < enforced.order:
        raise ProfileRefusedError(
            f"the signature has (key_sequence, sequence)={claimed.order}, "
            f"but this node has seen {enforced.order}"
        )
    if claimed.order == enforced.order:
        _require_rules(enforced.rules, claimed.rules)
        _require_model(enforced, model_digest)
    # A signer takes the digests from the service, so not even a signature replaces a probe for one model.
    if enforced.model_digest == model_digest:
        _require_probes(enforced.probes, claimed.probes)
    return claimed


def _require_rules(rules: Rules, next_rules: Rules) -> None:
    if relaxed_rules := list_relaxed_rules(rules, next_rules):
        raise ProfileRefusedError(f"the request relaxes {describe_rules(relaxed_rules)} without a signature")


def _require_model(profile: EnforcedProfile, model_digest: str) -> None:
    if profile.rules and profile.model_digest != model_digest:
        raise ProfileRefusedError(
            f"the rules are for model_digest={profile.model_digest}, and the member has not confirmed them "
            f"for model_digest={model_digest}"
        )


def _require_probes(probes: dict[str, str], next_probes: dict[str, str]) -> None:
    for skill in probes.keys() & next_probes.keys():
        if probes[skill] != next_probes[skill]:
            raise ProfileRefusedError(
                f"{skill=} has probe={next_probes[skill]}; expected {probes[skill]}. If you have registered "
                "it again, run `guildhall skill verify` and `guildhall node pin-profile`"
            )

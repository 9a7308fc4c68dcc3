"""The checks of proofs that need no service, so that anyone can repeat them on a receipt or on evidence."""

from collections.abc import Iterator
from datetime import UTC, datetime

from guildhall.accounting.profiles import describe_rules
from guildhall.errors import IntegrityError
from guildhall.member.checks import Check, create_check
from guildhall.proofs.checkpoints import Proof
from guildhall.proofs.consistency import describe_losses, has_attestation, is_restore
from guildhall.proofs.files import ProofFile


def check_inclusion(proof: Proof) -> Check:
    try:
        proof.verify_inclusion()
    except IntegrityError as error:
        return Check("signed checkpoint", "failed", str(error))
    body = proof.checkpoint.body
    return Check(
        "signed checkpoint",
        "ok",
        f"number {body.sequence} of {datetime.fromtimestamp(body.timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC, "
        f"at model version {body.head.model_version}, includes {proof.leaf.member_id}",
    )


def check_extension(earlier: Proof, later: Proof) -> Check:
    """Both proofs have passed check_inclusion, and are of one member."""
    old_body, new_body = earlier.checkpoint.body, later.checkpoint.body
    if not has_attestation(earlier, later):
        return Check("history", "failed", f"the service has not attested that it follows {old_body.sequence}")
    losses = "; ".join(describe_losses(earlier, later))
    if is_restore(old_body, new_body):
        detail = f"the service has announced a restore from a backup before step {new_body.restored_step}"
        return Check("history", "warning", f"{detail}: {losses or 'it lost nothing that you had verified'}")
    if losses:
        return Check("history", "failed", f"{losses}; the service has announced no restore")
    return Check("history", "ok", f"signed checkpoint {new_body.sequence} extends number {old_body.sequence}")


def check_proof_file(file: ProofFile) -> Iterator[Check]:
    """Yield what the signatures in file prove. Whose keys they are is for the reader to establish."""
    proof, earlier = file.proof, file.earlier_proof
    yield (inclusion := check_inclusion(proof))
    if inclusion.status == "failed":
        return
    checkpoint, leaf = proof.checkpoint, proof.leaf
    yield Check("service key", "ok", checkpoint.body.service_key)
    for cosignature in checkpoint.cosignatures:
        yield Check("cosigned by", "ok", cosignature.public_key)
    rules = f", with the rules {describe_rules(proof.profile.rules)}" if proof.profile else ""
    yield Check("profile", "ok", f"version {leaf.profile_version}{rules}")
    for month in checkpoint.body.settled_months:
        yield Check(f"amount of {month}", "ok", f"{leaf.amounts.get(month, 0)} cents")
    if file.version is not None:
        signed = leaf.member_id, leaf.profile_version, proof.profile and proof.profile.rules
        is_signed = (file.member_id, file.version, file.rules) == signed
        yield create_check("receipt", is_signed, f"it states version {file.version} of {file.member_id}")
    if file.month is not None:
        cents, detail = file.amount_cents or 0, f"it states {file.amount_cents} cents for {file.member_id}"
        is_own, signed_cents = file.member_id == leaf.member_id, leaf.amounts.get(file.month, 0)
        if is_own and cents < signed_cents and checkpoint.body.restored_step is not None:
            yield Check("receipt", "warning", f"{detail}; a restore can lower what is due")
        else:
            yield create_check("receipt", is_own and cents == signed_cents, detail)
    if earlier:
        yield _check_earlier_proof(earlier, proof)
    for finding in file.findings:
        yield Check("the member's unsigned finding", "warning", finding)


def _check_earlier_proof(earlier: Proof, later: Proof) -> Check:
    """Fails only for what the service's own signatures prove, so that a member cannot frame it."""
    if (
        check_inclusion(earlier).status == "ok"
        and earlier.checkpoint.body.service_key == later.checkpoint.body.service_key
        and earlier.leaf.member_id == later.leaf.member_id
        and has_attestation(earlier, later)
    ):
        return check_extension(earlier, later)
    detail = "the earlier proof is invalid, of another key or member, or not attested, so it proves nothing"
    return Check("history", "skipped", detail)

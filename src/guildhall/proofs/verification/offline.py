"""The checks of proofs that need no service, so that anyone can repeat them on a receipt or on evidence."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime

from guildhall.accounting.profiles import describe_rules
from guildhall.errors import IntegrityError
from guildhall.member.checks import Check, create_check
from guildhall.proofs.checkpoints import CheckpointBody, Proof
from guildhall.proofs.consistency import (
    describe_checkpoint_losses,
    describe_losses,
    has_attestation,
    is_restore,
)
from guildhall.proofs.files import AuditorEvidence, ProofFile


def check_inclusion(proof: Proof) -> Check:
    try:
        proof.verify_inclusion()
    except IntegrityError as error:
        return Check("signed checkpoint", "failed", str(error))
    detail = f"{_describe_checkpoint(proof.checkpoint.body)}, includes {proof.leaf.member_id}"
    return Check("signed checkpoint", "ok", detail)


def check_extension(earlier: Proof, later: Proof) -> Check:
    """Both proofs have passed check_inclusion, and are of one member."""
    old_body, new_body = earlier.checkpoint.body, later.checkpoint.body
    if not has_attestation(earlier, later):
        return Check("history", "failed", f"the service has not attested that it follows {old_body.sequence}")
    return _judge_losses(old_body, new_body, describe_losses(earlier, later))


def _judge_losses(old_body: CheckpointBody, new_body: CheckpointBody, descriptions: Iterable[str]) -> Check:
    losses = "; ".join(descriptions)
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
    yield from check_receipt(file)
    if earlier:
        yield _check_earlier_proof(earlier, proof)
    for finding in file.findings:
        yield Check("the member's unsigned finding", "warning", finding)


def check_receipt(file: ProofFile) -> Iterator[Check]:
    """Compare what file states with its proof, which has passed check_inclusion."""
    proof, leaf = file.proof, file.proof.leaf
    if file.version is not None or file.rules is not None:
        signed = leaf.member_id, leaf.profile_version, proof.profile and proof.profile.rules
        is_signed = (file.member_id, file.version, file.rules) == signed
        yield create_check("receipt", is_signed, f"it states version {file.version} of {file.member_id}")
    if file.month is not None or file.amount_cents is not None:
        body, detail = proof.checkpoint.body, f"it states {file.amount_cents} cents for {file.member_id}"
        if file.member_id != leaf.member_id or file.month is None or file.month not in body.settled_months:
            yield Check("receipt", "failed", f"{detail}, but the proof has no such amount of {file.month}")
        elif file.amount_cents == (signed_cents := leaf.amounts.get(file.month, 0)):
            yield Check("receipt", "ok", detail)
        elif body.restored_step is None:
            yield Check("receipt", "failed", f"{detail}, but the service has signed {signed_cents}")
        else:
            reason = "after a restore, a payment can differ from it, and no signature covers the difference"
            yield Check("receipt", "warning", f"{detail}, and the signed amount is {signed_cents}; {reason}")


def check_auditor_evidence(evidence: AuditorEvidence) -> Iterator[Check]:
    """Fails only for an invalid file, and for what the service's own signatures prove."""
    checkpoints = [each for each in (evidence.earlier_checkpoint, evidence.checkpoint) if each]
    try:
        for checkpoint in checkpoints:
            checkpoint.verify_signatures()
    except IntegrityError as error:
        yield Check("signed checkpoint", "failed", str(error))
        return
    body = evidence.checkpoint.body
    yield Check("signed checkpoint", "ok", _describe_checkpoint(body))
    yield Check("service key", "ok", body.service_key)
    if evidence.earlier_checkpoint and evidence.earlier_checkpoint.body.service_key == body.service_key:
        # The signed counters give the order, so that the file's author cannot reverse it.
        bodies = (each.body for each in checkpoints)
        earlier, later = sorted(bodies, key=lambda each: (each.generation, each.sequence))
        check = _judge_losses(earlier, later, describe_checkpoint_losses(earlier, later))
        detail = "the two checkpoints alone show no loss; the finding needs the auditor's state and an export"
        yield Check("history", "skipped", detail) if check.status == "ok" else check
    yield Check("the auditor's unsigned finding", "warning", evidence.finding)


def _describe_checkpoint(body: CheckpointBody) -> str:
    return (
        f"number {body.sequence} of {datetime.fromtimestamp(body.timestamp, UTC):%Y-%m-%d %H:%M:%S} UTC, "
        f"at model version {body.head.model_version}"
    )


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

"""Signed checkpoints and inclusion proofs."""

from msgspec.structs import replace

from guildhall.api.access import PROFILE_READERS, READERS
from guildhall.api.context import RequestContext
from guildhall.api.operations import ETCD_SCAN_COST_SECONDS, OperationGroup, UrlNumber
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError
from guildhall.ledger.keyspace.write_guard import GuardedStore
from guildhall.ledger.signed_checkpoints import add_cosignature
from guildhall.proofs.checkpoints import AuditedCheckpoint, Proof, SignedCheckpoint
from guildhall.proofs.signatures import Hex32, Signature

group = OperationGroup("proofs")


@group.add_operation("POST", "/v1/signed-checkpoints", READERS, base_cost_seconds=ETCD_SCAN_COST_SECONDS)
async def sign_checkpoint(context: RequestContext) -> SignedCheckpoint:
    """Return a signed checkpoint that includes everything acknowledged before this request.

    The service signs a new one if the latest does not, which can take several seconds.
    """
    return await context.services.signer.sign_view(context.view)


@group.add_operation("GET", "/v1/signed-checkpoints/latest", ("operator", "auditor"))
async def get_latest_checkpoint(context: RequestContext) -> AuditedCheckpoint:
    """Return the latest signed checkpoint, with the secret that an auditor needs to recompute its root."""
    latest = await context.services.signer.read_latest(context.view)
    return AuditedCheckpoint(latest.checkpoint, latest.tree.salt_seed)


@group.add_operation(
    "GET", "/v1/signed-checkpoints", ("operator", "auditor"), base_cost_seconds=ETCD_SCAN_COST_SECONDS
)
async def list_checkpoints(context: RequestContext, start_sequence: UrlNumber = 0) -> list[AuditedCheckpoint]:
    """Return the latest signed checkpoint and up to 32 before it, from start_sequence on, oldest first."""
    return await context.services.signer.list_checkpoints(context.view, start_sequence)


@group.add_operation("GET", "/v1/signed-checkpoints/{sequence}/cosignatures", READERS)
async def get_cosigned_checkpoint(context: RequestContext, sequence: UrlNumber) -> SignedCheckpoint:
    """Return a signed checkpoint with its cosignatures so far; 409 if it is no longer retained."""
    checkpoints = await context.services.signer.list_checkpoints(context.view, sequence, sequence + 1)
    if not checkpoints:
        raise ConflictError(f"the service does not retain a signed checkpoint with {sequence=}")
    return checkpoints[0].checkpoint


@group.add_operation("PUT", "/v1/signed-checkpoints/{sequence}/cosignature", ("auditor",))
async def cosign_checkpoint(context: RequestContext, sequence: UrlNumber, body: Signature) -> Signature:
    """Publish the caller's signature of the checkpoint's body. Idempotent; 409 unless it is retained."""
    checkpoint = await get_cosigned_checkpoint(context, sequence)
    if not body.is_valid_for(checkpoint.body):
        raise InvalidInputError(f"value is not public_key's signature of signed checkpoint {sequence}")
    store = GuardedStore(context.ledger.store, context.guard)
    await add_cosignature(store, checkpoint, context.caller.token_sha256, body)
    return body


@group.add_operation("GET", "/v1/members/{member_id}/proof", READERS, base_cost_seconds=0.002)
async def get_proof(
    context: RequestContext,
    member_id: str,
    earlier_sha256: Hex32 | None = None,
    earlier_version: UrlNumber | None = None,
) -> Proof:
    """Return the member's leaf in the latest signed checkpoint, and its inclusion proof.

    earlier_sha256 and earlier_version are the hash and the model version of a checkpoint that the caller
    holds. With them, the service also signs which hash that version has in the latest checkpoint's history.
    """
    if (earlier_sha256 is None) != (earlier_version is None):
        raise InvalidInputError("pass both earlier_sha256 and earlier_version, or neither")
    signer, index = context.services.signer, context.view.control.get_member(member_id).index
    checkpoint, tree, _ = await signer.read_latest(context.view)
    if index >= len(tree.leaves):
        raise NotFoundError(
            f"{member_id=} was admitted after the latest signed checkpoint; POST /v1/signed-checkpoints first"
        )
    if checkpoint.body.control_sequence > context.view.control.sequence:
        await context.refresh_view()
    profile = None
    if context.caller.role in PROFILE_READERS:
        version = tree.leaves[index].profile_version
        profile = await context.services.reader.get_profile(context.view, member_id, version)
    proof = tree.create_proof(checkpoint, index, profile)
    if earlier_sha256 is None or earlier_version is None:
        return proof
    attestation = await signer.attest_history(checkpoint.body, earlier_sha256, earlier_version)
    return replace(proof, attestation=attestation)

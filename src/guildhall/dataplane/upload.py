"""Stores steps on the replicas for the orchestrator, which has their records but not their models."""

import dataclasses
import logging

from guildhall.accounting.manifest import Manifest
from guildhall.accounting.records import StepPayload, chain_records, compute_sha256
from guildhall.dataplane.models import ModelKey, ModelStore
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.formats.weights import decode_checkpoint, encode_checkpoint, encode_weights
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.transport.rpc import get_error_name
from guildhall.wire.step_messages import StoreResult, StoreSteps

logger = logging.getLogger(__name__)


async def store_steps(
    request: StoreSteps, manifest: Manifest, models: ModelStore, replicas: ReplicaClient
) -> StoreResult:
    """Make one attempt. The orchestrator waits for its result, and decides whether to repeat it."""
    try:
        payloads, checkpoint_digests = _build_payloads(request, manifest, models)
        incarnations = await replicas.store_payloads(request.epoch, request.head, payloads)
        head_hash = compute_sha256(payloads[-1].record)
    except GuildhallError as error:
        return _create_failure(request, error)
    except Exception as error:
        logger.exception("cannot store the steps after model_version=%d", request.head.model_version)
        # The orchestrator then reports the cause, and tries another worker.
        return _create_failure(request, UnavailableError(f"cannot store the steps: {error!r}"))
    return StoreResult(request.epoch, request.request_id, incarnations, checkpoint_digests, head_hash)


def _create_failure(request: StoreSteps, error: GuildhallError) -> StoreResult:
    return StoreResult(
        request.epoch, request.request_id, error_name=get_error_name(error), error_message=str(error)
    )


def _build_payloads(
    request: StoreSteps, manifest: Manifest, models: ModelStore
) -> tuple[list[StepPayload], tuple[str | None, ...]]:
    all_weights: list[bytes] = []
    checkpoints: list[bytes | None] = []
    for draft in request.drafts:
        model = models.get_model(ModelKey(request.epoch, draft.record.model_version))
        all_weights.append(encode_weights(model.value.weights, manifest.parameter_shapes))
        checkpoint = None
        if draft.planner_checkpoint:
            planner_state = decode_checkpoint(draft.planner_checkpoint)
            checkpoint = encode_checkpoint(
                dataclasses.replace(planner_state, second_moment=model.value.second_moment)
            )
        checkpoints.append(checkpoint)
        model.verify()
    digests = tuple(compute_sha256(checkpoint) if checkpoint else None for checkpoint in checkpoints)
    records = chain_records([draft.record for draft in request.drafts], request.head.hash, digests)
    return list(map(StepPayload, records, all_weights, checkpoints)), digests

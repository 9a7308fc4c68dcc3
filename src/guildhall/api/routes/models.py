"""Committed model versions and the history of training."""

import itertools
from collections.abc import AsyncIterator
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.entries import decode_entries
from guildhall.accounting.records import GENESIS_STEP
from guildhall.api.access import READERS, STAFF, authorize_caller
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.api.reader import require_committed_step
from guildhall.api.visibility import INSPECTORS, select_checkpoint_arrays
from guildhall.errors import PermissionDeniedError
from guildhall.formats.weights import encode_checkpoint
from guildhall.ledger.export import stream_credit_export, stream_export
from guildhall.ledger.training.training_state import load_training_state
from guildhall.schemas.quality import Quality

group = OperationGroup("models")

MAX_HISTORY_POINTS = 512
# The number of latest steps over which the step rate is measured.
RATE_WINDOW_STEPS = 20


@group.add_operation("GET", "/v1/models/latest", READERS)
async def get_latest_model(context: RequestContext) -> schemas.ModelVersion:
    """Describe the latest committed model version."""
    return await get_model(context, context.view.head.model_version)


@group.add_operation("GET", "/v1/models/best", READERS)
async def get_best_model(context: RequestContext) -> schemas.ModelVersion:
    """Describe the version of the current model with the best held-out losses. It never expires.

    Until a version is measured on the current held-out samples, this is the latest version.
    """
    head = context.view.head
    best = (await context.ledger.replicas.get_progress(head)).best
    return await get_model(context, best.version if best else head.model_version)


@group.add_operation("GET", "/v1/models/{version}", READERS)
async def get_model(context: RequestContext, version: UrlNumber) -> schemas.ModelVersion:
    """Describe a committed model version, even one whose weights have expired."""
    record = (await context.services.reader.get_step(context.view, version - 1)).record
    loss = await context.services.reader.get_validation_loss(context.view, version)
    measured_version = await context.services.reader.get_measured_version(context.view, version)
    return schemas.ModelVersion(version, record.weights_sha256, loss, measured_version)


@group.add_operation("GET", "/v1/models/{version}/manifest", READERS)
async def get_model_manifest(context: RequestContext, version: UrlNumber) -> schemas.ModelManifest:
    """Return the definition of the model to which a committed version belongs."""
    require_committed_step(context.view, version - 1)
    return schemas.ModelManifest(*context.view.control.get_manifest(version))


@group.add_operation("GET", "/v1/models/{version}/weights", READERS)
async def download_weights(context: RequestContext, version: UrlNumber) -> bytes:
    """Return the trainable parameters as safetensors, or 410 if the retention policy removed them."""
    await _authorize_download(context, version)
    return await context.ledger.replicas.get_weights(context.view.head, version)


@group.add_operation("GET", "/v1/models/{version}/optimizer-state", READERS)
async def download_optimizer_state(context: RequestContext, version: UrlNumber) -> bytes:
    """Return the checkpoint as safetensors. A member or treasurer receives only second_moment."""
    await _authorize_download(context, version)
    _, checkpoint = await load_training_state(context.ledger.replicas, context.view.head, version)
    return encode_checkpoint(select_checkpoint_arrays(checkpoint, context.caller.role))


@group.add_operation("GET", "/v1/history", READERS)
async def get_history(
    context: RequestContext, point_count: Annotated[int, Meta(ge=2, le=MAX_HISTORY_POINTS)] = 128
) -> schemas.History:
    """Return at most point_count model versions from 0 to the latest, and the current step rate."""
    versions = select_versions(context.view.head.model_version, point_count)
    points = [await context.services.reader.get_history_point(context.view, version) for version in versions]
    return schemas.History(points, await _measure_step_rate(context, points[-1]))


@group.add_operation("GET", "/v1/quality", READERS)
async def get_quality(
    context: RequestContext, point_count: Annotated[int, Meta(ge=2, le=MAX_HISTORY_POINTS)] = 128
) -> Quality:
    """Return each task's held-out loss and metric at point_count versions, the start and each month's end."""
    view = context.view
    versions = set(select_versions(view.head.model_version, point_count))
    versions.update(month.end_step for month in view.months if month.end_step)
    # Version 0 has no values by task.
    versions.add(min(view.control.get_manifest(0)[0].held_out_interval, view.head.model_version))
    points = [await context.services.reader.get_quality_point(view, version) for version in sorted(versions)]
    starts = await context.services.reader.list_comparison_starts(view)
    for index, point in enumerate(points):
        start = max(point.first_model_version, *(each for each in starts if each <= point.version))
        points[index] = replace(point, first_comparable_version=start)
    return Quality(list({point.version: point for point in points if point.tasks}.values()))


@group.add_operation("GET", "/v1/export", STAFF)
async def export_ledger(
    context: RequestContext,
    include_weights: bool = True,
    weights_from: UrlNumber = 0,
    include_assets: bool = False,
    start_step: UrlNumber | None = None,
) -> AsyncIterator[bytes]:
    """Stream the ledger for `guildhall audit`, with the retained models from version weights_from on.

    include_assets adds the validation sets and probes. The treasurer may read neither those nor profiles, and
    receives only the entries, balances and settlements that `guildhall month reproduce` needs.
    start_step omits the earlier steps, for `guildhall audit --follow`.
    """
    if include_assets or start_step is not None:
        authorize_caller(context.caller, INSPECTORS, member_id=None)
    if context.caller.role not in INSPECTORS:
        return stream_credit_export(context.ledger, context.view)
    first_step = GENESIS_STEP if start_step is None else start_step
    return stream_export(
        context.ledger, weights_from if include_weights else None, include_assets, first_step
    )


def select_versions(latest_version: int, point_count: int) -> list[int]:
    """The stride is a power of two, so consecutive requests select mostly the same, cached versions."""
    strides = (1 << exponent for exponent in itertools.count())
    stride = next(stride for stride in strides if stride * (point_count - 1) >= latest_version)
    return [*range(0, latest_version, stride), latest_version]


async def _measure_step_rate(context: RequestContext, latest: schemas.HistoryPoint) -> float | None:
    # Version 0 has the time of the cooperative's creation, not of a step.
    start_version = max(1, latest.version - RATE_WINDOW_STEPS)
    if start_version >= latest.version:
        return None
    start = await context.services.reader.get_history_point(context.view, start_version)
    elapsed_seconds = latest.timestamp - start.timestamp
    return (latest.version - start_version) / elapsed_seconds if elapsed_seconds > 0 else None


async def _authorize_download(context: RequestContext, version: int) -> None:
    """Later versions would show a former member the updates that nodes have disclosed only to members."""
    view, member_id = context.view, context.caller.member_id
    require_committed_step(view, version - 1)
    if member_id is None or (member := view.control.get_member(member_id)).is_enrolled:
        return
    for step in range(max(0, version - 1), min(version + 1, view.head.model_version)):
        record = (await context.services.reader.get_step(view, step)).record
        if member.index in decode_entries(record.entries)["member_index"]:
            return
    raise PermissionDeniedError(
        f"{member_id=} is no longer a member, and has no entry in a step that used or produced {version=}"
    )

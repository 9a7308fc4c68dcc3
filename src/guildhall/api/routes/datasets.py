"""Skills' probes and the validation set. The server tokenizes the examples and stores no text."""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec

from guildhall import schemas
from guildhall.accounting.control import ControlState
from guildhall.accounting.events import SkillRegistered, ValidationSetReplaced
from guildhall.accounting.records import compute_sha256
from guildhall.api.access import PROFILE_READERS, can_access_member
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup
from guildhall.data.batch import Batch, count_shared_samples, decode_batch, encode_batch
from guildhall.data.examples import Example, encode_examples
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError
from guildhall.ledger.admission import ChangeAdmission, normalize_change

group = OperationGroup("datasets")

MAX_PROBE_BODY_BYTES = 8 << 20
MAX_VALIDATION_BODY_BYTES = 64 << 20


class _UncheckedAssetError(ConflictError):
    """A concurrent request added a probe or replaced the validation set during the disjointness check."""


@group.add_operation("GET", "/v1/skills", PROFILE_READERS)
async def list_skills(context: RequestContext) -> list[schemas.Skill]:
    """List the skills. A member receives its own and the operator's."""
    skills = context.view.control.skills.values()
    return [_describe_skill(skill) for skill in skills if _is_visible(context, skill)]


@group.add_operation(
    "PUT", "/v1/skills/{name}", ("operator", "member"), is_bulk=True, max_body_bytes=MAX_PROBE_BODY_BYTES
)
async def register_skill(context: RequestContext, name: str, body: schemas.SkillRequest) -> schemas.Skill:
    """Register an immutable skill that the caller owns. An identical retry returns the same response.

    The examples must be disjoint from the validation set. Fewer than 256 need allow_small_probe.
    """
    if len(body.examples) < schemas.RECOMMENDED_PROBE_SAMPLES and not body.allow_small_probe:
        raise InvalidInputError(
            f"sample_count={len(body.examples)} is below {schemas.RECOMMENDED_PROBE_SAMPLES}, so the probe "
            "may miss updates that raise the skill; add examples, or confirm with allow_small_probe"
        )
    probe = await _tokenize_examples(context, body.examples)
    skill = SkillRegistered(name, compute_sha256(encode_batch(probe)), len(probe), context.caller.member_id)
    try:
        await _store_skill(context, skill, probe)
    except ConflictError:
        if (await context.refresh_view()).control.skills.get(name) != skill:
            raise
    return _describe_skill(skill)


@group.add_operation("GET", "/v1/skills/{name}/probe", PROFILE_READERS, is_bulk=True)
async def download_probe(context: RequestContext, name: str) -> bytes:
    """Return a skill's tokenized samples as safetensors. Another member's skill gets 404."""
    skill = context.view.control.skills.get(name)
    if skill is None or not _is_visible(context, skill):
        raise NotFoundError(f"skill={name!r} does not exist or belongs to another member")
    return await context.ledger.replicas.get_asset(skill.probe)


@group.add_operation("GET", "/v1/validation-set", ("operator", "auditor"), is_bulk=True)
async def download_validation_set(context: RequestContext) -> bytes:
    """Return the current validation set's tokenized samples as safetensors."""
    return await context.ledger.replicas.get_asset(context.view.control.validation_set)


@group.add_operation(
    "PUT", "/v1/validation-set", ("operator",), is_bulk=True, max_body_bytes=MAX_VALIDATION_BODY_BYTES
)
async def replace_validation_set(
    context: RequestContext, body: schemas.ValidationSetRequest
) -> schemas.ValidationSet:
    """Replace the validation set from the next step that begins. It must be disjoint from every probe."""
    validation_set = await _tokenize_examples(context, body.examples)
    sha256 = compute_sha256(encode_batch(validation_set))
    if sha256 != context.view.control.validation_set:
        await _append_disjoint_samples(context, ValidationSetReplaced(sha256), validation_set)
    return schemas.ValidationSet(sha256, len(validation_set))


async def _store_skill(context: RequestContext, skill: SkillRegistered, probe: Batch) -> None:
    # Validate first, so that a refused request leaves no asset on the replicas.
    ChangeAdmission(context.view.control, context.view.pending_events).admit_change(normalize_change(skill))
    await _append_disjoint_samples(context, skill, probe)


async def _append_disjoint_samples(
    context: RequestContext, change: SkillRegistered | ValidationSetReplaced, samples: Batch
) -> None:
    """Store samples and append change, unless a probe would then overlap the validation set."""
    checked_assets: set[str] = set()

    def require_checked_assets(control: ControlState) -> None:
        if _list_counterparts(control, change).keys() - checked_assets:
            raise _UncheckedAssetError

    while True:
        for sha256, skill_name in _list_counterparts(context.view.control, change).items():
            if sha256 not in checked_assets:
                counterpart = decode_batch(await context.ledger.replicas.get_asset(sha256))
                await _require_disjoint(skill_name, samples, counterpart)
                checked_assets.add(sha256)
        await _store_asset(context, encode_batch(samples))
        with contextlib.suppress(_UncheckedAssetError):
            await context.append_change(change, require_checked_assets)
            return
        await context.refresh_view()


async def _store_asset(context: RequestContext, data: bytes) -> None:
    if context.caller.member_id is not None:
        await context.ledger.metadata.record_budget.charge_asset(context.caller.member_id, len(data))
    await context.ledger.replicas.put_asset(data)


def _list_counterparts(
    control: ControlState, change: SkillRegistered | ValidationSetReplaced
) -> dict[str, str]:
    """Return the assets that the samples of change must not overlap: the affected skill, by SHA-256."""
    if isinstance(change, SkillRegistered):
        return {control.validation_set: change.name}
    return {skill.probe: skill.name for skill in control.skills.values()}


async def _tokenize_examples(context: RequestContext, examples: Sequence[Example]) -> Batch:
    return await asyncio.to_thread(encode_examples, context.view.control.manifest.model, examples)


async def _require_disjoint(skill_name: str, first: Batch, second: Batch) -> None:
    if shared_count := await asyncio.to_thread(count_shared_samples, first, second):
        raise InvalidInputError(
            f"the probe of skill={skill_name!r} and the validation set have shared_count={shared_count} "
            "samples in common; they must be disjoint"
        )


def _is_visible(context: RequestContext, skill: SkillRegistered) -> bool:
    return skill.owner_id is None or can_access_member(context.caller, skill.owner_id)


def _describe_skill(skill: SkillRegistered) -> schemas.Skill:
    return msgspec.convert(skill, schemas.Skill, from_attributes=True)

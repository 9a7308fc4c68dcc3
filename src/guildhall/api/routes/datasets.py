"""Skills' probes and the validation set. The server tokenizes the examples and stores no text."""

import asyncio
from collections.abc import Sequence

import msgspec

from guildhall import schemas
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
    checked_names: set[str] = set()
    # The check takes long with many probes, so it continues with those that were registered meanwhile.
    while unchecked_names := context.view.control.skills.keys() - checked_names:
        for name in sorted(unchecked_names):
            await _require_disjoint(name, decode_batch(await download_probe(context, name)), validation_set)
        checked_names |= unchecked_names
        await context.refresh_view()
    sha256 = await context.ledger.replicas.put_asset(encode_batch(validation_set))
    if sha256 != context.view.control.validation_set:
        await context.append_change(ValidationSetReplaced(sha256))
    return schemas.ValidationSet(sha256, len(validation_set))


async def _store_skill(context: RequestContext, skill: SkillRegistered, probe: Batch) -> None:
    # Validate first, so that a refused request leaves no asset on the replicas.
    ChangeAdmission(context.view.control, context.view.pending_events).admit_change(normalize_change(skill))
    await _require_disjoint(skill.name, probe, decode_batch(await download_validation_set(context)))
    await context.ledger.replicas.put_asset(encode_batch(probe))
    await context.append_change(skill)


async def _tokenize_examples(context: RequestContext, examples: Sequence[Example]) -> Batch:
    return await asyncio.to_thread(encode_examples, context.view.control.manifest.model, examples)


async def _require_disjoint(skill_name: str, probe: Batch, validation_set: Batch) -> None:
    if shared_count := await asyncio.to_thread(count_shared_samples, probe, validation_set):
        raise InvalidInputError(
            f"the probe of skill={skill_name!r} and the validation set have shared_count={shared_count} "
            "samples in common; they must be disjoint"
        )


def _is_visible(context: RequestContext, skill: SkillRegistered) -> bool:
    return skill.owner_id is None or can_access_member(context.caller, skill.owner_id)


def _describe_skill(skill: SkillRegistered) -> schemas.Skill:
    return msgspec.convert(skill, schemas.Skill, from_attributes=True)

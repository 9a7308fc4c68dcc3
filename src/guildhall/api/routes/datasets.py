"""Skills' probes, the validation pool and the held-out set. The server stores tokens, not text."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Sequence
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

from guildhall import schemas
from guildhall.accounting.control.events import HeldOutSetReplaced, SkillRegistered, ValidationSetReplaced
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.pay.pool_sensitivity import HalfTotals, PoolSensitivity
from guildhall.accounting.records import compute_sha256, decode_record
from guildhall.accounting.steps.validation_draw import get_draw_size
from guildhall.api.access import PROFILE_READERS, can_access_member
from guildhall.api.context import RequestContext
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.data.batch import Batch, count_labels, count_shared_samples, decode_batch, encode_batch
from guildhall.data.examples import Example, encode_examples, encode_truncated_examples
from guildhall.data.held_out import remove_held_out_samples
from guildhall.data.own_labels import encode_own_labels, require_trained_encoder
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from guildhall.learning.pool_coverage import require_unlabelled_text
from guildhall.ledger.control.admission import ChangeAdmission, normalize_change
from guildhall.ledger.keyspace.configuration import refresh_configuration

group = OperationGroup("datasets")

MAX_PROBE_BODY_BYTES = 8 << 20
MAX_VALIDATION_BODY_BYTES = 512 << 20
# Each host of the service keeps the pool in memory, at 4 bytes per token position.
MAX_POOL_TOKEN_COUNT = 1 << 25
# For the sets that a step evaluates whole.
MAX_EVALUATED_SAMPLES = 65536
# Bounds the memory of such an evaluation when a masked-token task gives each sample one logit per token.
MAX_EVALUATED_LOGITS = 1 << 25
MAX_SENSITIVITY_STEP_COUNT = 10_000

T = TypeVar("T")
SampleChange = SkillRegistered | ValidationSetReplaced | HeldOutSetReplaced


class _UncheckedAssetError(ConflictError):
    """A concurrent request added a probe or replaced a set during the disjointness check."""


@group.add_operation("GET", "/v1/skills", PROFILE_READERS)
async def list_skills(context: RequestContext) -> list[schemas.Skill]:
    """List the skills. A member receives its own and the operator's."""
    skills = context.view.control.skills.items()
    outdated_keys = set(context.view.control.outdated_skills)
    return [
        _describe_skill(skill, key in outdated_keys) for key, skill in skills if _is_visible(context, skill)
    ]


@group.add_operation("PUT", "/v1/skills/{name}", ("operator", "member"), max_body_bytes=MAX_PROBE_BODY_BYTES)
async def register_skill(context: RequestContext, name: str, body: schemas.SkillRequest) -> schemas.Skill:
    """Register an immutable skill that the caller owns. An identical retry returns the same response.

    An operator's examples must be disjoint from the pool. Fewer than 256 need allow_small_probe.
    With has_own_labels, the skill needs no task: a linear head on the encoder's output measures it.
    """
    if len(body.examples) < schemas.RECOMMENDED_PROBE_SAMPLES and not body.allow_small_probe:
        raise InvalidInputError(
            f"sample_count={len(body.examples)} is below {schemas.RECOMMENDED_PROBE_SAMPLES}, so the probe "
            "may miss updates that raise the skill; add examples, or confirm with allow_small_probe"
        )
    labels: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    if body.has_own_labels:
        require_trained_encoder(context.view.control.manifest)
        probe, labels = await _tokenize_examples(
            context, body.examples, schemas.MAX_PROBE_SAMPLES, encode_own_labels
        )
    else:
        max_sample_count = _limit_sample_count(context, schemas.MAX_PROBE_SAMPLES)
        probe = await _tokenize_examples(context, body.examples, max_sample_count, encode_examples)
    digest = compute_sha256(encode_batch(probe))
    skill = SkillRegistered(name, digest, len(probe), context.caller.member_id, labels)
    try:
        await _store_skill(context, skill, probe, body.examples)
    except ConflictError:
        control = (await context.refresh_view()).control
        if control.skills.get(control.get_skill_key(skill.owner_id, name)) != skill:
            raise
        await _store_samples_again(context, probe)
    return _describe_skill(skill, is_outdated=False)


@group.add_operation("GET", "/v1/skills/{name}/probe", PROFILE_READERS)
async def download_probe(
    context: RequestContext, name: str, model_version: UrlNumber | None = None, member_id: str | None = None
) -> bytes:
    """Return a skill's tokenized samples as safetensors. Another member's skill gets 404.

    They are encoded for the model of model_version, by default the latest. Several members can have a skill
    with one name, so an operator or auditor passes member_id; the default is the first such skill.
    """
    control = context.view.control
    key = control.get_skill_key(member_id or context.caller.member_id, name)
    skill = control.skills.get(key)
    if skill is None or skill.name != name or not _is_visible(context, skill):
        raise NotFoundError(f"skill={name!r} does not exist or belongs to another member")
    model = None if model_version is None else control.find_earlier_model(model_version)
    if model and key not in model.probes:
        raise NotFoundError(f"skill={name!r} has no probe for the model of {model_version=}")
    return await context.ledger.replicas.get_asset(model.probes[key] if model else skill.probe)


@group.add_operation("GET", "/v1/validation-set", ("operator", "auditor"))
async def download_validation_set(context: RequestContext) -> bytes:
    """Return the current validation set's tokenized samples as safetensors."""
    return await context.ledger.replicas.get_asset(context.view.control.validation_set)


@group.add_operation("PUT", "/v1/validation-set", ("operator",), max_body_bytes=MAX_VALIDATION_BODY_BYTES)
async def replace_validation_set(
    context: RequestContext, body: schemas.ValidationSetRequest
) -> schemas.ValidationSet:
    """Replace the validation pool from the next step that begins. It may not overlap an operator's probe.

    Examples of the held-out set are left out, and sample_count does not include them.
    """
    control = context.view.control
    max_pool_size = MAX_POOL_TOKEN_COUNT // control.manifest.model.sequence_length
    max_sample_count = max(MAX_EVALUATED_SAMPLES, max_pool_size if get_draw_size(control) else 0)
    validation_set = await _tokenize_examples(context, body.examples, max_sample_count, encode_examples)
    if control.held_out_set:
        held_out_set = decode_batch(await context.ledger.replicas.get_asset(control.held_out_set))
        validation_set = await asyncio.to_thread(remove_held_out_samples, validation_set, held_out_set)
    if not len(validation_set):
        raise InvalidInputError("every example is in the held-out set, so the validation pool would be empty")
    require_unlabelled_text(control.manifest.model, validation_set)
    sha256 = compute_sha256(encode_batch(validation_set))
    if sha256 != context.view.control.validation_set:
        await _append_disjoint_samples(context, ValidationSetReplaced(sha256), validation_set, body.examples)
    else:
        await _store_samples_again(context, validation_set)
    return schemas.ValidationSet(sha256, len(validation_set))


@group.add_operation("GET", "/v1/validation-set/sensitivity", ("operator", "auditor"))
async def get_pool_sensitivity(
    context: RequestContext, step_count: Annotated[int, Meta(ge=2, le=MAX_SENSITIVITY_STEP_COUNT)] = 1000
) -> PoolSensitivity:
    """Compare the payouts that the two halves of the validation pool give over the last step_count steps."""
    head, control = context.view.head, context.view.control
    totals = HalfTotals(len(control.members))
    step = start_step = max(0, head.model_version - step_count)
    while step < head.model_version:
        for record in map(
            decode_record, await context.ledger.replicas.get_records(head, step, head.model_version)
        ):
            if record.validation_set == control.validation_set:
                totals.add_record(record)
            step += 1
            # Other requests run between the records.
            await asyncio.sleep(0)
    if totals.step_count < 2:
        raise ConflictError(
            f"only {totals.step_count} of the steps from start_step={start_step} on drew samples from the "
            "current validation pool and applied an update; at least 2 are required"
        )
    return totals.compute_sensitivity()


@group.add_operation("GET", "/v1/held-out-set", ("operator", "auditor"))
async def download_held_out_set(context: RequestContext) -> bytes:
    """Return the tokenized samples on which validation_loss is measured, as safetensors."""
    if context.view.control.held_out_set is None:
        raise NotFoundError("there is no held-out set; validation_loss is measured on the validation pool")
    return await context.ledger.replicas.get_asset(context.view.control.held_out_set)


@group.add_operation("PUT", "/v1/held-out-set", ("operator",), max_body_bytes=MAX_VALIDATION_BODY_BYTES)
async def replace_held_out_set(
    context: RequestContext, body: schemas.ValidationSetRequest
) -> schemas.ValidationSet:
    """Replace the held-out set from the next step that begins. It must be disjoint from the pool."""
    held_out_set = await _tokenize_examples(
        context, body.examples, _limit_sample_count(context, MAX_EVALUATED_SAMPLES), encode_examples
    )
    sha256 = compute_sha256(encode_batch(held_out_set))
    if sha256 != context.view.control.held_out_set:
        await _append_disjoint_samples(context, HeldOutSetReplaced(sha256), held_out_set, body.examples)
    else:
        await _store_samples_again(context, held_out_set)
    return schemas.ValidationSet(sha256, len(held_out_set))


async def _store_skill(
    context: RequestContext, skill: SkillRegistered, probe: Batch, examples: Sequence[Example]
) -> None:
    # Validate first, so that a refused request leaves no asset on the replicas.
    ChangeAdmission(context.view.control, context.view.pending_events).admit_change(normalize_change(skill))
    await _append_disjoint_samples(context, skill, probe, examples)


async def _append_disjoint_samples(
    context: RequestContext, change: SampleChange, samples: Batch, examples: Sequence[Example]
) -> None:
    """Store samples and append change, unless the pool would then overlap a probe or the held-out set."""
    checked_assets: set[str] = set()
    model = context.view.control.manifest.model
    get_truncated_samples = functools.cache(lambda: encode_truncated_examples(model, examples))

    def require_checked_assets(control: ControlState) -> None:
        if control.manifest.model != model:
            raise ConflictError("the model changed while the examples were tokenized; repeat the request")
        if _list_counterparts(control, change).keys() - checked_assets:
            raise _UncheckedAssetError

    while True:
        for sha256, description in _list_counterparts(context.view.control, change).items():
            if sha256 not in checked_assets:
                checked_assets.add(sha256)
                try:
                    counterpart = decode_batch(await context.ledger.replicas.get_asset(sha256))
                except NotFoundError:
                    # A lost pool cannot be uploaded while the held-out set is lost too. Its next upload
                    # leaves out the new held-out samples.
                    if isinstance(change, HeldOutSetReplaced) and await _is_held_out_set_lost(context):
                        continue
                    raise
                await _require_disjoint(description, samples, counterpart)
                # A pool or probe may be from release 0.1.0, which had no held-out set.
                if sha256 != context.view.control.held_out_set and not samples.has_own_labels:
                    truncated_samples = await asyncio.to_thread(get_truncated_samples)
                    await _require_disjoint(description, truncated_samples, counterpart)
        await _store_asset(context, encode_batch(samples))
        with contextlib.suppress(_UncheckedAssetError):
            await context.append_change(change, require_checked_assets)
            return
        await context.refresh_view()


async def _is_held_out_set_lost(context: RequestContext) -> bool:
    try:
        if sha256 := context.view.control.held_out_set:
            await context.ledger.replicas.get_asset(sha256)
    except NotFoundError:
        return True
    return False


async def _store_asset(context: RequestContext, data: bytes) -> None:
    if context.caller.member_id is not None:
        await context.ledger.metadata.record_budget.charge_asset(
            context.caller.member_id, len(data), compute_sha256(data)
        )
    # A change of the voters waits only for the assets that the ledger names, so the write is repeated then.
    is_unchanged = await refresh_configuration(context.ledger.store, context.services.tracker)
    context.guard.conditions += (is_unchanged,)
    await context.ledger.replicas.put_asset(data)


async def _store_samples_again(context: RequestContext, samples: Batch) -> None:
    """Restore an asset that the ledger already names, in case it is lost. It adds nothing to a budget."""
    await context.ledger.replicas.put_asset(encode_batch(samples))


def _list_counterparts(control: ControlState, change: SampleChange) -> dict[str, str]:
    """Return the assets that the samples of change must not overlap, each with the side other than the pool.

    A member's probe has none: a refusal would tell the member which of its texts are in the pool.
    """
    if isinstance(change, SkillRegistered):
        return (
            {control.validation_set: f"the probe of skill={change.name!r}"} if change.owner_id is None else {}
        )
    if isinstance(change, HeldOutSetReplaced):
        return {control.validation_set: "the held-out set"}
    skills = (skill for skill in control.skills.values() if skill.owner_id is None)
    probes = {skill.probe: f"the probe of skill={skill.name!r}" for skill in skills}
    return probes | ({control.held_out_set: "the held-out set"} if control.held_out_set else {})


def _limit_sample_count(context: RequestContext, max_sample_count: int) -> int:
    """Return the largest size of a set that is evaluated whole."""
    model = context.view.control.manifest.model
    if not model.has_masked_task:
        return max_sample_count
    sample_count = MAX_EVALUATED_LOGITS // int(count_labels(model).sum())
    return min(max_sample_count, max(sample_count, schemas.RECOMMENDED_PROBE_SAMPLES))


async def _tokenize_examples(
    context: RequestContext,
    examples: Sequence[Example],
    max_sample_count: int,
    encode: Callable[[ModelSpec, Sequence[Example], int], T],
) -> T:
    if len(examples) > max_sample_count:
        raise InvalidInputError(f"sample_count={len(examples)} exceeds {max_sample_count=}")
    await require_tokenizer(context)
    return await asyncio.to_thread(encode, context.view.control.manifest.model, examples, max_sample_count)


async def require_tokenizer(context: RequestContext) -> None:
    """Load the model's tokenizer. Raises UnavailableError unless it is the one that the ledger names."""
    manifest = context.view.control.manifest
    try:
        tokenizer = await context.services.tokenizers.get_value(
            msgspec.json.encode(manifest.model), lambda: asyncio.to_thread(load_tokenizer, manifest.model)
        )
    except InvalidInputError as error:
        # The ledger names the tokenizer, so the request is not the cause, and another server may have it.
        raise UnavailableError(f"this API server cannot load the tokenizer: {error}") from error
    digest = tokenizer.digest
    if manifest.tokenizer_digest not in (digest, msgspec.UNSET):
        raise UnavailableError(
            f"this API server's tokenizer has {digest=} instead of {manifest.tokenizer_digest!r}; "
            "the operator must correct the tokenizer's files and restart the server"
        )


async def _require_disjoint(description: str, first: Batch, second: Batch) -> None:
    if shared_count := await asyncio.to_thread(count_shared_samples, first, second):
        raise InvalidInputError(
            f"{description} and the validation set have shared_count={shared_count} "
            "samples in common; they must be disjoint"
        )


def _is_visible(context: RequestContext, skill: SkillRegistered) -> bool:
    return skill.owner_id is None or can_access_member(context.caller, skill.owner_id)


def _describe_skill(skill: SkillRegistered, is_outdated: bool) -> schemas.Skill:
    fields = msgspec.structs.asdict(skill)
    fields["labels"] = skill.labels or ()
    return schemas.Skill(**fields, is_outdated=is_outdated)

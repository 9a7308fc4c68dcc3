"""Steps, entries and balances."""

import itertools
from collections.abc import Iterator
from typing import Annotated

from msgspec import UNSET, Meta

from guildhall import schemas
from guildhall.accounting.control.months import get_month_of_step
from guildhall.accounting.control.state import Member
from guildhall.accounting.entries import Entries, decode_entries, redact_entries
from guildhall.accounting.records import StepRecord
from guildhall.accounting.steps.noise_floor import SAMPLE_WEIGHT, sum_noise_weights
from guildhall.api.access import READERS, STAFF
from guildhall.api.context import RequestContext
from guildhall.api.entries import describe_entries
from guildhall.api.operations import OperationGroup, UrlNumber
from guildhall.api.visibility import INSPECTORS, TREASURER_ENTRY_FIELDS, select_fields

group = OperationGroup("credit")


@group.add_operation("GET", "/v1/members/{member_id}/balance", READERS)
async def get_balance(
    context: RequestContext,
    member_id: str,
    model_version: UrlNumber | None = None,
    include_samples: bool = False,
) -> schemas.Balance:
    """Return the member's credit and penalty over all committed steps, or over those below model_version.

    include_samples adds the samples of its applied updates, after discounts.
    """
    member = context.view.control.get_member(member_id)
    version = context.view.head.model_version if model_version is None else model_version
    balances = await context.services.reader.get_balances(context.view, version)
    sample_total = int(balances.get_sample_counts(member.index)[0]) if include_samples else UNSET
    return schemas.Balance(
        *balances.get_totals(member.index), version, applied_sample_thousandths=sample_total
    )


@group.add_operation("GET", "/v1/balances", STAFF)
async def get_balances(
    context: RequestContext, model_version: UrlNumber | None = None, include_samples: bool = False
) -> schemas.BalanceTable:
    """Return every member's credit and penalty at model_version, by default the latest."""
    version = context.view.head.model_version if model_version is None else model_version
    balances = await context.services.reader.get_balances(context.view, version)
    rows = zip(
        balances.credit.tolist(), balances.penalty.tolist(), balances.sample_count.tolist(), strict=True
    )
    totals = {
        member_id: schemas.Totals(
            credit, penalty, applied_sample_thousandths=count if include_samples else UNSET
        )
        for member_id, (credit, penalty, count) in zip(
            context.view.control.members, itertools.chain(rows, itertools.repeat((0, 0, 0))), strict=False
        )
    }
    return schemas.BalanceTable(version, totals)


@group.add_operation("GET", "/v1/members/{member_id}/entries", READERS)
async def get_entries(
    context: RequestContext,
    member_id: str,
    start_step: UrlNumber = 0,
    limit: Annotated[int, Meta(ge=1, le=schemas.MAX_PAGE_SIZE)] = 100,
) -> schemas.EntryPage:
    """Return the member's first limit entries from start_step on, in step order."""
    member, head = context.view.control.get_member(member_id), context.view.head
    if start_step >= head.model_version:
        return schemas.EntryPage(model_version=head.model_version, entries=[], next_step=None)
    steps, entries, workers, _ = await context.ledger.replicas.get_member_entries(
        head, member.index, start_step, limit
    )
    origins = ((step, member, worker) for step, worker in zip(steps, workers, strict=True))
    has_next_page = len(steps) == limit and steps[-1] + 1 < head.model_version
    return schemas.EntryPage(
        model_version=head.model_version,
        entries=await _describe_entries(context, entries, origins),
        next_step=steps[-1] + 1 if has_next_page else None,
    )


@group.add_operation("GET", "/v1/steps/{step}", READERS)
async def get_step(context: RequestContext, step: UrlNumber) -> schemas.Step:
    """Return a step, or 404 until it is committed. A member receives only its own entry."""
    committed = await context.services.reader.get_step(context.view, step)
    record, entries = committed.record, decode_entries(committed.record.entries)
    return schemas.Step(
        step=step,
        hash=committed.hash,
        parent_hash=record.parent_hash,
        month=get_month_of_step(context.view.months, step).month,
        scoring=record.scoring,
        staleness=record.staleness,
        format_version=record.format_version,
        epoch=record.epoch,
        timestamp=record.timestamp,
        batch_size=record.batch_size,
        learning_rate=record.learning_rate,
        validation_set=record.validation_set,
        validation_loss=await context.services.reader.get_validation_loss(context.view, step + 1),
        measured_version=await context.services.reader.get_measured_version(context.view, step + 1),
        weights_sha256=record.weights_sha256,
        backends=record.backends,
        noise_sample_count=sum_noise_weights(entries, record.supplementary_noise) / SAMPLE_WEIGHT,
        # With its fingerprint, a member would obtain that of the updates without this noise.
        supplementary_noise=tuple(
            schemas.SupplementaryNoise(noise.source, noise.weight / SAMPLE_WEIGHT)
            for noise in record.supplementary_noise
        ),
        entries=await _list_visible_entries(context, record, entries),
    )


async def _list_visible_entries(
    context: RequestContext, record: StepRecord, entries: Entries
) -> list[schemas.Entry]:
    control = context.view.control
    if context.caller.member_id is not None:
        entries = entries[entries["member_index"] == control.get_member(context.caller.member_id).index]
    members, workers = list(control.members.values()), dict(enumerate(record.workers))
    origins = (
        # The worker_index of an entry without a visit has no meaning.
        (record.step, members[member_index], workers.get(worker_index, ""))
        for member_index, worker_index in entries[["member_index", "worker_index"]].tolist()
    )
    return await _describe_entries(context, entries, origins)


async def _describe_entries(
    context: RequestContext, entries: Entries, origins: Iterator[tuple[int, Member, str]]
) -> list[schemas.Entry]:
    if context.caller.role in (*INSPECTORS, "member"):
        return await describe_entries(entries, origins, context.services.long_task_lock)
    described = await describe_entries(redact_entries(entries), origins, context.services.long_task_lock)
    return [select_fields(entry, TREASURER_ENTRY_FIELDS) for entry in described]

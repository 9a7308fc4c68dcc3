"""Streams one committed prefix of a running ledger in the export format."""

from collections.abc import AsyncIterator, Awaitable

from guildhall.accounting.control.events import list_event_assets
from guildhall.accounting.entries import decode_entries, encode_entries, redact_entries
from guildhall.accounting.export_format import (
    AssetFrame,
    BalancesFrame,
    EntriesFrame,
    ExportEncoder,
    Frame,
    HeaderFrame,
    SettlementFrame,
    StepFrame,
    create_members_frame,
)
from guildhall.accounting.pay.weighted_totals import WeightedTotals
from guildhall.accounting.records import GENESIS_STEP, Head, decode_record
from guildhall.accounting.steps.balances import encode_balances
from guildhall.errors import ExpiredError, NotFoundError
from guildhall.formats.exports import FORMAT_LINE
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.ledger_retention import create_retention


async def stream_export(
    ledger: LedgerClient,
    weights_from: int | None = None,
    include_assets: bool = False,
    start_step: int = GENESIS_STEP,
) -> AsyncIterator[bytes]:
    """Yield an export of the ledger at its current head.

    Retained weights and checkpoints are included from model version weights_from on; None omits them all.
    include_assets adds the validation sets and probes. A later start_step omits the steps before it.
    """
    view = await ledger.metadata.read_view()
    header = HeaderFrame(view.head, view.months, view.pending_events)
    async for chunk in _encode_export(
        ledger, view, header, _stream_steps(ledger.replicas, view, weights_from, include_assets, start_step)
    ):
        yield chunk


def stream_credit_export(ledger: LedgerClient, view: LedgerView) -> AsyncIterator[bytes]:
    """Yield what reproduces the settlements of view. It omits all events, which hold the profiles."""
    return _encode_export(
        ledger, view, HeaderFrame(view.head, view.months), _stream_entries(ledger.replicas, view)
    )


async def _encode_export(
    ledger: LedgerClient, view: LedgerView, header: HeaderFrame, step_frames: AsyncIterator[Frame]
) -> AsyncIterator[bytes]:
    encoder = ExportEncoder()
    yield FORMAT_LINE + encoder.encode_frame(header)
    async for frame in step_frames:
        yield encoder.encode_frame(frame)
    balances = await ledger.replicas.get_balances(view.head, view.head.model_version)
    yield encoder.encode_frame(BalancesFrame(encode_balances(balances)))
    for month in view.months:
        if month.is_settled:
            settlement = await ledger.treasury.get_settlement(month.month)
            payouts = await ledger.treasury.list_payouts(month.month)
            # A member that was admitted during the export can already have requested a payout of 0.
            payouts = [payout for payout in payouts if payout.member_id in view.control.members]
            yield encoder.encode_frame(SettlementFrame(settlement, tuple(payouts)))
    yield encoder.encode_trailer()


async def _stream_steps(
    replicas: ReplicaClient, view: LedgerView, weights_from: int | None, include_assets: bool, start_step: int
) -> AsyncIterator[Frame]:
    head = view.head
    retention = None
    if weights_from is not None:
        retention = create_retention(view, await replicas.get_state(head, head.model_version))
    async for data in _stream_records(replicas, head, start_step):
        record = decode_record(data)
        weights = checkpoint = None
        is_requested = weights_from is not None and record.model_version >= weights_from
        if is_requested and retention and retention.is_retained(record.model_version):
            weights = await _fetch_if_retained(replicas.get_weights(head, record.model_version))
            if record.checkpoint_sha256 is not None:
                checkpoint = await _fetch_if_retained(replicas.get_checkpoint(head, record.model_version))
        yield StepFrame(data, weights, checkpoint)
        if include_assets:
            for sha256 in list_event_assets(record.events):
                yield await _fetch_asset(replicas, sha256)
    if include_assets:
        for sha256 in list_event_assets(view.pending_events):
            yield await _fetch_asset(replicas, sha256)


async def _stream_entries(replicas: ReplicaClient, view: LedgerView) -> AsyncIterator[Frame]:
    yield create_members_frame(view.control)
    totals, end_steps = WeightedTotals.create_empty(), {month.end_step for month in view.months}
    async for data in _stream_records(replicas, view.head, step=0):
        record = decode_record(data)
        totals = totals.add_step(entries := decode_entries(record.entries), record.batch_size)
        relative_norms = totals.list_relative_norms() if record.model_version in end_steps else None
        yield EntriesFrame(
            record.step, encode_entries(redact_entries(entries)), record.batch_size, relative_norms
        )


async def _stream_records(replicas: ReplicaClient, head: Head, step: int) -> AsyncIterator[bytes]:
    while step < head.model_version:
        for record in await replicas.get_records(head, step, head.model_version):
            yield record
            step += 1


async def _fetch_asset(replicas: ReplicaClient, sha256: str) -> AssetFrame:
    try:
        return AssetFrame(sha256, await replicas.get_asset(sha256))
    except NotFoundError as error:
        raise NotFoundError(
            f"every replica lacks the probe or validation set with sha256={sha256}; upload it again, copy it "
            "from a backup into one replica's store/assets, or export without assets"
        ) from error


async def _fetch_if_retained(request: Awaitable[bytes]) -> bytes | None:
    try:
        return await request
    except ExpiredError:
        return None

"""Whether a ledger has everything that an earlier backup holds, so that an update of it loses nothing."""

from collections.abc import Iterator, Mapping
from typing import TypeVar

import msgspec

from guildhall.accounting.control.adjustments import Adjustment
from guildhall.accounting.control.events import Event
from guildhall.accounting.pay.settlement import Payout, Settlement
from guildhall.accounting.records import compute_sha256, decode_record
from guildhall.accounting.steps.treasury_facts import TreasuryFacts, describe_lost_facts
from guildhall.ledger.control.control_log import decode_events
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import KeyValue, TransactionResult
from guildhall.ledger.replication.replica_client import ReplicaClient

T = TypeVar("T")
# All etcd keys of a ledger at one revision.
KeyValues = Mapping[str, bytes]


async def find_lost_fact(backup: KeyValues, ledger: KeyValues, replicas: ReplicaClient) -> str | None:
    """Describe one step, event or treasury record of backup that ledger lacks, if there is any.

    The heads do not decide this, because during a pause all other facts change while the head does not.
    """
    backup_head = keys.decode_head(backup[keys.HEAD])
    if not await replicas.contains_head(keys.decode_head(ledger[keys.HEAD]), backup_head):
        return f"the ledger lacks its model_version={backup_head.model_version}"
    return await _find_lost_event(backup, ledger, replicas) or next(_describe_losses(backup, ledger), None)


async def _find_lost_event(backup: KeyValues, ledger: KeyValues, replicas: ReplicaClient) -> str | None:
    head, step = keys.decode_head(ledger[keys.HEAD]), keys.decode_head(backup[keys.HEAD]).model_version
    events = {event.sequence: event for event in decode_pending_events(ledger)}
    for expected in decode_pending_events(backup):
        while expected.sequence not in events and expected.sequence <= head.control_sequence:
            records = await replicas.get_records(head, step, head.model_version)
            events |= {event.sequence: event for data in records for event in decode_record(data).events}
            step += len(records)
        event = events.get(expected.sequence)
        if event is None or (event.change, event.effective_step) != (
            expected.change,
            expected.effective_step,
        ):
            return f"the ledger lacks its {type(expected.change).__name__} with sequence={expected.sequence}"
    return None


def _describe_losses(backup: KeyValues, ledger: KeyValues) -> Iterator[str]:
    yield from describe_lost_facts(_decode_treasury_facts(backup), _decode_treasury_facts(ledger))
    logs = _decode_values(ledger, keys.ADJUSTMENTS, list[Adjustment])
    for month, adjustments in _decode_values(backup, keys.ADJUSTMENTS, list[Adjustment]).items():
        if logs.get(month, [])[: len(adjustments)] != adjustments:
            yield f"an earlier adjustment of month={month} was lost or replaced"


def decode_pending_events(key_values: KeyValues) -> list[Event]:
    values = {key: KeyValue(key, value, 0) for key, value in key_values.items()}
    embedded_sequence = keys.decode_head(key_values[keys.HEAD]).control_sequence
    events = decode_events(TransactionResult(True, 0, values))
    return [event for event in events if event.sequence > embedded_sequence]


def _decode_treasury_facts(key_values: KeyValues) -> TreasuryFacts:
    calendar = msgspec.json.decode(key_values[keys.CALENDAR], type=keys.Calendar)
    # A restored ledger can repeat, as an asset, a settlement that an earlier release stored in etcd.
    sha256s = {
        month: compute_sha256(keys.encode_value(settlement))
        for month, settlement in _decode_values(key_values, keys.SETTLEMENTS, Settlement).items()
    } | {month: digest.sha256 for month, digest in keys.decode_settlement_digests(key_values).items()}
    return TreasuryFacts(
        calendar.months,
        # A month that is ending may still end at an earlier head.
        0 if calendar.is_ending else keys.decode_head(key_values[keys.HEAD]).model_version,
        sha256s,
        {payout.payout_id: payout for payout in _decode_values(key_values, keys.PAYOUTS, Payout).values()},
    )


def _decode_values(key_values: KeyValues, prefix: str, value_type: type[T]) -> dict[str, T]:
    return {
        key.removeprefix(prefix): msgspec.json.decode(value, type=value_type)
        for key, value in key_values.items()
        if key.startswith(prefix)
    }

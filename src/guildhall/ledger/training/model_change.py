"""Commits a change of the model, as the leader of an epoch of its own.

ModelChanged is never pending in etcd. Its step is followed by steps without visits up to the next version
with a checkpoint, and one transaction commits them all. Every head therefore has the weights and the latest
checkpoint of its own manifest, and an interrupted change has no effect.
"""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from guildhall.accounting.control.events import Change, Event
from guildhall.accounting.control.quotas import Allocation, allocate_batch
from guildhall.accounting.control.state import ControlState, apply_events
from guildhall.accounting.entries import Entries, Reason, create_entries, encode_entries
from guildhall.accounting.pay.discounts import (
    compute_discounts,
    compute_norm_discounts,
    has_free_norm_discount,
)
from guildhall.accounting.records import (
    CHECKPOINT_INTERVAL,
    Head,
    StepPayload,
    StepRecord,
    compute_sha256,
    create_head,
    encode_record,
)
from guildhall.accounting.steps.validation_draw import create_draw
from guildhall.errors import ConflictError, FencedError, UnavailableError
from guildhall.formats.weights import Checkpoint, Vector, encode_checkpoint, encode_weights
from guildhall.learning.update import advance_planner_state, get_learning_rate
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.store.retention import get_checkpoint_version
from guildhall.ledger.training.leadership import Leadership, LeaderStatus
from guildhall.ledger.training.training_state import load_planner_state

LEADER_NAME = "model-change"
HEARTBEAT_INTERVAL_SECONDS = 0.1
MAX_ATTEMPT_COUNT = 10


@dataclasses.dataclass(frozen=True, kw_only=True)
class NextModel:
    # ModelChanged, and any changes that must take effect with it.
    changes: Sequence[Change]
    weights: Vector
    second_moment: Vector
    validation_loss: float


# Receives the final head of the current model and the latest control state. It must store every asset that
# its changes name, and must not block the event loop, which sends the heartbeats.
ModelBuilder = Callable[[Head, ControlState], Awaitable[NextModel]]


async def commit_model_change(ledger: LedgerClient, build_next_model: ModelBuilder) -> ControlState:
    """Abort the steps in flight, commit the change, and return the control state after it.

    After UnavailableError the change may have committed. Any other error leaves the model as it was.
    """
    leadership = Leadership(ledger.store, LEADER_NAME, ledger.replicas)
    # The lock delays every member's edits for the whole store, so the first attempt goes without it.
    locks_log = False
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        try:
            return await _lead_epoch(ledger, leadership, build_next_model, locks_log)
        except FencedError:
            continue
        except ConflictError:
            # An event was acknowledged during the store, or a replica restarted.
            locks_log = True
    return await _lead_epoch(ledger, leadership, build_next_model, locks_log)


async def _lead_epoch(
    ledger: LedgerClient, leadership: Leadership, build_next_model: ModelBuilder, locks_log: bool
) -> ControlState:
    epoch, head = await leadership.acquire_epoch(await leadership.read_leader())
    heartbeats = asyncio.create_task(_send_heartbeats(leadership, epoch))
    try:
        parent = await ledger.replicas.get_control_state(head)
        checkpoint = await load_planner_state(ledger.replicas, head)
        basis = apply_events(parent, await leadership.read_events(parent.sequence))
        # The open month may have been settled after the backup, and must then gain no step.
        basis.restore.require_reconciliation()
        configuration = ledger.tracker.configuration
        model = await build_next_model(head, basis)
        pins = await _begin_steps(leadership, epoch, head, locks_log)
        if apply_events(parent, pins[0].events).skills != basis.skills:
            raise ConflictError("a skill was registered during the model change; repeat it")
        pins[0] = _add_changes(pins[0], head, model.changes)
        control = apply_events(parent, pins[0].events)
        payloads, next_head = await asyncio.to_thread(
            _create_payloads, epoch, head, pins, control, checkpoint, model
        )
        incarnations = await ledger.replicas.store_payloads(epoch, head, payloads)
        if ledger.tracker.configuration != configuration:
            raise ConflictError("the configuration changed after the assets were stored; repeat the change")
        await leadership.commit_steps(epoch, head, next_head, incarnations, len(model.changes))
    finally:
        heartbeats.cancel()
    await ledger.replicas.announce_head(next_head)
    return control


async def _send_heartbeats(leadership: Leadership, epoch: int) -> None:
    status = LeaderStatus(pause_reason="the operator is changing the model")
    while True:
        # The commit reports both errors.
        with contextlib.suppress(UnavailableError, FencedError):
            await leadership.send_heartbeat(epoch, status)
        await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)


@dataclasses.dataclass(frozen=True)
class _Pin:
    revision: int
    events: tuple[Event, ...]


async def _begin_steps(leadership: Leadership, epoch: int, head: Head, locks_log: bool) -> list[_Pin]:
    """Only the first pin has events. If a later one would, the commit fails on the length of the log."""
    end_version = get_checkpoint_version(head.model_version) + CHECKPOINT_INTERVAL
    pins: list[_Pin] = []
    for step in range(head.model_version, end_version):
        revision, events = await leadership.begin_step(
            epoch, step, head.control_sequence, locks_log=locks_log and not pins
        )
        pins.append(_Pin(revision, () if pins else events))
    return pins


def _add_changes(pin: _Pin, head: Head, changes: Sequence[Change]) -> _Pin:
    events = (
        Event(sequence, change, head.model_version, pin.revision)
        for sequence, change in enumerate(changes, head.control_sequence + len(pin.events) + 1)
    )
    return _Pin(pin.revision, (*pin.events, *events))


def _create_payloads(
    epoch: int,
    head: Head,
    pins: Sequence[_Pin],
    control: ControlState,
    checkpoint: Checkpoint,
    model: NextModel,
) -> tuple[list[StepPayload], Head]:
    """Return one payload per pin, and the head after the last."""
    allocation = allocate_batch(control)
    weights = encode_weights(model.weights, control.manifest.parameter_shapes)
    weights_sha256 = compute_sha256(weights)
    checkpoint = dataclasses.replace(checkpoint, second_moment=model.second_moment)
    payloads = []
    for step, pin in enumerate(pins, head.model_version):
        entries = _create_skipped_entries(control, allocation, checkpoint)
        checkpoint = advance_planner_state(checkpoint, entries)
        record = StepRecord(
            step=step,
            parent_hash=head.hash,
            epoch=epoch,
            begin_revision=pin.revision,
            control_sequence=control.sequence,
            events=pin.events,
            timestamp=time.time(),
            batch_size=sum(allocation.quotas.values()),
            learning_rate=get_learning_rate(control.policy, step),
            scoring=control.policy.scoring,
            validation_set=control.validation_set,
            validation_draw=create_draw(control, random.SystemRandom()),
            validation_loss=model.validation_loss,
            weights_sha256=weights_sha256,
            checkpoint_sha256=None,
            workers=(),
            entries=encode_entries(entries),
        )
        encoded_checkpoint = None
        if pin is pins[-1]:
            encoded_checkpoint = encode_checkpoint(checkpoint)
            record = replace(record, checkpoint_sha256=compute_sha256(encoded_checkpoint))
        payloads.append(StepPayload(encode_record(record), weights, encoded_checkpoint))
        head = create_head(record, payloads[-1].record)
    return payloads, head


def _create_skipped_entries(control: ControlState, allocation: Allocation, parent: Checkpoint) -> Entries:
    members = control.list_enrolled_members()
    entries = create_entries(len(members))
    entries["member_index"] = allocation.member_indexes
    entries["reason"] = [member.withholding_reason or Reason.MODEL_CHANGE for member in members]
    entries["awaits_first_visit"] = 1
    entries["profile_version"] = [member.profile.version for member in members]
    terms = control.pay_rules, allocation, parent.standings
    entries["discount"] = compute_discounts(*terms)
    is_free = has_free_norm_discount(control.manifest.model, entries)
    entries["norm_discount"] = compute_norm_discounts(*terms) * is_free
    return entries

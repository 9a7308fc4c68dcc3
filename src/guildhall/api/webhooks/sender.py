"""Every API server runs a WebhookSender. They share the outboxes in etcd, and need no leader.

A server reserves an attempt with a conditional write before it sends. If it fails during the attempt, another
one repeats the event after the reservation has ended.
"""

import asyncio
import contextlib
import logging
import math
import time

import msgspec
from msgspec.structs import replace

from guildhall.accounting.control.state import Member
from guildhall.accounting.steps.absences import list_stopped_members
from guildhall.api.webhooks import delivery
from guildhall.api.webhooks.outbox import Outbox, Stoppage, Wait, add_new_events
from guildhall.errors import GuildhallError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, KeyValue, Put, RevisionCondition
from guildhall.ledger.training.leadership import decode_node_indexes

POLL_INTERVAL_SECONDS = 1.0
# A server learns of a webhook that another one has set within this time. No event is lost meanwhile.
RELOAD_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


def decode_outbox(stored: KeyValue | None) -> Outbox | None:
    return msgspec.json.decode(stored.value, type=Outbox) if stored else None


class WebhookSender:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        # By member_id, each with its revision. A failed conditional write replaces an outdated one.
        self._outboxes: dict[str, tuple[Outbox, int]] = {}
        self._reload_time = -math.inf
        # By node index.
        self._stoppages: dict[int, Stoppage] = {}
        self._stop_times: dict[int, float] = {}
        # By member_id: the latest wait, and the monotonic time at which it ends for this server.
        self._waits: dict[str, tuple[Wait, float]] = {}
        self._busy_member_ids: set[str] = set()
        self._delivery_limit = asyncio.Semaphore(delivery.MAX_CONCURRENT_DELIVERIES)

    async def send_periodically(self) -> None:
        # After a failure, deliveries were cancelled before they had started.
        self._busy_member_ids.clear()
        async with asyncio.TaskGroup() as tasks:
            while True:
                with contextlib.suppress(GuildhallError):
                    await self.start_deliveries(tasks)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def cache_outbox(self, member_id: str, stored: KeyValue | None) -> None:
        if stored and (outbox := decode_outbox(stored)):
            self._outboxes[member_id] = outbox, stored.mod_revision
        else:
            self._outboxes.pop(member_id, None)

    async def start_deliveries(self, tasks: asyncio.TaskGroup) -> None:
        """Start a task for each member that has a new event, or a pending one that is due."""
        if time.monotonic() >= self._reload_time:
            result = await self._ledger.store.run_transaction([], [keys.create_prefix_read(keys.WEBHOOKS)])
            for key, stored in result.values.items():
                self.cache_outbox(key.removeprefix(keys.WEBHOOKS), stored)
            self._reload_time = time.monotonic() + RELOAD_INTERVAL_SECONDS
        if not self._outboxes:
            return
        view = await self._ledger.metadata.read_view()
        progress = await self._ledger.replicas.get_progress(view.head)
        skipped_indexes = list_stopped_members(progress.absences, view.head.model_version)
        bitmap = view.leader_status.connected_nodes
        connected_indexes = None if bitmap is None else decode_node_indexes(bitmap)
        for member_id in list(self._outboxes):
            # Thousands of members would otherwise delay a request.
            await asyncio.sleep(0)
            if not (member := view.control.members.get(member_id)) or member_id not in self._outboxes:
                continue
            if connected_indexes is not None:
                self._track_stoppages(member, connected_indexes, member.index in skipped_indexes)
            outbox, revision = self._outboxes[member_id]
            # An older view than the outbox would announce an earlier state.
            if member_id in self._busy_member_ids or revision > view.revision:
                continue
            if outbox.is_suspended(view, member):
                continue
            stoppages = None if connected_indexes is None else self._stoppages
            updated = add_new_events(outbox, view, member, stoppages, time.time())
            if self._is_due(member_id, outbox) or updated is not outbox:
                self._busy_member_ids.add(member_id)
                tasks.create_task(self._run_deliveries(member_id, updated, revision))

    def _track_stoppages(self, member: Member, connected_indexes: set[int], is_skipped: bool) -> None:
        for node in member.nodes.values():
            if node.index not in connected_indexes:
                reason = "disconnected"
            elif not node.sample_count:
                reason = "no_data"
            else:
                reason = "skipped" if is_skipped else ""
            self._stoppages.pop(node.index, None)
            stop_time = self._stop_times.pop(node.index, now := time.monotonic())
            # A node without a dataset_digest has never trained.
            if reason and node.dataset_digest and member.is_enrolled and node.certificate_serials:
                self._stop_times[node.index] = stop_time
                self._stoppages[node.index] = Stoppage(reason, now - stop_time)

    async def _run_deliveries(self, member_id: str, outbox: Outbox, revision: int) -> None:
        try:
            async with self._delivery_limit:
                await self._deliver_events(member_id, outbox, revision)
        except GuildhallError as error:
            logger.warning("cannot store the webhook events of member_id=%s: %s", member_id, error)
        except Exception:
            # It would cancel the other members' deliveries.
            logger.exception("the deliveries of member_id=%s failed", member_id)
        finally:
            self._busy_member_ids.remove(member_id)

    async def _deliver_events(self, member_id: str, outbox: Outbox, revision: int) -> None:
        while self._is_due(member_id, outbox):
            event = outbox.pending[0]
            reserved = replace(outbox, wait=Wait.create(1.5 * delivery.TIMEOUT_SECONDS))
            if not await self._write_outbox(member_id, reserved, revision):
                return
            if error := await delivery.deliver_event(outbox.webhook, event):
                logger.warning("the webhook of member_id=%s has failed: %s", member_id, error)
            # Another server may have added events meanwhile, or the operator may have replaced the webhook.
            key = keys.WEBHOOKS + member_id
            stored = (await self._ledger.store.run_transaction([], [Get(key)])).values.get(key)
            current = decode_outbox(stored)
            if not (stored and current and current.wait == reserved.wait):
                self.cache_outbox(member_id, stored)
                return
            outbox, revision = current.record_attempt(event.id, error), stored.mod_revision
            if wait := outbox.wait:
                # The cause may be this server's clock or network, so another one gets the next attempt.
                seconds = wait.seconds + min(wait.seconds, 2 * RELOAD_INTERVAL_SECONDS)
                self._waits[member_id] = wait, time.monotonic() + seconds
        await self._write_outbox(member_id, outbox, revision)

    async def _write_outbox(self, member_id: str, outbox: Outbox, revision: int) -> bool:
        key = keys.WEBHOOKS + member_id
        write = Put(key, keys.encode_value(outbox))
        result = await self._ledger.store.run_transaction(
            [RevisionCondition(key, revision)], [write, Get(key)], [Get(key)]
        )
        self.cache_outbox(member_id, stored := result.values.get(key))
        return stored is not None and stored.value == write.value

    def _is_due(self, member_id: str, outbox: Outbox) -> bool:
        if not (outbox.pending and outbox.wait):
            return bool(outbox.pending)
        if member_id not in self._waits or self._waits[member_id][0] != outbox.wait:
            self._waits[member_id] = outbox.wait, time.monotonic() + outbox.wait.seconds
        return time.monotonic() >= self._waits[member_id][1]

"""Background observation of the replicas and the leader. It informs people and decides nothing."""

import asyncio
import contextlib
import time

from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import RateLimitError, UnavailableError
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.configuration import refresh_configuration
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.ledger.training.presence import PresenceTracker, read_presence_revisions

POLL_INTERVAL_SECONDS = 0.5
# The time without a heartbeat, in units of Topology.failure_timeout_seconds, in which a standby takes over.
LEADER_TIMEOUT_FACTOR = 3


class ClusterMonitor:
    def __init__(self, ledger: LedgerClient, tracker: ConfigurationTracker) -> None:
        self._ledger = ledger
        self._leader_timeout_seconds = LEADER_TIMEOUT_FACTOR * tracker.topology.failure_timeout_seconds
        # None for a replica that did not answer the last poll.
        self.replica_statuses: dict[str, ReplicaStatus | None] = {}
        self._tracker = tracker
        # The head's model_version when no majority of the replicas has accepted steps for the leader timeout.
        self._stalled_version: int | None = None
        self.is_heartbeat_overdue = False
        self._orchestrators = PresenceTracker(self._leader_timeout_seconds)

    async def poll_replicas(self) -> None:
        """Run until cancelled. Independent of etcd, so that it can explain an outage."""
        last_version, progress_time = None, time.monotonic()
        while True:
            self.replica_statuses = await self._ledger.replicas.get_statuses()
            view = self._ledger.metadata.latest_view
            version = view.head.model_version if view else None
            statuses = self.replica_statuses.items()
            accepting_names = [name for name, status in statuses if status and not status.pause_reason]
            if version != last_version or self._tracker.configuration.has_majority(accepting_names):
                last_version, progress_time = version, time.monotonic()
            is_stalled = time.monotonic() - progress_time > self._leader_timeout_seconds
            self._stalled_version = version if is_stalled else None
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def poll_leader(self) -> None:
        """Run until cancelled. The ledger keeps naming a failed leader until a standby replaces it."""
        metadata = self._ledger.metadata
        last_revision, change_time = None, time.monotonic()
        while True:
            with contextlib.suppress(UnavailableError, RateLimitError):
                # A request's view since the last poll saves a read, if it shows a new heartbeat.
                view = metadata.latest_view
                if view is None or view.heartbeat_revision == last_revision:
                    view = await metadata.read_view()
                revision = view.heartbeat_revision
                if revision != last_revision:
                    last_revision, change_time = revision, time.monotonic()
                self.is_heartbeat_overdue = time.monotonic() - change_time > self._leader_timeout_seconds
                revisions = await read_presence_revisions(self._ledger.store)
                self._orchestrators.observe_revisions(revisions, time.monotonic())
                await refresh_configuration(self._ledger.store, self._tracker)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def get_pause_reason(self, view: LedgerView) -> str | None:
        """The leader reports no reason while its requests to hung replicas are pending."""
        if view.head.model_version != self._stalled_version:
            return view.leader_status.pause_reason
        answering_names = [name for name, status in self.replica_statuses.items() if status]
        if self._tracker.configuration.has_majority(answering_names):
            return view.leader_status.pause_reason or "; ".join(self.list_pause_reasons())
        return "; ".join(["no majority of the replicas answers", *self.list_pause_reasons()])

    def list_standbys(self, leader: str | None) -> list[str]:
        return [name for name in self._orchestrators.list_running_names(time.monotonic()) if name != leader]

    def list_pause_reasons(self) -> list[str]:
        statuses = self.replica_statuses.items()
        reasons = {name: status.pause_reason if status else "unreachable" for name, status in statuses}
        return [f"{name}: {reason}" for name, reason in reasons.items() if reason is not None]

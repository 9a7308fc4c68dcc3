"""Moves etcd's leadership off a slow disk. A majority can leave out any member's disk but the leader's.

Every member writes the same entries, so their fsync times are comparable. See journal/slow-processes.md.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

from guildhall.config import ReplicaEndpoint
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import GuildhallError
from guildhall.ledger.etcd.client.gateway import Gateway, SyncTotals

WINDOW_SECONDS = 2.0
# Consecutive windows in which the leader must be slower than a majority, so that one long fsync is ignored.
MIN_SLOW_WINDOW_COUNT = 2
# The leader's mean fsync time must exceed this multiple of each of theirs by this time and one round trip.
MIN_SYNC_RATIO = 3
MIN_EXCESS_SECONDS = 0.02

logger = logging.getLogger(__name__)


class SlowDiskMonitor:
    """Runs beside each member, whose gateway is local_gateway. tracker supplies the current voters."""

    def __init__(
        self,
        name: str,
        local_gateway: Gateway,
        create_gateway: Callable[[ReplicaEndpoint], Gateway],
        tracker: ConfigurationTracker,
    ) -> None:
        self._name = name
        self._local_gateway = local_gateway
        self._create_gateway = create_gateway
        self._tracker = tracker
        # By replica name, at the end of the previous window.
        self._totals: dict[str, SyncTotals] = {}
        self._slow_window_count = 0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(WINDOW_SECONDS)
            await self.end_window()

    async def end_window(self) -> None:
        """Hand over the leadership if this window was the last slow one that is needed."""
        previous_totals, self._totals = self._totals, {}
        previous_count, self._slow_window_count = self._slow_window_count, 0
        with contextlib.suppress(GuildhallError):
            if successor := await self._find_successor(previous_totals):
                if previous_count + 1 < MIN_SLOW_WINDOW_COUNT:
                    self._slow_window_count = previous_count + 1
                    return
                logger.warning("the etcd leader's disk is slow; it hands over to %s", successor.name)
                status = await self._create_gateway(successor).read_status()
                await self._local_gateway.transfer_leadership(status.header.member_id)

    async def _find_successor(self, previous_totals: dict[str, SyncTotals]) -> ReplicaEndpoint | None:
        """Return the member with the fastest disk, if the local one leads and a majority is much faster."""

        async def measure_sync_seconds(name: str, gateway: Gateway) -> float:
            """Return the window's mean, or NaN without one."""
            with contextlib.suppress(GuildhallError):
                totals = self._totals[name] = await gateway.read_sync_totals()
                if (previous := previous_totals.get(name)) and totals.sync_count > previous.sync_count:
                    return (totals.seconds - previous.seconds) / (totals.sync_count - previous.sync_count)
            return math.nan

        if not (await self._local_gateway.read_status()).is_leader:
            return None
        topology = self._tracker.topology
        own_seconds = await measure_sync_seconds(self._name, self._local_gateway)
        limit_seconds = (own_seconds - MIN_EXCESS_SECONDS - topology.round_trip_seconds) / MIN_SYNC_RATIO
        if not limit_seconds > 0:
            return None
        peers = [replica for replica in topology.replicas if replica.name != self._name]
        means = await asyncio.gather(
            *(measure_sync_seconds(peer.name, self._create_gateway(peer)) for peer in peers)
        )
        # A member that has restarted has smaller totals than before.
        fast_means = {
            peer: mean for peer, mean in zip(peers, means, strict=True) if 0 <= mean < limit_seconds
        }
        return (
            min(fast_means, key=fast_means.__getitem__) if len(fast_means) >= topology.quorum_size else None
        )

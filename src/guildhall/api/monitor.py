"""Recent statuses of the ledger replicas, available even while etcd does not answer."""

import asyncio

from guildhall.ledger.replica_client import ReplicaClient
from guildhall.ledger.replica_messages import ReplicaStatus

POLL_INTERVAL_SECONDS = 0.5


class ReplicaMonitor:
    def __init__(self, replicas: ReplicaClient) -> None:
        self._replicas = replicas
        # None for a replica that did not answer the last poll.
        self.statuses: dict[str, ReplicaStatus | None] = {}

    async def poll_statuses(self) -> None:
        """Run until cancelled."""
        while True:
            self.statuses = await self._replicas.get_statuses()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def list_pause_reasons(self) -> list[str]:
        reasons = {
            name: status.pause_reason if status else "unreachable" for name, status in self.statuses.items()
        }
        return [f"{name}: {reason}" for name, reason in reasons.items() if reason is not None]

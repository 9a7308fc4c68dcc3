"""One handle on all parts of the ledger, for service processes."""

from typing import Self

from guildhall.config import TlsConfig, Topology
from guildhall.config.cluster import ConfigurationTracker
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.etcd.client.store import EtcdClient
from guildhall.ledger.months.treasury import Treasury
from guildhall.ledger.replication.replica_client import ReplicaClient

# Across regions, up to this many steps begin between an append's read and its write.
REGIONAL_STEP_SLACK = 2
# A read starts without waiting for up to this many earlier ones, which a distant or slow replica delays.
MAX_RUNNING_READS = 16


class LedgerClient:
    """An async context manager. Connections open on first use and close on exit.

    The client contacts the replicas of topology until tracker learns the ledger's configuration.
    """

    def __init__(
        self,
        topology: Topology,
        tls: TlsConfig,
        store_type: type[EtcdClient] = EtcdClient,
        tracker: ConfigurationTracker | None = None,
    ) -> None:
        self.tracker = tracker or ConfigurationTracker(topology)
        self.store = store_type(topology, tls, self.tracker)
        self.replicas = ReplicaClient(topology, tls, self.tracker)
        step_slack = REGIONAL_STEP_SLACK if topology.spans_regions else 0
        self.max_running_reads = MAX_RUNNING_READS
        self.metadata = MetadataStore(
            self.store, self.replicas.get_control_state, step_slack, self.max_running_reads
        )
        self.treasury = Treasury(self.store, self.metadata, self.replicas)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.metadata.close()
        await self.replicas.close()
        await self.store.close()

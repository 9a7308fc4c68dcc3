"""The ledger role: a step store, the etcd member beside it, and the calendar that ends months."""

import asyncio
import functools
import gc

from guildhall.config import LedgerConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import InvalidInputError
from guildhall.ledger.certificate_reports import run_with_certificate_reports
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.ledger.etcd.supervisor.runner import EtcdSupervisor
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.upgrade import upgrade_data_directory
from guildhall.system.auxiliary_tasks import run_auxiliary_task
from guildhall.system.exception_groups import raise_first_error
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal, trim_heap_periodically


def run_ledger(config: LedgerConfig) -> None:
    """Run one replica until SIGTERM or SIGINT."""
    names = [replica.name for replica in config.topology.replicas]
    if config.name not in names:
        raise InvalidInputError(f"name={config.name!r} is not among topology.replicas: {sorted(names)}")
    configure_process(config.name)
    with lock_data_directory(config.data_directory):
        upgrade_data_directory(config.data_directory)
        start_metrics_server(config)
        gc.freeze()
        run_until_signal(run_with_certificate_reports(config, functools.partial(_serve_ledger, config)))


async def _serve_ledger(config: LedgerConfig, tracker: ConfigurationTracker) -> None:
    supervisor = EtcdSupervisor(config, tracker)
    peers = ReplicaClient(config.topology.exclude_replica(config.name), config.tls)
    async with LedgerClient(config.topology, config.tls, tracker=tracker) as ledger, peers:
        server = ReplicaServer(
            config,
            ledger.metadata,
            peers,
            lambda: supervisor.pause_reason,
            supervisor.is_ledger_confirmed,
            lambda: supervisor.stored_version,
        )
        tracker.add_listener(server.follow_configuration)
        with raise_first_error():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(server.run(server.endpoint.port))
                tasks.create_task(supervisor.run())
                tasks.create_task(run_auxiliary_task(ledger.treasury.run_calendar))
                tasks.create_task(trim_heap_periodically())

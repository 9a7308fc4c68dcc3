"""Entry point of the orchestrator role."""

import asyncio
import contextlib
import functools

from guildhall.config import OrchestratorConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import GuildhallError
from guildhall.ledger.certificate_reports import run_with_certificate_reports
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.training.leadership import Leadership
from guildhall.ledger.training.presence import report_presence
from guildhall.orchestrator.server import Orchestrator
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal


def run_orchestrator(config: OrchestratorConfig) -> None:
    """Run until SIGTERM or SIGINT."""
    configure_process(config.name)
    start_metrics_server(config)
    run_until_signal(run_with_certificate_reports(config, functools.partial(_serve_orchestrator, config)))


async def _serve_orchestrator(config: OrchestratorConfig, tracker: ConfigurationTracker) -> None:
    async with (
        LedgerClient(config.topology, config.tls, tracker=tracker) as ledger,
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(report_presence(ledger.store, config.name, config.topology.failure_timeout_seconds))
        try:
            await Orchestrator(config, ledger.store, ledger.metadata, ledger.replicas).run()
        finally:
            with contextlib.suppress(GuildhallError, TimeoutError):
                async with asyncio.timeout(config.topology.failure_timeout_seconds):
                    await Leadership(ledger.store, config.name).resign()

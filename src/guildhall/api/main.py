"""The entry point of an API server, which keeps no state of its own."""

import asyncio
import functools
import gc
import sys

from guildhall.api.app import create_app
from guildhall.api.context import Services
from guildhall.api.routes.certificates import NODE_EXPIRY, get_earliest_node_expiry
from guildhall.api.server import serve_https
from guildhall.config import ApiConfig
from guildhall.config.cluster import ConfigurationTracker
from guildhall.ledger.certificate_reports import run_with_certificate_reports
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.etcd.client.local_reads import LocalReadClient
from guildhall.ledger.months.month_history import prepare_month_histories
from guildhall.ledger.request_cost import MeteredExecutor
from guildhall.system.auxiliary_tasks import run_auxiliary_task
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal, unmap_freed_buffers
from guildhall.transport.certificates import Authority

# While a thread tokenizes or replays steps, the event loop waits this long after each system call.
SWITCH_INTERVAL_SECONDS = 0.0002


def run_api(config: ApiConfig) -> None:
    """Serve the API until SIGTERM or SIGINT."""
    configure_process(config.name)
    unmap_freed_buffers()
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    start_metrics_server(config)
    run_until_signal(run_with_certificate_reports(config, functools.partial(serve_api, config)))


async def serve_api(config: ApiConfig, tracker: ConfigurationTracker) -> None:
    asyncio.get_running_loop().set_default_executor(MeteredExecutor())
    agent_authority = Authority.load(config.agent_ca_file, config.agent_ca_key_file)
    async with (
        LedgerClient(config.topology, config.tls, LocalReadClient, tracker) as ledger,
        asyncio.TaskGroup() as tasks,
    ):
        services = Services(ledger, tracker, agent_authority)
        for run_task in (
            services.monitor.poll_replicas,
            services.monitor.poll_leader,
            services.signer.sign_periodically,
            services.webhooks.send_periodically,
            functools.partial(
                prepare_month_histories, ledger.store, ledger.replicas, ledger.metadata.read_view
            ),
        ):
            tasks.create_task(run_auxiliary_task(run_task))
        NODE_EXPIRY.set_function(lambda: get_earliest_node_expiry(ledger.metadata.latest_view))
        app = create_app(services)
        # A full garbage collection of the objects from start-up would delay every pending request.
        gc.freeze()
        await serve_https(app, config.listen_host, config.port, config.https_tls)

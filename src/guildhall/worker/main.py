"""Entry point of a worker process."""

from guildhall.backends.selection import get_backend
from guildhall.config import WorkerConfig
from guildhall.ledger.certificate_reports import run_with_certificate_reports
from guildhall.ledger.replica_client import ReplicaClient
from guildhall.metrics import start_metrics_server
from guildhall.models.factory import build_model
from guildhall.runtime import configure_process, run_until_signal
from guildhall.worker.assets import create_asset_loader
from guildhall.worker.server import WorkerServer


def run_worker(config: WorkerConfig) -> None:
    configure_process(config.name)
    model = build_model(config.model)
    get_backend(model).prepare_evaluation()
    get_backend(model).prepare_trunk()
    start_metrics_server(config)

    async def serve_worker() -> None:
        async with ReplicaClient(config.topology, config.tls) as replicas:
            await WorkerServer(config, model, create_asset_loader(replicas.get_asset)).run()

    run_until_signal(run_with_certificate_reports(config, serve_worker()))

"""Entry point of a worker process."""

import asyncio

import numpy as np
from prometheus_client import Gauge

from guildhall.backends.selection import get_backend
from guildhall.config import WorkerConfig
from guildhall.dataplane.arena import Arena
from guildhall.dataplane.descriptors import get_sharing_domain
from guildhall.ledger.certificate_reports import run_with_certificate_reports
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.scoring.assets import create_asset_loader
from guildhall.scoring.pipes import describe_scorer_identity, open_job_pipes
from guildhall.scoring.queue import ScoringQueue
from guildhall.scoring.service import ScoringService
from guildhall.scoring.supervisor import supervise_scorers
from guildhall.scoring.warm_up import warm_up_model, warm_up_scorer
from guildhall.system.metrics import start_metrics_server
from guildhall.system.runtime import configure_process, run_until_signal
from guildhall.worker.passes import VisitPasses
from guildhall.worker.server import WorkerServer

CONNECTED_AGENTS = Gauge("guildhall_worker_agents", "Agents with a session on this worker")


def run_worker(config: WorkerConfig) -> None:
    configure_process(config.name)
    model = build_model(config.model)
    warm_up_model(model)
    start_metrics_server(config)
    run_until_signal(run_with_certificate_reports(config, _serve_worker(config, model)))


async def _serve_worker(config: WorkerConfig, model: FlatModel) -> None:
    backend = get_backend(model).description
    job_pipes = open_job_pipes(config.cache_directory, describe_scorer_identity(model))
    arena = Arena()
    queue = ScoringQueue(arena, job_pipes)
    passes = VisitPasses(model, arena, np.random.default_rng())
    async with ReplicaClient(config.topology, config.tls) as replicas:
        scoring = ScoringService(model, arena, queue, create_asset_loader(replicas.get_asset, arena))
        server = WorkerServer(config, scoring, passes, replicas, backend, get_sharing_domain())
        CONNECTED_AGENTS.set_function(lambda: len(server.sessions.by_link))
        await asyncio.gather(
            supervise_scorers(model, job_pipes, config.scorer_count, server.runner, warm_up_scorer),
            queue.run(),
            server.run(),
        )

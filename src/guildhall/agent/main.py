"""Entry point of an agent process."""

import asyncio
import logging

from guildhall.agent.datasets import serve_datasets
from guildhall.agent.renewal import run_until_renewal
from guildhall.agent.service import AgentService, ReplyInterceptor
from guildhall.agent.visits import VisitRunner, prepare_passes
from guildhall.agent.warm_up import warm_up_agent
from guildhall.computation_runner import ComputationRunner
from guildhall.config import AgentConfig
from guildhall.data.consent import NO_CONSENT_REASON, get_disclosure
from guildhall.data.sources import Dataset
from guildhall.models.disclosure import check_disclosure
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.runtime import configure_process, run_until_signal

CONSENT_WARNING_INTERVAL_SECONDS = 3600.0

logger = logging.getLogger(__name__)


def preload_agent(config: AgentConfig) -> None:
    """Build, compile and run the model, so that agents forked later share that work and memory."""
    model = build_model(config.model)
    prepare_passes(model)
    warm_up_agent(model)


def run_agent(config: AgentConfig, intercept_reply: ReplyInterceptor | None = None) -> None:
    configure_process(config.name)
    if get_disclosure(config) == "protected":
        run_until_signal(_serve_protected_agent(config))
        return
    model = build_model(config.model)
    check_disclosure(model, config.allow_token_activations, config.allow_embedding_gradients)
    prepare_passes(model)
    run_until_signal(_serve_agent(config, model, intercept_reply))


async def _serve_protected_agent(config: AgentConfig) -> None:
    """Open no session: a visit reveals the text, and Hello already identifies the dataset."""
    while True:
        await run_until_renewal(config, _log_missing_consent())


async def _log_missing_consent() -> None:
    while True:
        logger.warning("%s", NO_CONSENT_REASON)
        await asyncio.sleep(CONSENT_WARNING_INTERVAL_SECONDS)


async def _serve_agent(
    config: AgentConfig, model: FlatModel, intercept_reply: ReplyInterceptor | None
) -> None:
    computations = ComputationRunner()
    sample_seconds = warm_up_agent(model)

    async def serve_dataset(dataset: Dataset) -> None:
        while True:
            logger.info("serving sample_count=%d, dataset_digest=%s", dataset.sample_count, dataset.digest)
            runner = VisitRunner(model, dataset, config.region, sample_seconds)
            await run_until_renewal(config, AgentService(config, runner, computations, intercept_reply).run())

    await serve_datasets(config, serve_dataset)

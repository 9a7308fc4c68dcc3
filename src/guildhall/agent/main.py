"""Entry point of an agent process."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from guildhall.agent.config_file import ConfigChangedError, ConfigFile
from guildhall.agent.datasets import serve_datasets
from guildhall.agent.probe_checks import ProbeChecker
from guildhall.agent.profile_guard import ProfileGuard
from guildhall.agent.renewal import run_until_renewal
from guildhall.agent.service import AgentService, ReplyInterceptor
from guildhall.agent.shares import ShareRunner
from guildhall.agent.trials import TrialResponder
from guildhall.agent.update_log import UpdateLogger
from guildhall.agent.visits import VisitRunner, prepare_passes
from guildhall.agent.warm_up import warm_up_agent
from guildhall.config import AgentConfig, Disclosure, FileSource
from guildhall.config.stored_profile import get_profile_path
from guildhall.data.consent import find_missing_consent, get_disclosure
from guildhall.data.index.cleanup import erase_removed_text
from guildhall.data.sources import Dataset
from guildhall.errors import GuildhallError
from guildhall.models.disclosure import check_disclosure
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.models.local_copies import resolve_local_copy
from guildhall.proofs.visit_log import VisitLog, get_log_directory
from guildhall.protection.noise_keys import ensure_noise_key
from guildhall.protection.shares import describe_row_shortage
from guildhall.system.computation_runner import ComputationRunner
from guildhall.system.exception_groups import raise_first_error
from guildhall.system.runtime import configure_process, run_until_signal

IDLE_WARNING_INTERVAL_SECONDS = 3600.0
# The cause of an error may be outside the configuration file, such as a volume that is not mounted yet.
RETRY_INTERVAL_SECONDS = 30.0
# The interval between cleanups is this many seconds, plus the factor times the duration of the last one.
IDLE_CLEANUP_SECONDS = 5.0
IDLE_CLEANUP_FACTOR = 100

logger = logging.getLogger(__name__)


def preload_agent(config: AgentConfig) -> None:
    """Build, compile and run the model, so that agents forked later share that work and memory."""
    model = build_model(config.model)
    prepare_passes(model, is_protected=bool(config.custodian_key))
    warm_up_agent(model, is_protected=bool(config.custodian_key))


def run_agent(config_path: Path, intercept_reply: ReplyInterceptor | None = None) -> None:
    """Run under the saved content of config_path. No reply is sent under content that has been replaced."""
    config_file = ConfigFile(config_path)
    config = config_file.load_config()
    configure_process(config.name)
    # At the start, a refused model or an unusable noise key ends the process.
    _prepare_model(config)
    run_until_signal(_follow_config(config_file, intercept_reply), accepts_connections=False)


def _prepare_model(config: AgentConfig) -> FlatModel | None:
    """Return None if the node must send nothing about its data."""
    if find_missing_consent(config):
        return None
    model = build_model(config.model)
    check_disclosure(model, config.allow_token_activations, config.allow_embedding_gradients)
    if get_disclosure(config).needs_noise:
        ensure_noise_key(config)
    prepare_passes(model, is_protected=get_disclosure(config) == Disclosure.PROTECTED)
    return model


def _create_runner(
    config: AgentConfig,
    model: FlatModel,
    dataset: Dataset,
    sample_seconds: float,
    responder: TrialResponder | None = None,
) -> VisitRunner:
    if (disclosure := get_disclosure(config)) == Disclosure.MEMBERS:
        return VisitRunner(model, dataset, config.region, sample_seconds)
    noise = ensure_noise_key(config), config.min_member_count or 1
    if disclosure == Disclosure.OPERATOR:
        return VisitRunner(model, dataset, config.region, sample_seconds, *noise)
    checker = ProbeChecker(config.data_directory / f"probe-mismatch-{config.name}.txt")
    custodian_key = config.custodian_key or ""
    return ShareRunner(
        model, dataset, config.region, sample_seconds, custodian_key, *noise, checker, responder
    )


async def _follow_config(config_file: ConfigFile, intercept_reply: ReplyInterceptor | None) -> None:
    computations = ComputationRunner()
    is_initial_config = True
    while True:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(config_file.poll_changes())
                service = functools.partial(_serve_saved_config, config_file, computations, intercept_reply)
                if is_initial_config:
                    # Only an error of the content at the start ends the process.
                    config_file.require_unchanged()
                    await service()
                else:
                    await _retry_service(service)
        except* ConfigChangedError:
            is_initial_config = False
            logger.info("the configuration file changed; all sessions are closed, and it is loaded again")


async def _retry_service(service: Callable[[], Awaitable[None]]) -> None:
    while True:
        try:
            with raise_first_error():
                await service()
        except ConfigChangedError:
            raise
        # The libraries that read a configured path, host or model each have their own error types.
        except Exception as error:
            logger.warning(
                "this node sends nothing until its configuration is corrected: %s",
                error,
                exc_info=not isinstance(error, (GuildhallError, OSError)),
            )
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)


async def _serve_saved_config(
    config_file: ConfigFile, computations: ComputationRunner, intercept_reply: ReplyInterceptor | None
) -> None:
    config = config_file.load_config()
    try:
        await _serve_config(config, config_file, computations, intercept_reply)
    except GuildhallError:
        await _erase_removed_text(config)
        raise


async def _erase_removed_text(config: AgentConfig) -> None:
    """Replace the cleanup of the indexing process, which runs only while the node can train."""
    paths = config.data.paths if isinstance(config.data, FileSource) else ()
    await asyncio.to_thread(erase_removed_text, config.data_directory, config.model, paths)


async def _stay_idle(config: AgentConfig) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_log_periodically(str(find_missing_consent(config))))
        while True:
            start_time = time.monotonic()
            await _erase_removed_text(config)
            await asyncio.sleep(IDLE_CLEANUP_SECONDS + IDLE_CLEANUP_FACTOR * (time.monotonic() - start_time))


async def _serve_config(
    config: AgentConfig,
    config_file: ConfigFile,
    computations: ComputationRunner,
    intercept_reply: ReplyInterceptor | None,
) -> None:
    visit_log = VisitLog(get_log_directory(config.data_directory, config.name))
    model = _prepare_model(config)
    if model is None:
        # Open no session: a visit reveals the text, and Hello already identifies the dataset.
        while True:
            await run_until_renewal(config, _stay_idle(config))
    is_protected = get_disclosure(config) == Disclosure.PROTECTED
    sample_seconds = warm_up_agent(model, is_protected=is_protected)
    floor_spec = resolve_local_copy(model.spec)
    log_reply = UpdateLogger(visit_log).log_reply
    guard = ProfileGuard(get_profile_path(config), config.profile, model.digest)
    responder = TrialResponder(config.model)

    async def serve_dataset(dataset: Dataset) -> None:
        # Without a session, the node is not visited, and its member can use another.
        while is_protected and (shortage := describe_row_shortage(floor_spec, dataset.sample_count)):
            await run_until_renewal(config, _log_periodically(shortage))
        while True:
            logger.info("serving sample_count=%d, dataset_digest=%s", dataset.sample_count, dataset.digest)
            runner = _create_runner(
                config, model, dataset, sample_seconds, responder if config.allow_trials else None
            )
            service = AgentService(
                config,
                runner,
                computations,
                config_file.require_unchanged,
                intercept_reply,
                log_reply,
                guard.check_request,
            )
            await run_until_renewal(config, service.run())

    with contextlib.closing(visit_log), contextlib.closing(responder):
        await serve_datasets(config, serve_dataset)


async def _log_periodically(message: str) -> None:
    while True:
        logger.warning("%s", message)
        await asyncio.sleep(IDLE_WARNING_INTERVAL_SECONDS)

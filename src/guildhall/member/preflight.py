"""Checks that an agent configuration can train, without affecting an agent that already runs with it."""

import asyncio
import contextlib
import itertools
import stat
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta

from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import ClaimedProfile, accept_claim
from guildhall.config import AgentConfig, Disclosure, Endpoint, FileSource, TlsConfig
from guildhall.config.stored_profile import get_profile_path, load_enforced_profile
from guildhall.data.consent import DISCLOSURE_RISKS, SHARE_DISCLOSURE, find_missing_consent, get_disclosure
from guildhall.data.file_dataset import FileDataset
from guildhall.data.index.indexer import choose_process_count
from guildhall.data.index.report import describe_usage, list_problems, require_samples
from guildhall.data.sources import open_dataset
from guildhall.data.tokenizer import load_tokenizer
from guildhall.errors import GuildhallError, InvalidInputError, PermissionDeniedError, UnavailableError
from guildhall.member.checks import Check
from guildhall.member.node_data import index_current_files
from guildhall.models.disclosure import check_disclosure
from guildhall.models.factory import build_model
from guildhall.models.flat import FlatModel
from guildhall.models.local_copies import resolve_local_copy
from guildhall.protection.noise_keys import get_noise_key_path, read_noise_key
from guildhall.protection.sealing import verify_session_key
from guildhall.protection.shares import describe_row_shortage
from guildhall.transport.agent_handshake import (
    CONNECT_TIMEOUT_SECONDS,
    connect_to_worker,
    receive_first_route,
)
from guildhall.transport.connection import Connection, ConnectionClosedError, ProtocolError
from guildhall.transport.node_credentials import read_identity, require_writable_credentials
from guildhall.transport.renewal import find_authority_warning
from guildhall.transport.tls import create_tls_context
from guildhall.wire.agent_messages import MESSAGE_VERSION, Hello, Route

MIN_REMAINING_VALIDITY = timedelta(days=30)


def run_preflight(config: AgentConfig) -> Iterator[Check]:
    """Yield each result when it is known. The data check is last, because it reads every new file in full."""
    yield _run_check("certificate", _check_certificate, config)
    yield _run_check("tokenizer", _check_tokenizer, config)
    yield (model_check := _run_check("model", _check_model, config))
    if model_check.status == "ok":
        yield _run_check("disclosure", _check_disclosure, config)
        worker_checks = asyncio.run(_check_workers(config, build_model(config.model)))
    else:
        yield Check("disclosure", "skipped", "requires the model")
        worker_checks = asyncio.run(_check_workers(config, model=None))
    yield from worker_checks
    yield _run_check("data", _check_data, config)


def _run_check(name: str, check: Callable[[AgentConfig], str | Check], config: AgentConfig) -> Check:
    try:
        result = check(config)
    except (GuildhallError, OSError) as error:
        return Check(name, "failed", str(error))
    return Check(name, "ok", result) if isinstance(result, str) else result


def _check_certificate(config: AgentConfig) -> str | Check:
    node = read_identity(config.tls.certificate_file)
    create_tls_context(config.tls, is_server=False)
    if node.node_id != config.name:
        raise InvalidInputError(
            f"name={config.name!r} differs from the certificate's node_id={node.node_id!r}"
        )
    if (mode := stat.S_IMODE(config.tls.key_file.stat().st_mode)) & (stat.S_IRWXG | stat.S_IRWXO):
        raise InvalidInputError(f"key_file={config.tls.key_file} has mode={mode:04o}; expected 0600")
    require_writable_credentials(config.tls)
    validity = f"valid until {node.expiry_time:%Y-%m-%d}"
    if node.expiry_time - datetime.now(UTC) < MIN_REMAINING_VALIDITY:
        raise InvalidInputError(f"the certificate is only {validity}; run `guildhall node renew`")
    if warning := find_authority_warning(config.tls.ca_file):
        return Check("certificate", "warning", warning)
    return f"member_id={node.member_id}, node_id={node.node_id}, {validity}"


def _check_tokenizer(config: AgentConfig) -> str:
    return f"{config.model.tokenizer}, digest={load_tokenizer(config.model).digest}"


def _check_model(config: AgentConfig) -> str:
    return f"{config.model.factory}, digest={build_model(config.model).digest}"


def _check_disclosure(config: AgentConfig) -> str:
    if reason := find_missing_consent(config):
        raise PermissionDeniedError(reason)
    disclosure, model = get_disclosure(config), build_model(config.model)
    settings = {
        "allow_token_activations": config.allow_token_activations,
        "allow_embedding_gradients": config.allow_embedding_gradients,
    }
    check_disclosure(model, **settings)
    if disclosure.needs_noise and get_noise_key_path(config).exists():
        read_noise_key(config)
    if disclosure == Disclosure.PROTECTED:
        return SHARE_DISCLOSURE
    # The node computes the gradient of task heads too, because their targets stay with it.
    value_count = len(model.initial_weights) if model.spec.has_task_heads else model.encoder_parameter_count
    summary = (
        f"sends a task, a label and activations of shape {list(model.cut_shape)} per sample, "
        f"and {value_count:,} gradient values per visit; "
        f'with disclosure="{disclosure}", {DISCLOSURE_RISKS[disclosure]}'
    )
    warnings = [f"{name}=true can reveal the text" for name, is_enabled in settings.items() if is_enabled]
    return "; ".join([summary, *warnings])


def _check_data(config: AgentConfig) -> Check:
    if not isinstance(config.data, FileSource):
        dataset = open_dataset(config.data, config.model, config.data_directory)
        _require_protected_rows(config, dataset.sample_count)
        return Check("data", "ok", f"{dataset.sample_count:,} samples, digest={dataset.digest}")
    catalog = index_current_files(config, choose_process_count())
    require_samples(catalog)
    _require_protected_rows(config, catalog.sample_count)
    usage = f"{describe_usage(catalog)}; digest={FileDataset(catalog, catalog.sample_count).digest}"
    problems = list_problems(catalog)
    return Check("data", "warning" if problems else "ok", "\n".join([usage, *problems]))


def _require_protected_rows(config: AgentConfig, row_count: int) -> None:
    sends_shares = get_disclosure(config) == Disclosure.PROTECTED and config.custodian_key
    if sends_shares and (shortage := describe_row_shortage(resolve_local_copy(config.model), row_count)):
        raise InvalidInputError(shortage)


async def _check_workers(config: AgentConfig, model: FlatModel | None) -> list[Check]:
    """Without a model, only the connection and the worker's certificate are checked."""
    digest, output = (model.digest, model.reference_output) if model else ("", ())
    min_member_count = 1 if get_disclosure(config) == Disclosure.MEMBERS else config.min_member_count or 1
    hello = Hello(digest, sample_count=0, dataset_digest="", reference_output=output, is_preflight=True)
    hello = replace(
        hello,
        precise_output=model.precise_output if model else (),
        message_version=MESSAGE_VERSION,
        min_member_count=min_member_count,
        disclosure=get_disclosure(config),
    )
    results = await asyncio.gather(*(_check_worker(worker, config.tls, hello) for worker in config.workers))
    checks = [check for check, _ in results]
    if claim := next((route.profile for _, route in results if route and route.profile), None):
        checks.append(_run_check("profile", lambda _: _check_profile(config, claim, digest), config))
    if get_disclosure(config) == Disclosure.PROTECTED and config.custodian_key:
        checks.append(_check_custodian(config.custodian_key, [route for _, route in results if route]))
    return checks


def _check_profile(config: AgentConfig, claim: ClaimedProfile, model_digest: str) -> str:
    accept_claim(load_enforced_profile(get_profile_path(config), config.profile), claim, model_digest)
    return "this node accepts the member's current rules and keys"


def _check_custodian(custodian_key: str, routes: list[Route]) -> Check:
    key_lists = [route.session_keys for route in routes if route.session_keys is not None]
    if not key_lists:
        return Check(
            "custodian", "skipped", "requires a worker that accepts this node and names its custodian"
        )
    if not any(key_lists):
        return Check(
            "custodian", "failed", "no worker is connected to a custodian, so this node cannot train"
        )
    try:
        for session_key in itertools.chain(*key_lists):
            verify_session_key(session_key, custodian_key)
    except PermissionDeniedError as error:
        return Check("custodian", "failed", str(error))
    return Check("custodian", "ok", "the service uses the custodian that custodian_key pins")


async def _check_worker(worker: Endpoint, tls: TlsConfig, hello: Hello) -> tuple[Check, Route | None]:
    address = f"{worker.host}:{worker.port}"
    try:
        with contextlib.closing(await connect_to_worker(worker, tls, hello)) as connection:
            if not hello.model_digest:
                detail = f"{address} is reachable; the rest requires the model"
                return Check(worker.name, "skipped", detail), None
            route = await _receive_acceptance(connection)
    except GuildhallError as error:
        return Check(worker.name, "failed", str(error)), None
    detail = f"{address} accepts the certificate, protocol_version={MESSAGE_VERSION}, model and tokenizer"
    return Check(worker.name, "ok", detail), route


async def _receive_acceptance(connection: Connection) -> Route:
    try:
        return await asyncio.wait_for(receive_first_route(connection), CONNECT_TIMEOUT_SECONDS)
    except TimeoutError as error:
        raise UnavailableError(f"no answer within timeout_seconds={CONNECT_TIMEOUT_SECONDS}") from error
    except ProtocolError:
        raise
    except ConnectionClosedError as error:
        # In TLS 1.3, a client completes the handshake before the server has verified its certificate.
        raise UnavailableError(f"{error}; the certificate may be from another cooperative") from error

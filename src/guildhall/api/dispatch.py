"""The stages of every request: deadline, authentication, rate limit, authorization, body, handler."""

import asyncio
import codecs
import inspect
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from fastapi import Request, Response
from prometheus_client import Histogram
from starlette.requests import ClientDisconnect

from guildhall.api.access import authenticate_token, authorize_caller, parse_bearer_token
from guildhall.api.context import RequestContext, Services
from guildhall.api.operations import Operation
from guildhall.api.responses import encode_error, encode_problem, encode_result
from guildhall.errors import GuildhallError, InvalidInputError, UnavailableError
from guildhall.problems import BodyTooLargeError

# A request's deadline in units of Topology.failure_timeout_seconds. It covers one etcd election.
DEADLINE_FACTOR = 2
# The time that a bulk request has after its authentication.
BULK_DEADLINE_SECONDS = 60.0

REQUEST_SECONDS = Histogram(
    "guildhall_api_request_seconds", "Time until the response starts.", ["operation", "status"]
)


def create_endpoint(services: Services, operation: Operation) -> Callable[..., Awaitable[Response]]:
    """Return the FastAPI endpoint of operation, whose signature declares the path and query parameters."""

    async def handle_request(request: Request, **parameters: Any) -> Response:
        start_time = time.monotonic()
        try:
            response = encode_result(await _run_operation(services, operation, request, parameters))
        except (UnavailableError, TimeoutError) as error:
            response = encode_unavailability(services, error)
        except GuildhallError as error:
            response = encode_error(error)
        labels = operation.handler.__name__, response.status_code
        REQUEST_SECONDS.labels(*labels).observe(time.monotonic() - start_time)
        return response

    request_parameter = inspect.signature(handle_request).parameters["request"]
    signature = inspect.Signature([request_parameter, *operation.list_url_parameters()])
    handle_request.__signature__ = signature  # type: ignore[attr-defined]
    return handle_request


def start_deadline(services: Services) -> asyncio.Timeout:
    return asyncio.timeout(DEADLINE_FACTOR * services.topology.failure_timeout_seconds)


def encode_unavailability(services: Services, error: UnavailableError | TimeoutError) -> Response:
    cause = str(error) or "no current answer was available before the request's deadline"
    return encode_problem(503, "; ".join([cause, *services.monitor.list_pause_reasons()]))


async def _run_operation(
    services: Services, operation: Operation, request: Request, parameters: dict[str, Any]
) -> object:
    token = parse_bearer_token(request.headers.get("authorization", ""))
    async with start_deadline(services) as deadline:
        view = await (services.ledger.metadata if operation.kind == "write" else services.views).read_view()
        caller = authenticate_token(view.control, token)
        services.rate_limiter.admit_request(caller, operation.kind, time.monotonic())
        authorize_caller(caller, operation.roles, parameters.get("member_id"))
        if operation.kind == "bulk":
            deadline.reschedule(asyncio.get_running_loop().time() + BULK_DEADLINE_SECONDS)
        if operation.body_type is not None:
            data = await read_body(request, operation.max_body_bytes)
            parameters["body"] = decode_body(data, operation.body_type)
        return await operation.handler(RequestContext(services, caller, view), **parameters)


async def read_body(request: Request, max_body_bytes: int) -> bytearray:
    size_error = BodyTooLargeError(f"the request body exceeds max_body_bytes={max_body_bytes}")
    if int(request.headers.get("content-length", 0)) > max_body_bytes:
        raise size_error
    data = bytearray()
    try:
        async for chunk in request.stream():
            data += chunk
            if len(data) > max_body_bytes:
                raise size_error
    except ClientDisconnect as error:
        raise InvalidInputError(f"the connection closed after {len(data)} bytes of the body") from error
    return data


def decode_body(data: bytearray, body_type: Any) -> Any:
    """Body types have a fixed depth and no unknown fields, so they also bound the nesting."""
    try:
        return msgspec.json.decode(data.removeprefix(codecs.BOM_UTF8), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"the request body is not a valid {body_type.__name__}: {error}") from error

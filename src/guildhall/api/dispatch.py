"""The stages of every request: deadline, authentication, queue, authorization, body, handler."""

import asyncio
import codecs
import contextlib
import inspect
import math
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from fastapi import Request, Response
from prometheus_client import Histogram
from starlette.requests import ClientDisconnect
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from guildhall.api.access import authenticate_token, authorize_caller, parse_bearer_token
from guildhall.api.anonymous import KNOWN_TOKEN_KEY, REFUSAL_DELAY_SECONDS
from guildhall.api.context import RequestContext, Services
from guildhall.api.operations import Operation
from guildhall.api.overload import OverloadError
from guildhall.api.rate_limits import QueueFullError, RequestQueues
from guildhall.api.responses import encode_error, encode_problem, encode_result
from guildhall.errors import GuildhallError, InvalidInputError, UnavailableError
from guildhall.ledger.request_cost import add_cost
from guildhall.problems import BodyTooLargeError

# A request's deadline in units of Topology.failure_timeout_seconds. It covers one etcd election.
DEADLINE_FACTOR = 2
# The time that a bulk request has after its authentication.
BULK_DEADLINE_SECONDS = 60.0
# The CPU time to decode and tokenize a byte of a request, and to build and encode a byte of JSON.
BODY_COST_SECONDS_PER_BYTE = 1e-7
JSON_COST_SECONDS_PER_BYTE = 2e-8
OTHER_REQUEST_COST_SECONDS = 0.002
# The key of the ASGI scope that the server sets once the client has closed the connection.
DISCONNECTED_KEY = "guildhall.is_disconnected"
_OPERATION_KEY = "guildhall.operation"

REQUEST_SECONDS = Histogram(
    "guildhall_api_request_seconds", "Time until the response starts.", ["operation", "status"]
)


def create_endpoint(services: Services, operation: Operation) -> Callable[..., Awaitable[Response]]:
    """Return the FastAPI endpoint of operation, whose signature declares the path and query parameters."""

    async def handle_request(request: Request, **parameters: Any) -> Response:
        return _Exchange(services, operation, request, parameters)

    request_parameter = inspect.signature(handle_request).parameters["request"]
    signature = inspect.Signature([request_parameter, *operation.list_url_parameters()])
    handle_request.__signature__ = signature  # type: ignore[attr-defined]
    return handle_request


def start_deadline(services: Services) -> asyncio.Timeout:
    return asyncio.timeout(DEADLINE_FACTOR * services.topology.failure_timeout_seconds)


def encode_unavailability(services: Services, error: UnavailableError | TimeoutError) -> Response:
    cause = str(error) or "no current answer was available before the request's deadline"
    return encode_problem(503, "; ".join([cause, *services.monitor.list_pause_reasons()]))


class OtherRequestLimit:
    """ASGI middleware. Charges a known token for requests that reach no operation, such as malformed ones."""

    def __init__(self, app: ASGIApp, queues: RequestQueues) -> None:
        self._app = app
        self._queues = queues

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_after_charge(message: Message) -> None:
            if _OPERATION_KEY not in scope and (caller := scope[KNOWN_TOKEN_KEY]):
                async with self._queues.get_queue(caller, "read").run_request(max_wait_seconds=math.inf):
                    add_cost(OTHER_REQUEST_COST_SECONDS)
            await send(message)

        await self._app(scope, receive, send_after_charge)


class _Exchange(Response):
    """Computes the response when it is called, so that the request stays pending until all of it is sent."""

    background = None

    def __init__(
        self, services: Services, operation: Operation, request: Request, parameters: dict[str, Any]
    ) -> None:
        self._services = services
        self._operation = operation
        self._request = request
        self._parameters = parameters
        self._admissions = contextlib.ExitStack()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        start_time = time.monotonic()
        scope[_OPERATION_KEY] = self._operation
        with self._admissions:
            response = await self._create_response()
            labels = self._operation.handler.__name__, response.status_code
            REQUEST_SECONDS.labels(*labels).observe(time.monotonic() - start_time)
            await response(scope, receive, send)

    async def _create_response(self) -> Response:
        try:
            return await self._run_stages()
        except (QueueFullError, OverloadError) as error:
            self._admissions.close()
            await asyncio.sleep(REFUSAL_DELAY_SECONDS)
            return encode_error(error)
        except (UnavailableError, TimeoutError) as error:
            return encode_unavailability(self._services, error)
        except GuildhallError as error:
            return encode_error(error)

    async def _run_stages(self) -> Response:
        services = self._services
        kind = self._operation.kind
        token = parse_bearer_token(self._request.headers.get("authorization", ""))
        async with start_deadline(services) as deadline:
            # An outdated view may select the queue, so that a refusal costs no ledger read.
            owner = self._request.scope[KNOWN_TOKEN_KEY]
            owner = owner or authenticate_token((await services.views.read_view()).control, token)
            queue = services.queues.get_queue(owner, kind)
            self._admissions.enter_context(queue.admit_request())
            is_urgent = kind in ("edit", "write") and not queue.is_in_debt
            if kind == "read":
                view = await services.reads.read_view(queue.pending_count)
            else:
                view = await (services.ledger.metadata if is_urgent else services.views).read_view()
            caller = authenticate_token(view.control, token)
            max_wait_seconds = services.topology.failure_timeout_seconds
            if kind == "bulk":
                deadline.reschedule(asyncio.get_running_loop().time() + BULK_DEADLINE_SECONDS)
                max_wait_seconds = BULK_DEADLINE_SECONDS / 2
            async with queue.run_request(max_wait_seconds):
                return await self._run_handler(RequestContext(services, caller, view))

    async def _run_handler(self, context: RequestContext) -> Response:
        operation = self._operation
        add_cost(operation.base_cost_seconds)
        authorize_caller(context.caller, operation.roles, self._parameters.get("member_id"))
        if self._request.scope.get(DISCONNECTED_KEY):
            raise UnavailableError("the client closed the connection while its request waited")
        if operation.body_type is not None:
            data = await read_body(self._request, operation.max_body_bytes)
            add_cost(BODY_COST_SECONDS_PER_BYTE * len(data))
            self._parameters["body"] = decode_body(data, operation.body_type)
        response = encode_result(await operation.handler(context, **self._parameters))
        add_cost(JSON_COST_SECONDS_PER_BYTE * len(getattr(response, "body", b"")))
        return response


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

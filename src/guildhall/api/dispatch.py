"""The stages of every request: deadline, authentication, queue, authorization, body, handler."""

import asyncio
import codecs
import contextlib
import time
from typing import Any

import msgspec
from prometheus_client import Histogram
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import Send

from guildhall.accounting.control.events import TokenIssued
from guildhall.api.access import (
    authenticate_token,
    authorize_caller,
    check_operation_expiry,
    parse_bearer_token,
)
from guildhall.api.anonymous import KNOWN_TOKEN_KEY
from guildhall.api.context import RequestContext, Services
from guildhall.api.operations import Operation
from guildhall.api.overload import OverloadError
from guildhall.api.rate_limits import QueueFullError
from guildhall.api.responses import encode_error, encode_problem, encode_result
from guildhall.api.tickets import Ticket, read_write_guard, require_later_ticket
from guildhall.errors import ConflictError, GuildhallError, InvalidInputError, UnavailableError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.write_guard import GuardedStore, StaleReadError
from guildhall.ledger.request_cost import add_cost
from guildhall.schemas.operations import TICKET_HEADER, UPLOAD_SECONDS_PER_BYTE
from guildhall.schemas.problems import BodyTooLargeError, MissingTicketError

# A request's deadline in units of Topology.failure_timeout_seconds. It covers one etcd election.
DEADLINE_FACTOR = 2
# The time that a bulk request has after its authentication.
BULK_DEADLINE_SECONDS = 60.0
# The CPU time to decode and tokenize a byte of a request, and to build and encode a byte of JSON.
BODY_COST_SECONDS_PER_BYTE = 1e-7
JSON_COST_SECONDS_PER_BYTE = 2e-8
# The key of the ASGI scope that the server sets once the client has closed the connection.
DISCONNECTED_KEY = "guildhall.is_disconnected"

REQUEST_SECONDS = Histogram(
    "guildhall_api_request_seconds", "Time until the response starts.", ["operation", "status"]
)


def start_deadline(services: Services) -> asyncio.Timeout:
    return asyncio.timeout(DEADLINE_FACTOR * services.topology.failure_timeout_seconds)


def encode_unavailability(services: Services, error: UnavailableError | TimeoutError) -> Response:
    cause = str(error) or "no current answer was available before the request's deadline"
    return encode_problem(503, "; ".join([cause, *services.monitor.list_pause_reasons()]))


class Exchange:
    """One request. It counts as pending until its whole response is sent."""

    def __init__(self, services: Services, operation: Operation, request: Request) -> None:
        self._services = services
        self._operation = operation
        self._request = request
        self._admissions = contextlib.ExitStack()
        self._start_time = time.monotonic()

    async def answer_request(self, send: Send) -> None:
        with self._admissions:
            try:
                response = await self._create_response()
            except asyncio.CancelledError:
                # uvicorn would answer with a plain-text 500.
                response = encode_problem(503, "the server is stopping")
                await response(self._request.scope, self._request.receive, send)
                raise
            labels = self._operation.handler.__name__, response.status_code
            REQUEST_SECONDS.labels(*labels).observe(time.monotonic() - self._start_time)
            await response(self._request.scope, self._request.receive, send)

    async def _create_response(self) -> Response:
        try:
            return await self._run_stages()
        except (QueueFullError, OverloadError) as error:
            self._admissions.close()
            await asyncio.sleep(self._services.refusals.reserve_delay(time.monotonic()))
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
            is_urgent = kind in ("edit", "write") and not queue.is_throttled
            if kind == "read":
                view = await services.reads.read_view(queue.pending_count)
            else:
                view = await (services.ledger.metadata if is_urgent else services.views).read_view()
            caller = self._authenticate_caller(view)
            max_wait_seconds = services.topology.failure_timeout_seconds
            if kind == "bulk":
                deadline.reschedule(asyncio.get_running_loop().time() + self._get_bulk_deadline_seconds())
                max_wait_seconds = BULK_DEADLINE_SECONDS / 2
            async with queue.run_request(max_wait_seconds):
                return await self._run_handler(RequestContext(services, caller, view))

    def _get_bulk_deadline_seconds(self) -> float:
        byte_count = min(int(self._request.headers.get("content-length", 0)), self._operation.max_body_bytes)
        return BULK_DEADLINE_SECONDS + UPLOAD_SECONDS_PER_BYTE * byte_count

    def _authenticate_caller(self, view: LedgerView) -> TokenIssued:
        caller = authenticate_token(view.control, parse_bearer_token(self._request.headers["authorization"]))
        check_operation_expiry(caller, self._operation.traits)
        return caller

    def _require_connection(self) -> None:
        if self._request.scope.get(DISCONNECTED_KEY):
            raise UnavailableError("the client closed the connection while its request waited")

    async def _run_handler(self, context: RequestContext) -> Response:
        operation = self._operation
        add_cost(operation.base_cost_seconds)
        parameters = operation.parse_url_parameters(self._request)
        authorize_caller(context.caller, operation.roles, parameters.get("member_id"))
        if operation.traits.requires_ticket and TICKET_HEADER not in self._request.headers:
            raise MissingTicketError(
                f"{operation.method} {operation.path} needs a ticket, so that a delayed copy cannot override "
                'a later decision: POST /v1/tickets returns {"ticket": "TICKET"}; send this request with '
                f"the header `{TICKET_HEADER}: TICKET.1`, and its first retry with TICKET.2"
            )
        self._require_connection()
        if operation.body_type is not None:
            data = await read_body(self._request, operation.max_body_bytes)
            add_cost(BODY_COST_SECONDS_PER_BYTE * len(data))
            parameters["body"] = decode_body(data, operation.body_type)
        # An edit names its base version, and its append checks the token, so its guard is optional.
        if operation.method == "GET" or (
            operation.kind == "edit" and TICKET_HEADER not in self._request.headers
        ):
            response = encode_result(await operation.handler(context, **parameters))
        else:
            response = encode_result(await self._run_write(context, parameters))
        add_cost(JSON_COST_SECONDS_PER_BYTE * len(getattr(response, "body", b"")))
        return response

    async def _run_write(self, context: RequestContext, parameters: dict[str, Any]) -> object:
        """Run the handler again whenever a concurrent write has invalidated its guard."""
        header = self._request.headers.get(TICKET_HEADER)
        ticket = Ticket.create(context.view) if header is None else Ticket.parse_header(header, context.view)
        subject, store = self._operation.get_subject(parameters), context.ledger.store
        while True:
            try:
                guard = await read_write_guard(store, context.caller.token_sha256, subject, ticket)
            except ConflictError as error:
                if header is None:
                    # A client without tickets repeats a request only after 503.
                    raise UnavailableError(str(error)) from error
                raise
            if any(condition.mod_revision > context.view.revision for condition in guard.conditions):
                await context.refresh_view()
            self._authenticate_caller(context.view)
            first_version = context.view.control.first_model_version
            if subject and self._operation.traits.is_set_by_model_change and first_version:
                step = await self._services.reader.get_step(context.view, first_version - 1)
                require_later_ticket(ticket, subject, step.record)
            self._require_connection()
            context.guard = guard
            with contextlib.suppress(StaleReadError):
                result = await self._operation.handler(context, **parameters)
                # A request that confirms the current state must also supersede the delayed ones.
                if guard.writes and not guard.is_committed:
                    await GuardedStore(store, guard).run_write([], [])
                return result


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

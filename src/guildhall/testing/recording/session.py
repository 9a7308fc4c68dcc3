"""An asynchronous API client that fails over between servers and records every attempt in the history."""

import asyncio
import contextlib
import itertools
import ssl
import statistics
from collections import deque
from pathlib import Path
from typing import Self, TypeVar

import aiohttp
import msgspec
from msgspec.structs import replace

from guildhall.accounting.records import compute_sha256
from guildhall.cluster.admin import AdminDirectory
from guildhall.errors import UnavailableError
from guildhall.schemas import WriteTicket
from guildhall.schemas.operations import TICKET_HEADER
from guildhall.system.task_set import TaskSet
from guildhall.testing.recording.history import NULL, Operation, OperationKind, Request, read_clock
from guildhall.transport.hedging import HedgedRequest
from guildhall.transport.retry_budget import RetryBudget

T = TypeVar("T")

ENTRY_PAGE_SIZE = 20
# A slow attempt is hedged on the next server, not aborted: aborting closes its connection, and under overload
# the resulting TLS handshakes delay every other attempt past its timeout too.
MIN_HEDGE_DELAY_SECONDS = 0.25
# Across regions every attempt exceeds that minimum, so the delay is also this multiple of the recent median.
HEDGE_FACTOR = 2.5
RECENT_ATTEMPT_COUNT = 31
ATTEMPT_TIMEOUT_SECONDS = 15.0
INITIAL_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 1.0
# After a failure or a hedge, new requests start at another server for this long. Like guildhall.client, they
# also do not return to a server that stays silent.
SERVER_EXCLUSION_SECONDS = 1.0
MAX_CONNECTIONS_PER_SERVER = 96
# A further open-loop read fails at once, which bounds the client's memory and its drain.
MAX_ACTIVE_REQUESTS = 8192
RECOVERY_TIMEOUT_SECONDS = 180.0

ROUTES: dict[OperationKind, tuple[str, str]] = {
    "status": ("GET", "/status"),
    "health": ("GET", "/health"),
    "model": ("GET", "/models/latest"),
    "weights": ("GET", "/models/{0.number}/weights"),
    "step": ("GET", "/steps/{0.number}"),
    "balance": ("GET", "/members/{0.member_id}/balance"),
    "balances": ("GET", "/balances"),
    "entries": ("GET", "/members/{0.member_id}/entries?start_step={0.number}&limit=" + str(ENTRY_PAGE_SIZE)),
    "profile": ("GET", "/members/{0.member_id}/profile"),
    "earlier_profile": ("GET", "/members/{0.member_id}/profile?version={0.number}"),
    "signing_context": ("GET", "/members/{0.member_id}/signing-context"),
    "edit": ("PUT", "/members/{0.member_id}/profile"),
    "settle": ("POST", "/months/{0.month}/settlement"),
    "settlement": ("GET", "/months/{0.month}/settlement"),
    "payout": ("POST", "/months/{0.month}/payouts/{0.member_id}"),
    "ticket": ("POST", "/tickets"),
    "admit": ("PUT", "/members/{0.member_id}"),
    "remove": ("DELETE", "/members/{0.member_id}"),
}


class RecordingSession:
    """An asynchronous context manager."""

    def __init__(self, admin: AdminDirectory, history_path: Path) -> None:
        self.key_directories = admin.key_directories
        self._api_urls = admin.api_urls
        self._headers = {
            client: {
                "Authorization": f"Bearer {admin.read_token(client)}",
                "Content-Type": "application/json",
            }
            for client in admin.token_files
        }
        context = ssl.create_default_context(cafile=admin.ca_file)
        self._http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(ATTEMPT_TIMEOUT_SECONDS),
        )
        # By server and method, so that reads cannot occupy the connections of edits.
        self._connection_limits = {
            (url, method): asyncio.Semaphore(MAX_CONNECTIONS_PER_SERVER)
            for url in admin.api_urls
            for method, _ in ROUTES.values()
        }
        self._attempts = TaskSet()
        self._active_request_ids: set[int] = set()
        self._history_file = history_path.open("wb")
        self._request_ids = itertools.count()
        self._latencies = deque([0.0], maxlen=RECENT_ATTEMPT_COUNT)
        self._retry_budget = RetryBudget()
        self._failure_times = dict.fromkeys(admin.api_urls, 0.0)
        # Those at which no attempt has ended since one of their attempts was hedged.
        self._silent_servers: set[str] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._attempts.close()
        self._history_file.close()
        await self._http.close()

    async def fetch_response(self, request: Request, response_type: type[T]) -> T:
        """Return the decoded response. Raises UnavailableError unless request succeeds."""
        operation = await self.send_request(request)
        if not operation.is_success:
            raise UnavailableError(
                f"{operation} ended with status_code={operation.status_code}: {bytes(operation.response)!r}"
            )
        return operation.decode_response(response_type)

    async def send_request(
        self,
        request: Request,
        scheduled_time: float | None = None,
        timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS,
    ) -> Operation:
        """Return the first attempt that succeeds or is refused, or status_code 0 after timeout_seconds."""
        unanswered = Operation(
            request_id=next(self._request_ids),
            request=request,
            server="",
            scheduled_time=scheduled_time,
            invocation_time=read_clock(),
            response_time=0.0,
            status_code=0,
        )
        if scheduled_time and request.kind != "edit" and len(self._active_request_ids) >= MAX_ACTIVE_REQUESTS:
            return self._record_operation(unanswered)
        self._retry_budget.record_request()
        self._active_request_ids.add(unanswered.request_id)
        try:
            async with asyncio.timeout(timeout_seconds):
                return await self._retry_request(unanswered, await self._create_headers(request))
        except TimeoutError:
            return self._record_operation(unanswered)
        except asyncio.CancelledError:
            self._record_operation(unanswered)
            raise
        finally:
            self._active_request_ids.remove(unanswered.request_id)

    async def _create_headers(self, request: Request) -> dict[str, str]:
        """Return the headers that request needs besides those of its client."""
        if request.kind not in ("admit", "remove"):
            return {}
        response = await self.fetch_response(Request("ticket", request.client), WriteTicket)
        # Hedged attempts overlap, and with one number none of them supersedes another.
        return {TICKET_HEADER: f"{response.ticket}.1"}

    async def _retry_request(self, unanswered: Operation, headers: dict[str, str]) -> Operation:
        """Keep at most one attempt pending at each server."""
        servers = itertools.cycle(self._order_servers(unanswered.request_id))
        request: HedgedRequest[str, Operation] = HedgedRequest()
        backoff_seconds = INITIAL_BACKOFF_SECONDS
        while True:
            if (server := next(servers)) not in request.pending.values():
                attempt = self._run_attempt(replace(unanswered, server=server), headers)
                request.add_attempt(server, self._attempts.start_task(attempt))
            delay_seconds = max(MIN_HEDGE_DELAY_SECONDS, HEDGE_FACTOR * statistics.median(self._latencies))
            has_ended = await request.wait_for_attempt(delay_seconds)
            if not has_ended and len(request.pending) < len(self._api_urls):
                has_ended = await request.wait_for_attempt(self._retry_budget.reserve_retry())
            for _, operation in iter(request.pop_answer, None):
                if operation.is_final:
                    self._latencies.append(operation.response_time - operation.invocation_time)
                    return operation
            self._failure_times[server] = read_clock()
            self._silent_servers.update(request.pending.values())
            if has_ended:
                await asyncio.sleep(max(backoff_seconds, self._retry_budget.reserve_retry()))
                backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)

    def _order_servers(self, request_id: int) -> list[str]:
        """Rotate the servers by request_id, and move silent ones and those with a recent failure last."""
        first_index = request_id % len(self._api_urls)
        cutoff_time = read_clock() - SERVER_EXCLUSION_SECONDS
        rotation = self._api_urls[first_index:] + self._api_urls[:first_index]
        return sorted(
            rotation, key=lambda each: (each in self._silent_servers, self._failure_times[each] > cutoff_time)
        )

    async def _run_attempt(self, operation: Operation, headers: dict[str, str]) -> Operation:
        """Send and record operation, unless its request ends while it waits for a connection."""
        method, _ = ROUTES[operation.request.kind]
        async with self._connection_limits[operation.server, method]:
            if operation.request_id not in self._active_request_ids:
                return operation
            operation = replace(operation, invocation_time=read_clock())
            try:
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    operation = await self._exchange_messages(operation, headers)
            finally:
                self._silent_servers.discard(operation.server)
                operation = self._record_operation(operation)
        return operation

    async def _exchange_messages(self, operation: Operation, headers: dict[str, str]) -> Operation:
        """Return operation with the response. A body other than JSON is replaced by its SHA-256."""
        request = operation.request
        method, path = ROUTES[request.kind]
        url = f"{operation.server}/v1{path.format(request)}"
        body = None if request.body == NULL else bytes(request.body)
        async with self._http.request(
            method, url, data=body, headers=self._headers[request.client] | headers
        ) as response:
            data = await response.read()
        if not response.content_type.endswith("json"):
            data = msgspec.json.encode(compute_sha256(data))
        return replace(operation, status_code=response.status, response=msgspec.Raw(data))

    def _record_operation(self, operation: Operation) -> Operation:
        operation = replace(operation, response_time=read_clock())
        self._history_file.write(msgspec.json.encode(operation) + b"\n")
        return operation

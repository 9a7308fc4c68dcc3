"""An asynchronous API client that fails over between servers and records every attempt in the history."""

import asyncio
import itertools
import ssl
from pathlib import Path
from typing import Self, TypeVar

import aiohttp
import msgspec

from guildhall.accounting.records import compute_sha256
from guildhall.cluster.admin import AdminDirectory
from guildhall.errors import UnavailableError
from guildhall.testing.history import NULL, Operation, OperationKind, Request, read_clock

T = TypeVar("T")

ENTRY_PAGE_SIZE = 20
# Attempt timeouts and backoffs double after each round of the servers, this many times.
MAX_DOUBLING_COUNT = 4
INITIAL_ATTEMPT_TIMEOUT_SECONDS = 1.0
INITIAL_BACKOFF_SECONDS = 0.05
# After a failure, new requests start at another server for this long.
SERVER_EXCLUSION_SECONDS = 1.0
MAX_CONNECTIONS_PER_SERVER = 256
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
    "edit": ("PUT", "/members/{0.member_id}/profile"),
    "settle": ("POST", "/months/{0.month}/settlement"),
    "settlement": ("GET", "/months/{0.month}/settlement"),
    "payout": ("POST", "/months/{0.month}/payouts/{0.member_id}"),
    "admit": ("PUT", "/members/{0.member_id}"),
    "remove": ("DELETE", "/members/{0.member_id}"),
}


class RecordingSession:
    """An asynchronous context manager."""

    def __init__(self, admin: AdminDirectory, history_path: Path) -> None:
        self._api_urls = admin.api_urls
        self._headers = {
            client: {
                "Authorization": f"Bearer {admin.read_token(client)}",
                "Content-Type": "application/json",
            }
            for client in admin.token_files
        }
        context = ssl.create_default_context(cafile=admin.ca_file)
        connector = aiohttp.TCPConnector(ssl=context, limit=0, limit_per_host=MAX_CONNECTIONS_PER_SERVER)
        self._http = aiohttp.ClientSession(connector=connector)
        self._history_file = history_path.open("wb")
        self._request_ids = itertools.count()
        self._failure_times = dict.fromkeys(admin.api_urls, 0.0)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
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
        """Retry until success, refusal or timeout_seconds, and return the last attempt."""
        request_id = next(self._request_ids)
        deadline = read_clock() + timeout_seconds
        doubling_count = 0
        while True:
            for server in self._order_servers(request_id):
                invocation_time = read_clock()
                attempt_timeout_seconds = INITIAL_ATTEMPT_TIMEOUT_SECONDS * 2**doubling_count
                status_code, response = await self._send_once(request, server, attempt_timeout_seconds)
                operation = Operation(
                    request_id=request_id,
                    request=request,
                    server=server,
                    scheduled_time=scheduled_time,
                    invocation_time=invocation_time,
                    response_time=read_clock(),
                    status_code=status_code,
                    response=response,
                )
                self._history_file.write(msgspec.json.encode(operation) + b"\n")
                if operation.is_final:
                    return operation
                self._failure_times[server] = operation.response_time
            if read_clock() > deadline:
                return operation
            await asyncio.sleep(INITIAL_BACKOFF_SECONDS * 2**doubling_count)
            doubling_count = min(doubling_count + 1, MAX_DOUBLING_COUNT)

    def _order_servers(self, request_id: int) -> list[str]:
        """Rotate the servers by request_id, and move those with a recent failure to the end."""
        first_index = request_id % len(self._api_urls)
        cutoff_time = read_clock() - SERVER_EXCLUSION_SECONDS
        rotation = self._api_urls[first_index:] + self._api_urls[:first_index]
        return sorted(rotation, key=lambda server: self._failure_times[server] > cutoff_time)

    async def _send_once(
        self, request: Request, server: str, timeout_seconds: float
    ) -> tuple[int, msgspec.Raw]:
        """Return the status code and the JSON body. Any other body is replaced by its SHA-256."""
        method, path = ROUTES[request.kind]
        url = f"{server}/v1{path.format(request)}"
        body = None if request.body == NULL else bytes(request.body)
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._http.request(method, url, data=body, headers=self._headers[request.client]) as response,
            ):
                data = await response.read()
        except (aiohttp.ClientError, OSError):
            return 0, NULL
        if not response.content_type.endswith("json"):
            data = msgspec.json.encode(compute_sha256(data))
        return response.status, msgspec.Raw(data)

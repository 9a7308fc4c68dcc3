"""HTTPS requests to interchangeable API servers, with failover and retries."""

import contextlib
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent import futures
from pathlib import Path
from typing import Any, TypeVar, cast

import httpx
import msgspec

from guildhall.errors import GuildhallError, InvalidInputError, RateLimitError, UnavailableError
from guildhall.schemas.problems import ERROR_TYPES_BY_STATUS, HEALTH_PATH, STREAM_PROBLEM_PREFIX, Problem
from guildhall.transport.proxy import INVALID_PROXY_MESSAGE, find_proxy
from guildhall.transport.retry_budget import RetryBudget

T = TypeVar("T")
QueryValue = str | int | None

CONNECT_TIMEOUT_SECONDS = 2.0
MAX_BACKOFF_SECONDS = 1.0
MAX_PROBLEM_BYTES = 16 << 10
# After this time without a response, the health checks of two servers are compared. It then doubles.
STALL_SECONDS = 0.1
MAX_CHECK_INTERVAL_SECONDS = 2.0
# A write that is repeated can be refused as superseded, so its server has this many times as long to answer.
WRITE_STALL_FACTOR = 3
_CONNECT_ERRORS = (httpx.ConnectError, httpx.ConnectTimeout, httpx.ProxyError)


class FailoverSession:
    """Thread-safe. Requests go to the last server that answered, so every request must be safe to repeat.

    A request tries every server once, and continues until retry_seconds have elapsed. It leaves a server
    before its timeout if that server does not answer a health check and the next one does. So an overload or
    a long request is not repeated elsewhere, and a paused server costs little time.
    """

    def __init__(
        self,
        api_urls: Sequence[str],
        token: str | None,
        ca_file: Path | str,
        retry_seconds: float,
        *,
        uses_proxy: bool = True,
    ) -> None:
        if not api_urls:
            raise InvalidInputError("api_urls is empty; expected at least one https:// URL")
        if token is not None and not (token and token.isascii() and token.isprintable() and " " not in token):
            raise InvalidInputError("token must be one nonempty word of printable ASCII characters")
        self._api_urls = [_normalize_url(url) for url in api_urls]
        self._retry_seconds = retry_seconds
        self._server_index = 0
        self._retry_budget = RetryBudget()
        context = _create_context(ca_file)
        authorization = {"Authorization": f"Bearer {token}"} if token else {}
        self._proxy_mounts = _create_proxy_mounts(self._api_urls, context) if uses_proxy else {}
        self._http = httpx.Client(
            verify=context,
            headers=authorization | {"Content-Type": "application/json"},
            mounts=self._proxy_mounts,
            # httpx's own choice of a proxy would also cover the requests for a loopback cluster.
            trust_env=False,
        )

    def close(self) -> None:
        self._http.close()

    def send_request(
        self,
        method: str,
        path: str,
        read_response: Callable[[httpx.Response], T],
        *,
        query: Mapping[str, QueryValue],
        timeout_seconds: float,
        content: bytes | None = None,
        create_headers: Callable[[], Mapping[str, str]] = dict,
        is_repeatable: bool = True,
    ) -> T:
        """Return read_response of the first successful response, or raise the server's error.

        timeout_seconds bounds the time without progress on one server. None values of query are omitted.
        create_headers is called once for each attempt. Unless is_repeatable, an attempt is never left for a
        stall, and a refusal that follows an unknown outcome raises UnavailableError.
        """
        deadline = time.monotonic() + self._retry_seconds
        first_index, server_count = self._server_index, len(self._api_urls)
        parameters = {name: value for name, value in query.items() if value is not None}
        timeout = httpx.Timeout(timeout_seconds, connect=CONNECT_TIMEOUT_SECONDS)
        self._retry_budget.record_request()
        attempt_count = 0
        reported_error: GuildhallError | None = None
        may_have_effect = False
        while True:
            server_index = (first_index + attempt_count) % server_count
            attempt_count += 1
            url = self._api_urls[server_index] + path
            request = self._http.build_request(
                method, url, params=parameters, headers=create_headers(), content=content, timeout=timeout
            )
            # The last server of the first round is awaited, so that a request which stalls each one ends.
            checked_index = server_index if is_repeatable and attempt_count < server_count else None
            try:
                return self._send_once(request, read_response, checked_index)
            except (UnavailableError, RateLimitError) as error:
                # RateLimitError means "no effect", which is untrue after an attempt with an unknown outcome.
                if reported_error is None or isinstance(error, UnavailableError):
                    reported_error = error
                is_unsent = isinstance(error.__cause__, _CONNECT_ERRORS)
                may_have_effect |= isinstance(error, UnavailableError) and not is_unsent
                self._server_index = (server_index + 1) % server_count
                if attempt_count < server_count:
                    continue
                if time.monotonic() >= deadline:
                    raise reported_error from None
                backoff_seconds = min(0.05 * attempt_count, MAX_BACKOFF_SECONDS)
                time.sleep(max(backoff_seconds, self._retry_budget.reserve_retry()))
            except GuildhallError as refusal:
                if may_have_effect and not is_repeatable:
                    raise UnavailableError(
                        f"{method} {path} may have taken effect: an attempt had an unknown outcome "
                        f"({reported_error}), and its repetition was refused ({refusal})"
                    ) from refusal
                raise

    def _send_unless_stalled(self, request: httpx.Request, server_index: int) -> httpx.Response:
        response = _start_thread(lambda: self._http.send(request, stream=True))
        interval_seconds = STALL_SECONDS
        grace_seconds = STALL_SECONDS * (1 if request.method == "GET" else WRITE_STALL_FACTOR)
        try:
            while futures.wait([response], interval_seconds).not_done:
                if self._is_stalled(server_index, response, grace_seconds):
                    raise UnavailableError(f"{request.method} {request.url} failed: the server is stalled")
                interval_seconds = min(2 * interval_seconds, MAX_CHECK_INTERVAL_SECONDS)
        except BaseException:
            response.add_done_callback(_close_late_response)
            raise
        return response.result()

    def _is_stalled(self, server_index: int, response: futures.Future[Any], grace_seconds: float) -> bool:
        """Return whether only the next server answers a health check. Returns False once response is done."""
        start_time = time.monotonic()
        own_check = self._start_health_check(server_index)
        next_check = self._start_health_check((server_index + 1) % len(self._api_urls))
        futures.wait([response, own_check, next_check], return_when=futures.FIRST_COMPLETED)
        is_next_healthy = next_check.done() and not next_check.exception() and next_check.result().is_success
        timeout_seconds = max(grace_seconds, time.monotonic() - start_time) if is_next_healthy else None
        futures.wait([response, own_check], timeout_seconds, futures.FIRST_COMPLETED)
        return not (response.done() or own_check.done())

    def _start_health_check(self, server_index: int) -> futures.Future[httpx.Response]:
        url = self._api_urls[server_index] + HEALTH_PATH
        return _start_thread(lambda: self._http.get(url, timeout=CONNECT_TIMEOUT_SECONDS))

    def _send_once(
        self, request: httpx.Request, read_response: Callable[[httpx.Response], T], checked_index: int | None
    ) -> T:
        """Unless checked_index is None, it is the index of request's server, which is left if it stalls."""
        try:
            if checked_index is None:
                response = self._http.send(request, stream=True)
            else:
                response = self._send_unless_stalled(request, checked_index)
            with contextlib.closing(response):
                if not response.is_success:
                    raise _decode_error(response)
                response.stream = _CheckedStream(cast(httpx.SyncByteStream, response.stream))
                return read_response(response)
        except (httpx.ConnectError, httpx.ProxyError) as error:
            address = request.url.netloc.decode()
            if f"https://{address}" in self._proxy_mounts:
                raise UnavailableError(
                    f"cannot connect to {address} through the proxy in HTTPS_PROXY: {error}"
                ) from error
            raise UnavailableError(
                f"cannot connect to {address}: {error}; check that the API server is "
                "running, and that api_url and ca_file belong to the same cluster"
            ) from error
        except httpx.TransportError as error:
            raise UnavailableError(f"{request.method} {request.url} failed: {error!r}") from error


class _CheckedStream(httpx.SyncByteStream):
    """Raises the error with which the server has ended an incomplete body."""

    def __init__(self, stream: httpx.SyncByteStream) -> None:
        self._stream = stream

    def __iter__(self) -> Iterator[bytes]:
        tail = b""
        try:
            for chunk in self._stream:
                tail = (tail + chunk[-MAX_PROBLEM_BYTES:])[-MAX_PROBLEM_BYTES:]
                yield chunk
        except httpx.TransportError as error:
            _, prefix, body = tail.rpartition(STREAM_PROBLEM_PREFIX)
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                if prefix:
                    problem = msgspec.json.decode(body, type=Problem)
                    raise ERROR_TYPES_BY_STATUS.get(problem.status, GuildhallError)(problem.detail) from error
            raise

    def close(self) -> None:
        self._stream.close()


def _start_thread(function: Callable[[], T]) -> futures.Future[T]:
    """Unlike an executor's thread, one that still waits for a paused server does not delay the exit."""
    future: futures.Future[T] = futures.Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def _close_late_response(response: futures.Future[httpx.Response]) -> None:
    if not response.exception():
        response.result().close()


def _create_proxy_mounts(api_urls: Sequence[str], context: ssl.SSLContext) -> dict[str, httpx.HTTPTransport]:
    try:
        return {
            f"https://{url.netloc.decode()}": httpx.HTTPTransport(
                verify=context, proxy=httpx.Proxy(proxy.url, headers=proxy.headers)
            )
            for url in map(httpx.URL, api_urls)
            if (proxy := find_proxy(url.host, url.port or 443))
        }
    except (OSError, httpx.InvalidURL):
        raise InvalidInputError(INVALID_PROXY_MESSAGE) from None


def _decode_error(response: httpx.Response) -> GuildhallError:
    try:
        problem = msgspec.json.decode(response.read(), type=Problem)
    except msgspec.DecodeError:
        error_type = UnavailableError if response.is_server_error else GuildhallError
        if response.status_code == httpx.codes.TOO_MANY_REQUESTS:
            error_type = RateLimitError
        return error_type(f"{response.url} returned status={response.status_code} without a problem body")
    return ERROR_TYPES_BY_STATUS.get(response.status_code, GuildhallError)(problem.detail)


def _normalize_url(api_url: str) -> str:
    try:
        url = httpx.URL(api_url)
    except httpx.InvalidURL as error:
        raise InvalidInputError(f"api_url={api_url!r} is invalid: {error}") from error
    if url.scheme != "https" or not url.host:
        raise InvalidInputError(f"api_url={api_url!r} must have the form https://HOST:PORT")
    return str(url).rstrip("/")


def _create_context(ca_file: Path | str) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load ca_file={ca_file}: {error}") from error

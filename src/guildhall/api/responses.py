"""Encoding of handlers' results and of errors as HTTP responses."""

import logging
from collections.abc import AsyncIterator, Mapping
from http import HTTPStatus

import msgspec
from starlette.exceptions import HTTPException
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse

from guildhall.errors import GuildhallError
from guildhall.schemas.problems import PROBLEM_MEDIA_TYPE, STREAM_PROBLEM_PREFIX, Problem, get_http_status

logger = logging.getLogger(__name__)

JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/octet-stream"
MAX_DETAIL_LENGTH = 2000
# OpenSSL keeps an output buffer of the largest write for the life of a connection.
DOWNLOAD_CHUNK_BYTES = 32 << 10

# A cached response would be a stale read.
_COMMON_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
_HEADERS_BY_STATUS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}


def encode_result(result: object) -> Response:
    if result is None:
        return Response(status_code=204, headers=_COMMON_HEADERS)
    if isinstance(result, bytes):
        headers = _COMMON_HEADERS | {"Content-Length": str(len(result))}
        return StreamingResponse(_stream_chunks(result), headers=headers, media_type=BINARY_MEDIA_TYPE)
    if isinstance(result, AsyncIterator):
        return StreamingResponse(
            _report_stream_error(result), headers=_COMMON_HEADERS, media_type=BINARY_MEDIA_TYPE
        )
    return Response(msgspec.json.encode(result), headers=_COMMON_HEADERS, media_type=JSON_MEDIA_TYPE)


def encode_error(error: Exception) -> Response:
    if isinstance(error, HTTPException):
        return encode_problem(error.status_code, error.detail, error.headers)
    if not isinstance(error, GuildhallError):
        return encode_problem(500, "unexpected error; the server's log has the traceback")
    status = get_http_status(error)
    if status == 500:
        logger.error("request failed", exc_info=error)
    return encode_problem(status, str(error))


def encode_problem(status: int, detail: str, headers: Mapping[str, str] | None = None) -> Response:
    problem = Problem(title=HTTPStatus(status).phrase, status=status, detail=detail[:MAX_DETAIL_LENGTH])
    all_headers = {**_COMMON_HEADERS, **_HEADERS_BY_STATUS.get(status, {}), **(headers or {})}
    return Response(msgspec.json.encode(problem), status, all_headers, PROBLEM_MEDIA_TYPE)


async def handle_error(_: Request, error: Exception) -> Response:
    return encode_error(error)


async def _report_stream_error(chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    """The error propagates, so that the connection closes and no client takes the body for complete."""
    try:
        async for chunk in chunks:
            yield chunk
    except GuildhallError as error:
        yield STREAM_PROBLEM_PREFIX + encode_error(error).body
        raise


async def _stream_chunks(data: bytes) -> AsyncIterator[bytes]:
    """uvicorn counts a connection as idle, and later closes it, once the last chunk is in its buffer."""
    for offset in range(0, len(data), DOWNLOAD_CHUNK_BYTES):
        yield data[offset : offset + DOWNLOAD_CHUNK_BYTES]

"""The recorded history of a run: client operations and faults, stored as JSON Lines."""

import asyncio
import time
from collections.abc import Iterable
from http import HTTPStatus
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Raw, Struct

from guildhall.errors import InvalidInputError
from guildhall.testing.workload.spec import ReadKind

T = TypeVar("T")
OperationKind = (
    ReadKind
    | Literal[
        "health",
        "signing_context",
        "earlier_profile",
        "edit",
        "settle",
        "settlement",
        "payout",
        "admit",
        "remove",
    ]
    | Literal["ticket"]
)
NULL = Raw(b"null")
_CLOCK_ORIGIN = time.time() - time.monotonic()


def read_clock() -> float:
    """Return monotonic seconds, offset so that they equal Unix time when the process starts."""
    return _CLOCK_ORIGIN + time.monotonic()


async def sleep_until(clock_time: float) -> None:
    await asyncio.sleep(max(0.0, clock_time - read_clock()))


class Request(Struct, frozen=True, omit_defaults=True):
    kind: OperationKind
    # The owner of the token: a member_id, "auditor", "treasurer" or "operator".
    client: str
    member_id: str = ""
    month: str = ""
    # The step, model version or profile version that the request names.
    number: int = 0
    body: Raw = NULL


class Operation(Struct, frozen=True, kw_only=True):
    """One attempt at one server. The attempts of a retried request share request_id and scheduled_time."""

    request_id: int
    request: Request
    # Empty in the record of a request that timed out at every server.
    server: str
    # None for requests outside the open-loop traffic, which do not count toward latency.
    scheduled_time: float | None
    invocation_time: float
    response_time: float
    # 0 when no response arrived.
    status_code: int
    response: Raw = NULL

    @property
    def is_success(self) -> bool:
        return 200 <= self.status_code < 300

    @property
    def is_refusal(self) -> bool:
        """Whether the attempt certainly had no effect. Other failures have an unknown outcome."""
        return 400 <= self.status_code < 500

    @property
    def is_final(self) -> bool:
        """Whether a client would stop retrying after this attempt."""
        return self.is_success or (self.is_refusal and self.status_code != HTTPStatus.TOO_MANY_REQUESTS)

    def decode_response(self, response_type: type[T]) -> T:
        return msgspec.json.decode(self.response, type=response_type)

    def decode_body(self, body_type: type[T]) -> T:
        return msgspec.json.decode(self.request.body, type=body_type)

    def __str__(self) -> str:
        return f"{self.request.kind} request_id={self.request_id} by {self.request.client} at {self.server}"


class FaultRecord(Struct, frozen=True, kw_only=True):
    """A fault that affected the processes named targets between two Unix times."""

    kind: str
    targets: tuple[str, ...] = ()
    start_time: float
    end_time: float
    # What the injector measured, such as killed_processes or held_bytes.
    effects: dict[str, int] = {}


def list_outcomes(operations: Iterable[Operation]) -> list[Operation]:
    """Return the attempt that ended each open-loop request."""
    outcomes: dict[int, Operation] = {}
    for operation in operations:
        if operation.scheduled_time and (operation.is_final or not operation.server):
            outcomes.setdefault(operation.request_id, operation)
    return list(outcomes.values())


def encode_body(body: Struct) -> Raw:
    return Raw(msgspec.json.encode(body))


def write_json_lines(path: Path, values: Iterable[Struct]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(values))


def read_json_lines(path: Path, value_type: type[T]) -> list[T]:
    try:
        return msgspec.json.Decoder(value_type).decode_lines(path.read_bytes())
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error

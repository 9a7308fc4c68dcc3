"""Requests to the JSON gateway of one etcd member."""

import contextlib
import re
import ssl
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
from aiohttp.connector import Connection

from guildhall.config import ReplicaEndpoint
from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.etcd.client.checksums import append_checksum, remove_checksum
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Delete,
    Get,
    KeyValue,
    Operation,
    Put,
    RevisionCondition,
    TransactionResult,
)

T = TypeVar("T")

MAX_CONNECTIONS_PER_MEMBER = 64
# This many idle connections stay in use, so that hedged requests and probes rarely need a TLS handshake.
SPARE_CONNECTIONS_PER_MEMBER = 4
# While a handshake with a member has lasted this long, transactions start another only at the interval.
STALLED_HANDSHAKE_SECONDS = 0.25
STALLED_HANDSHAKE_INTERVAL_SECONDS = 1.0
TRANSACTION_PATH = "kv/txn"
SCAN_PAGE_KEY_COUNT = 1000
FIRST_KEY = b"\0"
GRPC_INVALID_ARGUMENT = 3
GRPC_OUT_OF_RANGE = 11
# etcd answers a transaction without writes outside the Raft log, and that answer can be stale after a
# process pause. Deleting a key that never exists forces it through the log without changing the revision.
LOG_BARRIER = Delete("~guard/barrier")
_SYNC_METRIC = re.compile(rb"\netcd_disk_wal_fsync_duration_seconds_(count|sum) ([0-9.e+-]+)")


class CompactedError(UnavailableError):
    """The requested revision is outside the retained history."""


class ResponseHeader(msgspec.Struct):
    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0


class _StoredValue(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class _RangeResponse(msgspec.Struct):
    kvs: list[_StoredValue] = []
    more: bool = False


class _OperationResponse(msgspec.Struct):
    response_range: _RangeResponse = msgspec.field(default_factory=_RangeResponse)


class _TransactionResponse(msgspec.Struct):
    header: ResponseHeader
    succeeded: bool = False
    responses: list[_OperationResponse] = []


class MemberStatus(msgspec.Struct, rename={"term": "raftTerm", "commit_index": "raftIndex"}):
    """A member's own view, which can be outdated."""

    header: ResponseHeader
    version: str
    leader: int = 0
    term: int = 0
    commit_index: int = 0

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


class SyncTotals(NamedTuple):
    """The fsync calls on a member's write-ahead log since its start."""

    sync_count: float
    seconds: float


class _Versions(msgspec.Struct, rename={"cluster_version": "etcdcluster"}):
    cluster_version: str


class _ErrorResponse(msgspec.Struct):
    code: int
    message: str = ""


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def get_client_url(replica: ReplicaEndpoint) -> str:
    return f"https://{format_address(replica.host, replica.etcd_client_port)}"


class _MemberConnector(aiohttp.TCPConnector):
    """Lets surplus connections expire, and keeps hedged transactions from flooding a slow member."""

    def __init__(self, context: ssl.SSLContext) -> None:
        super().__init__(ssl=context, limit=0, limit_per_host=MAX_CONNECTIONS_PER_MEMBER)
        # By member, the start times of the pending handshakes in ascending order.
        self._handshake_times: defaultdict[object, list[float]] = defaultdict(list)

    async def connect(self, req: aiohttp.ClientRequest, *arguments: Any, **options: Any) -> Connection:
        if idle_connections := self._conns.get(req.connection_key):
            # aiohttp reuses the connection that has been idle longest, so none of a burst would expire.
            if len(idle_connections) > SPARE_CONNECTIONS_PER_MEMBER:
                oldest_spare = idle_connections[-SPARE_CONNECTIONS_PER_MEMBER]
                del idle_connections[-SPARE_CONNECTIONS_PER_MEMBER]
                idle_connections.appendleft(oldest_spare)
            return await super().connect(req, *arguments, **options)
        start_times, now = self._handshake_times[req.connection_key], time.monotonic()
        is_stalled = bool(start_times) and now - start_times[0] > STALLED_HANDSHAKE_SECONDS
        is_limited = is_stalled and now - start_times[-1] < STALLED_HANDSHAKE_INTERVAL_SECONDS
        if is_limited and req.url.path.endswith(TRANSACTION_PATH):
            raise aiohttp.ClientConnectionError(f"a handshake has taken {now - start_times[0]:.1f} s")
        start_times.append(now)
        try:
            return await super().connect(req, *arguments, **options)
        finally:
            start_times.remove(now)


def create_session(context: ssl.SSLContext) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=_MemberConnector(context))


class Gateway:
    """Sends each request once. A request raises UnavailableError if its outcome is unknown."""

    def __init__(self, session: aiohttp.ClientSession, url: str, timeout_seconds: float) -> None:
        self._session = session
        self._url = url
        self._timeout = aiohttp.ClientTimeout(total=timeout_seconds)

    async def post_request(self, path: str, body: dict[str, Any], response_type: type[T]) -> T:
        """Send body to /v3/path. Raises InvalidInputError if the request exceeds one of etcd's limits."""
        url = f"{self._url}/v3/{path}"
        with self._report_errors(url):
            async with self._session.post(
                url, data=msgspec.json.encode(body), timeout=self._timeout
            ) as reply:
                content = await reply.read()
            if reply.ok:
                # The gateway encodes 64-bit integers as strings, which strict=False converts.
                return msgspec.json.decode(content, type=response_type, strict=False)
            failure = msgspec.json.decode(content, type=_ErrorResponse)
        if failure.code == GRPC_INVALID_ARGUMENT or "larger than max" in failure.message:
            raise InvalidInputError(f"etcd refused the request: {failure.message}")
        error_type = CompactedError if failure.code == GRPC_OUT_OF_RANGE else UnavailableError
        raise error_type(f"{url}: {failure.message}")

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """Run a transaction through the Raft log. Raises IntegrityError if a returned value is corrupt."""
        _, result = await self.commit_transaction(conditions, success, failure)
        return result

    async def commit_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation]
    ) -> tuple[ResponseHeader, TransactionResult]:
        """Like run_transaction, but also return the header that identifies the member."""
        if all(isinstance(operation, Get) for operation in (*success, *failure)):
            failure = (*failure, LOG_BARRIER)
        return await self._post_transaction(conditions, success, failure, is_local=False)

    async def read_locally(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation]
    ) -> tuple[ResponseHeader, TransactionResult]:
        """Run Get operations on the member's own, possibly outdated state. The header identifies it."""
        return await self._post_transaction(conditions, success, failure, is_local=True)

    async def _post_transaction(
        self,
        conditions: Sequence[Condition],
        success: Sequence[Operation],
        failure: Sequence[Operation],
        is_local: bool,
    ) -> tuple[ResponseHeader, TransactionResult]:
        body = {
            "compare": [_encode_condition(condition) for condition in conditions],
            "success": [_encode_operation(operation, is_local) for operation in success],
            "failure": [_encode_operation(operation, is_local) for operation in failure],
        }
        response = await self.post_request(TRANSACTION_PATH, body, _TransactionResponse)
        values = [_decode_value(stored) for item in response.responses for stored in item.response_range.kvs]
        return response.header, TransactionResult(
            response.succeeded, response.header.revision, {value.key: value for value in values}
        )

    async def read_status(self) -> MemberStatus:
        return await self.post_request("maintenance/status", {}, MemberStatus)

    async def transfer_leadership(self, member_id: int) -> None:
        """This member must be the leader."""
        await self.post_request("maintenance/transfer-leadership", {"targetID": str(member_id)}, object)

    async def read_sync_totals(self) -> SyncTotals:
        url = f"{self._url}/metrics"
        with self._report_errors(url):
            # Compression would take more of etcd's CPU time than the rest of the request.
            headers = {"Accept-Encoding": "identity"}
            async with self._session.get(url, headers=headers, timeout=self._timeout) as reply:
                values = dict(_SYNC_METRIC.findall(await reply.read()))
        if len(values) < 2:
            raise UnavailableError(f"{url}: the response lacks etcd_disk_wal_fsync_duration_seconds")
        return SyncTotals(float(values[b"count"]), float(values[b"sum"]))

    async def read_cluster_series(self) -> tuple[int, int] | None:
        """Return the lowest etcd series that may join, or None until the cluster has decided it."""
        url = f"{self._url}/version"
        with self._report_errors(url):
            async with self._session.get(url, timeout=self._timeout) as reply:
                version = msgspec.json.decode(await reply.read(), type=_Versions).cluster_version
        match = re.match(r"(\d+)\.(\d+)", version)
        return (int(match[1]), int(match[2])) if match else None

    @contextlib.contextmanager
    def _report_errors(self, url: str) -> Iterator[None]:
        try:
            yield
        except TimeoutError:
            raise UnavailableError(f"{url}: no answer within timeout_seconds={self._timeout.total}") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{url}: {error}") from error

    async def read_local_page(
        self, start_key: bytes, revision: int = 0, end_key: bytes = FIRST_KEY
    ) -> tuple[list[KeyValue], bytes]:
        """Read a page of the member's own values at revision (0: the latest). Raises IntegrityError.

        Also returns the start_key of the next page, which is FIRST_KEY after the last page.
        end_key is exclusive; FIRST_KEY means no bound.
        """
        body = {"key": start_key, "range_end": end_key, "limit": SCAN_PAGE_KEY_COUNT, "serializable": True}
        page = await self.post_request("kv/range", body | {"revision": revision}, _RangeResponse)
        next_key = page.kvs[-1].key + b"\0" if page.more else FIRST_KEY
        return [_decode_value(stored) for stored in page.kvs], next_key


def _decode_value(stored: _StoredValue) -> KeyValue:
    key = stored.key.decode(errors="replace")
    return KeyValue(key, remove_checksum(key, stored.value), stored.mod_revision)


def _encode_condition(condition: Condition) -> dict[str, Any]:
    key = condition.key.encode()
    if isinstance(condition, RevisionCondition):
        return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": condition.mod_revision}
    value = append_checksum(condition.key, condition.value)
    return {"key": key, "target": "VALUE", "result": condition.operator, "value": value}


def _encode_operation(operation: Operation, is_local: bool) -> dict[str, Any]:
    key = operation.key.encode()
    if isinstance(operation, Put):
        return {"request_put": {"key": key, "value": append_checksum(operation.key, operation.value)}}
    key_range = {"key": key, "range_end": (operation.range_end or "").encode()}
    if isinstance(operation, Get):
        options = {"limit": operation.limit, "revision": operation.revision, "serializable": is_local}
        return {"request_range": {**key_range, **options}}
    return {"request_delete_range": key_range}

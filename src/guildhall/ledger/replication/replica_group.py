"""Quorum writes and hedged reads, so that one slow or unreachable replica delays neither."""

import asyncio
import contextlib
import functools
import random
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import msgspec

from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.config import TlsConfig, Topology
from guildhall.config.cluster import ClusterConfiguration, ConfigurationTracker, get_majority_size
from guildhall.errors import (
    ExpiredError,
    GuildhallError,
    KnownLossError,
    NotFoundError,
    NotRestoredError,
    UnavailableError,
    UnsupportedFormatError,
)
from guildhall.ledger.replication.replica_messages import (
    REPLICA_ROLE,
    GetAsset,
    GetBlob,
    GetRecords,
    ReplicaRequest,
)
from guildhall.ledger.replication.replica_transfer import (
    CancelTransfer,
    Fragment,
    receive_response,
    send_request,
)
from guildhall.ledger.replication.skipped_steps import RequestAdapter
from guildhall.ledger.request_cost import add_cost
from guildhall.system.task_set import TaskSet
from guildhall.transport.hedging import Answer, HedgedRequest
from guildhall.transport.rpc import RpcClient
from guildhall.transport.tls import create_tls_context
from guildhall.wire.protocols import REPLICA_PROTOCOL

T = TypeVar("T")

# Bounds a slow disk. A paused or partitioned replica fails much sooner, by the connection's idle timeout.
FRAGMENT_TIMEOUT_SECONDS = 30.0
# A read goes to one more replica after this time and two round trips without any answer to a read.
HEDGE_DELAY_SECONDS = 0.05
# A replica that answers other reads gets this multiple of that delay, since hedging would multiply a load.
MAX_HEDGE_DELAY_FACTOR = 8
# Concurrent reads of models, assets and segments. Bounds the responses that a replica holds for this client.
MAX_LARGE_READS = 10
# The CPU time of a read apart from its query: messages, TLS, copies and decoding, on both ends.
CALL_COST_SECONDS = 0.0005
COST_SECONDS_PER_BYTE = 5e-9
# Writes that continue for one replica after a majority has acknowledged them. When there are more, the oldest
# one that has not started is cancelled, and the replica copies its data from a peer.
MAX_BACKLOG_LENGTH = 8


class ReplicaGroup:
    """The replicas are those of tracker's configuration."""

    def __init__(self, topology: Topology, tls: TlsConfig, tracker: ConfigurationTracker) -> None:
        self._context = create_tls_context(tls, is_server=False)
        self._topology = topology
        # This keeps the clients of removed replicas, which running requests may still name.
        self._clients: dict[str, RpcClient] = {}
        # The replica that answered last comes first. The random start spreads the callers over replicas.
        self._read_order: list[str] = []
        self._answer_times: defaultdict[str, float] = defaultdict(float)
        self._large_read_slots = asyncio.Semaphore(MAX_LARGE_READS)
        self._write_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._backlogs: defaultdict[str, list[asyncio.Task[Any]]] = defaultdict(list)
        self._tasks = TaskSet()
        tracker.add_listener(self._follow_replicas)

    def _follow_replicas(self, configuration: ClusterConfiguration) -> None:
        self._configuration = configuration
        self._names = [replica.name for replica in configuration.replicas]
        for client in self._clients.values():
            if client.endpoint not in configuration.replicas:
                client.close()
        for replica in configuration.replicas:
            if replica.name not in self._clients or self._clients[replica.name].endpoint != replica:
                self._clients[replica.name] = RpcClient(
                    replica,
                    self._context,
                    REPLICA_PROTOCOL,
                    REPLICA_ROLE,
                    self._topology.failure_timeout_seconds,
                )
        kept_names = [name for name in self._read_order if name in self._names]
        new_names = [name for name in self._names if name not in kept_names]
        self._read_order = kept_names + random.sample(new_names, len(new_names))

    def close(self) -> None:
        self._tasks.cancel_tasks()
        for client in self._clients.values():
            client.close()

    def broadcast_request(
        self, request: ReplicaRequest, response_type: type[T]
    ) -> dict[str, asyncio.Task[T]]:
        """Start one short call per replica. The caller need not await the tasks."""
        encoded = msgspec.msgpack.encode(request)
        timeout_seconds = self._topology.failure_timeout_seconds
        return {
            name: self._tasks.start_redundant_task(
                self._call_replica(name, encoded, response_type, timeout_seconds)
            )
            for name in self._names
        }

    async def wait_for_broadcast(self, tasks: Mapping[str, asyncio.Task[T]]) -> None:
        """Wait for all tasks. Across regions, later reads start at the replica that answers first."""
        done, _ = await asyncio.wait(tasks.values(), return_when=asyncio.FIRST_COMPLETED)
        if self._topology.spans_regions:
            nearest_names = {name for name, task in tasks.items() if task in done and not task.exception()}
            self._read_order.sort(key=lambda name: name not in nearest_names)
        await asyncio.wait(tasks.values())

    async def write_to_majority(
        self,
        requests: Sequence[ReplicaRequest],
        response_type: type[T],
        max_backlog_length: int = MAX_BACKLOG_LENGTH,
        adapt_requests: RequestAdapter = lambda _: None,
    ) -> dict[str, T]:
        """Send requests in order to every replica, and return once a majority of the voters has them.

        Returns each such replica's response to the first request. The other replicas continue meanwhile.
        """
        encoders = _create_encoders(requests)
        pending = {
            self._tasks.start_redundant_task(
                self._write_to_replica(name, encoders, response_type, adapt_requests)
            ): name
            for name in self._names
        }
        responses: dict[str, T] = {}
        errors: dict[str, Exception] = {}
        has_majority, quorum_size = (
            self._configuration.has_majority,
            get_majority_size(self._configuration.voters),
        )
        try:
            while not has_majority(responses) and has_majority([*responses, *pending.values()]):
                done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    name = pending.pop(task)
                    try:
                        responses[name] = task.result()
                    except GuildhallError as error:
                        errors[name] = error
                for name in pending.values():
                    if not has_majority({*responses, *pending.values()} - {name}):
                        # Copying the latest state is quicker than receiving each earlier write in turn.
                        for task in self._list_backlog(name)[1:]:
                            task.cancel()
        finally:
            for task, name in pending.items():
                self._add_to_backlog(name, task, max_backlog_length)
        if not has_majority(responses):
            refusals = (error for error in errors.values() if not isinstance(error, UnavailableError))
            raise next(refusals, _combine_errors(f"fewer than {quorum_size} replicas acknowledged", errors))
        return responses

    async def read_from_any(self, request: ReplicaRequest, response_type: type[T]) -> T:
        """Return the first answer. Raises UnavailableError when every replica has failed."""
        async with self._large_read_slots if _has_large_response(request) else contextlib.nullcontext():
            return await self._read_with_failover(request, response_type)

    async def _read_with_failover(self, request: ReplicaRequest, response_type: type[T]) -> T:
        errors: dict[str, Exception] = {}
        while answer := await self._request_first_fragment(request, errors):
            name, fragment = answer
            add_cost(COST_SECONDS_PER_BYTE * fragment.total_size)
            try:
                response = await receive_response(self._clients[name], fragment, FRAGMENT_TIMEOUT_SECONDS)
            except UnavailableError as error:
                errors[name] = error
            else:
                self._read_order.sort(key=lambda other: other != name)
                return msgspec.msgpack.decode(response, type=response_type)
        if errors and all(isinstance(error, NotFoundError) for error in errors.values()):
            raise errors.popitem()[1]
        if known_losses := [error for error in errors.values() if isinstance(error, KnownLossError)]:
            raise create_lost_blob_error(known_losses[0])
        # A majority is not enough: it may still be copying the file from the replica that did not answer.
        if errors and all(isinstance(error, NotRestoredError) for error in errors.values()):
            raise create_lost_blob_error(errors.popitem()[1])
        raise _combine_errors(f"no replica answered {type(request).__name__}", errors)

    async def _request_first_fragment(
        self, request: ReplicaRequest, errors: dict[str, Exception]
    ) -> Answer[str, Fragment] | None:
        """Try the replicas that are not in errors, and add their failures. Returns None if all fail."""
        encoded = msgspec.msgpack.encode(request)
        # No head covers an asset, so another replica may hold one that this replica lacks.
        absences = (NotFoundError,) if isinstance(request, GetAsset) else (NotRestoredError, KnownLossError)
        retryable = (UnavailableError, *absences)
        read: HedgedRequest[str, Fragment] = HedgedRequest(UnsupportedFormatError, *retryable)
        answer = None
        try:
            for name in [name for name in self._read_order if name not in errors]:
                call = send_request(self._clients[name], encoded, FRAGMENT_TIMEOUT_SECONDS)
                read.add_attempt(name, self._tasks.start_redundant_task(call))
                add_cost(CALL_COST_SECONDS)
                await self._wait_until_hedge(read, name)
                if answer := read.pop_answer():
                    break
            if answer := answer or await read.wait_for_answer():
                self._answer_times[answer.target] = time.monotonic()
                add_cost((1 + len(read.pending)) * answer.result.cost_seconds)
            errors.update(read.errors)
            return answer
        finally:
            for task, name in read.pending.items():
                if not task.cancel() and not task.cancelled() and not task.exception():
                    self._clients[name].send_notification(CancelTransfer(task.result().transfer_id))

    async def _wait_until_hedge(self, read: HedgedRequest[str, Fragment], name: str) -> None:
        """Return when a pending call ends, or when the call that has just been sent to name is overdue."""
        delay_seconds = HEDGE_DELAY_SECONDS + 2 * self._topology.round_trip_seconds
        for _ in range(MAX_HEDGE_DELAY_FACTOR):
            answer_time = self._answer_times[name]
            if await read.wait_for_attempt(delay_seconds) or self._answer_times[name] == answer_time:
                return

    async def _write_to_replica(
        self,
        name: str,
        encoders: Sequence[Callable[[], bytes]],
        response_type: type[T],
        adapt_requests: RequestAdapter,
    ) -> T:
        async with self._write_locks[name]:
            if adapted := adapt_requests(name):
                encoders = _create_encoders(adapted)
            try:
                responses = [
                    await self._call_replica(name, encode(), response_type, FRAGMENT_TIMEOUT_SECONDS)
                    for encode in encoders
                ]
            except UnavailableError:
                # Each would otherwise time out in turn, ahead of a write that needs this replica's outcome.
                for task in self._backlogs[name]:
                    if task is not asyncio.current_task():
                        task.cancel()
                raise
        return responses[0]

    async def _call_replica(
        self, name: str, request: bytes, response_type: type[T], timeout_seconds: float
    ) -> T:
        client = self._clients[name]
        first = await send_request(client, request, timeout_seconds)
        response = await receive_response(client, first, timeout_seconds)
        return msgspec.msgpack.decode(response, type=response_type)

    def _list_backlog(self, name: str) -> list[asyncio.Task[Any]]:
        """Only the first write can have started."""
        return [task for task in self._backlogs[name] if not task.done()]

    def _add_to_backlog(self, name: str, task: asyncio.Task[Any], max_length: int) -> None:
        backlog = self._backlogs[name] = [*self._list_backlog(name), task]
        if len(backlog) > max_length:
            backlog.pop(1).cancel()


def create_lost_blob_error(absence: Exception) -> ExpiredError:
    return ExpiredError(
        f"{absence}, because the backup of an earlier restore lacked it, or a release before 0.4.0 lost it"
    )


def _create_encoders(requests: Sequence[ReplicaRequest]) -> list[Callable[[], bytes]]:
    """Each encodes its request at the first call, so that the event loop runs between two large models."""
    return [functools.cache(functools.partial(msgspec.msgpack.encode, request)) for request in requests]


def _has_large_response(request: ReplicaRequest) -> bool:
    if isinstance(request, GetRecords):
        return request.end_step - request.start_step > CHECKPOINT_INTERVAL
    return isinstance(request, GetBlob | GetAsset)


def _combine_errors(summary: str, errors: dict[str, Exception]) -> UnavailableError:
    details = "; ".join(f"{name}: {errors[name]}" for name in sorted(errors))
    return UnavailableError(f"{summary} ({details})")

"""Has a worker store scored steps on the replicas, because only workers have the models."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Sequence

from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError
from guildhall.orchestrator.connections import WorkerConnections
from guildhall.orchestrator.membership import Membership
from guildhall.orchestrator.sends import Send
from guildhall.transport.rpc import create_named_error
from guildhall.wire.step_messages import StepDraft, StoreResult, StoreSteps

# Consecutive failed uploads of one host, although the replicas accept steps, after which it is cut off.
MAX_UNEXPLAINED_FAILURE_COUNT = 3


class Uploader:
    """Makes one request at a time. After a failure, it uses another worker, on another host if possible."""

    def __init__(self, membership: Membership, connections: WorkerConnections) -> None:
        self._membership = membership
        self._connections = connections
        self._request_ids = itertools.count()
        # By worker name.
        self._failure_counts: Counter[str] = Counter()
        self._unexplained_counts: Counter[str] = Counter()
        # The worker and request_id of the latest request. Its result is None if that worker disconnects.
        self._request = ("", -1)
        self._result: asyncio.Future[StoreResult | None] = asyncio.get_running_loop().create_future()

    async def store_steps(self, head: Head, drafts: Sequence[StepDraft]) -> StoreResult:
        """Raises as ReplicaClient.store_payloads does, and IntegrityError if no worker has the models."""
        while names := self._membership.list_uploaders():
            name = min(names, key=self._count_failures)
            request = StoreSteps(self._membership.epoch, next(self._request_ids), head, tuple(drafts))
            self._request = (name, request.request_id)
            self._result = asyncio.get_running_loop().create_future()
            self._connections.send_messages([Send((name,), request)])
            if result := await self._result:
                if result.error_name is None:
                    self._unexplained_counts.clear()
                    return result
                self._failure_counts[name] += 1
                raise create_named_error(result.error_name, f"worker={name}: {result.error_message}")
        raise IntegrityError(f"no worker has the models after model_version={head.model_version}")

    def handle_diagnosis(self, has_accepting_majority: bool, now: float) -> None:
        """Take the leader's own view of the replicas after store_steps raised UnavailableError.

        Raises IntegrityError if all hosts with the models are cut off, and another worker can replace them.
        """
        if not has_accepting_majority:
            self._unexplained_counts.clear()
            return
        self._unexplained_counts[self._request[0]] += 1
        names, pool = self._membership.list_uploaders(), self._membership.pool
        is_cut_off = all(
            sum(self._unexplained_counts[name] for name in host.worker_names) >= MAX_UNEXPLAINED_FAILURE_COUNT
            for host in self._membership.hosts
            if not set(names).isdisjoint(host.worker_names)
        )
        if is_cut_off and pool.statuses.keys() - names:
            reason = f"workers={names} cannot reach a majority of the replicas"
            for name in names:
                pool.record_failure(name, reason, now)
            raise IntegrityError(reason)

    def handle_result(self, name: str, result: StoreResult) -> None:
        is_current = result.epoch == self._membership.epoch and (name, result.request_id) == self._request
        if is_current and not self._result.done():
            self._result.set_result(result)

    def handle_disconnect(self, name: str) -> None:
        if name == self._request[0] and not self._result.done():
            self._result.set_result(None)

    def _count_failures(self, name: str) -> tuple[int, int]:
        """Return the failures of the worker's whole host, and its own."""
        host = next(host for host in self._membership.hosts if name in host.worker_names)
        return sum(self._failure_counts[each] for each in host.worker_names), self._failure_counts[name]

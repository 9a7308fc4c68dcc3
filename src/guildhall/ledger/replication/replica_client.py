"""The replicas' operations, for every other role.

Reads take a head obtained linearizably from etcd and answer from the prefix that ends there. They raise
NotFoundError beyond it, and UnavailableError when no reachable replica holds it.
"""

import asyncio
from collections.abc import Sequence
from types import NoneType
from typing import Self, cast

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.entries import Entries, decode_entries
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.pay.month_totals import Boundary
from guildhall.accounting.pay.weighted_totals import StepScale
from guildhall.accounting.profiles import Profile
from guildhall.accounting.records import Head, StepPayload, compute_sha256, decode_record_header
from guildhall.accounting.steps.balances import Balances, decode_balances
from guildhall.accounting.steps.progress import Progress
from guildhall.config import TlsConfig, Topology
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import NotFoundError, UnavailableError
from guildhall.ledger.replication import replica_messages as messages
from guildhall.ledger.replication.replica_group import ReplicaGroup
from guildhall.ledger.replication.replica_messages import ReplicaStatus
from guildhall.ledger.replication.skipped_steps import SkippedSteps, create_requests
from guildhall.ledger.store.layout import BlobKind
from guildhall.ledger.store.state import LedgerState, decode_snapshot
from guildhall.ledger.store.totals import StoredTotals

# A lagging replica has one running write of steps and the latest one, so it is current when it is needed.
MAX_STEP_BACKLOG_LENGTH = 2


class ReplicaClient:
    def __init__(
        self, topology: Topology, tls: TlsConfig, tracker: ConfigurationTracker | None = None
    ) -> None:
        self.tracker = tracker or ConfigurationTracker(topology)
        self._group = ReplicaGroup(topology, tls, self.tracker)
        self._skipped_steps = SkippedSteps()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        self._group.close()

    async def store_payloads(self, epoch: int, head: Head, payloads: Sequence[StepPayload]) -> dict[str, int]:
        """Store payloads on a majority, and return its incarnations by name for the commit transaction.

        payloads must extend head, or payloads that epoch has stored. After UnavailableError, retry with
        the same payloads. Raises FencedError for a superseded epoch, and IntegrityError or ConflictError
        for an invalid payload.
        """
        # A replica that restarts between two requests is reported with its earlier incarnation, which the
        # commit transaction refuses.
        requests = create_requests(epoch, head, payloads)
        adapt_requests = self._skipped_steps.add_write(epoch, head, payloads)
        return await self._group.write_to_majority(requests, int, MAX_STEP_BACKLOG_LENGTH, adapt_requests)

    async def announce_head(self, head: Head) -> None:
        """Tell the replicas that head is committed, without waiting for them."""
        self._group.broadcast_request(messages.AnnounceHead(head), NoneType)

    async def put_asset(self, data: bytes) -> str:
        """Store data on a majority and return its SHA-256."""
        await self._group.write_to_majority([messages.PutAsset(data)], NoneType)
        return compute_sha256(data)

    async def put_settlement(self, data: bytes) -> dict[str, int]:
        """Store data as an asset on a majority, even at their storage limits. Return their incarnations."""
        return await self._group.write_to_majority([messages.PutSettlement(data)], int)

    async def get_asset(self, sha256: str) -> bytes:
        """Raises NotFoundError if every replica lacks the asset, or did when all were last reachable."""
        try:
            return await self._group.read_from_any(messages.GetAsset(sha256), bytes)
        except UnavailableError:
            statuses = list(filter(None, (await self.get_statuses()).values()))
            if statuses and all(sha256 in status.lost_assets for status in statuses):
                raise NotFoundError(f"no asset has sha256={sha256}") from None
            raise

    async def get_records(self, head: Head, start_step: int, end_step: int) -> list[bytes]:
        """Return the encoded records of a prefix of [start_step, end_step). The genesis step is -1."""
        return await self._group.read_from_any(messages.GetRecords(head, start_step, end_step), list[bytes])

    async def contains_head(self, head: Head, earlier_head: Head) -> bool:
        """Return whether the chain that ends at head passes through earlier_head."""
        version = earlier_head.model_version
        if version >= head.model_version:
            return earlier_head == head
        # The successor, because the caller may hold the only copy of the records up to earlier_head.
        (record,) = await self.get_records(head, version, version + 1)
        return decode_record_header(record).parent_hash == earlier_head.hash

    async def get_blob(self, head: Head, version: int, kind: BlobKind) -> bytes:
        """Raises ExpiredError if the retention policy removed the model version, or a restore lost it."""
        return await self._group.read_from_any(messages.GetBlob(head, version, kind), bytes)

    async def get_weights(self, head: Head, version: int) -> bytes:
        return await self.get_blob(head, version, "weights")

    async def get_checkpoint(self, head: Head, version: int) -> bytes:
        return await self.get_blob(head, version, "checkpoint")

    async def get_state(self, head: Head, version: int) -> LedgerState:
        return decode_snapshot(
            await self._group.read_from_any(messages.GetSnapshot(head, version), list[bytes])
        )

    async def get_control_state(self, head: Head, version: int | None = None) -> ControlState:
        return await self._group.read_from_any(messages.GetControlState(head, version), ControlState)

    async def get_totals(self, head: Head, version: int) -> Boundary:
        return (
            await self._group.read_from_any(messages.GetTotals(head, version), StoredTotals)
        ).to_boundary()

    async def get_pay_rules(self, head: Head, version: int) -> PayRules | None:
        response_type = cast(type[PayRules | None], PayRules | None)
        return await self._group.read_from_any(messages.GetPayRules(head, version), response_type)

    async def get_progress(self, head: Head) -> Progress:
        return await self._group.read_from_any(messages.GetProgress(head), Progress)

    async def get_policy(self, head: Head, version: int) -> TrainingPolicy:
        return await self._group.read_from_any(messages.GetPolicy(head, version), TrainingPolicy)

    async def get_member_state(self, head: Head, version: int, member_id: str) -> messages.MemberState:
        request = messages.GetMemberState(head, version, member_id)
        return await self._group.read_from_any(request, messages.MemberState)

    async def get_profile(self, head: Head, member_id: str, version: int) -> Profile:
        """Return a profile version that a record up to head embeds."""
        return await self._group.read_from_any(messages.GetProfile(head, member_id, version), Profile)

    async def get_balances(self, head: Head, version: int) -> Balances:
        """Return the totals over all steps below the model version."""
        return decode_balances(await self._group.read_from_any(messages.GetBalances(head, version), bytes))

    async def get_member_entries(
        self, head: Head, member_index: int, start_step: int, limit: int, includes_scales: bool = False
    ) -> tuple[list[int], Entries, list[str], list[StepScale]]:
        """Return the step, row, worker name and scale of the member's first limit entries from start_step."""
        request = messages.GetMemberEntries(head, member_index, start_step, limit, includes_scales)
        response = await self._group.read_from_any(request, messages.MemberEntries)
        return response.steps, decode_entries(response.entries), response.worker_names, response.step_scales

    async def collect_intact_frames(self, segment_index: int) -> list[bytes]:
        """Return the undamaged frames of every reachable copy of a segment."""
        tasks = self._group.broadcast_request(messages.GetIntactFrames(segment_index), list[bytes]).values()
        responses = await asyncio.gather(*tasks, return_exceptions=True)
        return [frame for response in responses if isinstance(response, list) for frame in response]

    async def get_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Return each replica's status, or None if it does not answer within the failure timeout."""
        results = (await self.get_status_results()).items()
        return {name: result if isinstance(result, ReplicaStatus) else None for name, result in results}

    async def get_status_results(self) -> dict[str, ReplicaStatus | BaseException]:
        """Return each replica's status, or the error of the request."""
        tasks = self._group.broadcast_request(messages.GetStatus(), ReplicaStatus)
        await self._group.wait_for_broadcast(tasks)
        return {name: task.exception() or task.result() for name, task in tasks.items()}

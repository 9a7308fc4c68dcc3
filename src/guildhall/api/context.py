"""What a request handler works with."""

import asyncio
from dataclasses import dataclass

from guildhall.accounting.events import Change, Event, TokenIssued
from guildhall.api.access import authorize_change
from guildhall.api.breakdowns import BreakdownReader
from guildhall.api.monitor import ClusterMonitor
from guildhall.api.overload import ReadAdmission, RefusalPacer
from guildhall.api.rate_limits import RequestQueues
from guildhall.api.reader import LedgerReader
from guildhall.api.views import ViewThrottle
from guildhall.config import Topology
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.admission import Precondition
from guildhall.ledger.control.metadata import LedgerView
from guildhall.transport.certificates import Authority


class Services:
    """The objects that all requests of one server share."""

    def __init__(self, ledger: LedgerClient, topology: Topology, agent_authority: Authority) -> None:
        self.ledger = ledger
        self.topology = topology
        self.agent_authority = agent_authority
        self.views = ViewThrottle(ledger.metadata.read_view, ledger.max_running_reads)
        self.reader = LedgerReader(ledger.replicas)
        self.breakdowns = BreakdownReader(ledger)
        self.monitor = ClusterMonitor(ledger, topology)
        self.long_task_lock = asyncio.Lock()
        self.queues = RequestQueues()
        self.reads = ReadAdmission(self.views.read_view)
        self.refusals = RefusalPacer()


@dataclass
class RequestContext:
    services: Services
    caller: TokenIssued
    # The linearizable read that authenticated caller. A read request answers from it.
    view: LedgerView

    @property
    def ledger(self) -> LedgerClient:
        return self.services.ledger

    async def append_change(self, change: Change, *preconditions: Precondition) -> Event:
        """Append change unless a precondition refuses it or the caller's token no longer allows it."""
        return await self.ledger.metadata.append_change(
            change,
            lambda control: authorize_change(control, self.caller.token_sha256, change),
            *preconditions,
            has_read_view=True,
            is_by_staff=self.caller.member_id is None,
        )

    async def refresh_view(self) -> LedgerView:
        """Advance view past this request's own write, or past the concurrent write that refused it."""
        self.view = await self.ledger.metadata.read_view()
        return self.view

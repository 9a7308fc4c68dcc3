"""What a request handler works with."""

import asyncio
from dataclasses import dataclass, field

from guildhall.accounting.control.events import Change, Event, TokenIssued
from guildhall.api.access import authorize_change
from guildhall.api.breakdowns import BreakdownReader
from guildhall.api.checkpoint_signer import CheckpointSigner
from guildhall.api.monitor import ClusterMonitor
from guildhall.api.overload import ReadAdmission, RefusalPacer
from guildhall.api.rate_limits import RequestQueues
from guildhall.api.reader import LedgerReader
from guildhall.api.views import ViewThrottle
from guildhall.api.webhooks.sender import WebhookSender
from guildhall.config import Topology
from guildhall.config.cluster import ConfigurationTracker
from guildhall.data.tokenizer import Tokenizer
from guildhall.ledger.client import LedgerClient
from guildhall.ledger.control.admission import Precondition
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace.transactions import RevisionCondition
from guildhall.ledger.keyspace.write_guard import GuardedStore, WriteGuard
from guildhall.ledger.months.treasury import Treasury
from guildhall.proofs.signatures import derive_service_key
from guildhall.system.loading_cache import LoadingCache
from guildhall.transport.certificates import Authority


class Services:
    """The objects that all requests of one server share."""

    def __init__(
        self, ledger: LedgerClient, tracker: ConfigurationTracker, agent_authority: Authority
    ) -> None:
        self.ledger = ledger
        self.tracker = tracker
        self.agent_authority = agent_authority
        self.views = ViewThrottle(ledger.metadata.read_view, ledger.max_running_reads)
        self.reader = LedgerReader(ledger.replicas)
        self.breakdowns = BreakdownReader(ledger)
        # By ModelSpec. A download from the model hub can hang, so all uploads wait for one thread.
        self.tokenizers: LoadingCache[Tokenizer] = LoadingCache(max_size=1)
        self.monitor = ClusterMonitor(ledger, tracker)
        self.signer = CheckpointSigner(ledger, derive_service_key(agent_authority.key))
        self.webhooks = WebhookSender(ledger)
        self.long_task_lock = asyncio.Lock()
        self.queues = RequestQueues(self._count_members)
        self.reads = ReadAdmission(self.views.read_view)
        self.refusals = RefusalPacer()

    @property
    def topology(self) -> Topology:
        return self.tracker.topology

    def _count_members(self) -> int:
        view = self.ledger.metadata.latest_view
        return len(view.control.members) if view else 0


@dataclass
class RequestContext:
    services: Services
    caller: TokenIssued
    # The linearizable read that authenticated caller. A read request answers from it.
    view: LedgerView
    # Accompanies the writes of append_change, store and treasury.
    guard: WriteGuard = field(default_factory=WriteGuard)

    @property
    def ledger(self) -> LedgerClient:
        return self.services.ledger

    @property
    def store(self) -> GuardedStore:
        """The store for writes on behalf of caller."""
        return GuardedStore(self.ledger.store, self.guard)

    @property
    def treasury(self) -> Treasury:
        """The treasury for writes on behalf of caller."""
        return self.ledger.treasury.bind_guard(self.guard)

    async def append_change(self, change: Change, *conditions: Precondition | RevisionCondition) -> Event:
        """Append change unless a condition refuses it or the caller's token no longer allows it."""
        revision_conditions = [each for each in conditions if isinstance(each, RevisionCondition)]
        event = await self.ledger.metadata.append_change(
            change,
            lambda control: authorize_change(control, self.caller.token_sha256, change),
            *(each for each in conditions if not isinstance(each, RevisionCondition)),
            has_read_view=True,
            is_by_staff=self.caller.member_id is None,
            guard=WriteGuard((*self.guard.conditions, *revision_conditions), self.guard.writes),
        )
        self.guard.is_committed = True
        return event

    async def refresh_view(self) -> LedgerView:
        """Advance view past this request's own write, or past the concurrent write that refused it."""
        self.view = await self.ledger.metadata.read_view()
        return self.view

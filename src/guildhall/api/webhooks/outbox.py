"""A member's webhook with its undelivered events, and how the ledger's state adds to them.

Events result from comparing the ledger with what the outbox has already announced. So no other writer knows
about webhooks, and an event that occurs while no API server runs is found afterward.
"""

import secrets
from collections.abc import Mapping
from typing import NamedTuple, Self

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.control.state import Member
from guildhall.ledger.control.metadata import LedgerView
from guildhall.schemas.webhooks import WebhookEvent, WebhookEventType, WebhookRequest
from guildhall.transport.certificates import EXPIRY_WARNING_INTERVAL, get_serial_expiry

# A further event drops the oldest one.
MAX_PENDING_COUNT = 64
# The delay doubles with each consecutive failure, up to this.
MAX_RETRY_DELAY_SECONDS = 3600
# An event is dropped after this many failures, which take three days.
MAX_ATTEMPT_COUNT = 84


class Stoppage(NamedTuple):
    """Why a node does not train, and for how long this process has seen that it does not."""

    reason: str
    seconds: float


class Wait(Struct, frozen=True):
    """Each server counts seconds from when it first sees wait_id, because their clocks can differ."""

    wait_id: str
    seconds: float

    @classmethod
    def create(cls, seconds: float) -> Self:
        return cls(secrets.token_hex(8), seconds)


class Fact(NamedTuple):
    """Announced once, for as long as it holds."""

    type: WebhookEventType
    data: dict[str, str | int]


class Outbox(Struct, frozen=True, omit_defaults=True):
    webhook: WebhookRequest
    # The keys of the facts that have an event.
    announced: frozenset[str]
    # Delivered in order.
    pending: tuple[WebhookEvent, ...] = ()
    # Set during an attempt, and after a failure.
    wait: Wait | None = None
    failure_count: int = 0
    last_error: str | None = None
    delivered_count: int = 0
    dropped_count: int = 0
    # That of the ledger in which the operator set webhook; see accounting.control.epochs.
    generation: int = 0

    def is_suspended(self, view: LedgerView, member: Member) -> bool:
        """The operator may have removed or replaced a restored webhook after the backup."""
        return member.needs_review and self.generation != get_generation(view.epoch)

    def add_event(self, view: LedgerView, member_id: str, fact: Fact, now: float) -> Self:
        event_id = f"evt_{secrets.token_hex(16)}"
        event = WebhookEvent(event_id, fact.type, int(now), view.control.manifest.name, member_id, fact.data)
        return self._keep_events((*self.pending, event)[-MAX_PENDING_COUNT:], len(self.pending) + 1)

    def record_attempt(self, event_id: str, error: str | None) -> Self:
        if error is None:
            return replace(
                self,
                pending=tuple(event for event in self.pending if event.id != event_id),
                delivered_count=self.delivered_count + 1,
                wait=None,
                failure_count=0,
                last_error=None,
            )
        failure_count = (self.failure_count + 1) % MAX_ATTEMPT_COUNT
        events = tuple(event for event in self.pending if failure_count or event.id != event_id)
        return replace(
            self._keep_events(events, len(self.pending)),
            wait=Wait.create(min(2**self.failure_count, MAX_RETRY_DELAY_SECONDS)),
            failure_count=failure_count,
            last_error=error,
        )

    def _keep_events(self, events: tuple[WebhookEvent, ...], previous_count: int) -> Self:
        return replace(self, pending=events, dropped_count=self.dropped_count + previous_count - len(events))


def set_webhook(
    outbox: Outbox | None, webhook: WebhookRequest, view: LedgerView, member: Member, now: float
) -> Outbox:
    """A new webhook is not told of earlier edits and months. A replacement receives the pending events."""
    outbox = outbox or Outbox(webhook, frozenset(_list_past_facts(view, member)))
    outbox = replace(outbox, webhook=webhook, wait=None, failure_count=0, last_error=None)
    outbox = replace(outbox, generation=get_generation(view.epoch))
    return outbox.add_event(view, member.member_id, Fact("webhook.set", {}), now)


def add_new_events(
    outbox: Outbox, view: LedgerView, member: Member, stoppages: Mapping[int, Stoppage] | None, now: float
) -> Outbox:
    """Return outbox itself if nothing has changed. stoppages is by node index, or None while unknown."""
    facts = _list_past_facts(view, member)
    for node in member.nodes.values():
        if not (member.is_enrolled and node.certificate_serials):
            continue
        serial = node.certificate_serials[-1]
        expiry_time = get_serial_expiry(serial)
        # A server whose clock is ahead may have announced it.
        is_announced = (key := f"certificate/{serial}") in outbox.announced
        if expiry_time and (is_announced or (expiry_time - EXPIRY_WARNING_INTERVAL).timestamp() <= now):
            data: dict[str, str | int] = {"node_id": node.node_id, "expiry_time": expiry_time.isoformat()}
            facts[key] = Fact("certificate.expiring", data)
        key, stoppage = f"node/{node.node_id}", (stoppages or {}).get(node.index)
        # A server that has just started must not take an announced stoppage for a new one.
        if key in outbox.announced and (stoppage or stoppages is None):
            facts[key] = Fact("node.stopped", {})
        elif stoppage and stoppage.seconds >= outbox.webhook.node_timeout_seconds:
            facts[key] = Fact("node.stopped", {"node_id": node.node_id, "reason": stoppage.reason})
    if facts.keys() == outbox.announced:
        return outbox
    for key, fact in facts.items():
        if key not in outbox.announced:
            outbox = outbox.add_event(view, member.member_id, fact, now)
    return replace(outbox, announced=frozenset(facts))


def _list_past_facts(view: LedgerView, member: Member) -> dict[str, Fact]:
    version, step = member.profile.version, member.profile.effective_step
    # A restored ledger reuses versions.
    profile = Fact("profile.changed", {"version": version, "effective_step": step})
    return {f"profile/{version}/{step}": profile} | {
        f"month/{month.month}": Fact("month.settled", {"month": month.month})
        for month in view.months
        if month.is_settled
    }

"""Keeps a delayed write from overriding a later one, or from outlasting its token.

A ticket holds the ledger's revision from before a request's first attempt. Each acknowledged write stores its
ticket under its subject, in the same transaction, and a write with an earlier ticket is then refused.
"""

import re
import secrets
from typing import Self

import msgspec
from msgspec.structs import asdict

from guildhall.accounting.control.epochs import get_generation
from guildhall.accounting.records import StepRecord
from guildhall.errors import ConflictError, InvalidInputError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, TransactionStore
from guildhall.ledger.keyspace.write_guard import WriteGuard, create_revision_condition
from guildhall.schemas.operations import TICKET_HEADER
from guildhall.schemas.problems import SupersededError

MAX_EARLIER_REQUEST_COUNT = 16
_HEADER_PATTERN = re.compile(r"([0-9]{1,18})\.([0-9]{1,18})\.([0-9a-f]{16})\.([0-9]{1,9})")


class Ticket(msgspec.Struct, frozen=True):
    generation: int
    revision: int
    request_id: str
    attempt_number: int = 1

    @classmethod
    def create(cls, view: LedgerView) -> Self:
        return cls(get_generation(view.epoch), view.revision, secrets.token_hex(8))

    @classmethod
    def parse_header(cls, header: str, view: LedgerView) -> Self:
        """view must have been read after the request arrived."""
        if not (match := _HEADER_PATTERN.fullmatch(header)):
            raise InvalidInputError(
                f"{TICKET_HEADER}={header!r} must be a ticket from POST /v1/tickets, a period, "
                "and the number of the attempt"
            )
        ticket = cls(int(match[1]), int(match[2]), match[3], int(match[4]))
        if ticket.generation != get_generation(view.epoch) or ticket.revision > view.revision:
            raise SupersededError(f"{TICKET_HEADER}={header} is from before a restore or from another ledger")
        return ticket

    def format_request(self) -> str:
        """Return the part of the header that all attempts share."""
        return f"{self.generation}.{self.revision}.{self.request_id}"

    def is_superseded_by(self, stored: "Ticket") -> bool:
        if stored.request_id == self.request_id:
            return stored.attempt_number > self.attempt_number
        # With equal revisions the order is unknown. A caller that is still waiting takes a new ticket.
        return stored.generation == self.generation and stored.revision >= self.revision


class StoredTicket(Ticket, frozen=True):
    # The revision and request_id of the requests that wrote the subject before, the latest last.
    earlier_requests: tuple[tuple[int, str], ...] = ()

    def list_requests(self) -> tuple[tuple[int, str], ...]:
        return (*self.earlier_requests, (self.revision, self.request_id))

    def may_follow_request(self, ticket: Ticket) -> bool:
        """Return whether an attempt with ticket may have written the subject."""
        requests = self.list_requests()
        is_forgotten = len(requests) > MAX_EARLIER_REQUEST_COUNT and ticket.revision < requests[0][0]
        return is_forgotten or (ticket.revision, ticket.request_id) in requests


async def read_write_guard(
    store: TransactionStore, token_sha256: str, subject: str | None, ticket: Ticket
) -> WriteGuard:
    """Return a guard that fails after a revocation of the token, and after another write to subject.

    Raises ConflictError if a request with a later ticket has written subject.
    """
    revocation_key = keys.get_revocation_key(token_sha256)
    read_keys = [revocation_key] if subject is None else [revocation_key, keys.TICKETS + subject]
    result = await store.run_transaction([], [Get(key) for key in read_keys])
    conditions = tuple(create_revision_condition(result, key) for key in read_keys)
    if subject is None:
        return WriteGuard(conditions)
    key = keys.TICKETS + subject
    earlier_requests: tuple[tuple[int, str], ...] = ()
    is_committed = is_retry = False
    if value := result.values.get(key):
        stored = msgspec.json.decode(value.value, type=StoredTicket)
        if ticket.is_superseded_by(stored):
            raise _create_refusal(subject, ticket, stored)
        is_retry = stored.request_id == ticket.request_id
        is_committed = is_retry and stored.attempt_number == ticket.attempt_number
        if stored.generation == ticket.generation:
            earlier_requests = stored.earlier_requests if is_retry else stored.list_requests()
    replacement = StoredTicket(
        **asdict(ticket), earlier_requests=earlier_requests[-MAX_EARLIER_REQUEST_COUNT:]
    )
    return WriteGuard(conditions, (Put(key, keys.encode_value(replacement)),), is_committed, is_retry)


def require_later_ticket(ticket: Ticket, subject: str, model_change: StepRecord) -> None:
    """Raise SupersededError if ticket precedes model_change, which has replaced subject without a ticket."""
    if (
        ticket.generation == get_generation(model_change.epoch)
        and ticket.revision < model_change.begin_revision
    ):
        raise SupersededError(
            f"a later model change has set {subject=} and replaces this request; check the current state, "
            "and repeat this request if it still applies"
        )


def _create_refusal(subject: str, ticket: Ticket, stored: StoredTicket) -> ConflictError:
    """Clients repeat a superseded first attempt with a new ticket, but a proxy may have sent it twice."""
    advice = "check the current state, and repeat this request if it still applies"
    if ticket.attempt_number == 1 and stored.may_follow_request(ticket):
        return ConflictError(
            f"this request may have taken effect before a later one set {subject=}; {advice}"
        )
    return SupersededError(f"a later request has set {subject=} and replaces this one; {advice}")

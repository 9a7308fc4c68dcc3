"""Keeps a delayed write from overriding a later one, or from outlasting its token.

A ticket holds the ledger's revision from before a request's first attempt. Each acknowledged write stores its
ticket under its subject, in the same transaction, and a write with an earlier ticket is then refused.
"""

import re
import secrets
from typing import Self

import msgspec

from guildhall.accounting.epochs import get_generation
from guildhall.errors import InvalidInputError
from guildhall.ledger.control.metadata import LedgerView
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, TransactionStore
from guildhall.ledger.keyspace.write_guard import WriteGuard, create_revision_condition
from guildhall.schemas.ordered_writes import TICKET_HEADER
from guildhall.schemas.problems import SupersededError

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


async def read_write_guard(
    store: TransactionStore, token_sha256: str, subject: str | None, ticket: Ticket
) -> WriteGuard:
    """Return a guard that fails after a revocation of the token, and after another write to subject.

    Raises SupersededError if a request with a later ticket has written subject.
    """
    revocation_key = keys.get_revocation_key(token_sha256)
    read_keys = [revocation_key] if subject is None else [revocation_key, keys.TICKETS + subject]
    result = await store.run_transaction([], [Get(key) for key in read_keys])
    conditions = tuple(create_revision_condition(result, key) for key in read_keys)
    if subject is None:
        return WriteGuard(conditions)
    write = Put(keys.TICKETS + subject, keys.encode_value(ticket))
    stored = result.values.get(write.key)
    stored_ticket = msgspec.json.decode(stored.value, type=Ticket) if stored else None
    if stored_ticket and ticket.is_superseded_by(stored_ticket):
        raise SupersededError(
            f"a later request has set {subject=} and replaces this one; "
            "check the current state, and repeat this request if it still applies"
        )
    return WriteGuard(conditions, (write,), is_committed=stored_ticket == ticket)

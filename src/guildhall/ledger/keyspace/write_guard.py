"""Conditions that accompany every write of a request.

A transaction can execute long after its caller has given up, so a check in the caller does not protect it.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from guildhall.errors import GuildhallError
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Get,
    Operation,
    Put,
    RevisionCondition,
    TransactionResult,
    TransactionStore,
)


class StaleReadError(GuildhallError):
    """key changed after it was read, so the write can no longer commit. The caller must read again."""

    def __init__(self, key: str) -> None:
        super().__init__(f"{key=} was modified after it was read")
        self.key = key


@dataclass
class WriteGuard:
    """A guarded transaction requires conditions, and also performs writes.

    The keys of conditions are never deleted, so a condition that has failed once never holds again.
    """

    conditions: tuple[RevisionCondition, ...] = ()
    writes: tuple[Put, ...] = ()
    # Whether a transaction is known to have performed writes.
    is_committed: bool = False
    # Whether an earlier attempt of the same request has taken effect, and no other request since.
    is_repeated: bool = False

    def list_reads(self) -> list[Get]:
        return [Get(condition.key) for condition in self.conditions]

    def find_stale_read(self, result: TransactionResult) -> StaleReadError | None:
        """result must include list_reads."""
        for condition in self.conditions:
            if create_revision_condition(result, condition.key) != condition:
                return StaleReadError(condition.key)
        return None


@dataclass(frozen=True)
class GuardedStore:
    """A TransactionStore that adds guard to each write, and raises StaleReadError if guard refuses it."""

    store: TransactionStore
    guard: WriteGuard

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        if all(isinstance(operation, Get) for operation in success):
            return await self.store.run_transaction(conditions, success, failure)
        return await self.run_write(conditions, success, failure)

    async def run_write(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        guard = self.guard
        result = await self.store.run_transaction(
            [*conditions, *guard.conditions], [*guard.writes, *success], [*failure, *guard.list_reads()]
        )
        if result.succeeded:
            guard.is_committed = True
        elif error := guard.find_stale_read(result):
            raise error
        return result


def create_revision_condition(result: TransactionResult, key: str) -> RevisionCondition:
    """Return the condition that key, which result has read, is unchanged."""
    stored = result.values.get(key)
    return RevisionCondition(key, stored.mod_revision if stored else 0)

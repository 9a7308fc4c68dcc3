"""An in-memory TransactionStore with etcd's semantics, for tests and the simulator."""

from collections.abc import Sequence

from guildhall.errors import InvalidInputError
from guildhall.ledger.keyspace.transactions import (
    MAX_OPERATION_COUNT,
    MAX_TRANSACTION_BYTES,
    Condition,
    Delete,
    Get,
    KeyValue,
    Operation,
    Put,
    RevisionCondition,
    TransactionResult,
)


class MemoryStore:
    def __init__(self, key_values: dict[str, bytes] | None = None) -> None:
        self.revision = 1
        self.values: dict[str, KeyValue] = {}
        for key, value in (key_values or {}).items():
            self.execute_transaction([], [Put(key, value)])

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        return self.execute_transaction(conditions, success, failure)

    def execute_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """Execute exactly once, synchronously. The revision advances only if a key changes."""
        _validate_size(success, failure)
        succeeded = all(self._evaluate_condition(condition) for condition in conditions)
        write_revision = self.revision + 1
        values = {}
        for operation in success if succeeded else failure:
            match operation:
                case Get(key, range_end, limit):
                    for selected_key in self._select_keys(key, range_end)[: limit or None]:
                        values[selected_key] = self.values[selected_key]
                case Put(key, value):
                    self.values[key] = KeyValue(key, value, write_revision)
                    self.revision = write_revision
                case Delete(key, range_end):
                    for selected_key in self._select_keys(key, range_end):
                        del self.values[selected_key]
                        self.revision = write_revision
        return TransactionResult(succeeded, self.revision, values)

    def _evaluate_condition(self, condition: Condition) -> bool:
        stored = self.values.get(condition.key)
        if isinstance(condition, RevisionCondition):
            return condition.mod_revision == (stored.mod_revision if stored else 0)
        if stored is None:
            return False
        if condition.operator == "LESS":
            return stored.value < condition.value
        return stored.value == condition.value

    def _select_keys(self, key: str, range_end: str | None) -> list[str]:
        if range_end is None:
            return [key] if key in self.values else []
        return sorted(candidate for candidate in self.values if key <= candidate < range_end)


def _validate_size(success: Sequence[Operation], failure: Sequence[Operation]) -> None:
    operation_count = max(len(success), len(failure))
    byte_count = sum(len(put.key) + len(put.value) for put in (*success, *failure) if isinstance(put, Put))
    if operation_count > MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
        raise InvalidInputError(
            f"a transaction with operation_count={operation_count} and byte_count={byte_count} "
            "exceeds etcd's limits"
        )

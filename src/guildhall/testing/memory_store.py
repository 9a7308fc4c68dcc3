"""An in-memory TransactionStore with etcd's semantics, for tests and the simulator."""

from collections import deque
from collections.abc import Mapping, Sequence

from guildhall.errors import InvalidInputError, UnavailableError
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

# Stands in for etcd's compaction.
MAX_UNDO_LOG_LENGTH = 1000


class MemoryStore:
    def __init__(self, key_values: dict[str, bytes] | None = None) -> None:
        self.revision = 1
        self.values: dict[str, KeyValue] = {}
        # The revision and key of each recent write, and the value that it replaced.
        self._undo_log: deque[tuple[int, str, KeyValue | None]] = deque(maxlen=MAX_UNDO_LOG_LENGTH)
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
                case Get(key, range_end, limit, revision):
                    source = self._restore_values(revision) if revision else self.values
                    for selected_key in _select_keys(source, key, range_end)[: limit or None]:
                        values[selected_key] = source[selected_key]
                case Put(key, value):
                    self._undo_log.append((write_revision, key, self.values.get(key)))
                    self.values[key] = KeyValue(key, value, write_revision)
                    self.revision = write_revision
                case Delete(key, range_end):
                    for selected_key in _select_keys(self.values, key, range_end):
                        self._undo_log.append((write_revision, selected_key, self.values.pop(selected_key)))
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

    def _restore_values(self, revision: int) -> dict[str, KeyValue]:
        if len(self._undo_log) == MAX_UNDO_LOG_LENGTH and self._undo_log[0][0] > revision:
            raise UnavailableError(f"revision={revision} has been compacted")
        values = self.values | {
            key: previous for written, key, previous in reversed(self._undo_log) if written > revision
        }
        return {key: stored for key, stored in values.items() if stored}


def _select_keys(values: Mapping[str, KeyValue], key: str, range_end: str | None) -> list[str]:
    if range_end is None:
        return [key] if key in values else []
    return sorted(candidate for candidate in values if key <= candidate < range_end)


def _validate_size(success: Sequence[Operation], failure: Sequence[Operation]) -> None:
    operation_count = max(len(success), len(failure))
    byte_count = sum(len(put.key) + len(put.value) for put in (*success, *failure) if isinstance(put, Put))
    if operation_count > MAX_OPERATION_COUNT or byte_count > MAX_TRANSACTION_BYTES:
        raise InvalidInputError(
            f"a transaction with operation_count={operation_count} and byte_count={byte_count} "
            "exceeds etcd's limits"
        )

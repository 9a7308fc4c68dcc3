"""The subset of etcd's data model that the ledger uses. The simulator implements it in memory."""

from collections.abc import Sequence
from typing import Literal, Protocol

from msgspec import Struct

# etcd's defaults for the operations in one branch of a transaction, and for a whole request.
MAX_OPERATION_COUNT = 128
MAX_TRANSACTION_BYTES = 3 << 19


class ValueCondition(Struct, frozen=True):
    """Compares the key's value bytewise. False for a missing key, as in etcd."""

    key: str
    value: bytes
    operator: Literal["EQUAL", "LESS"] = "EQUAL"


class RevisionCondition(Struct, frozen=True):
    """True if the key was last modified at mod_revision; 0 means that the key does not exist."""

    key: str
    mod_revision: int


class Get(Struct, frozen=True):
    """Reads key, or the keys in [key, range_end) in ascending order. A limit of 0 means no limit.

    A revision of 0 means the latest. An earlier one causes UnavailableError once it has been compacted.
    """

    key: str
    range_end: str | None = None
    limit: int = 0
    revision: int = 0


class Put(Struct, frozen=True):
    key: str
    value: bytes


class Delete(Struct, frozen=True):
    key: str
    range_end: str | None = None


Condition = ValueCondition | RevisionCondition
Operation = Get | Put | Delete


class KeyValue(Struct, frozen=True):
    key: str
    value: bytes
    mod_revision: int


class TransactionResult(Struct, frozen=True):
    succeeded: bool
    revision: int
    # Everything that the Get operations of the executed branch returned, by key.
    values: dict[str, KeyValue]


class TransactionStore(Protocol):
    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        """Run success if all conditions hold and failure otherwise, atomically and linearizably.

        MAX_OPERATION_COUNT and MAX_TRANSACTION_BYTES limit its size. The store may send the
        transaction to several endpoints, so it can execute more than once, also after this call returns.
        Every write must therefore falsify one of its own conditions, and a caller must recognize its own
        write in the failure branch. Raises UnavailableError when the outcome is unknown.
        """

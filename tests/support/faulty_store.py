"""A TransactionStore that misbehaves in every way that the protocol allows."""

import asyncio
import random
from collections import Counter

from guildhall.errors import UnavailableError
from guildhall.ledger.keyspace.transactions import Put
from guildhall.testing.memory_store import MemoryStore

# duplicate: executes twice and returns the second result. lost_reply: executes, then raises.
# delayed: raises without executing. Every write can execute again in replay_writes.
FAULTS = ("duplicate", "lost_reply", "delayed")


class FaultyStore(MemoryStore):
    def __init__(self, key_values, seed=0):
        super().__init__(key_values)
        # The faults of the next writes, with None for a write without a fault.
        self.scheduled_faults = []
        # Applies when no fault is scheduled. Also the probability that an earlier write executes again.
        self.fault_probability = 0.0
        self.fault_counts = Counter()
        self.transaction_count = 0
        self._random = random.Random(seed)
        self._writes = []

    async def run_transaction(self, conditions, success, failure=()):
        transaction = (conditions, success, failure)
        self.transaction_count += 1
        await self._yield_randomly()
        if self._writes and self._random.random() < self.fault_probability:
            self.execute_transaction(*self._random.choice(self._writes[-20:]))
        fault = None
        if any(isinstance(operation, Put) for operation in success):
            self._writes.append(transaction)
            fault = self._choose_fault()
            self.fault_counts[fault] += 1
        for _ in range({"delayed": 0, "duplicate": 2}.get(fault, 1)):
            result = self.execute_transaction(*transaction)
        await self._yield_randomly()
        if fault in ("lost_reply", "delayed"):
            raise UnavailableError(f"injected fault={fault}")
        return result

    def replay_writes(self):
        """Execute every write that was ever sent once more, in order."""
        for transaction in self._writes:
            self.execute_transaction(*transaction)

    def _choose_fault(self):
        if self.scheduled_faults:
            return self.scheduled_faults.pop(0)
        return self._random.choice(FAULTS) if self._random.random() < self.fault_probability else None

    async def _yield_randomly(self):
        for _ in range(self._random.randrange(1, 4)):
            await asyncio.sleep(0)


class InterleavingStore:
    """Awaits callback(result) between the execution of each transaction and its reply."""

    def __init__(self, store, callback):
        self._store = store
        self._callback = callback

    async def run_transaction(self, *transaction):
        result = await self._store.run_transaction(*transaction)
        await self._callback(result)
        return result


async def retry_until_available(operation, *arguments):
    for _ in range(1000):
        try:
            return await operation(*arguments)
        except UnavailableError:
            continue
    raise AssertionError(f"{operation} remained unavailable")

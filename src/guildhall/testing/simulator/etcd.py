"""A linearizable store behind an unreliable client, with all the behavior that TransactionStore allows."""

import asyncio
from collections.abc import Callable, Sequence

from guildhall.errors import UnavailableError
from guildhall.ledger.keyspace.transactions import Condition, Operation, Put, TransactionResult
from guildhall.testing.memory_store import MemoryStore
from guildhall.testing.simulator.network import Process

ETCD_HOST = "etcd"
REQUEST_TIMEOUT_SECONDS = 0.5
MAX_DUPLICATE_DELAY_SECONDS = 3.0


class SimulatedEtcdClient:
    """on_write is called after each transaction that changes store, before anyone can read the change."""

    def __init__(self, process: Process, store: MemoryStore, on_write: Callable[[], None]) -> None:
        self._process = process
        self._store = store
        self._on_write = on_write

    async def run_transaction(
        self, conditions: Sequence[Condition], success: Sequence[Operation], failure: Sequence[Operation] = ()
    ) -> TransactionResult:
        process, network, scheduler = self._process, self._process.network, self._process.scheduler
        written_keys = " ".join(operation.key for operation in success if isinstance(operation, Put))
        reply: asyncio.Future[TransactionResult] = process.create_future()

        def execute_transaction() -> None:
            revision = self._store.revision
            result = self._store.execute_transaction(conditions, success, failure)
            if result.revision != revision:
                self._on_write()
            if not packet.is_reply_lost and not network.is_blocked(ETCD_HOST, process.name):
                scheduler.schedule_call(network.draw_latency(), process.deliver_call, deliver_reply, result)

        def deliver_reply(result: TransactionResult) -> None:
            if not reply.done():
                reply.set_result(result)

        if process.is_alive and not network.is_blocked(process.name, ETCD_HOST):
            packet = network.create_packet(process.name, ETCD_HOST, written_keys.encode())
            scheduler.schedule_call(packet.delay_seconds, execute_transaction)
            if packet.is_duplicated:
                # One copy races with the original, and another arrives after the caller has moved on.
                scheduler.schedule_call(network.draw_latency(), execute_transaction)
                scheduler.schedule_call(
                    scheduler.random.uniform(0, MAX_DUPLICATE_DELAY_SECONDS), execute_transaction
                )
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                return await reply
        except TimeoutError:
            raise UnavailableError(f"etcd did not answer within {REQUEST_TIMEOUT_SECONDS} seconds") from None

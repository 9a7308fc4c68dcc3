"""Which orchestrators are running, so that a lost standby is noticed. No election reads these keys."""

import asyncio
import contextlib

from guildhall.errors import GuildhallError
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition, TransactionStore

# Outside keys.PREFIX, because the keys describe running processes and belong in no backup.
PRESENCE_PREFIX = "orchestrator-presence/1/"


async def report_presence(store: TransactionStore, name: str, interval_seconds: float) -> None:
    """Advance the revision of name's key until cancelled, once the ledger is initialized."""
    key = PRESENCE_PREFIX + name
    reads = [Get(keys.HEAD), Get(key)]
    result = None
    while True:
        with contextlib.suppress(GuildhallError):
            if result is None or keys.HEAD not in result.values:
                result = await store.run_transaction([], reads)
            keys.get_required(result, keys.HEAD)
            is_unchanged = RevisionCondition(
                key, result.values[key].mod_revision if key in result.values else 0
            )
            result = await store.run_transaction([is_unchanged], [Put(key, name.encode()), *reads], reads)
        await asyncio.sleep(interval_seconds)


async def read_presence_revisions(store: TransactionStore) -> dict[str, int]:
    result = await store.run_transaction([], [keys.create_prefix_read(PRESENCE_PREFIX)])
    return {key.removeprefix(PRESENCE_PREFIX): stored.mod_revision for key, stored in result.values.items()}


class PresenceTracker:
    """An orchestrator is running if its revision changed within timeout_seconds on the observer's clock."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._revisions: dict[str, int] = {}
        self._deadlines: dict[str, float] = {}

    def observe_revisions(self, revisions: dict[str, int], now: float) -> None:
        for name, revision in revisions.items():
            # The first observation proves nothing, because a stopped process leaves its key behind.
            if revision != self._revisions.get(name, revision):
                self._deadlines[name] = now + self._timeout_seconds
        self._revisions = revisions

    def list_running_names(self, now: float) -> list[str]:
        return sorted(name for name, deadline in self._deadlines.items() if now < deadline)

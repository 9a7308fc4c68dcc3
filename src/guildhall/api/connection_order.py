"""Orders a write without a ticket by its connection.

A request may have been sent at any time since its connection was accepted or last answered. If that is long
ago, its caller may have given up, and a write since then may be the later decision.
"""

import asyncio
import bisect
import collections
import operator
import time

from guildhall.errors import UnavailableError
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, TransactionStore
from guildhall.ledger.keyspace.write_guard import create_revision_condition

# The key of the ASGI scope that holds the time.monotonic of the connection's acceptance or last response.
IDLE_TIME_KEY = "guildhall.idle_time"
# Below the client's timeout, and above the interval of ClusterMonitor's ledger reads.
MAX_TRANSIT_SECONDS = 2.0
SAMPLE_INTERVAL_SECONDS = 0.25
# These cover more than the time for which the server keeps an idle connection.
MAX_SAMPLE_COUNT = 512


class RevisionHistory:
    """The ledger's revisions that this server has recently known."""

    def __init__(self, metadata: MetadataStore, store: TransactionStore) -> None:
        self._metadata = metadata
        self._store = store
        # Each time.monotonic with the revision of the latest view.
        self._samples: collections.deque[tuple[float, int]] = collections.deque(maxlen=MAX_SAMPLE_COUNT)

    async def sample_revisions(self) -> None:
        """Run until cancelled."""
        while True:
            if view := self._metadata.latest_view:
                self._samples.append((time.monotonic(), view.revision))
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)

    async def require_unchanged_subject(self, subject: str, idle_time: float, arrival_time: float) -> None:
        """Raise UnavailableError if subject was written while a request may have been delayed."""
        if (end_time := idle_time + MAX_TRANSIT_SECONDS) >= arrival_time:
            return
        index = bisect.bisect(self._samples, end_time, key=operator.itemgetter(0))
        revision = self._samples[index - 1][1] if index else 0
        key = keys.TICKETS + subject
        result = await self._store.run_transaction([], [Get(key)])
        if create_revision_condition(result, key).mod_revision > revision:
            raise UnavailableError(
                f"another request has set {subject=} while this connection was idle, so this request may be "
                "a delayed one; repeat it"
            )

"""Keeps a lagging replica able to acknowledge the next step without requests to its peers.

Such a replica skips writes. Its next one carries their records, which are small, and only the last model.
See journal/slow-processes.md.
"""

from collections import deque
from collections.abc import Callable, Iterator, Sequence

from guildhall.accounting.records import Head, StepPayload, compute_sha256
from guildhall.ledger.replication.replica_messages import StorePayloads

# A larger group is sent as several requests, each with at least one payload.
MAX_STORE_REQUEST_BYTES = 32 << 20
# A replica that has skipped more steps copies their records from its peers.
MAX_FORWARDED_RECORD_COUNT = 64

# Takes the name of a replica whose write starts. Returns its requests, unless they are the ordinary ones.
RequestAdapter = Callable[[str], Sequence[StorePayloads] | None]


class SkippedSteps:
    """One client's recent writes of steps, and how many of their records each replica was sent."""

    def __init__(self) -> None:
        self._records: deque[bytes] = deque(maxlen=MAX_FORWARDED_RECORD_COUNT)
        self._record_count = 0
        self._sent_counts: dict[str, int] = {}
        # The last payload of the previous write, and that write's epoch.
        self._parent: StepPayload | None = None
        self._epoch = 0

    def add_write(self, epoch: int, head: Head, payloads: Sequence[StepPayload]) -> RequestAdapter:
        earlier_records, start_count = list(self._records), self._record_count
        parent = self._parent if epoch == self._epoch else None
        self._records.extend(payload.record for payload in payloads)
        self._record_count = end_count = start_count + len(payloads)
        self._parent, self._epoch = payloads[-1] if payloads else None, epoch

        def adapt_requests(name: str) -> Sequence[StorePayloads] | None:
            skipped_count = start_count - self._sent_counts.get(name, start_count)
            self._sent_counts[name] = end_count
            if skipped_count <= 0 or parent is None or compute_sha256(parent.record) != head.hash:
                return None
            return create_requests(epoch, head, [parent, *payloads], earlier_records[-skipped_count:])

        return adapt_requests


def create_requests(
    epoch: int, head: Head, payloads: Sequence[StepPayload], skipped_records: Sequence[bytes] = ()
) -> list[StorePayloads]:
    return [
        StorePayloads(epoch, head, group, () if index else tuple(skipped_records))
        for index, group in enumerate(_split_payloads(payloads))
    ]


def _split_payloads(payloads: Sequence[StepPayload]) -> Iterator[list[StepPayload]]:
    group: list[StepPayload] = []
    group_size = 0
    for payload in payloads:
        if group and group_size + payload.byte_count > MAX_STORE_REQUEST_BYTES:
            yield group
            group, group_size = [], 0
        group.append(payload)
        group_size += payload.byte_count
    yield group

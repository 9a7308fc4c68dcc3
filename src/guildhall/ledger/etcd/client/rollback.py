"""Pauses a ledger whose revision is lower than one that this process has already seen."""

import logging

from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, ResponseHeader
from guildhall.ledger.etcd.supervisor.generations import split_cluster_id
from guildhall.ledger.etcd.supervisor.recovery import ROLLBACK_REMEDY
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put, RevisionCondition

logger = logging.getLogger(__name__)


class RollbackDetector:
    """The guard cannot notice a rollback of all disks, but a client that kept running can.

    In each method, earlier_header is the value that latest_header had before the request was sent.
    """

    def __init__(self, quorum_size: int) -> None:
        self.latest_header = ResponseHeader()
        self.quorum_size = quorum_size
        # One member with a lower revision may be corrupt, which the ledger tolerates.
        self._outdated_member_ids: set[int] = set()

    def accept_header(self, header: ResponseHeader, earlier_header: ResponseHeader) -> bool:
        """Record header and return True, unless its revision is lower than that of earlier_header."""
        if _is_older(header, earlier_header):
            return False
        self._outdated_member_ids.clear()
        if not _is_older(header, self.latest_header):
            self.latest_header = header
        return True

    async def verify_commit(
        self, gateway: Gateway, header: ResponseHeader, earlier_header: ResponseHeader
    ) -> None:
        """Raise UnavailableError unless the header of a transaction in the Raft log is accepted.

        Once a majority of the members has answered with a lower revision, keys.ROLLBACK is written first.
        """
        if self.accept_header(header, earlier_header):
            return
        regression = (
            f"revision={header.revision} is lower than the earlier revision={earlier_header.revision}"
        )
        self._outdated_member_ids.add(header.member_id)
        if len(self._outdated_member_ids) >= self.quorum_size:
            logger.error("%s", await report_rollback(gateway, regression))
            self.latest_header = header
        raise UnavailableError(regression)


async def report_rollback(gateway: Gateway, evidence: str) -> str:
    """Pause the ledger for all processes until a restore, and return the reason."""
    reason = f"the ledger has lost committed entries ({evidence}): stop all hosts, {ROLLBACK_REMEDY}"
    await gateway.run_transaction(
        [RevisionCondition(keys.ROLLBACK, 0)], [Put(keys.ROLLBACK, reason.encode())]
    )
    return reason


def _is_older(header: ResponseHeader, other: ResponseHeader) -> bool:
    """A restore starts a ledger with another ID, whose revisions are not comparable."""
    is_same_ledger = split_cluster_id(header.cluster_id)[0] == split_cluster_id(other.cluster_id)[0]
    return is_same_ledger and header.revision < other.revision

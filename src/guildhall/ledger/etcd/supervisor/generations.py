"""Identifiers of a generation: one etcd cluster, from its seeding until it loses its majority.

A generation has its own cluster ID, member IDs, peer URLs and range of Raft terms. etcd therefore rejects
members of other generations, and Raft's order of (term, index) also orders logs across generations.
"""

import hashlib
from collections.abc import Iterable
from urllib.parse import quote, unquote, urlsplit

from msgspec import Struct

from guildhall.config import ReplicaEndpoint
from guildhall.ledger.etcd.client.gateway import format_address

GENERATION_BITS = 32


class LogPosition(Struct, frozen=True, order=True):
    """The last entry of a log. Only positions with the same ledger_id are comparable."""

    term: int
    index: int
    ledger_id: int

    @property
    def generation(self) -> int:
        """0 for a bootstrap that no cluster has used."""
        return self.term >> GENERATION_BITS


def get_first_term(generation: int) -> int:
    return generation << GENERATION_BITS | 1


def create_cluster_id(ledger_id: int, generation: int) -> int:
    return ledger_id << GENERATION_BITS | generation


def split_cluster_id(cluster_id: int) -> tuple[int, int]:
    """Return ledger_id and generation."""
    return divmod(cluster_id, 1 << GENERATION_BITS)


def derive_member_id(cluster_id: int, replica_name: str) -> int:
    """Return the ID of a replica's first member in a generation. etcd assigns those of its replacements."""
    return int.from_bytes(hashlib.sha256(f"{cluster_id}/{replica_name}".encode()).digest()[:8], "big")


def create_peer_url(replica: ReplicaEndpoint, generation: int) -> str:
    """etcd ignores the user information except that URLs must be unique: one member per replica at most."""
    address = format_address(replica.host, replica.etcd_peer_port)
    return f"https://{generation}.{quote(replica.name, safe='')}@{address}"


def create_first_members(cluster_id: int, replicas: Iterable[ReplicaEndpoint]) -> dict[int, str]:
    """Return the peer URLs of a generation's first members, by member ID."""
    _, generation = split_cluster_id(cluster_id)
    return {
        derive_member_id(cluster_id, replica.name): create_peer_url(replica, generation)
        for replica in replicas
    }


def get_replica_name(peer_url: str) -> str:
    return unquote(urlsplit(peer_url).username or "").partition(".")[2]

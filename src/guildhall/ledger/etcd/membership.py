"""Replaces a replica's stopped member in a cluster that still commits.

With two of five members removed, two replicas would be a quorum. A removal is therefore first claimed by a
compare-and-swap while every replica has a member. A claim never expires; whoever needs the next one first
completes it. A delayed request can thus only remove a member that is already removed.
"""

from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.etcd.gateway import Gateway, ResponseHeader
from guildhall.ledger.etcd.generations import create_peer_url, get_replica_name, split_cluster_id
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition

CLAIM_KEY = "~guard/removal"
# Completing another replica's replacement takes two steps, and one's own takes three.
MAX_STEP_COUNT = 8


@dataclass(frozen=True)
class Membership:
    """The claim, and the members as of the time that it was read or later."""

    claimed_member_id: int
    claim_revision: int
    # By replica name.
    member_ids: dict[str, int]


@dataclass(frozen=True)
class ClaimRemoval:
    member_id: int
    claim_revision: int


@dataclass(frozen=True)
class RemoveMember:
    member_id: int


@dataclass(frozen=True)
class AddMember:
    """A member added for another replica is never started; it only restores the quorum size."""

    replica_name: str


def plan_replacement_step(
    name: str, replica_names: Iterable[str], membership: Membership
) -> ClaimRemoval | RemoveMember | AddMember:
    """Return the next request of the replica called name. The last one is AddMember(name)."""
    if membership.claimed_member_id in membership.member_ids.values():
        return RemoveMember(membership.claimed_member_id)
    for replica_name in (name, *replica_names):
        if replica_name not in membership.member_ids:
            return AddMember(replica_name)
    return ClaimRemoval(membership.member_ids[name], membership.claim_revision)


class _Member(msgspec.Struct, rename={"member_id": "ID", "peer_urls": "peerURLs"}):
    member_id: int
    peer_urls: tuple[str]


class _MemberList(msgspec.Struct):
    header: ResponseHeader
    members: list[_Member]


class _AddedMember(msgspec.Struct):
    header: ResponseHeader
    member: _Member


class MemberReplacement:
    """Executes plan_replacement_step for replica, through the gateway of a peer in cluster_id."""

    def __init__(
        self, gateway: Gateway, topology: Topology, replica: ReplicaEndpoint, cluster_id: int
    ) -> None:
        self._gateway = gateway
        self._name = replica.name
        self._cluster_id = cluster_id
        _, generation = split_cluster_id(cluster_id)
        self._peer_urls = {
            replica.name: create_peer_url(replica, generation) for replica in topology.replicas
        }

    async def register_member(self, *, allow_address_change: bool) -> int:
        """Return a member ID that no process has used. The replica's previous member must be stopped."""
        for _ in range(MAX_STEP_COUNT):
            membership = await self._read_membership(allow_address_change)
            match plan_replacement_step(self._name, self._peer_urls, membership):
                case ClaimRemoval(member_id, claim_revision):
                    condition = RevisionCondition(CLAIM_KEY, claim_revision)
                    await self._gateway.run_transaction(
                        [condition], [Put(CLAIM_KEY, str(member_id).encode())]
                    )
                case RemoveMember(member_id):
                    await self._gateway.post_request("cluster/member/remove", {"ID": str(member_id)}, object)
                case AddMember(replica_name):
                    member_id = await self._add_member(replica_name)
                    if replica_name == self._name:
                        return member_id
        raise UnavailableError(f"other replicas interrupted the replacement of {self._name}'s member")

    async def _add_member(self, replica_name: str) -> int:
        body = {"peerURLs": [self._peer_urls[replica_name]]}
        response = await self._gateway.post_request("cluster/member/add", body, _AddedMember)
        self._check_cluster(response.header)
        return response.member.member_id

    async def _read_membership(self, allow_address_change: bool) -> Membership:
        # The member list is a local read, so it must follow a transaction on the same member.
        claim = (await self._gateway.run_transaction((), [Get(CLAIM_KEY)])).values.get(CLAIM_KEY)
        response = await self._gateway.post_request("cluster/member/list", {}, _MemberList)
        self._check_cluster(response.header)
        members = {get_replica_name(member.peer_urls[0]): member for member in response.members}
        own_member = members.get(self._name)
        if own_member and own_member.peer_urls != (self._peer_urls[self._name],) and not allow_address_change:
            raise ConflictError(
                f"{self._name} is registered at {own_member.peer_urls[0]}: stop this process if it was "
                "replaced, or else give the other replicas its address"
            )
        return Membership(
            claimed_member_id=int(claim.value) if claim else 0,
            claim_revision=claim.mod_revision if claim else 0,
            member_ids={name: member.member_id for name, member in members.items()},
        )

    def _check_cluster(self, header: ResponseHeader) -> None:
        if header.cluster_id != self._cluster_id:
            raise UnavailableError(f"cluster_id={header.cluster_id:x}; expected {self._cluster_id:x}")

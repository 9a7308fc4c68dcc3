"""Changes the members of a cluster that still commits: replaces a stopped one, or follows the voters.

With two of five members removed, two replicas would be a quorum. A removal is therefore first claimed by a
compare-and-swap while no member is missing. A claim never expires; whoever needs the next one first
completes it. A delayed request can thus only remove a member that is already removed.

An addition has no condition. A delayed one adds a member that never starts, which only enlarges the quorum.
"""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass, replace

import msgspec

from guildhall.config import ReplicaEndpoint, Topology
from guildhall.config.cluster import ClusterConfiguration, get_majority_size
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, ResponseHeader
from guildhall.ledger.etcd.supervisor.generations import create_peer_url, get_replica_name, split_cluster_id
from guildhall.ledger.keyspace.configuration import (
    CONFIGURATION_READ,
    create_version_condition,
    decode_configuration,
)
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition

CLAIM_KEY = "~guard/removal"
# Two steps each for another replica's replacement and for two removed voters, and three for one's own.
MAX_STEP_COUNT = 12


@dataclass(frozen=True)
class Membership:
    """The configuration and the claim, and the members as of the time that those were read or later."""

    configuration: ClusterConfiguration
    claimed_member_id: int
    claim_revision: int
    # By replica name.
    member_ids: dict[str, int]

    @property
    def has_pending_claim(self) -> bool:
        return self.claimed_member_id in self.member_ids.values()

    def list_surplus_names(self) -> list[str]:
        return sorted(self.member_ids.keys() - set(self.configuration.voters))


@dataclass(frozen=True)
class ClaimRemoval:
    member_id: int
    claim_revision: int
    configuration_version: int


@dataclass(frozen=True)
class RemoveMember:
    member_id: int


@dataclass(frozen=True)
class AddMember:
    """A member added for another replica is never started; it only restores the quorum size."""

    replica_name: str


MembershipStep = ClaimRemoval | RemoveMember | AddMember


def plan_membership_step(name: str, membership: Membership) -> MembershipStep:
    """Return the next request of the voter called name.

    The steps first remove the surplus members. Then they replace that of name, and end with AddMember(name).
    """
    configuration, member_ids = membership.configuration, membership.member_ids
    if membership.has_pending_claim:
        return RemoveMember(membership.claimed_member_id)
    surplus_names = membership.list_surplus_names()
    # A new voter follows the others and the removals, or two replicas could be a majority of neither set.
    for voters in (configuration.common_voters, () if surplus_names else configuration.voters):
        if missing_names := [voter for voter in voters if voter not in member_ids]:
            return AddMember(name if name in missing_names else missing_names[0])
    member_id = member_ids[surplus_names[0] if surplus_names else name]
    return ClaimRemoval(member_id, membership.claim_revision, configuration.version)


def count_required_members(name: str, step: MembershipStep, membership: Membership) -> int:
    """Return how many members must run before name executes step, or 0 if the quorum keeps its size.

    name starts its member only after one more commit, so the others must be a quorum of the enlarged set.
    An addition for another replica cannot wait, because name itself may be the member that is stopped.
    """
    quorum_size = get_majority_size([*membership.member_ids, name])
    is_enlarged = step == AddMember(name) and quorum_size > get_majority_size(membership.member_ids)
    return quorum_size if is_enlarged else 0


class _Member(msgspec.Struct, rename={"member_id": "ID", "peer_urls": "peerURLs"}):
    member_id: int
    peer_urls: tuple[str]


class _MemberList(msgspec.Struct):
    header: ResponseHeader
    members: list[_Member]


class _AddedMember(msgspec.Struct):
    header: ResponseHeader
    member: _Member


async def read_membership(gateway: Gateway) -> tuple[Membership, _MemberList]:
    """Raises UnavailableError until the ledger has adopted a configuration."""
    # The member list is a local read, so it must follow a transaction on the same member.
    header, result = await gateway.commit_transaction((), [Get(CLAIM_KEY), CONFIGURATION_READ], ())
    response = await gateway.post_request("cluster/member/list", {}, _MemberList)
    if (response.header.cluster_id, response.header.member_id) != (header.cluster_id, header.member_id):
        raise UnavailableError("the etcd member was replaced between two requests")
    if (configuration := decode_configuration(result)) is None:
        raise UnavailableError("the ledger has not stored its configuration yet")
    claim = result.values.get(CLAIM_KEY)
    membership = Membership(
        configuration,
        claimed_member_id=int(claim.value) if claim else 0,
        claim_revision=claim.mod_revision if claim else 0,
        member_ids={get_replica_name(member.peer_urls[0]): member.member_id for member in response.members},
    )
    return membership, response


class MembershipEditor:
    """Executes plan_membership_step for replica, through the gateway of a member of cluster_id.

    create_gateway returns that of another replica.
    """

    def __init__(
        self,
        gateway: Gateway,
        create_gateway: Callable[[ReplicaEndpoint], Gateway],
        topology: Topology,
        replica: ReplicaEndpoint,
        cluster_id: int,
    ) -> None:
        self._gateway = gateway
        self._create_gateway = create_gateway
        self._topology = topology
        self._replica = replica
        self._cluster_id = cluster_id
        _, self._generation = split_cluster_id(cluster_id)

    async def read_membership(self, *, allow_address_change: bool = True) -> Membership:
        membership, response = await read_membership(self._gateway)
        self._check_cluster(response.header)
        name, own_url = self._replica.name, create_peer_url(self._replica, self._generation)
        for (url,) in (member.peer_urls for member in response.members):
            if get_replica_name(url) == name and url != own_url and not allow_address_change:
                raise ConflictError(
                    f"{name} is registered at {url}: stop this process if it was replaced, or else give the "
                    "other replicas its address"
                )
        return replace(membership, configuration=membership.configuration.merge_topology(self._topology))

    async def register_member(self, version: int, *, allow_address_change: bool) -> int:
        """Return a member ID that no process has used. The replica's previous member must be stopped.

        version is that of a configuration in which the replica is a voter.
        """
        name, member_id = self._replica.name, None
        for _ in range(MAX_STEP_COUNT):
            membership = await self.read_membership(allow_address_change=allow_address_change)
            # Also after the addition, which may have been delayed until it no longer was the next step.
            if membership.configuration.version != version:
                raise UnavailableError(f"the configuration changed while {name} replaced its member")
            if member_id:
                return member_id
            step = plan_membership_step(name, membership)
            if required_count := count_required_members(name, step, membership):
                await self._check_running_members(membership, required_count)
            added_id = await self._execute_step(step, membership)
            member_id = added_id if step == AddMember(name) else None
        raise UnavailableError(f"other replicas interrupted the replacement of {name}'s member")

    async def remove_surplus_members(self) -> None:
        """Remove the members of the replicas that are not voters. Only a voter does so."""
        for _ in range(MAX_STEP_COUNT):
            membership = await self.read_membership()
            if (
                not membership.list_surplus_names()
                or self._replica.name not in membership.configuration.voters
            ):
                return
            await self._execute_step(plan_membership_step(self._replica.name, membership), membership)

    async def _check_running_members(self, membership: Membership, required_count: int) -> None:
        stopped_names = set(membership.member_ids)

        async def probe_member(replica: ReplicaEndpoint) -> None:
            with contextlib.suppress(UnavailableError):
                header = (await self._create_gateway(replica).read_status()).header
                if (header.cluster_id, header.member_id) == (
                    self._cluster_id,
                    membership.member_ids[replica.name],
                ):
                    stopped_names.remove(replica.name)

        await asyncio.gather(
            *map(probe_member, membership.configuration.select_replicas(membership.member_ids))
        )
        if len(membership.member_ids) - len(stopped_names) < required_count:
            raise UnavailableError(
                f"adding the member of {self._replica.name} would stop the ledger: "
                f"start or reconnect {', '.join(sorted(stopped_names))}"
            )

    async def _execute_step(self, step: MembershipStep, membership: Membership) -> int | None:
        """Return the ID of an added member."""
        match step:
            case ClaimRemoval(member_id, claim_revision, version):
                conditions = [RevisionCondition(CLAIM_KEY, claim_revision), create_version_condition(version)]
                await self._gateway.run_transaction(conditions, [Put(CLAIM_KEY, str(member_id).encode())])
            case RemoveMember(member_id):
                await self._transfer_leadership(member_id, membership)
                await self._gateway.post_request("cluster/member/remove", {"ID": str(member_id)}, object)
            case AddMember(name):
                (replica,) = membership.configuration.select_replicas([name])
                body = {"peerURLs": [create_peer_url(replica, self._generation)]}
                response = await self._gateway.post_request("cluster/member/add", body, _AddedMember)
                self._check_cluster(response.header)
                return response.member.member_id
        return None

    async def _transfer_leadership(self, member_id: int, membership: Membership) -> None:
        """Removing the leader would stop all commits for an election timeout."""
        names = [name for name in membership.list_surplus_names() if membership.member_ids[name] == member_id]
        for replica in membership.configuration.select_replicas(names):
            status = await self._gateway.read_status()
            if status.leader == member_id:
                with contextlib.suppress(UnavailableError):
                    await self._create_gateway(replica).transfer_leadership(status.header.member_id)

    def _check_cluster(self, header: ResponseHeader) -> None:
        if header.cluster_id != self._cluster_id:
            raise UnavailableError(f"cluster_id={header.cluster_id:x}; expected {self._cluster_id:x}")

"""A model of one etcd generation for the guard simulation. Every proposal includes its own election."""

from dataclasses import dataclass, field

from guildhall.ledger.etcd.supervisor.generations import (
    LogPosition,
    derive_member_id,
    get_first_term,
    split_cluster_id,
)
from guildhall.ledger.etcd.supervisor.membership import AddMember, ClaimRemoval, Membership, RemoveMember

BOOTSTRAP_DIGEST = 7
# A log is the tuple of its entries' terms. No term has two entries.
BOOTSTRAP_LOG = (get_first_term(0),)


def get_position(log, ledger_id):
    return LogPosition(log[-1], len(log), ledger_id) if log else None


def _is_delivered(node, generator):
    return generator.random() < (0.1 if node.is_lagging else 0.85)


@dataclass
class ModelCluster:
    cluster_id: int
    member_ids: dict[str, int]
    claimed_member_id: int = 0
    claim_revision: int = 0
    election_count: int = 0
    started_member_ids: set[int] = field(default_factory=set)

    @property
    def quorum_size(self):
        return len(self.member_ids) // 2 + 1

    def get_membership(self, configuration):
        return Membership(configuration, self.claimed_member_id, self.claim_revision, dict(self.member_ids))

    def propose_entry(self, leader, connected_nodes, generator):
        """Replicate one entry to a random subset. Return that subset, which need not be a quorum."""
        members = [node for node in connected_nodes if self.is_member(node)]
        vote_count = sum(node.member_log[-1:] <= leader.member_log[-1:] for node in members)
        if leader not in members or not leader.member_log or vote_count < self.quorum_size:
            return []
        self.election_count += 1
        log = (*leader.member_log, get_first_term(split_cluster_id(self.cluster_id)[1]) + self.election_count)
        receivers = [node for node in members if node is leader or _is_delivered(node, generator)]
        for node in receivers:
            node.store_log(log)
        return receivers

    def apply_step(self, step, configuration):
        """Apply a committed replacement step. Return the ID of an added member."""
        match step:
            case ClaimRemoval(member_id, revision, version) if (revision, version) == (
                self.claim_revision,
                configuration.version,
            ):
                self.claimed_member_id, self.claim_revision = member_id, revision + 1
            case RemoveMember(member_id):
                self.member_ids = {
                    name: other for name, other in self.member_ids.items() if other != member_id
                }
            case AddMember(name) if name not in self.member_ids:
                self.member_ids[name] = derive_member_id(self.cluster_id, str(self.election_count))
                return self.member_ids[name]
        return None

    def is_member(self, node):
        member = node.member
        return (
            member and member.cluster_id == self.cluster_id and member.member_id in self.member_ids.values()
        )

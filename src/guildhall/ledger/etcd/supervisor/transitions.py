"""Chooses the next version of the ClusterConfiguration on the way to a desired one. No I/O.

A change of the voters from V to W adds W as the joint voters, exchanges the two sets, and drops V. The plan
depends only on the current version, so a change that was interrupted can be continued or undone.
journal/reconfiguration.md has the safety argument.
"""

import dataclasses
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from guildhall.config.cluster import VOTER_COUNTS, ClusterConfiguration, get_majority_size
from guildhall.errors import InvalidInputError
from guildhall.ledger.etcd.supervisor.membership import Membership


@dataclass(frozen=True)
class ReplicaState:
    # That of the configuration on its disk.
    stored_version: int = 0
    # The store accepts steps, and holds everything that was committed before this version was written.
    complete_version: int = 0
    is_member_serving: bool = False
    # Why the replica does not answer or accept steps. None also while it copies.
    problem: str | None = None


@dataclass(frozen=True)
class Blocked:
    reason: str
    # Whether waiting suffices, however long that takes.
    is_copying: bool = False
    # Whether a change of the voters has not begun, because it would lose the majority.
    is_refusal: bool = False


def check_desired_replicas(current: ClusterConfiguration, desired: ClusterConfiguration) -> None:
    """Raise InvalidInputError unless plan_transition can reach desired."""
    if len(desired.voters) not in VOTER_COUNTS:
        raise InvalidInputError(f"the ledger would have {len(desired.voters)} replicas; expected 3 or 5")
    for old in current.select_replicas(current.all_voters):
        for new in desired.select_replicas([old.name]):
            if replace(new, region=old.region) != old:
                raise InvalidInputError(
                    f"{old.name} is at {old.host}:{old.port}, and not at {new.host}:{new.port}; a replica "
                    "that moves needs a new name, so generate the files from those that were applied last"
                )


def plan_transition(
    membership: Membership, desired: ClusterConfiguration, states: Mapping[str, ReplicaState]
) -> ClusterConfiguration | Blocked | None:
    """Return the next version, or None once the replicas are those of desired.

    states covers the replicas of both configurations, and must have been read before membership. A recovery
    that follows that read then knows the version which states report as stored.
    """
    current = membership.configuration
    plan_successor = _plan_joint_transition if current.joint_voters else _plan_stable_transition
    successor = plan_successor(membership, desired, states)
    if isinstance(successor, ClusterConfiguration):
        return create_successor(current, successor, states)
    return successor


def create_successor(
    current: ClusterConfiguration, successor: ClusterConfiguration, states: Mapping[str, ReplicaState]
) -> ClusterConfiguration | Blocked:
    """Number successor, once every recovery would learn of current."""
    names = [name for name in current.all_voters if states[name].stored_version != current.version]
    if not current.has_majority(set(current.all_voters).difference(names)):
        return Blocked(f"version={current.version} is not stored on {_describe_replicas(names, states)}")
    return replace(successor, version=current.version + 1)


def _plan_stable_transition(
    membership: Membership, desired: ClusterConfiguration, states: Mapping[str, ReplicaState]
) -> ClusterConfiguration | Blocked | None:
    current = membership.configuration
    leaving_names = [name for name in current.voters if name not in desired.voters]
    replicas = desired.replicas + current.select_replicas(leaving_names)
    voters = _choose_next_voters(current.voters, desired.voters, states)
    joint = replace(current, joint_voters=voters)
    if voters and (blocked := _check_remaining_voters(joint, states)):
        return dataclasses.replace(blocked, is_refusal=True)
    if set(replicas) != set(current.replicas):
        return replace(current, replicas=replicas)
    return (_check_new_voters(joint, states) or joint) if voters else None


def _plan_joint_transition(
    membership: Membership, desired: ClusterConfiguration, states: Mapping[str, ReplicaState]
) -> ClusterConfiguration | Blocked:
    current = membership.configuration
    if _count_differences(current.joint_voters, desired) < _count_differences(current.voters, desired):
        blocked = _check_remaining_voters(current, states) or _check_new_voters(current, states)
        return blocked or replace(current, voters=current.joint_voters, joint_voters=current.voters)
    missing_count = sum(name not in membership.member_ids for name in current.voters)
    if membership.has_pending_claim or membership.list_surplus_names() or missing_count > 1:
        return Blocked(f"etcd has members={sorted(membership.member_ids)}; expected {list(current.voters)}")
    # Only for the operator's sake: the change is not done until the new voters vote.
    new_names = set(current.voters).difference(current.joint_voters).intersection(desired.voters)
    if names := [name for name in sorted(new_names) if not states[name].is_member_serving]:
        return Blocked(f"no etcd member is serving on {_describe_replicas(names, states)}")
    return replace(current, joint_voters=())


def _choose_next_voters(
    voters: tuple[str, ...], desired_voters: tuple[str, ...], states: Mapping[str, ReplicaState]
) -> tuple[str, ...]:
    """Replace one voter, a failed one first, or else add or remove two. Returns () if nothing is left."""
    leaving_names = [name for name in voters if name not in desired_voters]
    joining_names = [name for name in desired_voters if name not in voters]
    if leaving_names and joining_names:
        leaving_name = min(leaving_names, key=lambda name: states[name].is_member_serving)
        return (*(name for name in voters if name != leaving_name), joining_names[0])
    return desired_voters if leaving_names or joining_names else ()


def _check_remaining_voters(
    joint: ClusterConfiguration, states: Mapping[str, ReplicaState]
) -> Blocked | None:
    """The voters that stay must be a majority of both sets, since the others vote only part of the time."""
    required_count = max(map(get_majority_size, joint.voter_sets))
    serving_names = [name for name in joint.common_voters if states[name].is_member_serving]
    ready_names = [name for name in serving_names if states[name].complete_version == joint.version]
    if len(ready_names) >= required_count:
        return None
    names = [name for name in joint.common_voters if name not in ready_names]
    return Blocked(
        f"the change would leave fewer than {required_count} ready replicas, and so lose the majority: "
        f"start or repair {_describe_replicas(names, states)}",
        is_copying=sum(states[name].problem is None for name in serving_names) >= required_count,
    )


def _check_new_voters(joint: ClusterConfiguration, states: Mapping[str, ReplicaState]) -> Blocked | None:
    new_names = [name for name in joint.joint_voters if name not in joint.voters]
    if not (names := [name for name in new_names if states[name].complete_version != joint.version]):
        return None
    is_copying = all(states[name].problem is None for name in names)
    return Blocked(f"the ledger is not yet complete on {_describe_replicas(names, states)}", is_copying)


def _count_differences(voters: Collection[str], desired: ClusterConfiguration) -> int:
    return len(set(voters).symmetric_difference(desired.voters))


def _describe_replicas(names: Iterable[str], states: Mapping[str, ReplicaState]) -> str:
    return ", ".join(f"{name} ({states[name].problem})" if states[name].problem else name for name in names)

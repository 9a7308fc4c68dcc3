"""The orchestrator's end of the relay tree: which edges a step uses, and what it sends on them. No I/O."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass

from guildhall.config import Endpoint
from guildhall.formats.weights import Vector
from guildhall.formats.wire.step_messages import (
    ModelChunk,
    MomentTransition,
    OrchestratorMessage,
    RelayNode,
    StartBroadcast,
    StepKey,
)
from guildhall.transport.relay import split_vector


@dataclass(frozen=True)
class Send:
    """The driver must send each worker its messages in the order in which they were returned."""

    worker_names: tuple[str, ...]
    message: OrchestratorMessage


def build_relay_trees(
    parents: Mapping[str, Endpoint], peer_names: Mapping[str, Collection[str]]
) -> tuple[RelayNode, ...]:
    """Return the orchestrator's children, given the connected peers of each worker of a step.

    An edge is used only if both ends report it; otherwise the child attaches to the orchestrator.
    """
    # The order of parents puts the children on other hosts first, whose subtrees take longest.
    children: dict[str, list[str]] = {name: [] for name in peer_names}
    for name, parent in parents.items():
        if parent.name in peer_names.get(name, ()) and name in peer_names.get(parent.name, ()):
            children[parent.name].append(name)

    def build_node(name: str) -> RelayNode:
        return RelayNode(name, tuple(map(build_node, children[name])))

    relayed_names = {name for names in children.values() for name in names}
    return tuple(build_node(name) for name in peer_names if name not in relayed_names)


def broadcast_model(
    key: StepKey,
    trees: Sequence[RelayNode],
    weights: Vector,
    weights_sha256: str,
    second_moment: Vector,
    transition: MomentTransition | None,
) -> Iterator[Send]:
    """second_moment is sent only if there is no transition from which the workers can compute it."""
    for tree in trees:
        yield Send((tree.name,), StartBroadcast(key, tree.children, transition, weights_sha256))
    names = tuple(tree.name for tree in trees)
    for index, chunk in enumerate(
        split_vector(weights) + ([] if transition else split_vector(second_moment))
    ):
        yield Send(names, ModelChunk(key, index, chunk.data))

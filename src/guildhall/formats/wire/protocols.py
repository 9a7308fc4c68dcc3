"""The protocol of each link. Every frame carries its version, and both ends must have the same one."""

from dataclasses import dataclass


@dataclass(frozen=True)
class WireProtocol:
    name: str
    version: int


# Members upgrade their agents independently of the service, so this link changes only by optional fields
# and by messages that the agent has asked for.
AGENT_PROTOCOL = WireProtocol("agent-worker", 1)
ORCHESTRATOR_PROTOCOL = WireProtocol("orchestrator-worker", 4)
PEER_PROTOCOL = WireProtocol("worker-worker", 4)
# The custodian upgrades independently too.
CUSTODIAN_PROTOCOL = WireProtocol("worker-custodian", 2)
# Increment both with REPLICA_DIRECTORY_FORMAT, so that a replica of an earlier release receives no data.
REPLICA_PROTOCOL = WireProtocol("replica", 4)
GUARD_PROTOCOL = WireProtocol("etcd guard", 4)

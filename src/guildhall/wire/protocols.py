"""The protocol of each link. Every frame carries its version, and both ends must have the same one."""

from dataclasses import dataclass


@dataclass(frozen=True)
class WireProtocol:
    name: str
    version: int


# This frame version never changes, so that an outdated agent can read its Rejection. See MESSAGE_VERSION.
AGENT_PROTOCOL = WireProtocol("agent-worker", 1)
ORCHESTRATOR_PROTOCOL = WireProtocol("orchestrator-worker", 6)
PEER_PROTOCOL = WireProtocol("worker-worker", 6)
CUSTODIAN_PROTOCOL = WireProtocol("worker-custodian", 4)
# Increment both with REPLICA_DIRECTORY_FORMAT, so that a replica of an earlier release receives no data.
REPLICA_PROTOCOL = WireProtocol("replica", 6)
GUARD_PROTOCOL = WireProtocol("etcd guard", 6)

"""Assigns each process a name, a host and ports. No I/O."""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from guildhall.accounting.records import compute_sha256
from guildhall.cluster.inventory import HostSpec, Inventory
from guildhall.cluster.layout import Role
from guildhall.cluster.spec import CooperativeSpec, DataSource
from guildhall.config import Endpoint, ReplicaEndpoint, Topology
from guildhall.errors import InvalidInputError
from guildhall.transport.routes import Router

PORT_NAMES: Mapping[Role, tuple[str, ...]] = {
    "ledger": ("port", "guard_port", "etcd_client_port", "etcd_peer_port"),
    "orchestrator": (),
    "worker": ("port",),
    "api": ("port",),
    "custodian": ("port",),
}


@dataclass(frozen=True)
class ServicePlacement:
    name: str
    role: Role
    host: HostSpec
    # By the names in PORT_NAMES[role].
    ports: dict[str, int]
    metrics_port: int


@dataclass(frozen=True)
class PreviousService:
    """A process of the deployment that a placement continues."""

    name: str
    role: Role
    address: str
    metrics_port: int


@dataclass(frozen=True)
class AgentPlacement:
    name: str
    member_id: str
    host: HostSpec
    data: DataSource


@dataclass(frozen=True)
class Placement:
    inventory: Inventory
    topology: Topology
    services: list[ServicePlacement]
    agents: list[AgentPlacement]
    api_urls: tuple[str, ...]


def count_ports(roles: Iterable[Role]) -> int:
    return sum(len(PORT_NAMES[role]) + 1 for role in roles if role != "agent")


def place_processes(
    spec: CooperativeSpec,
    inventory: Inventory,
    ports: Iterable[int] | None = None,
    previous: Sequence[PreviousService] = (),
) -> Placement:
    """Place the processes of spec. ports, if given, replaces the consecutive ports of every host."""
    services = _place_services(inventory, ports)
    if previous:
        services = _keep_previous_names(services, previous)
    topology = Topology(
        replicas=tuple(
            ReplicaEndpoint(
                name=service.name, host=service.host.address, region=service.host.region, **service.ports
            )
            for service in services
            if service.role == "ledger"
        ),
        workers=tuple(
            Endpoint(
                name=service.name, host=service.host.address, region=service.host.region, **service.ports
            )
            for service in services
            if service.role == "worker"
        ),
        round_trip_seconds=inventory.round_trip_seconds,
    )
    api_urls = tuple(
        f"https://{service.host.address}:{service.ports['port']}"
        for service in services
        if service.role == "api"
    )
    agents = _place_agents(spec, inventory, topology, services)
    return Placement(inventory, topology, services, agents, api_urls)


def _place_services(inventory: Inventory, ports: Iterable[int] | None) -> list[ServicePlacement]:
    shared_ports = None if ports is None else iter(ports)
    indexes = {role: itertools.count() for role in PORT_NAMES}
    services = []
    for host in inventory.hosts:
        host_ports = shared_ports or itertools.count(host.base_port or inventory.base_port)
        for role in host.roles:
            if role != "agent":
                name = f"{role}-{next(indexes[role])}"
                role_ports = {port_name: next(host_ports) for port_name in PORT_NAMES[role]}
                services.append(ServicePlacement(name, role, host, role_ports, next(host_ports)))
    _check_port_conflicts(services)
    return services


def _keep_previous_names(
    services: Sequence[ServicePlacement], previous: Sequence[PreviousService]
) -> list[ServicePlacement]:
    """Hosts are updated one at a time, so a name that moved to another host would denote two processes.

    A replica keeps its name only with its ports. A new name derives from the address and port, because a
    counter would give one name to different hosts in two outputs of the same previous files.
    """
    unmatched = list(previous)
    used_names = {each.name for each in unmatched}
    names: dict[str, str] = {}
    for requires_same_port, service in itertools.product((True, False), services):
        for other in unmatched:
            is_match = (other.role, other.address) == (service.role, service.host.address) and (
                other.metrics_port == service.metrics_port
                or not (requires_same_port or service.role == "ledger")
            )
            if is_match and service.name not in names:
                names[service.name] = other.name
                unmatched.remove(other)
                break
    for service in services:
        endpoints = (f"{service.host.address}:{service.metrics_port}/{salt}" for salt in itertools.count())
        candidates = (f"{service.role}-{compute_sha256(each.encode())[:8]}" for each in endpoints)
        unused_name = next(name for name in candidates if name not in used_names)
        used_names.add(names.setdefault(service.name, unused_name))
    return [replace(service, name=names[service.name]) for service in services]


def _check_port_conflicts(services: Iterable[ServicePlacement]) -> None:
    owners: dict[tuple[str, int], str] = {}
    for service in services:
        for port in (*service.ports.values(), service.metrics_port):
            owner = owners.setdefault((service.host.address, port), service.name)
            if owner != service.name:
                raise InvalidInputError(
                    f"{owner} and {service.name} both use port={port} at address={service.host.address!r}; "
                    f"change base_port of host={service.host.name!r}"
                )


def _place_agents(
    spec: CooperativeSpec, inventory: Inventory, topology: Topology, services: Iterable[ServicePlacement]
) -> list[AgentPlacement]:
    """Alternate a member's agents between the two hosts of its route if both run agents; else use any.

    Members are distributed over the regions of those hosts, and all agents of a member share one region.
    """
    agent_hosts = [host for host in inventory.hosts if "agent" in host.roles]
    service_hosts = {service.name: service.host.name for service in services}
    regions = itertools.cycle(host.region for host in agent_hosts)
    member_regions = {member.member_id: member.region or next(regions, "") for member in spec.members}
    names = [worker.name for worker in topology.workers]
    member_ids = tuple(member.member_id for member in spec.members)
    routes = Router(topology.workers).compute_routes(member_ids, names, member_regions)
    agents: list[AgentPlacement] = []
    for member, route in zip(spec.members, routes.tolist(), strict=True):
        if member.nodes and not agent_hosts:
            raise InvalidInputError(f"member_id={member.member_id!r} has nodes, but no host has role='agent'")
        route_host_names = {service_hosts[names[index]] for index in route}
        region_hosts = [host for host in agent_hosts if host.region == member_regions[member.member_id]]
        if member.nodes and not region_hosts:
            raise InvalidInputError(
                f"member_id={member.member_id!r} has region={member.region!r}, "
                "but no host of the inventory with role='agent' has that region"
            )
        route_hosts = [host for host in region_hosts if host.name in route_host_names]
        hosts = route_hosts if len(route_hosts) > 1 else region_hosts
        for node_id, source in member.get_node_sources().items():
            agents.append(AgentPlacement(node_id, member.member_id, hosts[len(agents) % len(hosts)], source))
    return agents

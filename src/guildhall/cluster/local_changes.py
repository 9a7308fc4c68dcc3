"""Adds and removes the service processes of a running local cluster."""

import asyncio
import itertools
import json
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import tomlkit
from msgspec.structs import replace

from guildhall.cluster import admin, layout
from guildhall.cluster.certificate_renewal import get_https_file_name
from guildhall.cluster.inventory import check_role_counts
from guildhall.cluster.layout import Role
from guildhall.cluster.local import LOOPBACK_ADDRESS, START_TIMEOUT_SECONDS, LocalCluster
from guildhall.cluster.placement import PORT_NAMES, count_ports
from guildhall.cluster.ports import allocate_ports
from guildhall.cluster.reconfiguration import apply_configuration
from guildhall.config import Endpoint, ReplicaEndpoint, Topology
from guildhall.config.cluster import ClusterConfiguration
from guildhall.errors import InvalidInputError
from guildhall.system.durable_files import PUBLIC_FILE_MODE, write_file_atomically
from guildhall.transport.certificates import Authority

SERVICE_ROLES: tuple[Role, ...] = ("ledger", "orchestrator", "worker", "api")


def change_local_cluster(
    directory: Path,
    added_roles: Sequence[Role],
    removed_names: Collection[str],
    report: Callable[[str], None],
) -> None:
    """The directory lists an added process from the start, and a removed one until the end.

    So the same removed_names, without added_roles, complete an interrupted change.
    """
    cluster = LocalCluster(directory)
    for role in (*added_roles, *map(cluster.get_role, removed_names)):
        if role not in SERVICE_ROLES:
            raise InvalidInputError(f"{role=} cannot be changed; expected one of {SERVICE_ROLES}")
    kept_roles = [cluster.get_role(name) for name in cluster.list_names() if name not in removed_names]
    check_role_counts([*kept_roles, *added_roles])
    for role in added_roles:
        name = _create_process(cluster, role)
        cluster = LocalCluster(directory)
        cluster.start_processes([name])
        report(f"Started {name}.")
    names = [name for name in cluster.list_names() if cluster.get_role(name) in SERVICE_ROLES]
    cluster.wait_for_workers([name for name in names if cluster.get_pid(name)], START_TIMEOUT_SECONDS)
    kept_names = [name for name in names if name not in removed_names]
    config = cluster.admin_config
    topology = _collect_topology(cluster, kept_names)
    desired = replace(
        ClusterConfiguration.from_topology(topology),
        api_urls=_list_api_urls(cluster, [name for name in cluster.list_names("api") if name in kept_names]),
    )
    asyncio.run(
        apply_configuration(replace(config, topology=_collect_topology(cluster, names)), desired, report)
    )
    _write_topology(cluster, kept_names, topology)
    for name in removed_names:
        cluster.stop([name])
        report(f"Stopped {name}. Its files stay in {directory}.")
    _write_processes(
        cluster, {name: cluster.get_role(name) for name in cluster.list_names() if name not in removed_names}
    )


def _create_process(cluster: LocalCluster, role: Role) -> str:
    """Copy the configuration of another process of role, with new ports and credentials. Return the name."""
    candidates = (f"{role}-{index}" for index in itertools.count())
    name = next(name for name in candidates if not cluster.get_config_path(name).exists())
    document = tomlkit.parse(cluster.get_config_path(cluster.list_names(role)[-1]).read_text("utf-8-sig"))
    metrics_port, *role_ports = allocate_ports(count_ports([role]))
    ports: dict[str, Any] = dict(zip(PORT_NAMES[role], role_ports, strict=True))
    topology = _collect_topology(cluster, cluster.list_names())
    credentials_directory = cluster.directory / layout.CREDENTIALS_DIRECTORY
    relative_directory = f"../{layout.CREDENTIALS_DIRECTORY}"
    authority = Authority.load(cluster.admin.ca_file, cluster.admin.directory / admin.SERVICE_CA_KEY_FILE)
    addresses = [LOOPBACK_ADDRESS, "localhost"]
    credentials = authority.issue_service_certificate(name, role, addresses)
    credentials.save(credentials_directory / f"{name}.crt", credentials_directory / f"{name}.key")
    fields: dict[str, Any] = {"name": name, "metrics_port": metrics_port}
    fields["tls"] = document.unwrap()["tls"] | {
        "certificate_file": f"{relative_directory}/{name}.crt",
        "key_file": f"{relative_directory}/{name}.key",
    }
    match role:
        case "ledger":
            replica = ReplicaEndpoint(name=name, host=LOOPBACK_ADDRESS, **ports)
            topology = replace(topology, replicas=(*topology.replicas, replica))
            fields["data_directory"] = str(Path(str(document["data_directory"])).with_name(name))
        case "worker":
            worker = Endpoint(name=name, host=LOOPBACK_ADDRESS, **ports)
            topology = replace(topology, workers=(*topology.workers, worker))
        case "api":
            https_credentials = authority.issue_https_certificate(name, addresses)
            https_credentials.save_bundle(credentials_directory / get_https_file_name(name))
            fields |= ports | {"https_credentials_file": f"{relative_directory}/{get_https_file_name(name)}"}
    fields = document.unwrap() | fields | {"topology": msgspec.to_builtins(topology)}
    write_file_atomically(cluster.get_config_path(name), msgspec.toml.encode(fields), PUBLIC_FILE_MODE)
    cluster.get_data_directory(name).mkdir(mode=0o700, exist_ok=True)
    _write_processes(
        cluster, {other: cluster.get_role(other) for other in cluster.list_names()} | {name: role}
    )
    return name


def _collect_topology(cluster: LocalCluster, names: Collection[str]) -> Topology:
    """Each replica and worker of names has its own address in its file."""
    replicas: list[ReplicaEndpoint] = []
    workers: list[Endpoint] = []
    for name in names:
        if (role := cluster.get_role(name)) in ("ledger", "worker"):
            topology = msgspec.convert(_read_fields(cluster, name)["topology"], Topology)
            replicas += (each for each in topology.replicas if role == "ledger" and each.name == name)
            workers += (each for each in topology.workers if role == "worker" and each.name == name)
    return replace(cluster.admin_config.topology, replicas=tuple(replicas), workers=tuple(workers))


def _list_api_urls(cluster: LocalCluster, names: Collection[str]) -> tuple[str, ...]:
    return tuple(f"https://{LOOPBACK_ADDRESS}:{_read_fields(cluster, name)['port']}" for name in names)


def _write_topology(cluster: LocalCluster, names: Collection[str], topology: Topology) -> None:
    """Running processes follow the ledger. The files only let them find it after a restart."""
    paths = [*map(cluster.get_config_path, names), cluster.admin.directory / admin.OPERATOR_CONFIG_FILE]
    for path in paths:
        _update_file(path, topology=msgspec.to_builtins(topology))
    workers = msgspec.to_builtins(topology.workers)
    # A running agent stores the addresses that it learns, and would reconnect if its file changed.
    for name in itertools.filterfalse(cluster.get_pid, cluster.list_names("agent")):
        if not any(worker in workers for worker in _read_fields(cluster, name)["workers"]):
            _update_file(cluster.get_config_path(name), workers=workers)


def _write_processes(cluster: LocalCluster, roles: Mapping[str, Role]) -> None:
    """Write the files that list every process."""
    targets = [
        admin.create_metrics_target(name, role, LOOPBACK_ADDRESS, _read_fields(cluster, name)["metrics_port"])
        for name, role in roles.items()
        if role != "agent"
    ]
    (cluster.admin.directory / admin.PROMETHEUS_TARGETS_FILE).write_text(json.dumps(targets, indent=2))
    api_urls = _list_api_urls(cluster, [name for name, role in roles.items() if role == "api"])
    _update_file(cluster.admin.directory / admin.DEPLOYMENT_FILE, api_urls=list(api_urls))
    _update_file(cluster.directory / layout.HOST_FILE, roles=dict(roles))


def _read_fields(cluster: LocalCluster, name: str) -> dict[str, Any]:
    return msgspec.toml.decode(cluster.get_config_path(name).read_text("utf-8-sig"), type=dict[str, Any])


def _update_file(path: Path, **fields: object) -> None:
    """Keep the operator's other settings and comments."""
    document = tomlkit.parse(path.read_text("utf-8-sig"))
    document.update(fields)
    write_file_atomically(path, tomlkit.dumps(document).encode(), PUBLIC_FILE_MODE)

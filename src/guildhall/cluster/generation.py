"""Generates a deployment: one directory per host and the operator's directory."""

from collections.abc import Mapping
from pathlib import Path
from typing import get_args

from guildhall.cluster import admin
from guildhall.cluster.credentials import DeploymentCredentials, create_credentials
from guildhall.cluster.genesis import create_genesis
from guildhall.cluster.host_writer import HostWriter
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.layout import Role, create_output_directory
from guildhall.cluster.placement import Placement, place_processes
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import ServiceConfig, TlsConfig, write_config
from guildhall.errors import InvalidInputError
from guildhall.transport.certificates import write_secret


def generate_deployment(
    output_directory: Path, spec: CooperativeSpec, inventory: Inventory
) -> dict[str, Path]:
    """Write admin/ and hosts/NAME/ in output_directory, and return the host directories by name."""
    host_directories = {host.name: output_directory / "hosts" / host.name for host in inventory.hosts}
    placement = place_processes(spec, inventory)
    with create_output_directory(output_directory):
        write_directories(spec, placement, output_directory / admin.ADMIN_DIRECTORY, host_directories)
    return host_directories


def write_directories(
    spec: CooperativeSpec, placement: Placement, admin_directory: Path, host_directories: Mapping[str, Path]
) -> None:
    _check_override_keys(spec, placement)
    credentials = create_credentials(spec)
    serials = {node_id: agent.serial for node_id, agent in credentials.agents.items()}
    genesis = create_genesis(spec, serials, credentials.token_changes)
    _write_admin_directory(admin_directory, spec, placement, credentials)
    for host in placement.inventory.hosts:
        HostWriter(host_directories[host.name], host, spec, placement, credentials).write_directory(genesis)


def _check_override_keys(spec: CooperativeSpec, placement: Placement) -> None:
    names = {service.name for service in placement.services} | {agent.name for agent in placement.agents}
    if unknown_keys := spec.overrides.keys() - names - set(get_args(Role)):
        raise InvalidInputError(f"overrides has keys {sorted(unknown_keys)} that name no role or process")


def _write_admin_directory(
    directory: Path, spec: CooperativeSpec, placement: Placement, credentials: DeploymentCredentials
) -> None:
    directory.mkdir(mode=0o700)
    credentials.service_authority.save(directory / admin.SERVICE_CA_FILE, directory / "service-ca.key")
    credentials.agent_authority.save(directory / "agent-ca.crt", directory / "agent-ca.key")
    for name, token in credentials.tokens.items():
        token_path = admin.get_token_path(directory, name)
        token_path.parent.mkdir(exist_ok=True)
        write_secret(token_path, token)

    tls = TlsConfig(
        ca_file=Path(admin.SERVICE_CA_FILE),
        certificate_file=Path("operator.crt"),
        key_file=Path("operator.key"),
    )
    operator = credentials.service_authority.issue_service_certificate("operator", "operator", ["localhost"])
    operator.save(directory / tls.certificate_file, directory / tls.key_file)
    operator_config = ServiceConfig(name="operator", tls=tls, topology=placement.topology)
    write_config(directory / admin.OPERATOR_CONFIG_FILE, operator_config)

    member_ids = tuple(member.member_id for member in spec.members)
    manifest = admin.DeploymentManifest(format_version=1, api_urls=placement.api_urls, member_ids=member_ids)
    write_config(directory / admin.DEPLOYMENT_FILE, manifest)

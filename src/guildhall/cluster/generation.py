"""Generates a deployment: one directory per host and the operator's directory."""

import asyncio
import dataclasses
import itertools
import json
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from guildhall.accounting.control.model_changes import carry_default_task
from guildhall.accounting.manifest import ModelSpec
from guildhall.cluster import admin
from guildhall.cluster.credentials import (
    AGENT_AUTHORITY_NAME,
    SERVICE_AUTHORITY_NAME,
    DeploymentCredentials,
    create_credentials,
)
from guildhall.cluster.genesis import create_genesis
from guildhall.cluster.host_writer import HostWriter
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.layout import HOST_FILE, HostLayout, Role
from guildhall.cluster.member_keys import add_member_keys
from guildhall.cluster.placement import Placement, PreviousService, count_ports, place_processes
from guildhall.cluster.seeding import Genesis, copy_unused_genesis
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import (
    ReplicaEndpoint,
    ServiceConfig,
    TlsConfig,
    WorkerConfig,
    load_config,
    write_config,
)
from guildhall.data.tokenizer import pin_revision
from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.formats.versions import ADMIN_DIRECTORY_FORMAT
from guildhall.ledger.client import LedgerClient
from guildhall.models.options import complete_options, uses_masks
from guildhall.system.output_directory import create_output_directory
from guildhall.transport.certificates import Authority, write_secret


def generate_deployment(
    output_directory: Path, spec: CooperativeSpec, inventory: Inventory, *, allows_custodians: bool = False
) -> dict[str, Path]:
    """Write admin/ and hosts/NAME/ in output_directory, and return the host directories by name.

    allows_custodians is for synthetic data only, because the operator then holds the custodian's keys.
    """
    if not allows_custodians:
        _refuse_custodians(inventory)
    host_directories = _get_host_directories(output_directory, inventory)
    placement = place_processes(spec, inventory)
    with create_output_directory(output_directory):
        write_directories(spec, placement, output_directory / admin.ADMIN_DIRECTORY, host_directories)
    return host_directories


def regenerate_deployment(
    output_directory: Path,
    spec: CooperativeSpec,
    inventory: Inventory,
    previous_directory: Path,
    *,
    new_authorities: bool = False,
) -> dict[str, Path]:
    """Like generate_deployment, for the ledger, authorities and tokens of previous_directory.

    With new_authorities, both authorities have new keys, so no earlier certificate is accepted.
    """
    _refuse_custodians(inventory)
    previous = admin.AdminDirectory(previous_directory / admin.ADMIN_DIRECTORY)
    placement = place_processes(spec, inventory, previous=_load_previous_services(previous.directory))
    topology = previous.load_operator_config().topology
    _check_replica_change(topology.replicas, placement.topology.replicas)
    if new_authorities and {each.name for each in topology.replicas} != {
        each.name for each in placement.topology.replicas
    }:
        raise InvalidInputError(
            "--new-authorities needs a restart of all hosts, which a ledger survives only with its current "
            "replicas; first change those without that option and run `guildhall deploy apply`"
        )
    worker_addresses = {(worker.host, worker.port) for worker in placement.topology.workers}
    if worker_addresses.isdisjoint((each.host, each.port) for each in topology.workers):
        raise InvalidInputError(
            "the inventory keeps no worker's address and port, so agents could not learn the new ones; "
            "keep one worker, and move it in a second change"
        )
    if placement.agents:
        raise InvalidInputError(
            f"member_id={placement.agents[0].member_id!r} has nodes, which only a new deployment can generate"
        )
    previous_model = _load_previous_model(previous_directory)
    spec = replace(spec, model=complete_existing_model(spec.model, previous_model))
    credentials = DeploymentCredentials(
        service_authority=Authority.load(previous.ca_file, previous.directory / admin.SERVICE_CA_KEY_FILE),
        agent_authority=Authority.load(
            previous.directory / admin.AGENT_CA_FILE, previous.directory / admin.AGENT_CA_KEY_FILE
        ),
        agents={},
        tokens={},
        token_changes=[],
    )
    host_directories = _get_host_directories(output_directory, inventory)
    with create_output_directory(output_directory):
        admin_directory = shutil.copytree(previous.directory, output_directory / admin.ADMIN_DIRECTORY)
        if new_authorities:
            credentials = dataclasses.replace(
                credentials,
                service_authority=Authority.create(SERVICE_AUTHORITY_NAME),
                agent_authority=Authority.create(AGENT_AUTHORITY_NAME),
            )
            _write_secrets(admin_directory, credentials)
        _write_addresses(admin_directory, placement, credentials, previous.member_ids)
        _write_hosts(host_directories, spec, placement, credentials, genesis=None)
        _check_same_model(previous_model, previous_directory, output_directory)
        if not new_authorities:
            copy_unused_genesis(_list_hosts(previous_directory), _list_hosts(output_directory))
    return host_directories


def write_directories(
    spec: CooperativeSpec, placement: Placement, admin_directory: Path, host_directories: Mapping[str, Path]
) -> None:
    """Create new credentials and a new ledger, and write them with the configuration of placement."""
    spec = replace(spec, model=complete_new_model(spec.model))
    credentials = create_credentials(spec)
    serials = {node_id: agent.serial for node_id, agent in credentials.agents.items()}
    genesis = create_genesis(spec, serials, credentials.token_changes)
    _write_secrets(admin_directory, credentials)
    genesis, profiles = add_member_keys(spec, genesis, admin_directory / admin.TOKEN_DIRECTORY)
    credentials = dataclasses.replace(credentials, profiles=profiles)
    _write_addresses(
        admin_directory, placement, credentials, tuple(member.member_id for member in spec.members)
    )
    _write_hosts(host_directories, spec, placement, credentials, genesis)


def complete_new_model(model: ModelSpec) -> ModelSpec:
    """Return model with the options and the revision that a new cooperative stores."""
    return pin_revision(complete_options(model))


def complete_existing_model(model: ModelSpec, previous: ModelSpec) -> ModelSpec:
    """Return model with the options, revision and default task that were added when previous was created."""
    model = complete_options(carry_default_task(model, previous), previous.options, uses_masks(previous))
    return pin_revision(model) if model.revision else replace(model, revision=previous.revision)


def _check_replica_change(previous: Sequence[ReplicaEndpoint], replicas: Sequence[ReplicaEndpoint]) -> None:
    """A replica with a new name is a new one, which runs beside the previous ones until it has the data."""
    previous_names = {replica.name for replica in previous}
    new_replicas = [replica for replica in replicas if replica.name not in previous_names]
    if len(new_replicas) == len(replicas):
        addresses = ", ".join(f"{replica.name} at {replica.host}:{replica.port}" for replica in previous)
        raise InvalidInputError(
            f"the inventory keeps none of the replicas {addresses}, so the new ones could not find the "
            "ledger; keep one, and move it in a second change"
        )
    for new, old in itertools.product(new_replicas, previous):
        if new.host == old.host and abs(new.port - old.port) < count_ports(["ledger"]):
            raise InvalidInputError(
                f"the inventory moves {old.name} from port={old.port} to port={new.port} of {old.host}, "
                "where the two could not run together; keep base_port, and the roles before `ledger`"
            )


def _load_previous_services(admin_directory: Path) -> list[PreviousService]:
    """The file of metrics targets is the only one in admin_directory that lists every process."""
    services = []
    for group in json.loads((admin_directory / admin.PROMETHEUS_TARGETS_FILE).read_bytes()):
        address, _, port = group["targets"][0].rpartition(":")
        services.append(
            PreviousService(group["labels"]["process"], group["labels"]["role"], address, int(port))
        )
    return services


def _load_previous_model(previous_directory: Path) -> ModelSpec:
    models = _load_worker_models(previous_directory)
    return models[0] if models else asyncio.run(_fetch_model(previous_directory))


def _check_same_model(previous: ModelSpec, previous_directory: Path, output_directory: Path) -> None:
    """Compare the written configurations, because overrides can change the model too."""
    for model in _load_worker_models(output_directory):
        for name in ModelSpec.__struct_fields__:
            if getattr(model, name) != getattr(previous, name):
                raise InvalidInputError(
                    f"model.{name}={getattr(model, name)!r} differs from {getattr(previous, name)!r} in "
                    f"{previous_directory}; workers start only with the ledger's model, "
                    "so run `guildhall model change` first"
                )


async def _fetch_model(directory: Path) -> ModelSpec:
    """Read the model from the ledger, for a directory whose worker hosts were moved to their machines."""
    config = admin.AdminDirectory(directory / admin.ADMIN_DIRECTORY).load_operator_config()
    try:
        async with LedgerClient(config.topology, config.tls) as ledger:
            return (await ledger.metadata.read_view()).control.manifest.model
    except UnavailableError as error:
        raise UnavailableError(
            f"checking the model needs the ledger, or a worker host's directory in {directory / 'hosts'}: "
            f"{error}"
        ) from error


def _list_hosts(directory: Path) -> list[HostLayout]:
    return [HostLayout(path.parent) for path in sorted(directory.glob(f"hosts/*/{HOST_FILE}"))]


def _load_worker_models(directory: Path) -> list[ModelSpec]:
    hosts = _list_hosts(directory)
    paths = [host.get_config_path(name) for host in hosts for name in host.list_names("worker")]
    return [load_config(path, WorkerConfig).model for path in paths]


def _refuse_custodians(inventory: Inventory) -> None:
    if names := [host.name for host in inventory.hosts if "custodian" in host.roles]:
        raise InvalidInputError(
            f"hosts={names} have role='custodian', whose keys the operator must never hold; "
            "another organization creates them with `guildhall custodian init`"
        )


def _get_host_directories(output_directory: Path, inventory: Inventory) -> dict[str, Path]:
    return {host.name: output_directory / "hosts" / host.name for host in inventory.hosts}


def _write_hosts(
    directories: Mapping[str, Path],
    spec: CooperativeSpec,
    placement: Placement,
    credentials: DeploymentCredentials,
    genesis: Genesis | None,
) -> None:
    names = {service.name for service in placement.services} | {agent.name for agent in placement.agents}
    if unknown_keys := spec.overrides.keys() - names - set(get_args(Role)):
        raise InvalidInputError(f"overrides has keys {sorted(unknown_keys)} that name no role or process")
    for host in placement.inventory.hosts:
        HostWriter(directories[host.name], host, spec, placement, credentials).write_directory(genesis)


def _write_secrets(directory: Path, credentials: DeploymentCredentials) -> None:
    directory.mkdir(mode=0o700, exist_ok=True)
    credentials.service_authority.save(
        directory / admin.SERVICE_CA_FILE, directory / admin.SERVICE_CA_KEY_FILE
    )
    credentials.agent_authority.save(directory / admin.AGENT_CA_FILE, directory / admin.AGENT_CA_KEY_FILE)
    for name, token in credentials.tokens.items():
        token_path = admin.get_token_path(directory, name)
        token_path.parent.mkdir(exist_ok=True)
        write_secret(token_path, token)


def _write_addresses(
    directory: Path, placement: Placement, credentials: DeploymentCredentials, member_ids: tuple[str, ...]
) -> None:
    """Write the files with which the operator reaches the ledger, the API and the metrics."""
    tls = TlsConfig(
        ca_file=Path(admin.SERVICE_CA_FILE),
        certificate_file=Path("operator.crt"),
        key_file=Path("operator.key"),
    )
    operator = credentials.service_authority.issue_service_certificate("operator", "operator", ["localhost"])
    operator.save(directory / tls.certificate_file, directory / tls.key_file)
    operator_config = ServiceConfig(name="operator", tls=tls, topology=placement.topology)
    write_config(directory / admin.OPERATOR_CONFIG_FILE, operator_config)

    manifest = admin.DeploymentManifest(api_urls=placement.api_urls, member_ids=member_ids)
    write_config(directory / admin.DEPLOYMENT_FILE, manifest, ADMIN_DIRECTORY_FORMAT)

    targets = [
        admin.create_metrics_target(service.name, service.role, service.host.address, service.metrics_port)
        for service in placement.services
    ]
    (directory / admin.PROMETHEUS_TARGETS_FILE).write_text(json.dumps(targets, indent=2))

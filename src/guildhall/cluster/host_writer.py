"""Writes one host's directory, with the configuration and credentials of that host's processes only."""

import math
import os
from pathlib import Path
from typing import Any

import msgspec

from guildhall.cluster import layout
from guildhall.cluster.admin import AGENT_CA_FILE, AGENT_CA_KEY_FILE, SERVICE_CA_FILE
from guildhall.cluster.certificate_renewal import get_https_file_name
from guildhall.cluster.credentials import DeploymentCredentials
from guildhall.cluster.inventory import HostSpec
from guildhall.cluster.layout import Role
from guildhall.cluster.placement import AgentPlacement, Placement, ServicePlacement
from guildhall.cluster.seeding import Genesis
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import (
    AgentConfig,
    ApiConfig,
    CustodianAddresses,
    CustodianConfig,
    Endpoint,
    LedgerConfig,
    OrchestratorConfig,
    ServerConfig,
    ServiceConfig,
    TlsConfig,
    WorkerConfig,
    write_config,
)
from guildhall.errors import InvalidInputError
from guildhall.formats.versions import HOST_DIRECTORY_FORMAT
from guildhall.protection import credentials as custodian_files
from guildhall.transport.certificates import (
    Credentials,
    encode_pem,
    read_certificates,
    write_secret,
)

# The credentials directory as a configuration file refers to it.
RELATIVE_CREDENTIALS = Path("..", layout.CREDENTIALS_DIRECTORY)
WORKER_CA_FILE = "worker-ca.crt"
# A worker that has fallen behind can then use the others' idle cores, and a paused scorer has a sibling.
SCORERS_PER_CORE = 2


class HostWriter:
    def __init__(
        self,
        directory: Path,
        host: HostSpec,
        spec: CooperativeSpec,
        placement: Placement,
        credentials: DeploymentCredentials,
    ) -> None:
        self._directory = directory
        self._host = host
        self._spec = spec
        self._disclosures = {member.member_id: member.disclosure for member in spec.members}
        self._custodian = spec.custodian
        self._custodian_key: str | None = None
        self._placement = placement
        self._credentials = credentials
        self._credentials_directory = directory / layout.CREDENTIALS_DIRECTORY
        self._data_directory = (
            host.data_directory or placement.inventory.data_directory or layout.DEFAULT_DATA_DIRECTORY
        )

    def write_directory(self, genesis: Genesis | None) -> None:
        """genesis is None for a ledger that already exists."""
        (self._directory / layout.CONFIG_DIRECTORY).mkdir(parents=True)
        self._credentials_directory.mkdir(mode=0o700)
        self._write_authorities()
        roles: dict[str, Role] = {}
        if custodians := [each for each in self._placement.services if each.role == "custodian"]:
            self._custodian = self._write_trial_custodians(custodians)
        self._copy_custodian_authority()
        for service in self._placement.services:
            if service.host is self._host:
                roles[service.name] = service.role
                if service.role != "custodian":
                    self._write_config(service.role, self._create_service_config(service))
        for agent in self._placement.agents:
            if agent.host is self._host:
                roles[agent.name] = "agent"
                self._write_config("agent", self._create_agent_config(agent))
        if genesis and "ledger" in self._host.roles:
            genesis_file = self._directory / layout.GENESIS_FILE
            genesis_file.touch(mode=0o600)
            genesis_file.write_bytes(msgspec.msgpack.encode(genesis))
        manifest = layout.HostManifest(data_directory=self._data_directory, roles=roles)
        write_config(self._directory / layout.HOST_FILE, manifest, HOST_DIRECTORY_FORMAT)

    def _write_authorities(self) -> None:
        directory, agent_authority = self._credentials_directory, self._credentials.agent_authority
        service_pem = self._credentials.service_authority.certificate_pem
        (directory / SERVICE_CA_FILE).write_text(service_pem)
        if "worker" in self._host.roles:
            (directory / WORKER_CA_FILE).write_text(service_pem + agent_authority.certificate_pem)
        if "api" in self._host.roles:
            agent_authority.save(directory / AGENT_CA_FILE, directory / AGENT_CA_KEY_FILE)

    def _write_trial_custodians(self, services: list[ServicePlacement]) -> CustodianAddresses:
        """Only a local cluster and a benchmark have such services. Every host gets their authority's key."""
        directory, authority = self._credentials_directory, self._credentials.custodian_authority
        authority.save(
            directory / custodian_files.AUTHORITY_FILE, directory / custodian_files.AUTHORITY_KEY_FILE
        )
        for service in (each for each in services if each.host is self._host):
            credentials = authority.issue_service_certificate(
                service.name, service.role, [self._host.address]
            )
            config = CustodianConfig(
                name=service.name,
                tls=self._write_tls_files(service.name, service.role, credentials),
                listen_host=self._placement.inventory.listen_host,
                metrics_port=service.metrics_port,
                port=service.ports["port"],
                authority_file=RELATIVE_CREDENTIALS / custodian_files.AUTHORITY_FILE,
                authority_key_file=RELATIVE_CREDENTIALS / custodian_files.AUTHORITY_KEY_FILE,
            )
            self._write_config(service.role, config)
        return CustodianAddresses(
            ca_file=directory / custodian_files.AUTHORITY_FILE,
            endpoints=tuple(
                Endpoint(name=each.name, host=each.host.address, port=each.ports["port"]) for each in services
            ),
        )

    def _copy_custodian_authority(self) -> None:
        if custodian := self._custodian:
            self._custodian_key = custodian_files.read_custodian_key(custodian.ca_file)
        if custodian and "worker" in self._host.roles:
            pem = encode_pem(read_certificates(custodian.ca_file)[0])
            (self._credentials_directory / custodian_files.AUTHORITY_FILE).write_text(pem)
            ca_file = RELATIVE_CREDENTIALS / custodian_files.AUTHORITY_FILE
            self._custodian = msgspec.structs.replace(custodian, ca_file=ca_file)

    def _write_tls_files(self, name: str, role: Role, credentials: Credentials) -> TlsConfig:
        credentials.save(
            self._credentials_directory / f"{name}.crt", self._credentials_directory / f"{name}.key"
        )
        return TlsConfig(
            ca_file=RELATIVE_CREDENTIALS / (WORKER_CA_FILE if role == "worker" else SERVICE_CA_FILE),
            certificate_file=RELATIVE_CREDENTIALS / f"{name}.crt",
            key_file=RELATIVE_CREDENTIALS / f"{name}.key",
        )

    def _create_service_config(self, service: ServicePlacement) -> ServiceConfig:
        inventory = self._placement.inventory
        authority = self._credentials.service_authority
        addresses = [self._host.address, "127.0.0.1", "localhost"]
        # A local cluster can give a worker its own loopback address.
        workers = self._placement.topology.workers
        addresses += {each.host for each in workers if each.name == service.name}.difference(addresses)
        credentials = authority.issue_service_certificate(service.name, service.role, addresses)
        common_fields: dict[str, Any] = {
            "name": service.name,
            "tls": self._write_tls_files(service.name, service.role, credentials),
            "topology": self._placement.topology,
            "listen_host": self._host.listen_host or inventory.listen_host,
            "metrics_port": service.metrics_port,
        }
        match service.role:
            case "ledger":
                return LedgerConfig(
                    **common_fields,
                    data_directory=self._get_data_directory(service.name),
                    max_storage_bytes=inventory.max_storage_bytes,
                )
            case "worker":
                core_share = math.ceil(self._host.cores / self._host.roles.count("worker"))
                return WorkerConfig(
                    **common_fields,
                    model=self._spec.model,
                    scorer_count=SCORERS_PER_CORE * core_share,
                    cache_directory=self._get_data_directory(layout.CACHE_DIRECTORY),
                    api_urls=self._placement.api_urls,
                    custodian=self._custodian,
                )
            case "api":
                https_file_name = get_https_file_name(service.name)
                https_credentials = authority.issue_https_certificate(service.name, addresses)
                https_credentials.save_bundle(self._credentials_directory / https_file_name)
                return ApiConfig(
                    **common_fields,
                    port=service.ports["port"],
                    agent_ca_file=RELATIVE_CREDENTIALS / AGENT_CA_FILE,
                    agent_ca_key_file=RELATIVE_CREDENTIALS / AGENT_CA_KEY_FILE,
                    https_credentials_file=RELATIVE_CREDENTIALS / https_file_name,
                )
            case _:
                return OrchestratorConfig(**common_fields)

    def _create_agent_config(self, agent: AgentPlacement) -> AgentConfig:
        # One file, so that the agent's renewal is atomic. save_bundle would call fsync twice per agent.
        credentials = self._credentials.agents[agent.name]
        write_secret(
            self._credentials_directory / f"{agent.name}.pem",
            credentials.key_pem + credentials.certificate_pem,
        )
        bundle = RELATIVE_CREDENTIALS / f"{agent.name}.pem"
        return AgentConfig(
            name=agent.name,
            tls=TlsConfig(
                ca_file=RELATIVE_CREDENTIALS / SERVICE_CA_FILE, certificate_file=bundle, key_file=bundle
            ),
            workers=self._placement.topology.workers,
            model=self._spec.model,
            data=agent.data,
            region=agent.host.region,
            disclosure=self._disclosures[agent.member_id],
            custodian_key=self._custodian_key,
            profile=self._credentials.profiles.get(agent.member_id),
            min_member_count=1,
            data_directory=self._get_data_directory(agent.name),
        )

    def _get_data_directory(self, name: str) -> Path:
        """Return the path for a configuration file; an absolute data directory discards the ".."."""
        return Path("..", self._data_directory, name)

    def _write_config(self, role: Role, config: ServerConfig | AgentConfig) -> None:
        path = self._directory / layout.CONFIG_DIRECTORY / f"{config.name}.toml"
        if overrides := self._spec.overrides.get(role, {}) | self._spec.overrides.get(config.name, {}):
            fields = msgspec.to_builtins(msgspec.structs.asdict(config) | overrides, enc_hook=os.fspath)
            try:
                config = msgspec.convert(fields, type(config), dec_hook=lambda _, value: Path(value))
            except msgspec.ValidationError as error:
                raise InvalidInputError(f"overrides for {config.name}: {error}") from error
        write_config(path, config)

"""The operator's directory of a deployment: API addresses, tokens and both certificate authorities."""

import ssl
from pathlib import Path

import httpx

from guildhall.accounting.control.events import TokenRole
from guildhall.client import Client
from guildhall.client.key_files import list_key_directories
from guildhall.config import ServiceConfig, Settings, load_config
from guildhall.errors import NotFoundError
from guildhall.formats.versions import ADMIN_DIRECTORY_FORMAT

ADMIN_DIRECTORY = "admin"
# It also has the keys of the synthetic members.
TOKEN_DIRECTORY = "tokens"
DEPLOYMENT_FILE = "deployment.toml"
OPERATOR_CONFIG_FILE = "operator.toml"
SERVICE_CA_FILE, SERVICE_CA_KEY_FILE = "service-ca.crt", "service-ca.key"
AGENT_CA_FILE, AGENT_CA_KEY_FILE = "agent-ca.crt", "agent-ca.key"
PROMETHEUS_TARGETS_FILE = "prometheus-targets.json"
STAFF_ROLES: tuple[TokenRole, ...] = ("operator", "treasurer", "auditor")
PROBE_TIMEOUT_SECONDS = 2.0


class DeploymentManifest(Settings, frozen=True, kw_only=True):
    api_urls: tuple[str, ...]
    # The founding members.
    member_ids: tuple[str, ...]


def get_token_path(admin_directory: Path, role_or_member_id: str) -> Path:
    return admin_directory / TOKEN_DIRECTORY / f"{role_or_member_id}.token"


def create_metrics_target(name: str, role: str, address: str, metrics_port: int) -> dict[str, object]:
    """Return an item of PROMETHEUS_TARGETS_FILE."""
    return {"targets": [f"{address}:{metrics_port}"], "labels": {"process": name, "role": role}}


class AdminDirectory:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        manifest = load_config(self.directory / DEPLOYMENT_FILE, DeploymentManifest, ADMIN_DIRECTORY_FORMAT)
        self.api_urls = manifest.api_urls
        self.member_ids = manifest.member_ids
        self.ca_file = self.directory / SERVICE_CA_FILE
        self.key_directories = list_key_directories(get_token_path(self.directory, "operator"))
        self.token_files = {
            name: get_token_path(self.directory, name) for name in (*STAFF_ROLES, *self.member_ids)
        }

    def load_operator_config(self) -> ServiceConfig:
        """Return the topology and the credentials for direct access to the ledger."""
        return load_config(self.directory / OPERATOR_CONFIG_FILE, ServiceConfig)

    def get_token_file(self, role_or_member_id: str) -> Path:
        if role_or_member_id not in self.token_files:
            raise NotFoundError(
                f"{role_or_member_id!r} is neither a founding member nor one of {STAFF_ROLES}"
            )
        return self.token_files[role_or_member_id]

    def read_token(self, role_or_member_id: str) -> str:
        return self.get_token_file(role_or_member_id).read_text().strip()

    def create_client(self, role_or_member_id: str) -> Client:
        return Client(
            self.api_urls,
            self.read_token(role_or_member_id),
            self.ca_file,
            key_directories=self.key_directories,
        )

    def is_api_ready(self, api_url: str) -> bool:
        """Return whether the server at api_url answers a linearizable read."""
        try:
            response = httpx.get(
                f"{api_url}/healthz",
                verify=ssl.create_default_context(cafile=self.ca_file),
                timeout=PROBE_TIMEOUT_SECONDS,
                trust_env=False,
            )
        except httpx.TransportError:
            return False
        return response.is_success

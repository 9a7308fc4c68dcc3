"""The files of a host directory. Paths inside it are relative, so it can be copied or moved."""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from guildhall.config import Settings, load_config
from guildhall.errors import NotFoundError
from guildhall.formats.versions import HOST_DIRECTORY_FORMAT

Role = Literal["ledger", "orchestrator", "worker", "api", "agent", "custodian"]

HOST_FILE = "host.toml"
GENESIS_FILE = "genesis.msgpack"
CACHE_DIRECTORY = "cache"
CONFIG_DIRECTORY = "config"
CREDENTIALS_DIRECTORY = "credentials"
DEFAULT_DATA_DIRECTORY = Path("data")


class HostManifest(Settings, frozen=True, kw_only=True):
    # The parent of each process's data directory.
    data_directory: Path
    # By process name.
    roles: dict[str, Role]


class HostLayout:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        if not (self.directory / HOST_FILE).is_file():
            raise NotFoundError(
                f"directory={directory} has no {HOST_FILE}; "
                "create it with `guildhall cluster init` or `guildhall deploy generate`"
            )
        self._manifest = load_config(self.directory / HOST_FILE, HostManifest, HOST_DIRECTORY_FORMAT)
        self.genesis_file = self.directory / GENESIS_FILE
        self.log_directory = self.directory / "logs"
        self.run_directory = self.directory / "run"

    def list_names(self, role: Role | None = None) -> list[str]:
        return [name for name, process_role in self._manifest.roles.items() if role in (None, process_role)]

    def get_role(self, name: str) -> Role:
        if name not in self._manifest.roles:
            raise NotFoundError(f"directory={self.directory} has no process with name={name!r}")
        return self._manifest.roles[name]

    def get_config_path(self, name: str) -> Path:
        return self.directory / CONFIG_DIRECTORY / f"{name}.toml"

    def get_data_directory(self, name: str) -> Path:
        return self._manifest.data_directory / name

    def get_log_path(self, name: str) -> Path:
        return self.log_directory / f"{name}.log"

    def get_pid_path(self, name: str) -> Path:
        return self.run_directory / f"{name}.pid"


def check_all_hosts_updated(hosts: Iterable[HostLayout], expected_names: Iterable[str]) -> None:
    """Raise NotFoundError unless hosts, which a command has updated, have all processes in expected_names."""
    if missing_names := set(expected_names).difference(*(host.list_names() for host in hosts)):
        raise NotFoundError(
            f"the files of {', '.join(sorted(missing_names))} were not updated, because hosts/ lacks their "
            "directories; copy those back and try again, or run `guildhall deploy generate --previous`"
        )

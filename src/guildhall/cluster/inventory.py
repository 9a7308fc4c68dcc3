"""The hosts of a deployment. An inventory file is an Inventory in TOML."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated

from msgspec import Meta

from guildhall.accounting.manifest import Identifier
from guildhall.cluster.layout import Role
from guildhall.config import PositiveInt, Region, Seconds, Settings
from guildhall.config.cluster import VOTER_COUNTS
from guildhall.errors import InvalidInputError

Address = Annotated[str, Meta(pattern=r"^[A-Za-z0-9.-]{1,253}$(?!\n)")]
BasePort = Annotated[int, Meta(ge=1, le=65000)]


class HostSpec(Settings, frozen=True, kw_only=True):
    name: Identifier
    # The DNS name or IPv4 address at which other hosts and clients reach this host.
    address: Address
    # Members are served by the workers of their own region while it has any.
    region: Region = ""
    # One process per item, so a role may repeat. "agent" gives the host a share of the generated agents.
    roles: Annotated[tuple[Role, ...], Meta(min_length=1, max_length=100)]
    # The workers of this host run this many scorers in total.
    cores: PositiveInt = 2
    # Each of these replaces the inventory's value.
    base_port: BasePort | None = None
    listen_host: Address | None = None
    data_directory: Path | None = None


class Inventory(Settings, frozen=True, kw_only=True):
    hosts: tuple[HostSpec, ...]
    # A host's processes use consecutive ports from base_port.
    base_port: BasePort = 7400
    listen_host: Address = "0.0.0.0"
    # The parent of each process's data directory; None is data/ in the host directory.
    data_directory: Path | None = None
    round_trip_seconds: Seconds = 0.0
    # The storage limit of each replica.
    max_storage_bytes: PositiveInt | None = None

    def __post_init__(self) -> None:
        for name, count in Counter(host.name for host in self.hosts).items():
            if count > 1:
                raise ValueError(f"{count} hosts have name={name!r}")
        try:
            check_role_counts(role for host in self.hosts for role in host.roles)
        except InvalidInputError as error:
            raise ValueError(str(error)) from None


def check_role_counts(roles: Iterable[Role]) -> None:
    role_counts = Counter(roles)
    if role_counts["ledger"] not in VOTER_COUNTS:
        raise InvalidInputError(f"hosts have {role_counts['ledger']} ledger roles; expected 3 or 5")
    for role in ("orchestrator", "worker", "api"):
        if role not in role_counts:
            raise InvalidInputError(f"no host has role={role!r}")

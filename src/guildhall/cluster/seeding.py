"""Writes the genesis into a host's replica data directories, once."""

import shutil
from collections.abc import Iterable

import msgspec

from guildhall.accounting.records import StepPayload
from guildhall.cluster.layout import HostLayout
from guildhall.errors import ConflictError
from guildhall.formats.documents import decode_document
from guildhall.formats.versions import GENESIS_FILE_FORMAT
from guildhall.ledger.data_directory import check_no_ledger_data
from guildhall.ledger.maintenance.initialize import initialize_replica
from guildhall.system.durable_files import sync_directory


class Genesis(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = GENESIS_FILE_FORMAT.version
    payload: StepPayload
    assets: list[bytes]


def copy_unused_genesis(previous_hosts: Iterable[HostLayout], hosts: Iterable[HostLayout]) -> None:
    """Give each of hosts the genesis file that the previous directory of its replicas still has."""
    files = {frozenset(host.list_names("ledger")): host.genesis_file for host in previous_hosts}
    for host in hosts:
        if (file := files.get(frozenset(host.list_names("ledger")))) and file.exists():
            shutil.copy(file, host.genesis_file)


def seed_replicas(host: HostLayout) -> list[str]:
    """Initialize the host's replicas and return their names.

    The genesis file is deleted afterward, so a replica that loses its disk cannot start a second history.
    """
    directories = {name: host.get_data_directory(name) for name in host.list_names("ledger")}
    if not directories:
        return []
    if not host.genesis_file.exists():
        raise ConflictError(
            f"directory={host.directory} has no {host.genesis_file.name}, so either it or the --previous "
            "directory of its deployment is already initialized; run `guildhall host up`"
        )
    for directory in directories.values():
        if directory.exists():
            check_no_ledger_data(directory)
    genesis = decode_document(host.genesis_file.read_bytes(), Genesis, GENESIS_FILE_FORMAT)
    for directory in directories.values():
        initialize_replica(directory, genesis.payload, genesis.assets)
    host.genesis_file.unlink()
    sync_directory(host.directory)
    return list(directories)

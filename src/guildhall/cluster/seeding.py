"""Writes the genesis into a host's replica data directories, once."""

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


def seed_replicas(host: HostLayout) -> list[str]:
    """Initialize the host's replicas and return their names.

    The genesis file is deleted afterward, so a replica that loses its disk cannot start a second history.
    """
    directories = {name: host.get_data_directory(name) for name in host.list_names("ledger")}
    if not directories:
        return []
    if not host.genesis_file.exists():
        raise ConflictError(f"directory={host.directory} is already initialized")
    for directory in directories.values():
        if directory.exists():
            check_no_ledger_data(directory)
    genesis = decode_document(host.genesis_file.read_bytes(), Genesis, GENESIS_FILE_FORMAT)
    for directory in directories.values():
        initialize_replica(directory, genesis.payload, genesis.assets)
    host.genesis_file.unlink()
    sync_directory(host.directory)
    return list(directories)

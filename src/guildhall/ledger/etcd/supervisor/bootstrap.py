"""The file that authorizes a new etcd cluster and holds its initial keys."""

import zlib
from pathlib import Path

import msgspec

from guildhall.accounting.control.epochs import derive_unique_epoch, get_generation
from guildhall.errors import ConflictError
from guildhall.formats.documents import decode_document
from guildhall.formats.versions import BOOTSTRAP_FORMAT
from guildhall.ledger.etcd.client.checksums import append_checksum, remove_checksum
from guildhall.ledger.etcd.supervisor.promise import ETCD_DIRECTORY_NAME, write_promise
from guildhall.ledger.keyspace import keys
from guildhall.system.durable_files import create_directory, write_file_atomically

BOOTSTRAP_FILE_NAME = "bootstrap"
CONFIGURATION_FILE_NAME = "configuration"
# Holds the digest of the bootstrap from which the ledger was started.
DIGEST_KEY = "~guard/bootstrap"


class LedgerIdentity(msgspec.Struct, frozen=True):
    """Distinguishes ledgers that start with the same keys, such as two restores of one backup."""

    # 32 random bits, which the coordinator of the first recovery round chooses.
    ledger_id: int
    # The Unix time at which this replica stored ledger_id.
    timestamp: int


class Bootstrap(msgspec.Struct, frozen=True):
    key_values: dict[str, bytes]
    format_version: int = BOOTSTRAP_FORMAT.version
    identity: LedgerIdentity | msgspec.UnsetType = msgspec.UNSET

    @property
    def digest(self) -> int:
        """32 bits that distinguish different initial keys."""
        return zlib.crc32(msgspec.msgpack.encode(msgspec.structs.replace(self, identity=msgspec.UNSET)))

    @property
    def ledger_id(self) -> int:
        """A ledger that was started from format version 1 by a release before 0.4.0 has digest as its ID."""
        return self.digest if self.identity is msgspec.UNSET else self.identity.ledger_id

    def create_key_values(self) -> dict[str, bytes]:
        """Return the keys of the first generation. After a restore, their epoch is unique to identity."""
        if self.identity is msgspec.UNSET:
            return self.key_values
        key_values = self.key_values | {DIGEST_KEY: keys.encode_number(self.digest)}
        if get_generation(epoch := int(key_values.get(keys.EPOCH, 0))):
            epoch = derive_unique_epoch(epoch, self.identity.timestamp, self.identity.ledger_id)
            key_values[keys.EPOCH] = keys.encode_number(epoch)
        return key_values


def write_bootstrap(data_directory: Path, key_values: dict[str, bytes]) -> None:
    """Prepare a replica's data_directory for a new etcd cluster that starts with key_values, in order.

    The cluster is created once every replica holds the same key_values. Raises ConflictError if
    data_directory already holds an etcd member.
    """
    directory = data_directory / ETCD_DIRECTORY_NAME
    create_directory(directory, 0o700)
    if any(path.is_dir() for path in directory.iterdir()):
        raise ConflictError(f"data_directory={data_directory} already holds an etcd member")
    write_promise(data_directory, 0)
    (directory / CONFIGURATION_FILE_NAME).unlink(missing_ok=True)
    _store_bootstrap(directory / BOOTSTRAP_FILE_NAME, Bootstrap(key_values))


def write_identity(path: Path, identity: LedgerIdentity) -> None:
    """Durably replace the identity of the bootstrap at path."""
    _store_bootstrap(path, msgspec.structs.replace(read_bootstrap(path), identity=identity))


def read_bootstrap(path: Path) -> Bootstrap:
    """Raises IntegrityError if the file is corrupt, and UnsupportedFormatError for an unknown version."""
    content = remove_checksum(BOOTSTRAP_FILE_NAME, path.read_bytes())
    return decode_document(content, Bootstrap, BOOTSTRAP_FORMAT)


def _store_bootstrap(path: Path, bootstrap: Bootstrap) -> None:
    write_file_atomically(path, append_checksum(BOOTSTRAP_FILE_NAME, msgspec.msgpack.encode(bootstrap)))

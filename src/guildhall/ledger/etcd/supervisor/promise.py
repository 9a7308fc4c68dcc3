"""The file with a replica's promised generation and the format version of its data directory."""

from pathlib import Path

from guildhall.errors import IntegrityError
from guildhall.formats.promises import decode_promise, encode_promise
from guildhall.ledger.etcd.client.checksums import append_checksum, remove_checksum
from guildhall.system.durable_files import create_directory, write_file_atomically
from guildhall.system.limits import is_limit_error

ETCD_DIRECTORY_NAME = "etcd"
# Every release must find the file, so the name does not follow the version.
PROMISE_FILE_NAME = "promise.v1"


def read_promise(data_directory: Path) -> int:
    """Return the highest generation that this replica took part in; 0 if the record is lost.

    Raises UnsupportedFormatError if a later release has used data_directory.
    """
    path = data_directory / ETCD_DIRECTORY_NAME / PROMISE_FILE_NAME
    try:
        content = remove_checksum(PROMISE_FILE_NAME, path.read_bytes())
    except (OSError, IntegrityError) as error:
        if is_limit_error(error):
            raise
        return 0
    return decode_promise(content, data_directory)


def write_promise(data_directory: Path, generation: int) -> None:
    """Durably raise the promise to at least generation. Earlier releases then refuse data_directory."""
    content = encode_promise(max(generation, read_promise(data_directory)))
    path = data_directory / ETCD_DIRECTORY_NAME / PROMISE_FILE_NAME
    create_directory(path.parent, 0o700)
    write_file_atomically(path, append_checksum(PROMISE_FILE_NAME, content))

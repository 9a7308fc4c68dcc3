"""A node's private key and certificate on disk."""

import os
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

from guildhall.config import TlsConfig
from guildhall.errors import InvalidInputError, PermissionDeniedError
from guildhall.system.durable_files import PRIVATE_FILE_MODE, write_file_atomically
from guildhall.transport.tls import format_serial


@dataclass(frozen=True)
class NodeIdentity:
    member_id: str
    node_id: str
    serial: str
    expiry_time: datetime


def read_identity(certificate_file: Path) -> NodeIdentity:
    try:
        return get_node_identity(x509.load_pem_x509_certificate(certificate_file.read_bytes()))
    except OSError as error:
        raise InvalidInputError(
            f"cannot read certificate_file={certificate_file}: {error.strerror}"
        ) from error
    except ValueError as error:
        raise InvalidInputError(f"certificate_file={certificate_file} has no node certificate") from error


def get_node_identity(certificate: x509.Certificate) -> NodeIdentity:
    [member_id] = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)
    [node_id] = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    serial = format_serial(certificate.serial_number)
    return NodeIdentity(str(member_id.value), str(node_id.value), serial, certificate.not_valid_after_utc)


def require_writable_credentials(tls: TlsConfig) -> None:
    """Raise PermissionDeniedError unless replace_credentials can at least overwrite both files in place.

    Call this before requesting a certificate, because the request can invalidate the current one.
    """
    for path in tls.key_file, tls.certificate_file:
        if os.statvfs(path).f_flag & os.ST_RDONLY:
            raise PermissionDeniedError(f"cannot replace {path}: it is mounted read-only")
        owner_id = path.stat().st_uid
        if os.geteuid() not in (0, owner_id):
            raise PermissionDeniedError(f"cannot replace {path}: it belongs to uid={owner_id}")


def replace_credentials(tls: TlsConfig, key_pem: str, certificate_pem: str) -> None:
    """Replace the existing files of tls.

    An enrolled node has both values in one file, so they change together. With two files, an
    interruption leaves the old certificate_file, from which the renewal can be repeated.
    """
    _replace_file(tls.key_file, key_pem + certificate_pem)
    if not tls.certificate_file.samefile(tls.key_file):
        _replace_file(tls.certificate_file, certificate_pem)


def _replace_file(path: Path, text: str) -> None:
    """Preserve the owner, so that the agent can still read a file that root replaced."""
    owner_id = path.stat().st_uid
    try:
        write_file_atomically(path.resolve(), text.encode(), PRIVATE_FILE_MODE)
    except OSError:
        # path is a mount point, its directory is not writable, or the disk has no space for a second file.
        _overwrite_file(path, text.encode())
    # The agent's systemd unit forbids chown, even one that changes nothing.
    if owner_id != os.geteuid():
        os.chown(path, owner_id, -1)


def _overwrite_file(path: Path, data: bytes) -> None:
    """Use one write and no truncation, so that a killed process leaves the old or the new content."""
    path.chmod(PRIVATE_FILE_MODE)
    with path.open("r+b") as file:
        file.write(data.ljust(path.stat().st_size, b"\n"))
        file.flush()
        os.fsync(file.fileno())

"""Mutual TLS contexts, and the identity that a certificate's subject states."""

import math
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

from guildhall.config import TlsConfig
from guildhall.errors import InvalidInputError


@dataclass(frozen=True)
class PeerIdentity:
    """Subject fields: CN is name (for an agent, its node_id), OU is role and O is an agent's member_id."""

    name: str
    role: str
    member_id: str
    serial: str
    expiry_timestamp: float = math.inf

    def get_remaining_seconds(self) -> float:
        return self.expiry_timestamp - datetime.now(UTC).timestamp()

    def describe_expiry(self) -> str:
        return f"the certificate expired at {datetime.fromtimestamp(self.expiry_timestamp, UTC)}"


def format_serial(serial_number: int) -> str:
    return f"{serial_number:x}"


def create_tls_context(config: TlsConfig, *, is_server: bool) -> ssl.SSLContext:
    """Return a TLS 1.3 context that trusts only config.ca_file and requires a certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(config.ca_file)
        context.load_cert_chain(config.certificate_file, config.key_file)
    except OSError as error:
        raise InvalidInputError(
            f"cannot load ca_file={config.ca_file}, certificate_file={config.certificate_file} "
            f"and key_file={config.key_file}: {error}"
        ) from error
    return context


def get_peer_identity(tls_session: ssl.SSLObject) -> PeerIdentity:
    certificate: dict[str, Any] = tls_session.getpeercert() or {}
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    return PeerIdentity(
        name=subject.get("commonName", ""),
        role=subject.get("organizationalUnitName", ""),
        member_id=subject.get("organizationName", ""),
        serial=format_serial(int(certificate["serialNumber"], 16)),
        expiry_timestamp=ssl.cert_time_to_seconds(certificate["notAfter"]),
    )

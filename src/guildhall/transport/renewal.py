"""A node's request for its next certificate, which it authenticates by signing with its current key."""

import random
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.config import TlsConfig
from guildhall.errors import ConflictError, IntegrityError, PermissionDeniedError
from guildhall.transport.certificates import (
    Authority,
    create_key_and_request,
    encode_pem,
    load_key_pair,
    read_certificates,
)
from guildhall.transport.node_credentials import NodeIdentity, get_node_identity
from guildhall.wire.agent_messages import SignedRenewal

# A node renews this long before its expiry, so it can be offline for as long without expiring.
RENEWAL_MARGIN = timedelta(days=240)
# Spreads the renewals of nodes that were enrolled together.
RENEWAL_JITTER = timedelta(days=30)
# The API renews no certificate with more time left. The excess over the two above allows for clock skew.
MAX_RENEWAL_MARGIN = timedelta(days=366)
_SIGNATURE_PREFIX = b"guildhall node renewal 1\n"
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())


def get_renewal_time(node: NodeIdentity) -> datetime:
    return node.expiry_time - RENEWAL_MARGIN - random.Random(node.serial).random() * RENEWAL_JITTER


def find_authority_warning(ca_file: Path) -> str | None:
    """A node cannot replace the authority that it trusts, and the operator cannot see which copy it has."""
    expiry_time = max(certificate.not_valid_after_utc for certificate in read_certificates(ca_file))
    if expiry_time - datetime.now(UTC) > RENEWAL_MARGIN:
        return None
    return (
        f"ca_file={ca_file} is valid only until {expiry_time:%Y-%m-%d}; "
        "replace it with the operator's renewed service-ca.crt"
    )


def create_signed_renewal(tls: TlsConfig) -> tuple[str, SignedRenewal]:
    """Return a new private key's PEM, and the request for its certificate."""
    certificate, current_key = load_key_pair(tls.certificate_file, tls.key_file)
    key_pem, csr_pem = create_key_and_request()
    signature = current_key.sign(_SIGNATURE_PREFIX + csr_pem.encode(), _SIGNATURE_ALGORITHM)
    return key_pem, SignedRenewal(encode_pem(certificate), csr_pem, signature)


def verify_renewal(authority: Authority, renewal: SignedRenewal) -> NodeIdentity:
    """Return the node that signed renewal, if it is due. The caller must check that it is not revoked."""
    try:
        certificate = x509.load_pem_x509_certificate(renewal.certificate_pem.encode())
        certificate.verify_directly_issued_by(authority.certificate)
        public_key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
        public_key.verify(
            renewal.signature, _SIGNATURE_PREFIX + renewal.csr_pem.encode(), _SIGNATURE_ALGORITHM
        )
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise PermissionDeniedError("the renewal is not signed by a node of this cooperative") from error
    node = get_node_identity(certificate)
    remaining_time = node.expiry_time - datetime.now(UTC)
    if remaining_time <= timedelta(0):
        raise PermissionDeniedError(
            f"the certificate expired at {node.expiry_time}; run `guildhall node renew`"
        )
    if remaining_time > MAX_RENEWAL_MARGIN:
        raise ConflictError(f"the certificate is valid until {node.expiry_time} and not due for renewal")
    if node.expiry_time >= authority.certificate.not_valid_after_utc:
        raise ConflictError(
            f"the agent authority expires at {authority.certificate.not_valid_after_utc}; "
            "the operator must run `guildhall certificate renew`"
        )
    return node


def require_certificate_of_key(certificate_pem: str, key_pem: str) -> None:
    """Call this before overwriting the current credentials, which a wrong reply would otherwise destroy."""
    try:
        certified_key = x509.load_pem_x509_certificate(certificate_pem.encode()).public_key()
    except ValueError as error:
        raise IntegrityError("the reply to the renewal contains no certificate") from error
    if certified_key != serialization.load_pem_private_key(key_pem.encode(), password=None).public_key():
        raise IntegrityError("the reply to the renewal certifies another key")

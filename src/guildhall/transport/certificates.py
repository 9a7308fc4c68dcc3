"""Certificate authorities and EC P-256 keys. PEM values are str; transport.tls defines the subject fields."""

import ipaddress
import secrets
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from guildhall.errors import InvalidInputError
from guildhall.system.durable_files import PRIVATE_FILE_MODE, open_private_descriptor, write_file_atomically
from guildhall.transport.tls import format_serial

# A peer whose clock is behind by less than this accepts a new certificate.
BACKDATE_INTERVAL = timedelta(days=2 * 366)
AUTHORITY_VALIDITY = timedelta(days=20 * 366)
SERVICE_VALIDITY = timedelta(days=10 * 366)
AGENT_VALIDITY = timedelta(days=2 * 366)
# Browsers on macOS and iOS refuse a server certificate that spans more than 825 days, from any authority.
HTTPS_BACKDATE_INTERVAL = timedelta(days=60)
HTTPS_VALIDITY = timedelta(days=760)
EXPIRY_WARNING_INTERVAL = timedelta(days=60)
_SERIAL_DIGIT_COUNT = 31


@dataclass(frozen=True)
class Credentials:
    certificate_pem: str
    key_pem: str
    serial: str

    def save(self, certificate_file: Path, key_file: Path) -> None:
        certificate_file.write_text(self.certificate_pem)
        write_secret(key_file, self.key_pem)

    def save_bundle(self, path: Path) -> None:
        """Write the key and the certificate as one file, so that both are replaced atomically."""
        write_file_atomically(path, (self.key_pem + self.certificate_pem).encode(), PRIVATE_FILE_MODE)


@dataclass(frozen=True)
class Authority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls, name: str) -> Self:
        return cls._create_self_signed(_create_subject(name, "authority"), _create_key())

    def extend_validity(self) -> Self:
        """Return this authority with a new certificate, which is valid for AUTHORITY_VALIDITY from now.

        The subject and the key are unchanged, so both certificates verify everything that either issues.
        """
        return self._create_self_signed(self.certificate.subject, self.key)

    @classmethod
    def _create_self_signed(cls, subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> Self:
        usage = x509.KeyUsage(
            digital_signature=True,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            key_cert_sign=True,
            crl_sign=True,
            encipher_only=False,
            decipher_only=False,
        )
        now = datetime.now(UTC)
        builder = (
            _create_builder(
                subject, subject, key.public_key(), now - BACKDATE_INTERVAL, now + AUTHORITY_VALIDITY
            )
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(usage, critical=True)
        )
        return cls(builder.sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, certificate_file: Path, key_file: Path) -> Self:
        return cls(*load_key_pair(certificate_file, key_file))

    @property
    def certificate_pem(self) -> str:
        return encode_pem(self.certificate)

    def save(self, certificate_file: Path, key_file: Path) -> None:
        _create_credentials(self.certificate, self.key).save(certificate_file, key_file)

    def issue_service_certificate(self, name: str, role: str, hosts: Iterable[str]) -> Credentials:
        """Return a new key with a certificate that is valid as a client, and as a server on hosts."""
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        return self._issue_server_certificate(
            _create_subject(name, role), hosts, usages, SERVICE_VALIDITY, BACKDATE_INTERVAL
        )

    def extend_service_certificate(self, certificate: x509.Certificate) -> str:
        """Return the PEM of a new certificate with the key, subject, usages and hosts of certificate."""
        try:
            certificate.verify_directly_issued_by(self.certificate)
        except (ValueError, TypeError, InvalidSignature) as error:
            subject = certificate.subject.rfc4514_string()
            raise InvalidInputError(f"the certificate of {subject} is from another authority") from error
        extensions = [
            extension.value
            for extension in certificate.extensions
            if isinstance(extension.value, x509.ExtendedKeyUsage | x509.SubjectAlternativeName)
        ]
        public_key = cast(ec.EllipticCurvePublicKey, certificate.public_key())
        return encode_pem(self._sign_key(certificate.subject, public_key, SERVICE_VALIDITY, extensions))

    def issue_https_certificate(self, name: str, hosts: Iterable[str]) -> Credentials:
        """Return a new key with the certificate that an API server presents to browsers and other clients."""
        usages = [ExtendedKeyUsageOID.SERVER_AUTH]
        return self._issue_server_certificate(
            _create_subject(name, "https"), hosts, usages, HTTPS_VALIDITY, HTTPS_BACKDATE_INTERVAL
        )

    def _issue_server_certificate(
        self,
        subject: x509.Name,
        hosts: Iterable[str],
        usages: Iterable[x509.ObjectIdentifier],
        validity: timedelta,
        backdate_interval: timedelta,
    ) -> Credentials:
        key = _create_key()
        names = x509.SubjectAlternativeName([_parse_host(host) for host in dict.fromkeys(hosts)])
        certificate = self._sign_key(
            subject, key.public_key(), validity, [x509.ExtendedKeyUsage(usages), names], backdate_interval
        )
        return _create_credentials(certificate, key)

    def issue_agent_certificate(self, member_id: str, node_id: str) -> Credentials:
        """Return a new key with a client certificate, for an agent that the operator runs itself."""
        key = _create_key()
        return _create_credentials(self._sign_agent_key(key.public_key(), member_id, node_id), key)

    def sign_agent_request(self, csr_pem: str, member_id: str, node_id: str) -> tuple[str, str]:
        """Return (certificate PEM, serial). Only the public key is taken from csr_pem."""
        try:
            request = x509.load_pem_x509_csr(csr_pem.encode())
            public_key = request.public_key()
            is_signature_valid = request.is_signature_valid
        except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
            raise InvalidInputError("csr_pem is not a PEM certificate signing request") from error
        if not isinstance(public_key, ec.EllipticCurvePublicKey) or public_key.curve.name != "secp256r1":
            raise InvalidInputError("csr_pem must contain an EC P-256 public key")
        if not is_signature_valid:
            raise InvalidInputError("csr_pem has an invalid signature")
        certificate = self._sign_agent_key(public_key, member_id, node_id)
        return encode_pem(certificate), format_serial(certificate.serial_number)

    def _sign_agent_key(
        self, public_key: ec.EllipticCurvePublicKey, member_id: str, node_id: str
    ) -> x509.Certificate:
        usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
        return self._sign_key(
            _create_subject(node_id, "agent", member_id), public_key, AGENT_VALIDITY, [usage]
        )

    def _sign_key(
        self,
        subject: x509.Name,
        public_key: ec.EllipticCurvePublicKey,
        validity: timedelta,
        extensions: Sequence[x509.ExtensionType],
        backdate_interval: timedelta = BACKDATE_INTERVAL,
    ) -> x509.Certificate:
        # No certificate outlasts its authority, so the expiry of a chain is that of its leaf.
        now = datetime.now(UTC)
        expiry_time = min(now + validity, self.certificate.not_valid_after_utc)
        builder = _create_builder(
            subject, self.certificate.subject, public_key, now - backdate_interval, expiry_time
        )
        builder = builder.add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        for extension in (key_identifier, *extensions):
            builder = builder.add_extension(extension, critical=False)
        return builder.sign(self.key, hashes.SHA256())


def load_key_pair(
    certificate_file: Path, key_file: Path
) -> tuple[x509.Certificate, ec.EllipticCurvePrivateKey]:
    try:
        certificate = x509.load_pem_x509_certificate(certificate_file.read_bytes())
        key = serialization.load_pem_private_key(key_file.read_bytes(), password=None)
    except (OSError, ValueError, TypeError) as error:
        raise InvalidInputError(
            f"cannot load certificate_file={certificate_file} and key_file={key_file}: {error}"
        ) from error
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
        raise InvalidInputError(f"key_file={key_file} is not the EC key of {certificate_file}")
    return certificate, key


def read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the certificates in {path}: {error}") from error


def get_serial_expiry(serial: str) -> datetime | None:
    """Return the expiry that serial encodes, or None for one of release 0.1.0's random 159-bit serials."""
    if len(serial) != _SERIAL_DIGIT_COUNT:
        return None
    return datetime.fromtimestamp(int(serial[1:11], 16), UTC)


def create_key_and_request() -> tuple[str, str]:
    """Return (private key PEM, certificate signing request PEM) for Authority.sign_agent_request."""
    key = _create_key()
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return _encode_key(key), encode_pem(builder.sign(key, hashes.SHA256()))


def write_secret(path: Path, text: str) -> None:
    """Create path with mode 0600."""
    with open(path, "w", opener=open_private_descriptor) as file:
        file.write(text)


def _create_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _create_subject(name: str, role: str, member_id: str = "") -> x509.Name:
    fields = {
        NameOID.ORGANIZATION_NAME: member_id,
        NameOID.ORGANIZATIONAL_UNIT_NAME: role,
        NameOID.COMMON_NAME: name,
    }
    return x509.Name([x509.NameAttribute(oid, value) for oid, value in fields.items() if value])


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    start_time: datetime,
    expiry_time: datetime,
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(_create_serial_number(expiry_time))
        .not_valid_before(start_time)
        .not_valid_after(expiry_time)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_serial_number(expiry_time: datetime) -> int:
    """Return a version digit, the expiry and 80 random bits.

    The ledger records only the serials of nodes' certificates, and so knows the expiry of an offline node.
    """
    return int(f"1{int(expiry_time.timestamp()):010x}{secrets.token_hex(10)}", 16)


def _create_credentials(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> Credentials:
    return Credentials(encode_pem(certificate), _encode_key(key), format_serial(certificate.serial_number))


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def encode_pem(value: x509.Certificate | x509.CertificateSigningRequest) -> str:
    return value.public_bytes(serialization.Encoding.PEM).decode()


def _encode_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()

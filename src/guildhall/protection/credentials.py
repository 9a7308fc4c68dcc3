"""The files of a custodian. Its own authority issues them, so the operator's files cannot replace them."""

from collections.abc import Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.config import CustodianConfig, Endpoint, TlsConfig, write_config
from guildhall.errors import InvalidInputError
from guildhall.protection.sealing import format_custodian_key
from guildhall.system.durable_files import PUBLIC_FILE_MODE, write_file_atomically
from guildhall.system.output_directory import create_output_directory
from guildhall.transport.certificates import Authority, encode_pem, load_key_pair, read_certificates

AUTHORITY_NAME = "guildhall custodian authority"
AUTHORITY_FILE = "custodian-authority.crt"
AUTHORITY_KEY_FILE = "custodian-authority.key"
SERVICE_CA_FILE = "service-ca.crt"
CONFIG_FILE = "custodian.toml"


def create_custodian_directory(
    output_directory: Path, service_ca_file: Path, endpoints: Sequence[Endpoint]
) -> Path:
    """Write a private directory for each process, and return the public certificate of the new authority."""
    service_pem = "".join(map(encode_pem, read_certificates(service_ca_file)))
    authority = Authority.create(AUTHORITY_NAME)
    tls = TlsConfig(
        ca_file=Path(SERVICE_CA_FILE), certificate_file=Path("custodian.crt"), key_file=Path("custodian.key")
    )
    with create_output_directory(output_directory):
        (output_directory / AUTHORITY_FILE).write_text(authority.certificate_pem)
        for endpoint in endpoints:
            directory = output_directory / endpoint.name
            directory.mkdir(mode=0o700)
            (directory / tls.ca_file).write_text(service_pem)
            authority.save(directory / AUTHORITY_FILE, directory / AUTHORITY_KEY_FILE)
            credentials = authority.issue_service_certificate(endpoint.name, "custodian", [endpoint.host])
            credentials.save(directory / tls.certificate_file, directory / tls.key_file)
            config = CustodianConfig(
                name=endpoint.name,
                tls=tls,
                listen_host="0.0.0.0",
                port=endpoint.port,
                authority_file=Path(AUTHORITY_FILE),
                authority_key_file=Path(AUTHORITY_KEY_FILE),
            )
            write_config(directory / CONFIG_FILE, config)
    return output_directory / AUTHORITY_FILE


def renew_custodian_certificates(config: CustodianConfig) -> None:
    """Keep both keys, so that nodes' pins and earlier copies of the authority's certificate stay valid."""
    authority = Authority.load(config.authority_file, config.authority_key_file).extend_validity()
    certificate, _ = load_key_pair(config.tls.certificate_file, config.tls.key_file)
    certificate_pem = authority.extend_service_certificate(certificate)
    write_file_atomically(config.tls.certificate_file, certificate_pem.encode(), PUBLIC_FILE_MODE)
    write_file_atomically(config.authority_file, authority.certificate_pem.encode(), PUBLIC_FILE_MODE)


def read_custodian_key(authority_file: Path) -> str:
    """Return the value that nodes pin."""
    public_key = read_certificates(authority_file)[0].public_key()
    if not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise InvalidInputError(f"{authority_file} has no EC key; expected a custodian's {AUTHORITY_FILE}")
    return format_custodian_key(public_key)

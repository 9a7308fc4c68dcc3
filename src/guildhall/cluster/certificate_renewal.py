"""Renews the authorities and the service certificates of a deployment or local cluster in place."""

import os
from pathlib import Path

import tomlkit
from cryptography import x509

from guildhall.cluster import admin, layout
from guildhall.system.durable_files import PUBLIC_FILE_MODE, write_file_atomically
from guildhall.transport.certificates import Authority, encode_pem, load_key_pair, read_certificates


def get_https_file_name(api_name: str) -> str:
    return f"{api_name}-https.pem"


def renew_deployment_certificates(directory: Path) -> list[Path]:
    """Return the host directories, whose processes use the new files after a restart. Safe to repeat.

    The previous certificates stay valid until they expire, so hosts can restart one at a time.
    """
    operator = admin.AdminDirectory(directory / admin.ADMIN_DIRECTORY)
    agent_ca_file = operator.directory / admin.AGENT_CA_FILE
    authority = Authority.load(operator.ca_file, operator.directory / admin.SERVICE_CA_KEY_FILE)
    agent_authority = Authority.load(agent_ca_file, operator.directory / admin.AGENT_CA_KEY_FILE)
    authority, agent_authority = authority.extend_validity(), agent_authority.extend_validity()
    ca_files = [operator.ca_file, agent_ca_file]
    _extend_certificate(authority, operator.load_operator_config().tls.certificate_file)
    host_files = [*directory.glob(layout.HOST_FILE), *sorted(directory.glob(f"hosts/*/{layout.HOST_FILE}"))]
    hosts = [layout.HostLayout(path.parent) for path in host_files]
    for host in hosts:
        for name in set(host.list_names()) - {*host.list_names("agent"), *host.list_names("custodian")}:
            _renew_process(authority, host, name, operator.api_urls)
        ca_files += (host.directory / layout.CREDENTIALS_DIRECTORY).glob("*-ca.crt")
    for ca_file in ca_files:
        _replace_authorities(ca_file, [authority, agent_authority])
    topology = operator.load_operator_config().topology
    layout.check_all_hosts_updated(hosts, [each.name for each in (*topology.replicas, *topology.workers)])
    return [host.directory for host in hosts]


def _replace_authorities(ca_file: Path, authorities: list[Authority]) -> None:
    """Keep any other certificate that the operator has added to ca_file."""
    certificates = read_certificates(ca_file)
    for authority in authorities:
        certificates = [
            authority.certificate if certificate.public_key() == authority.key.public_key() else certificate
            for certificate in certificates
        ]
    write_file_atomically(ca_file, "".join(map(encode_pem, certificates)).encode(), PUBLIC_FILE_MODE)


def _renew_process(
    authority: Authority, host: layout.HostLayout, name: str, api_urls: tuple[str, ...]
) -> None:
    credentials_directory = host.directory / layout.CREDENTIALS_DIRECTORY
    certificate = _extend_certificate(authority, credentials_directory / f"{name}.crt")
    if host.get_role(name) == "worker":
        _add_missing_key(host.get_config_path(name), "api_urls", list(api_urls))
    if host.get_role(name) == "api":
        addresses = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        credentials = authority.issue_https_certificate(name, [str(address.value) for address in addresses])
        credentials.save_bundle(credentials_directory / get_https_file_name(name))
        relative_path = os.path.join("..", layout.CREDENTIALS_DIRECTORY, get_https_file_name(name))
        _add_missing_key(host.get_config_path(name), "https_credentials_file", relative_path)


def _extend_certificate(authority: Authority, certificate_file: Path) -> x509.Certificate:
    """Keep the key, which is in another file: etcd rereads both at any time, and they must always match."""
    certificate, _ = load_key_pair(certificate_file, certificate_file.with_suffix(".key"))
    write_file_atomically(
        certificate_file, authority.extend_service_certificate(certificate).encode(), PUBLIC_FILE_MODE
    )
    return certificate


def _add_missing_key(config_file: Path, key: str, value: str | list[str]) -> None:
    """A configuration written by release 0.1.0 lacks key."""
    document = tomlkit.parse(config_file.read_text("utf-8-sig"))
    if key not in document:
        document[key] = value
        write_file_atomically(config_file, tomlkit.dumps(document).encode(), PUBLIC_FILE_MODE)

"""Loopback TLS credentials with the same trust relationships as a generated cluster."""

from pathlib import Path

from guildhall.config import TlsConfig
from guildhall.transport.certificates import Authority, Credentials


class CertificateFactory:
    """Creates a service authority and an agent authority in directory, and issues certificates from them."""

    def __init__(self, directory: Path):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.service_authority = Authority.create("test service authority")
        self.agent_authority = Authority.create("test agent authority")
        self.ca_file = directory / "service-ca.crt"
        self.ca_file.write_text(self.service_authority.certificate_pem)
        self.worker_ca_file = directory / "worker-ca.crt"
        self.worker_ca_file.write_text(
            self.service_authority.certificate_pem + self.agent_authority.certificate_pem
        )
        self.agent_ca_file, self.agent_ca_key_file = directory / "agent-ca.crt", directory / "agent-ca.key"
        self.agent_authority.save(self.agent_ca_file, self.agent_ca_key_file)

    def create_service_tls(self, name: str, role: str) -> TlsConfig:
        credentials = self.service_authority.issue_service_certificate(name, role, ["127.0.0.1", "localhost"])
        ca_file = self.worker_ca_file if role == "worker" else self.ca_file
        return save_tls_config(credentials, self.directory, name, ca_file)

    def create_agent_tls(self, member_id: str, node_id: str) -> tuple[TlsConfig, str]:
        """Return the agent's TLS configuration and its certificate serial."""
        credentials = self.agent_authority.issue_agent_certificate(member_id, node_id)
        return save_tls_config(credentials, self.directory, node_id, self.ca_file), credentials.serial


def save_tls_config(credentials: Credentials, directory: Path, name: str, ca_file: Path) -> TlsConfig:
    """Write name.crt and name.key in directory, and return the configuration that loads them."""
    certificate_file, key_file = directory / f"{name}.crt", directory / f"{name}.key"
    credentials.save(certificate_file, key_file)
    return TlsConfig(ca_file=ca_file, certificate_file=certificate_file, key_file=key_file)

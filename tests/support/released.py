"""The files that each release wrote, and the values that it read from them."""

import json
import os
import re
import tarfile
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from guildhall.cluster.local import LocalCluster
from guildhall.cluster.ports import allocate_ports
from guildhall.config import AgentConfig, load_config
from guildhall.ledger.etcd.log_files.wal import SEGMENT_BYTES
from guildhall.protection.credentials import AUTHORITY_FILE, read_custodian_key
from guildhall.protection.noise_keys import get_noise_key_path
from guildhall.transport.certificates import write_secret

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"
PORT_PATTERN = re.compile(r"(?<=port = )[0-9]+|(?<=127\.0\.0\.1:)[0-9]+")


class Release:
    def __init__(self, name, format_version):
        self.name = name
        self.format_version = format_version
        self.directory = FIXTURES_DIRECTORY / f"version-{format_version}"
        self.expected = json.loads((self.directory / "expected.json").read_text())
        self.model_version = self.expected["model"]["version"]

    def __str__(self):
        return self.name

    def extract_files(self, directory, *prefixes):
        """Extract the files whose names start with one of prefixes, or all files."""
        with tarfile.open(self.directory / "files.tar.xz") as archive:
            members = (member for member in archive if member.name.startswith(prefixes or ""))
            for member in members:
                path = directory / member.name
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(archive.extractfile(member).read())
        for path in directory.rglob("*.wal"):
            os.truncate(path, SEGMENT_BYTES)
        for path in directory.rglob("*.toml"):
            path.write_text(path.read_text().replace("/FIXTURE", str(directory)))

    def extract_cluster(self, directory):
        """Return the stopped cluster, with free ports and with certificates that are valid today."""
        self.extract_files(directory)
        texts = {path: path.read_text() for path in directory.rglob("*.toml")}
        old_ports = {port for text in texts.values() for port in PORT_PATTERN.findall(text)}
        new_ports = dict(zip(old_ports, allocate_ports(len(old_ports)), strict=True))
        for path, text in texts.items():
            path.write_text(PORT_PATTERN.sub(lambda match: str(new_ports[match[0]]), text))
        reissue_certificates(directory)
        cluster = LocalCluster(directory / "cluster")
        for name, noise_key in self.expected.get("noise_keys", {}).items():
            config = load_config(cluster.get_config_path(name), AgentConfig)
            get_noise_key_path(config).write_bytes(bytes.fromhex(noise_key))
            if config.custodian_key:
                path = cluster.get_config_path(name)
                custodian_key = read_custodian_key(next(directory.rglob(AUTHORITY_FILE)))
                path.write_text(path.read_text().replace(config.custodian_key, custodian_key))
        return cluster


RELEASE_0_1 = Release("0.1.0", format_version=1)
RELEASE_0_2 = Release("0.2.0", format_version=2)
RELEASE_0_3 = Release("0.3.0", format_version=3)
RELEASE_0_4 = Release("0.4.0", format_version=4)
RELEASE_0_5 = Release("0.5.0", format_version=5)
RELEASES = (RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4, RELEASE_0_5)


def list_cases(name):
    """Return a pair of a release and a key for each key of that release's expected[name]."""
    return [(release, key) for release in RELEASES for key in release.expected[name]]


def reissue_certificates(directory):
    """Give each certificate a new key and validity period. The ledger names the serials, so those stay."""
    paths = [*directory.rglob("*.crt"), *directory.rglob("*.pem")]
    files = {path: x509.load_pem_x509_certificates(path.read_bytes()) for path in paths}
    subjects = {certificate.subject for certificates in files.values() for certificate in certificates}
    keys = {subject: ec.generate_private_key(ec.SECP256R1()) for subject in subjects}
    start_time = datetime.now(UTC) - timedelta(days=1)

    def reissue_certificate(original):
        builder = x509.CertificateBuilder(
            issuer_name=original.issuer,
            subject_name=original.subject,
            public_key=keys[original.subject].public_key(),
            serial_number=original.serial_number,
            extensions=list(original.extensions),
        )
        lifetime = original.not_valid_after_utc - original.not_valid_before_utc
        builder = builder.not_valid_before(start_time).not_valid_after(start_time + lifetime)
        return builder.sign(keys[original.issuer], hashes.SHA256()).public_bytes(Encoding.PEM)

    for path, certificates in files.items():
        path.write_bytes(b"".join(map(reissue_certificate, certificates)))
        key_pem = keys[certificates[0].subject].private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
        if path.suffix == ".pem":
            path.write_bytes(key_pem + path.read_bytes())
            path.chmod(0o600)
        else:
            write_secret(path.with_suffix(".key"), key_pem.decode())


def assert_released_values(actual, expected):
    """Assert that actual has every value of expected. It may have fields that the release lacked."""

    def select_fields(value, template):
        if isinstance(template, dict):
            return {name: select_fields(value[name], field) for name, field in template.items()}
        if isinstance(template, list):
            return [select_fields(*pair) for pair in zip(value, template, strict=True)]
        return value

    assert select_fields(msgspec.to_builtins(actual), expected) == expected


def read_files(directory):
    """Return the content and modification time of each file, to show that nothing was written."""
    return {
        path: (path.read_bytes(), path.stat().st_mtime_ns) for path in directory.rglob("*") if path.is_file()
    }

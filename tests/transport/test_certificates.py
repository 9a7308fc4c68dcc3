import stat
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from guildhall.errors import InvalidInputError
from guildhall.transport.certificates import Authority, create_key_and_request


def create_request(curve, subject):
    builder = x509.CertificateSigningRequestBuilder().subject_name(x509.Name.from_rfc4514_string(subject))
    request = builder.sign(ec.generate_private_key(curve), hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM).decode()


def test_agent_certificate_ignores_the_requested_subject():
    authority = Authority.create("agents")
    request = create_request(ec.SECP256R1(), "CN=worker-0,OU=worker")
    certificate_pem, serial = authority.sign_agent_request(request, "member-a", "node-1")
    certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
    certificate.verify_directly_issued_by(authority.certificate)
    assert certificate.subject.rfc4514_string() == "CN=node-1,OU=agent,O=member-a"
    assert int(serial, 16) == certificate.serial_number


def test_certificate_matches_the_local_key_and_tolerates_clock_skew():
    key_pem, request = create_key_and_request()
    certificate_pem, _ = Authority.create("agents").sign_agent_request(request, "member-a", "node-1")
    certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
    assert certificate.public_key() == serialization.load_pem_private_key(key_pem.encode(), None).public_key()
    assert certificate.not_valid_before_utc < datetime.now(UTC) - timedelta(days=365)


def test_invalid_requests_are_refused():
    authority = Authority.create("agents")
    with pytest.raises(InvalidInputError, match="not a PEM"):
        authority.sign_agent_request("text", "member-a", "node-1")
    with pytest.raises(InvalidInputError, match="P-256"):
        authority.sign_agent_request(create_request(ec.SECP384R1(), "CN=a"), "member-a", "node-1")


def test_saved_authority_has_a_private_key_file_and_loads_only_with_it(tmp_path):
    authority = Authority.create("first")
    authority.save(tmp_path / "first.crt", tmp_path / "first.key")
    Authority.create("second").save(tmp_path / "second.crt", tmp_path / "second.key")
    assert stat.S_IMODE((tmp_path / "first.key").stat().st_mode) == 0o600
    assert Authority.load(tmp_path / "first.crt", tmp_path / "first.key").certificate == authority.certificate
    with pytest.raises(InvalidInputError, match="is not the EC key"):
        Authority.load(tmp_path / "first.crt", tmp_path / "second.key")

from datetime import timedelta

import pytest
from msgspec.structs import replace

from guildhall.errors import ConflictError, IntegrityError, PermissionDeniedError
from guildhall.transport import certificates
from guildhall.transport.certificates import Authority, create_key_and_request, get_serial_expiry
from guildhall.transport.renewal import create_signed_renewal, require_certificate_of_key, verify_renewal
from tests.support.certificates import CertificateFactory


@pytest.fixture
def sign_renewal(tmp_path, monkeypatch):
    def sign_renewal(remaining_days):
        factory = CertificateFactory(tmp_path)
        monkeypatch.setattr(certificates, "AGENT_VALIDITY", timedelta(days=remaining_days))
        tls, _ = factory.create_agent_tls("clinic", "archive")
        return factory.agent_authority, create_signed_renewal(tls)[1]

    return sign_renewal


def test_due_renewal_identifies_its_node_whose_serial_encodes_the_expiry(sign_renewal):
    node = verify_renewal(*sign_renewal(100))
    assert (node.member_id, node.node_id) == ("clinic", "archive")
    assert get_serial_expiry(node.serial) == node.expiry_time
    assert get_serial_expiry("1" * 40) is None


def test_renewal_needs_the_authoritys_and_the_nodes_signature(sign_renewal):
    authority, renewal = sign_renewal(100)
    for arguments in [
        (Authority.create("test agent authority"), renewal),
        (authority, replace(renewal, csr_pem=create_key_and_request()[1])),
        (authority, replace(renewal, certificate_pem="text")),
        (authority, replace(renewal, signature=b"")),
    ]:
        with pytest.raises(PermissionDeniedError, match="not signed by a node"):
            verify_renewal(*arguments)


@pytest.mark.parametrize(
    ("remaining_days", "error_type", "message"),
    [(-1, PermissionDeniedError, "expired at"), (700, ConflictError, "not due")],
)
def test_renewal_outside_its_interval_is_refused(sign_renewal, remaining_days, error_type, message):
    with pytest.raises(error_type, match=message):
        verify_renewal(*sign_renewal(remaining_days))


def test_no_certificate_outlasts_its_authority(sign_renewal, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", timedelta(days=50))
    with pytest.raises(ConflictError, match="authority expires"):
        verify_renewal(*sign_renewal(700))


def test_certificate_of_another_key_is_refused(sign_renewal):
    with pytest.raises(IntegrityError, match="another key"):
        require_certificate_of_key(sign_renewal(100)[1].certificate_pem, create_key_and_request()[0])

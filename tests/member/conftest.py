import socket
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from guildhall.config import AgentConfig, Endpoint, load_config
from guildhall.member.enrollment import enroll_node
from guildhall.schemas import TokenInfo
from guildhall.transport.certificates import Authority
from tests.support.members import write_risk_examples
from tests.support.models import create_small_spec


@pytest.fixture
def client(tmp_path):
    """A mock Client with an enrollment token. The cooperative's only worker refuses connections."""
    authority = Authority.create("agents")

    def sign_request(member_id, node_id, csr_pem, replace_existing):
        return SimpleNamespace(certificate_pem=authority.sign_agent_request(csr_pem, member_id, node_id)[0])

    client = Mock(ca_file=tmp_path / "ca.crt", enroll_node=Mock(side_effect=sign_request))
    client.key_directories = (tmp_path / "keys",)
    client.ca_file.write_text(authority.certificate_pem)
    client.get_identity.return_value = TokenInfo("0" * 64, "enrollment", "clinic")
    client.get_signing_context.return_value = Mock(signed_profile=None, recovery_key=None, node_count=1)
    client.get_cooperative().manifest.model = create_small_spec()
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        host, port = reserved.getsockname()
        client.get_cooperative().workers = (Endpoint(name="worker-0", host=host, port=port),)
        yield client


@pytest.fixture
def data_files(tmp_path):
    return write_risk_examples(tmp_path / "data.csv", 10).paths


@pytest.fixture
def config(client, data_files, tmp_path):
    return load_config(
        enroll_node(client, "first", tmp_path / "node", data_files, disclosure="members"), AgentConfig
    )

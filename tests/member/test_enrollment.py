import errno
import os
import stat
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import verify_claim
from guildhall.cli import node
from guildhall.client.key_files import create_recovery_key, write_key
from guildhall.config import AgentConfig, load_config, write_config
from guildhall.config.stored_profile import StoredProfile, get_profile_path
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError, UnavailableError
from guildhall.member import enrollment
from guildhall.member.enrollment import enroll_node, renew_node
from guildhall.schemas import TokenInfo
from guildhall.transport.certificates import Authority
from guildhall.transport.node_credentials import read_identity
from guildhall.transport.tls import create_tls_context
from tests.agent.test_profile_guard import sign_claim
from tests.support.certificates import save_tls_config


def test_private_key_stays_on_the_node(client, config):
    assert "PRIVATE KEY" in config.tls.key_file.read_text()
    assert "PRIVATE KEY" not in str(client.mock_calls)
    assert stat.S_IMODE(config.tls.key_file.stat().st_mode) == 0o600


def test_custom_factory_must_be_named_by_the_administrator(client, data_files, tmp_path):
    manifest = client.get_cooperative().manifest
    manifest.model = replace(manifest.model, factory="vendor.model:create")
    arguments = client, "first", tmp_path / "node", data_files
    with pytest.raises(PermissionDeniedError, match="--model-factory"):
        enroll_node(*arguments)
    with pytest.raises(InvalidInputError, match="differs from the cooperative's"):
        enroll_node(*arguments, model_factory="reviewed.model:create")
    client.enroll_node.assert_not_called()
    path = enroll_node(*arguments, model_factory="vendor.model:create")
    assert load_config(path, AgentConfig).model == manifest.model


def test_local_failures_do_not_consume_the_token(client, data_files, tmp_path):
    with pytest.raises(InvalidInputError, match=r"missing\.csv"):
        enroll_node(client, "first", tmp_path / "node", [tmp_path / "missing.csv"])
    with pytest.raises(ConflictError, match="not empty"):
        enroll_node(client, "first", tmp_path, data_files)
    with pytest.raises(FileExistsError):
        enroll_node(client, "first", tmp_path / "node", data_files, data_directory=data_files[0])
    client.enroll_node.assert_not_called()
    assert data_files[0].is_file()
    assert list((tmp_path / "node").iterdir()) == []


def test_member_token_does_not_enroll(client, data_files, tmp_path):
    client.get_identity.return_value = TokenInfo("0" * 64, "member", "clinic")
    with pytest.raises(PermissionDeniedError, match="token issue enrollment"):
        enroll_node(client, "first", tmp_path / "node", data_files)


def test_failed_renewal_preserves_the_credentials(client, config):
    expected = config.tls.key_file.read_bytes()
    client.enroll_node.side_effect = UnavailableError("no quorum")
    with pytest.raises(UnavailableError):
        renew_node(client, config)
    client.get_identity.return_value = TokenInfo("0" * 64, "member", "other")
    with pytest.raises(PermissionDeniedError, match="member_id='clinic'"):
        renew_node(client, config)
    assert config.tls.key_file.read_bytes() == expected


@pytest.mark.parametrize("key_source", ["pinned", "stored"])
def test_restored_node_adopts_no_keys_that_it_has_never_seen(client, config, key_source):
    """The operator can revoke the nodes of a member without keys, and then register its own."""
    profile = verify_claim(sign_claim(1), "first")
    client.get_signing_context.return_value.recovery_key = profile.recovery_key
    client.enroll_node.reset_mock()
    with pytest.raises(ConflictError, match="pin-profile"):
        renew_node(client, config)
    client.enroll_node.assert_not_called()
    if key_source == "pinned":
        config = replace(config, profile=profile)
    else:
        write_config(get_profile_path(config), StoredProfile(profile))
    assert renew_node(client, config) == read_identity(config.tls.certificate_file)
    client.enroll_node.assert_called_once()


def test_renewal_replaces_separate_key_and_certificate_files(client, config, tmp_path):
    credentials = Authority.create("agents").issue_agent_certificate("clinic", "first")
    tls = save_tls_config(credentials, tmp_path, "first", config.tls.ca_file)
    renewed = renew_node(client, replace(config, tls=tls))
    assert read_identity(tls.certificate_file).serial == renewed.serial != credentials.serial
    assert "PRIVATE KEY" not in tls.certificate_file.read_text()
    assert create_tls_context(tls, is_server=False)


@pytest.mark.parametrize("error_number", [errno.EBUSY, errno.ENOSPC], ids=["mount point", "full disk"])
def test_renewal_overwrites_a_file_that_cannot_be_replaced(client, config, monkeypatch, error_number):
    path = config.tls.key_file
    previous = read_identity(path)
    # Longer than the new content.
    path.write_text(path.read_text() + config.tls.ca_file.read_text())
    path.chmod(0o400)
    monkeypatch.setattr(os, "replace", Mock(side_effect=OSError(error_number, os.strerror(error_number))))

    assert renew_node(client, config).serial != previous.serial
    assert create_tls_context(config.tls, is_server=False)
    assert path.read_text().count("END CERTIFICATE") == 1
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_renewal_of_a_read_only_mount_requests_no_certificate(client, config, monkeypatch):
    client.enroll_node.reset_mock()
    monkeypatch.setattr(os, "statvfs", lambda path: SimpleNamespace(f_flag=os.ST_RDONLY))
    with pytest.raises(PermissionDeniedError, match="mounted read-only"):
        renew_node(client, config)
    client.enroll_node.assert_not_called()


def test_empty_argument_does_not_enroll_the_working_directory(client, data_files, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match="empty argument"):
        node.enroll_node.__wrapped__(client, "first", tmp_path / "node", [""])
    client.enroll_node.assert_not_called()


@pytest.mark.parametrize("key_directory_name", ["node", "node/keys", "node/.config/guildhall/keys"])
def test_failed_enrollment_keeps_the_keys_that_it_has_registered(
    client, data_files, tmp_path, monkeypatch, key_directory_name
):
    def create_first_keys(*_):
        key_paths.append(write_key(client.key_directories[0], create_recovery_key("test", "clinic")))

    client.key_directories, key_paths = (tmp_path / key_directory_name,), []
    monkeypatch.setattr(enrollment, "create_first_keys", create_first_keys)
    with pytest.raises(OSError):
        enroll_node(client, "first", tmp_path / "node", data_files, data_directory=data_files[0] / "index")
    assert [path for path in (tmp_path / "node").rglob("*") if path.is_file()] == key_paths
    assert enroll_node(client, "first", tmp_path / "node", data_files).exists() and key_paths[0].exists()

import os
from datetime import timedelta

import pytest
from msgspec.structs import replace

from guildhall.errors import PermissionDeniedError
from guildhall.member.enrollment import renew_node
from guildhall.member.node_data import open_catalog
from guildhall.member.preflight import run_preflight
from guildhall.transport import certificates
from tests.support.members import get_failures
from tests.support.models import create_small_spec


def test_one_run_reports_every_problem_without_sample_text(config):
    config.tls.key_file.chmod(0o644)
    with config.data.paths[0].open("a") as file:
        file.write("confidential,insurance-risk,confidential\n")
    checks = list(run_preflight(replace(config, model=create_small_spec(cut="token"))))
    failures = get_failures(checks)
    assert "mode=0644" in failures["certificate"]
    assert "allow_token_activations" in failures["disclosure"]
    assert "cannot connect to worker-0" in failures["worker-0"]
    assert checks[-1].status == "warning"
    assert "10 samples from 10 rows in 1 file; invalid rows left out: 1" in checks[-1].detail
    assert "data.csv: line 12" in checks[-1].detail
    assert "confidential" not in str(checks)


def test_node_without_a_usable_row_fails(config):
    config.data.paths[0].write_text("text,label\n", "utf-16")
    assert "data.csv: refused: has the UTF-16 encoding" in get_failures(run_preflight(config))["data"]


def test_allowed_disclosure_is_stated(config):
    config = replace(config, model=create_small_spec(cut="token"), allow_token_activations=True)
    (check,) = [check for check in run_preflight(config) if check.name == "disclosure"]
    assert check.status == "ok"
    assert "allow_token_activations=true can reveal the text" in check.detail


def test_missing_model_code_does_not_hide_the_other_checks(config):
    checks = run_preflight(replace(config, model=replace(config.model, factory="absent.module:create")))
    assert set(get_failures(checks)) == {"model", "worker-0"}


def test_certificate_near_its_expiry_fails(client, config, monkeypatch):
    monkeypatch.setattr(certificates, "AGENT_VALIDITY", timedelta(days=5))
    renew_node(client, config)
    assert "node renew" in get_failures(run_preflight(config))["certificate"]


def test_copy_of_the_authority_near_its_expiry_is_reported(config, monkeypatch):
    monkeypatch.setattr(certificates, "AUTHORITY_VALIDITY", timedelta(days=200))
    config.tls.ca_file.write_text(certificates.Authority.create("services").certificate_pem)
    check = next(run_preflight(config))
    assert (check.name, check.status) == ("certificate", "warning")
    assert "renewed service-ca.crt" in check.detail


def test_another_user_does_not_write_the_index(config, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    with pytest.raises(PermissionDeniedError, match="run this command as that user"):
        open_catalog(config)

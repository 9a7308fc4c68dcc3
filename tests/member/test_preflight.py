import os
from datetime import timedelta

from msgspec.structs import replace

from guildhall.config import SyntheticSource
from guildhall.member.enrollment import renew_node
from guildhall.member.preflight import run_preflight
from guildhall.transport import certificates
from tests.support.members import get_failures
from tests.support.models import create_small_spec


def test_one_run_reports_every_problem_without_sample_text(config):
    config.tls.key_file.chmod(0o644)
    with config.data.paths[0].open("a") as file:
        file.write("confidential,insurance-risk,confidential\n")
    failures = get_failures(run_preflight(replace(config, model=create_small_spec(cut="token"))))
    assert "mode=0644" in failures["certificate"]
    assert "allow_token_activations" in failures["disclosure"]
    assert "cannot connect to worker-0" in failures["worker-0"]
    assert "data.csv: line 12" in failures["data"]
    assert "confidential" not in str(failures)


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


def test_another_user_does_not_write_the_index(config, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    config = replace(config, data=SyntheticSource(seed=0, sample_count=5))
    assert "run this command as that user" in get_failures(run_preflight(config))["data"]

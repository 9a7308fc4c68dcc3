"""What a member's command and an auditor report about a service that alters its answers."""

import itertools
import time
from types import SimpleNamespace

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace
from typer.testing import CliRunner

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.profiles import MaxTotalSkillGain, MaxUpdateNorm
from guildhall.cli import audit
from guildhall.cli.proof import add_proof
from guildhall.client import Client, statements
from guildhall.config import AgentConfig, load_config, write_config
from guildhall.errors import ConflictError, IntegrityError, InvalidInputError
from guildhall.proofs.signatures import encode_public_key, sign_message
from guildhall.proofs.verification.auditor import CheckpointAuditor
from guildhall.proofs.verification.member import VerificationOptions, verify_member
from guildhall.proofs.visit_log import get_log_directory, list_log_files
from guildhall.schemas.problems import AuthenticationError
from tests.support.cluster import create_test_spec, run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.modified_service import ModifiedService
from tests.support.proofs import (
    assert_verified,
    audit_checkpoint,
    select_failures,
    show_evidence,
    verify_as_member,
)
from tests.support.training import wait_for_entry

MEMBER_ID = "member-000"
NODE_ID = "member-000-node-0"
# Its version 2 is a signed relaxation, and its versions 3 and 4 lower the limit.
EDITING_ID = "member-001"
PROTECTED_ID = "member-002"
TOTAL_RULES = (MaxTotalSkillGain("insurance-risk", 100.0), MaxTotalSkillGain("sentiment", 100.0))
MONTH = "2100-01"
HISTORY = "history since state.json"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A paused cluster with a settled month, so that no test waits for a new signed checkpoint."""
    spec = create_test_spec(3, 1, orchestrator_count=1, worker_count=1, api_count=1, first_month=MONTH)
    protected = replace(spec.members[2], disclosure="protected", rules=TOTAL_RULES)
    spec = replace(spec, members=(*spec.members[:2], protected), custodian_count=1)
    with run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster:
        with cluster.create_client(MEMBER_ID) as member:
            member.edit_profile(MEMBER_ID, 0, [MaxUpdateNorm(1000)])
        with cluster.create_client(EDITING_ID) as member:
            for version, limit in enumerate([1000, 2000, 1500, 1200]):
                member.edit_profile(EDITING_ID, version, [MaxUpdateNorm(limit)])
        wait_for_entry(cluster, MEMBER_ID)
        wait_for_entry(cluster, PROTECTED_ID, lambda entry: entry.status == "applied")
        wait_for_steps(cluster, 10)
        with cluster.create_client("treasurer") as treasurer:
            treasurer.settle_month(MONTH, 100_000, end_early=True)
        wait_for_steps(cluster, 3)
        with cluster.create_client("operator") as operator:
            operator.set_paused(True)
        wait_for_status(cluster, lambda status: status.steps_in_flight == 0)
        yield cluster


@pytest.fixture
def service(cluster):
    with ModifiedService(cluster).serve_requests() as service:
        yield service


@pytest.fixture
def verify(cluster, service, tmp_path):
    return lambda *options: verify_as_member(cluster, tmp_path, *options, api_url=service.url)


@pytest.fixture(scope="module")
def applied_entries(cluster):
    with cluster.create_client(MEMBER_ID) as client:
        return [entry for entry in client.iterate_entries(MEMBER_ID) if entry.status == "applied"]


@pytest.fixture(scope="module")
def statement_file(cluster, tmp_path_factory):
    admin, directory = cluster.admin, tmp_path_factory.mktemp("statements")
    run_guildhall(
        *("payout", "statements", MONTH, directory, "--api-url", admin.api_urls[0]),
        *("--token-file", admin.get_token_file("treasurer"), "--ca-file", admin.ca_file),
    )
    return directory / f"{MONTH}-{MEMBER_ID}.csv"


def lower_amount(amounts, key):
    return amounts | {key: amounts[key] - 1}


def test_unmodified_service_passes(cluster, verify, statement_file, applied_entries):
    options = "--config", cluster.get_config_path(NODE_ID), "--statement", statement_file
    first, second = verify(*options), verify()

    assert_verified(first)
    assert f"sent {len(applied_entries)} applied updates" in first[f"log of {NODE_ID}"]
    assert first[f"history since {MONTH}-{MEMBER_ID}.proof.json"].startswith("ok")
    assert_verified(second)
    assert " 0 entries" in second["entries"]


def test_amount_that_differs_from_the_signed_one_is_reported(service, verify):
    service.alterations["settlement"] = lambda each: replace(
        each, amounts=lower_amount(each.amounts, MEMBER_ID)
    )

    assert list(select_failures(verify())) == ["amounts"]


def test_balance_that_differs_from_the_entries_is_reported(service, verify):
    service.alterations["balance"] = lambda balance: replace(balance, credit=0)
    assert list(select_failures(verify())) == ["amounts"]


def test_signed_balance_that_differs_from_the_entries_is_reported(service, verify):
    service.alterations["balance"] = lambda balance: replace(balance, credit=0)
    service.alterations["proof"] = lambda proof: service.sign_leaf(proof, credit=0)

    assert list(select_failures(verify())) == ["entries"]


def alter_signed_amount(service):
    service.alterations["settlement"] = lambda each: replace(
        each, amounts=lower_amount(each.amounts, MEMBER_ID)
    )
    service.alterations["proof"] = lambda proof: service.sign_leaf(
        proof, amounts=lower_amount(proof.leaf.amounts, MONTH)
    )


def test_amount_that_is_signed_again_leaves_evidence(service, verify, tmp_path):
    assert_verified(verify())
    alter_signed_amount(service)

    for _ in range(2):
        assert f"the amount of month='{MONTH}' has changed" in select_failures(verify())[HISTORY]
    assert "has changed" in select_failures(show_evidence(tmp_path))["history"]


def test_amount_that_differs_from_a_statements_proof_is_reported_in_the_first_run(
    service, verify, statement_file
):
    alter_signed_amount(service)

    (failure,) = select_failures(verify("--statement", statement_file)).values()
    assert "has changed" in failure


def test_amount_that_only_this_member_is_shown_has_no_cosignature(cluster, service, verify, tmp_path_factory):
    auditor_key = audit_checkpoint(cluster, tmp_path_factory.mktemp("auditor"))
    options = "--auditor-key", auditor_key, "--timeout-seconds", 0
    assert verify_as_member(cluster, tmp_path_factory.mktemp("honest"), *options)["auditor"].startswith("ok")
    alter_signed_amount(service)

    assert list(select_failures(verify(*options))) == ["auditor"]
    assert list(select_failures(verify("--timeout-seconds", 0))) == ["auditor"]


@pytest.mark.parametrize(
    "alter_entry",
    [
        lambda entry: None,
        lambda entry: replace(entry, profile_version=entry.profile_version + 1),
        lambda entry: replace(entry, status="vetoed", reason="deny_all"),
        lambda entry: replace(entry, status="unknown"),
        lambda entry: replace(entry, discount=1 << 16),
        lambda entry: replace(entry, path=(replace(entry.path[0], sample_count=1),)),
    ],
)
def test_altered_or_omitted_entry_is_reported(service, verify, applied_entries, alter_entry):
    service.alter_entry(applied_entries[2].step, alter_entry)

    for _ in range(2):
        assert list(select_failures(verify())) == ["entries"]
    service.alterations.clear()
    assert_verified(verify())


def test_entry_that_is_signed_again_leaves_evidence(service, verify, applied_entries, tmp_path):
    assert_verified(verify())
    service.forge_entry(applied_entries[2].step, lambda entry: replace(entry, discount=500))

    assert "the entries before" in select_failures(verify())[HISTORY]
    assert "the entries before" in select_failures(show_evidence(tmp_path))["history"]


def test_applied_entry_that_the_node_did_not_send_is_reported(cluster, service, verify, applied_entries):
    step = applied_entries[2].step
    service.forge_entry(
        step, lambda entry: replace(entry, path=(replace(entry.path[0], sample_start=10**6),))
    )
    assert_verified(verify())

    for _ in range(2):
        (failure,) = select_failures(verify("--config", cluster.get_config_path(NODE_ID))).values()
        assert failure.endswith(f"applied an update that the node did not send in step {step}")


@pytest.fixture
def check_log(cluster, service, tmp_path):
    def check_log(directory_name):
        options = "--config", cluster.get_config_path(f"{PROTECTED_ID}-node-0")
        directory = tmp_path / directory_name
        checks = verify_as_member(cluster, directory, *options, member_id=PROTECTED_ID, api_url=service.url)
        return checks[f"log of {PROTECTED_ID}-node-0"]

    return check_log


def test_gains_that_the_ledger_adds_to_another_skills_total_are_reported(service, check_log):
    service.forge_profile(1, TOTAL_RULES[::-1])

    assert "other skill gains than the node measured" in check_log("modified")


def test_entry_under_an_earlier_profile_cannot_discard_a_total(cluster, service, tmp_path):
    service.forge_entry(5, lambda entry: replace(entry, profile_version=0))

    checks = verify_as_member(cluster, tmp_path, member_id=PROTECTED_ID, api_url=service.url)
    assert "step=5 has profile_version=0, after profile_version=1" in select_failures(checks)["entries"]


@pytest.mark.parametrize("alteration", ["latest", "earlier", "signed", "signature"])
def test_relaxation_without_a_signature_is_reported(cluster, service, tmp_path, alteration):
    def verify(directory_name):
        return verify_as_member(cluster, tmp_path / directory_name, member_id=EDITING_ID, api_url=service.url)

    assert_verified(verify("honest"))
    if alteration == "signature":
        service.alterations["signing-context"] = lambda context: replace(context, signed_profile=None)
    else:
        service.forge_profile({"signed": 2, "earlier": 3, "latest": 4}[alteration], ())
        if alteration != "latest":
            del service.alterations["proof"]

    for _ in range(2):
        assert list(select_failures(verify("modified"))) == ["relaxations"]


def test_wrong_skill_gain_and_the_totals_after_it_are_reported(cluster, service, check_log):
    with cluster.create_client(PROTECTED_ID) as client:
        step = next(entry.step for entry in client.iterate_entries(PROTECTED_ID) if entry.skill_gains)
    assert check_log("honest").startswith("ok")
    service.forge_entry(step, lambda entry: replace(entry, skill_gains=(10**9, 0, 0, 0)))

    assert check_log("modified").startswith(
        f"failed: the ledger has other skill gains than the node measured in step {step}; "
        "the service sent the node other skill totals than the entries give in steps"
    )


def test_replaced_recovery_key_is_reported(cluster, service, verify, tmp_path):
    def verify_with_key(recovery_key, sequence_offset):
        def sign_key(proof):
            body = replace(proof.checkpoint.body, sequence=proof.checkpoint.body.sequence + sequence_offset)
            return service.sign_leaf(
                replace(proof, checkpoint=service.sign_body(body)), recovery_key=recovery_key
            )

        service.alterations["proof"] = sign_key
        return verify("--config", path)["keys"]

    config = load_config(cluster.get_config_path(NODE_ID), AgentConfig)
    write_config(
        path := tmp_path / "agent.toml", replace(config, profile=EnforcedProfile(recovery_key="11" * 32))
    )
    assert verify_with_key("11" * 32, 0).startswith("ok")
    assert verify_with_key("22" * 32, 1).startswith("failed")
    write_config(path, replace(config, profile=None))
    assert verify_with_key("33" * 32, 2).startswith("warning: the recovery key has changed")


def test_old_checkpoint_is_a_warning(service, verify):
    def backdate_proof(proof):
        return replace(proof, checkpoint=service.sign_body(proof.checkpoint.body, timestamp=0))

    service.alterations["proof"] = backdate_proof

    assert verify()["age"].startswith("warning")


@pytest.mark.parametrize(("has_later_file", "expected_status"), [(False, "failed"), (True, "warning")])
def test_missing_rows_are_a_violation_unless_the_node_restarted(
    cluster, verify, tmp_path, has_later_file, expected_status
):
    config = load_config(cluster.get_config_path(NODE_ID), AgentConfig)
    (source,) = list_log_files(get_log_directory(config.data_directory, NODE_ID))
    header, _, rows = source.read_bytes().partition(b"\n")
    (directory := get_log_directory(tmp_path, NODE_ID)).mkdir()
    (directory / "00000000").write_bytes(header + b"\n" + rows[:100])
    if has_later_file:
        (directory / "00000001").write_bytes(header + b"\n" + rows[-39:])
    write_config(tmp_path / "agent.toml", replace(config, data_directory=tmp_path))

    assert verify("--config", tmp_path / "agent.toml")[f"log of {NODE_ID}"].startswith(expected_status)


@pytest.mark.parametrize(
    ("edit_lines", "expected_text"),
    [
        (lambda lines: [*lines[:-1], lines[-1].replace(f",{MONTH}", f"0,{MONTH}")], "the service has signed"),
        (lambda lines: [line.replace("applied", "vetoed") for line in lines], "differs from the entry"),
        (lambda lines: [line for line in lines if not line.startswith("3,")], "its rows do not sum|omits"),
        (lambda lines: [line.replace(MONTH, "2100-02") for line in lines], "is not settled"),
    ],
)
def test_altered_statement_is_reported(verify, statement_file, tmp_path, edit_lines, expected_text):
    path = tmp_path / "statement.csv"
    path.write_text("\n".join(edit_lines(statement_file.read_text().splitlines())), "utf-8-sig")

    failure = select_failures(verify("--statement", path))["statement statement.csv"]
    assert any(text in failure for text in expected_text.split("|"))


def test_statement_of_ranges_is_verified(cluster, verify, tmp_path, monkeypatch):
    monkeypatch.setattr(statements, "MAX_ITEMIZED_STEPS", 0)
    with cluster.create_client(MEMBER_ID) as client:
        breakdowns = [client.get_breakdown(MONTH, MEMBER_ID)]
        (statement,) = statements.create_statements(client, client.get_settlement(MONTH), breakdowns)
    (path := tmp_path / "statement.csv").write_bytes(statement)

    assert statement.startswith(b"start_step")
    assert_verified(verify("--statement", path))


def test_file_of_another_kind_or_member_is_refused(verify, statement_file, tmp_path):
    with pytest.raises(InvalidInputError, match="is not a statement"):
        verify("--statement", statement_file.with_suffix(".txt"))
    with pytest.raises(InvalidInputError, match="is not a valid ProofFile"):
        verify("--receipt", statement_file)
    with pytest.raises(InvalidInputError, match="belongs to 'member-001'"):
        verify("--statement", statement_file.with_name(f"{MONTH}-member-001.csv"))


def test_other_service_key_is_reported_until_the_member_names_it(service, verify):
    assert_verified(verify())
    service.key = Ed25519PrivateKey.generate()

    def sign_next_checkpoint(proof):
        body = replace(proof.checkpoint.body, sequence=proof.checkpoint.body.sequence + 1)
        return service.sign_leaf(replace(proof, checkpoint=replace(proof.checkpoint, body=body)))

    service.alterations["proof"] = sign_next_checkpoint
    assert list(select_failures(verify())) == ["service key"]
    assert_verified(verify("--service-key", encode_public_key(service.key)))


def test_service_that_withholds_the_attestation_is_reported(service, verify, tmp_path):
    assert_verified(verify())
    service.alterations["proof"] = lambda proof: replace(proof, attestation=None)

    assert "has not attested" in select_failures(verify())[HISTORY]
    # The service has signed nothing false, so the file convinces no one else.
    assert show_evidence(tmp_path)["history"].startswith("skipped")


def test_treasurer_receives_a_proof_without_the_rules(cluster):
    with cluster.create_client("treasurer") as client:
        client.sign_checkpoint()
        proof = client.get_proof(MEMBER_ID)

    proof.verify_inclusion()
    assert (proof.leaf.profile_version, proof.profile) == (1, None)


def test_auditor_does_not_cosign_a_wrong_root(cluster, service, tmp_path):
    service.alterations["latest"] = lambda latest: replace(
        latest, checkpoint=service.sign_body(latest.checkpoint.body, root="00" * 32)
    )
    with Client(service.url, cluster.admin.read_token("auditor"), cluster.admin.ca_file) as client:
        auditor = CheckpointAuditor(client, tmp_path)
        with pytest.raises(IntegrityError, match="has root=0000"):
            next(auditor.follow_checkpoints())

    (evidence,) = tmp_path.glob("evidence-*.json")
    assert "00" * 32 in evidence.read_text()


def test_cosignature_must_be_valid_and_of_a_retained_checkpoint(cluster):
    key = Ed25519PrivateKey.generate()
    with cluster.create_client("auditor") as client:
        body = client.sign_checkpoint().body
        with pytest.raises(InvalidInputError):
            client.cosign_checkpoint(body.sequence, sign_message(key, replace(body, root="00" * 32)))
        with pytest.raises(InvalidInputError if body.sequence > 1 else ConflictError):
            client.cosign_checkpoint(body.sequence - 1, sign_message(key, body))
        for sequence in (0, body.sequence + 1000):
            with pytest.raises(ConflictError):
                client.cosign_checkpoint(sequence, sign_message(key, body))


@pytest.mark.parametrize("fields", [{}, {"amount_cents": 1}, {"month": "2100-02", "amount_cents": 0}])
def test_verification_compares_what_a_receipt_states(cluster, verify, tmp_path, fields):
    with cluster.create_client(MEMBER_ID) as client:
        receipt = add_proof(client, MEMBER_ID, client.request_payout(MONTH, MEMBER_ID))
    (path := tmp_path / "receipt.json").write_bytes(msgspec.json.encode(receipt | fields))

    checks = verify("--receipt", path)
    assert list(select_failures(checks)) == ["receipt receipt.json"] * bool(fields)
    assert "evidence" not in checks


def test_member_obtains_a_cosignature_although_every_checkpoint_is_replaced_before_it(
    cluster, tmp_path, monkeypatch
):
    with (
        cluster.create_client(MEMBER_ID) as member,
        cluster.create_client("operator") as operator,
        Client(member.api_urls, operator.issue_token("auditor").token, member.ca_file) as client,
    ):
        auditor = CheckpointAuditor(client, tmp_path)

        def run_slow_round(_):
            auditor.verify_latest()
            operator.issue_token("treasurer")
            operator.sign_checkpoint()
            auditor.cosign_checkpoint()

        # The member's wait between two polls is one round of the auditor.
        clock = SimpleNamespace(sleep=run_slow_round, monotonic=itertools.count().__next__, time=time.time)
        monkeypatch.setattr("guildhall.proofs.verification.member.time", clock)
        options = VerificationOptions(auditor_key=auditor.public_key, timeout_seconds=3)
        checks = verify_member(member, MEMBER_ID, tmp_path / "proofs", options)

    statuses = {check.name: check.status for check in checks}
    assert (statuses["auditor"], statuses["entries"]) == ("ok", "ok")


@pytest.mark.parametrize("is_renewed", [True, False])
def test_auditor_reads_a_renewed_token_and_exits_without_one(cluster, tmp_path, monkeypatch, is_renewed):
    admin, token_file = cluster.admin, tmp_path / "auditor.token"
    with cluster.create_client("operator") as operator:
        tokens = [operator.issue_token("auditor") for _ in range(1 + is_renewed)]
        token_file.write_text(tokens[0].token)

        def revoke_token(_):
            assert tokens, "the auditor continues with a revoked token"
            token_file.write_text(tokens[-1].token)
            operator.revoke_token(tokens.pop(0).token_sha256)

        monkeypatch.setattr("guildhall.proofs.verification.auditor.time", SimpleNamespace(sleep=revoke_token))
        arguments = ["--follow", tmp_path / "auditor", "--api-url", admin.api_urls[0]]
        arguments += ["--token-file", token_file, "--ca-file", admin.ca_file]
        result = CliRunner().invoke(audit.app, list(map(str, arguments)))

    assert isinstance(result.exception, AuthenticationError), result.exception
    assert not tokens
    assert ("Continuing with the new token" in result.stdout) == is_renewed

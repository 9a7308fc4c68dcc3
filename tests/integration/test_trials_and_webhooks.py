"""Trials and webhooks on one cluster with protected and consenting members."""

import re

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import ExcludeTask, MaxUpdateNorm, Profile
from guildhall.cli.main import main
from guildhall.data.synthetic import SYNTHETIC_TASKS
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.waiting import wait_until
from tests.support.webhook_receiver import run_receiver

CONSENTING_ID, PERMITTING_ID, REFUSING_ID = "member-000", "member-001", "member-002"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    overrides = {f"{PERMITTING_ID}-node-0": {"allow_trials": True}}
    spec = create_test_spec(3, 1, overrides, orchestrator_count=1, worker_count=1, custodian_count=1)
    protected_members = (replace(member, disclosure="protected") for member in spec.members[1:])
    spec = replace(spec, members=(spec.members[0], *protected_members))
    with run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster:
        wait_for_steps(cluster, 5)
        yield cluster


@pytest.fixture
def run_command(cluster, monkeypatch, capsys):
    def run_main(caller, *arguments, api_urls=cluster.admin.api_urls, expected_exit_code=0):
        monkeypatch.setenv("GUILDHALL_API_URL", ",".join(api_urls))
        monkeypatch.setenv("GUILDHALL_CA_FILE", str(cluster.admin.ca_file))
        monkeypatch.setenv("GUILDHALL_TOKEN_FILE", str(cluster.admin.token_files[caller]))
        with pytest.raises(SystemExit) as exit_info:
            main(list(map(str, arguments)))
        output = "".join(capsys.readouterr())
        assert exit_info.value.code == expected_exit_code, output
        return output

    return run_main


def test_trial_reports_vetoes_and_their_cost_but_withholds_no_update(cluster, run_command, tmp_path):
    member_ids = CONSENTING_ID, PERMITTING_ID, REFUSING_ID
    rules = f'[[rules]]\ntype = "max_skill_gain"\nskill = "{SYNTHETIC_TASKS[0].name}"\n'
    rules += '[[rules]]\ntype = "max_update_norm"\nlimit = 0\n'
    for member_id in member_ids:
        (path := tmp_path / member_id).write_text(f'member_id = "{member_id}"\nbase_version = 0\n{rules}')
        assert "not in force" in run_command(member_id, "trial", "start", path, "--update-count", 4)

    outputs = [run_command(each, "trial", "show", "--wait", "--revenue", 900) for each in member_ids]

    for output in outputs[:2]:
        assert "Updates evaluated: 4 of 4\nWould be vetoed: 100%" in output
        assert re.search(r"revenue of 900.00 USD, you would lose about ([1-8]\S+) USD of your \1", output), (
            output
        )
    assert "Updates evaluated: 0 of 4" in outputs[2]
    assert f"not evaluated: {REFUSING_ID}-node-0. Their administrator can set allow_trials" in outputs[2]
    assert "stopped" in run_command(REFUSING_ID, "trial", "stop")
    with cluster.create_client("auditor") as auditor:
        for member_id in member_ids:
            assert auditor.get_profile(member_id) == Profile()
            assert "vetoed" not in {entry.status for entry in auditor.iterate_entries(member_id)}


@pytest.mark.parametrize("member_id", [CONSENTING_ID, PERMITTING_ID])
def test_trial_of_an_exclusion_reports_the_score_and_the_samples_of_a_real_entry(cluster, member_id):
    with cluster.create_client(member_id) as client:
        client.start_trial(member_id, [ExcludeTask(task.name) for task in SYNTHETIC_TASKS], update_count=1)
        wait_until(lambda: client.get_trial(member_id).state == "completed")
        wait_for_steps(cluster, 2)
        report, entries = client.get_trial(member_id), list(client.iterate_entries(member_id))

    assert (report.vetoed_count, report.forgone_pay_fraction) == (0, 1)
    expected = {(entry.score, entry.path[0].sample_count) for entry in entries if entry.status == "applied"}
    assert (report.forgone_credit, report.excluded_sample_count) in expected


def test_webhook_survives_the_failure_of_the_server_that_was_delivering(cluster, run_command, tmp_path):
    node_id, secret_file = f"{CONSENTING_ID}-node-0", tmp_path / "secret"
    with run_receiver() as receiver, cluster.create_client(CONSENTING_ID) as member:
        receiver.is_answering.clear()
        options = "--secret-file", secret_file, "--allow-private-address", "--node-timeout-seconds", 1
        arguments = "webhook", "set", CONSENTING_ID, receiver.url, *options
        run_command("operator", *arguments, api_urls=cluster.admin.api_urls[:1])
        receiver.secret = secret_file.read_text().strip()
        wait_until(lambda: receiver.requests)
        wait_for_steps(cluster, 3)
        cluster.kill_process("api-0")
        receiver.is_answering.set()
        receipt = member.edit_profile(CONSENTING_ID, 0, [MaxUpdateNorm(1e6)])
        cluster.stop([node_id])

        [stoppage, *_] = wait_until(lambda: receiver.list_events("node.stopped"))
        [edit, *_] = wait_until(lambda: receiver.list_events("profile.changed"))

        assert stoppage.data == {"node_id": node_id, "reason": "disconnected"}
        assert edit.data == {"version": 1, "effective_step": receipt.effective_step}
        assert receiver.list_events()[1] == receiver.list_events()[0]
        assert secret_file.stat().st_mode & 0o077 == 0
        assert receiver.url in run_command(CONSENTING_ID, "webhook", "show")
        run_command("operator", "webhook", "remove", CONSENTING_ID)
        assert "has no webhook" in run_command(CONSENTING_ID, "webhook", "show", expected_exit_code=1)

"""Trials and webhooks on one cluster with protected and consenting members."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.cli.main import main
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.waiting import wait_until
from tests.support.webhook_receiver import run_receiver

CONSENTING_ID, PERMITTING_ID, REFUSING_ID = "member-000", "member-001", "member-002"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    spec = create_test_spec(3, 1, orchestrator_count=1, worker_count=1, custodian_count=1)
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

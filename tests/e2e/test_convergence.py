"""A cooperative with little data overfits, pauses by itself, resumes, and pays for each kind of month."""

import contextlib

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.cluster.spec import MemberSpec, SyntheticValidation
from guildhall.config import SyntheticSource
from guildhall.errors import ExpiredError
from guildhall.models.export import read_model_export
from tests.support.chromium import launch_chromium, requires_chromium, submit_token
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

MEMBERS = tuple(
    MemberSpec(member_id=f"member-{index}", nodes=(SyntheticSource(seed=index, sample_count=200),))
    for index in range(2)
)
REVENUE_CENTS = 100_000


def wait_for_convergence(cluster, min_epoch=0):
    def has_converged(status):
        is_paused = "has not improved" in (status.pause_reason or "")
        return is_paused and not status.steps_in_flight and status.epoch >= min_epoch

    return wait_for_status(cluster, has_converged, timeout_seconds=400)


def is_expired(client, version):
    try:
        return not client.download_weights(version)
    except ExpiredError:
        return True


@contextlib.contextmanager
def stop_second_agent(cluster):
    with cluster.create_client("operator") as client:
        cluster.stop(["member-1-node-0"])
        wait_until(lambda: client.get_health().connected_agent_count == 1)
        yield
        cluster.start(["member-1-node-0"])
        wait_until(lambda: client.get_health().connected_agent_count == 2)


def request_resumption(cluster):
    """The removal of a rule resumes training."""
    with cluster.create_client("member-0") as client:
        for rules in [MaxUpdateNorm(limit=100)], []:
            client.edit_profile("member-0", client.get_profile("member-0").version, rules)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    spec = create_training_spec(
        len(MEMBERS),
        orchestrator={"min_step_interval_seconds": 0},
        members=MEMBERS,
        validation=SyntheticValidation(sample_count=128),
        retention=RetentionPolicy(keep_latest=1),
        worker_count=1,
    )
    spec = replace(spec, policy=replace(spec.policy, pause_on_convergence=True, validation_draw_size=16))
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), spec) as cluster,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        monkeypatch.setenv("GUILDHALL_API_URL", cluster.admin.api_urls[0])
        monkeypatch.setenv("GUILDHALL_CA_FILE", str(cluster.admin.ca_file))
        monkeypatch.setenv("GUILDHALL_TOKEN_FILE", str(cluster.admin.get_token_file("operator")))
        yield cluster


@pytest.fixture(scope="module")
def settlements(cluster, tmp_path_factory):
    """The settlements of a month after convergence, which a member has caused, and then of a paused month."""
    revenue_file = tmp_path_factory.mktemp("revenue") / "revenue.txt"
    revenue_file.write_text("1000.00")

    def settle_open_month():
        month = wait_for_convergence(cluster).open_month
        run_guildhall(
            *("month", "settle", month, "--end-early", "--yes", "--revenue-file", revenue_file),
            *("--token-file", cluster.admin.get_token_file("treasurer")),
        )
        with cluster.create_client("treasurer") as treasurer:
            return treasurer.get_settlement(month)

    settle_open_month()
    request_resumption(cluster)
    wait_for_steps(cluster, 20)
    return settle_open_month(), settle_open_month()


def test_converged_and_paused_months_pay_and_explain_the_whole_revenue(cluster, settlements, tmp_path):
    converged, paused = settlements
    assert converged.end_step - converged.start_step >= 200
    assert paused.start_step == paused.end_step
    assert paused.amounts == converged.amounts
    assert sum(paused.amounts.values()) == REVENUE_CENTS
    assert min(paused.amounts.values()) > REVENUE_CENTS // 4
    for settlement in settlements:
        output = run_guildhall("explain", "--member", "member-1", "--month", settlement.month).stdout
        text = " ".join(output.split())
        assert f"member-1 receives {settlement.amounts['member-1'] / 100:.2f}" in text
        assert ("The model was not trained in this month." in text) == (settlement is paused)
    with cluster.create_client("auditor") as auditor:
        assert {entry.status for entry in auditor.iterate_entries("member-1", converged.start_step)} == {
            "applied"
        }
        auditor.download_export(tmp_path / "ledger.export", weights_from=None)
    run_guildhall("audit", tmp_path / "ledger.export")


@requires_chromium
def test_dashboard_shows_the_pause_and_both_months(cluster, settlements):
    with launch_chromium() as browser:
        for settlement in settlements:
            # The cluster's own authority is not in the browser's trust store.
            page = browser.new_page(ignore_https_errors=True)
            page.goto(f"{cluster.admin.api_urls[0]}#month={settlement.month}")
            submit_token(page, cluster.admin.read_token("member-1"))
            expect(page.locator("#pause")).to_contain_text("The model has not improved")
            breakdown = page.locator("#breakdown")
            expect(breakdown.locator("dt")).to_have_text(f"For {settlement.month}, member-1 receives")
            expect(breakdown.locator(".metric-value")).to_contain_text(
                f"{settlement.amounts['member-1'] / 100:.2f}"
            )
            is_paused = settlement.start_step == settlement.end_step
            assert ("The model was not trained in this month." in breakdown.inner_text()) == is_paused


def test_converged_cooperative_pauses_keeps_its_best_version_and_resumes(cluster, tmp_path):
    paused = wait_for_convergence(cluster)
    with cluster.create_client("operator") as client:
        best, latest = client.get_best_model(), client.get_latest_model()
        assert best.version < latest.version - 100 and best.validation_loss < latest.validation_loss
        assert f"best version is {best.version};" in run_guildhall("status").stdout
        assert "has not improved" in run_guildhall("explain", "--member", "member-0").stdout

        wait_until(lambda: is_expired(client, best.version - 1) and is_expired(client, best.version + 1))
        run_guildhall("model", "export", tmp_path / "export")
        assert read_model_export(tmp_path / "export")[0].model_version == best.version

        cluster.kill_process(paused.leader)
        cluster.start([paused.leader])
        assert wait_for_convergence(cluster, paused.epoch + 1).model_version == paused.model_version

        with stop_second_agent(cluster):
            request_resumption(cluster)
            wait_for_steps(cluster, 20)
            solitary_version = wait_for_convergence(cluster).model_version
        assert wait_for_entry(cluster, "member-1", start_step=solitary_version + 20).status == "applied"
        assert client.get_best_model() == best

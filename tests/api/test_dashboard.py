"""The dashboard in Chromium, against a running cluster."""

import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from guildhall.accounting.profiles import DenyAll
from tests.support.cluster import create_test_spec

CHROMIUM_PATH = os.environ.get("GUILDHALL_CHROMIUM") or shutil.which("chromium")
COOPERATIVE_NAME = '<img src="x" onerror="alert(1)"> & Co'
TIMEOUT_MS = 120_000

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="needs chromium on PATH, or GUILDHALL_CHROMIUM")


@pytest.fixture(scope="module")
def cluster_spec():
    return create_test_spec(4, 1, name=COOPERATIVE_NAME, currency="KWD", orchestrator_count=1, worker_count=1)


@pytest.fixture(scope="module")
def browser():
    expect.set_options(timeout=TIMEOUT_MS)
    arguments = [
        "--disable-gpu",
        "--disable-quic",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=arguments)
        yield browser
        browser.close()


@pytest.fixture
def page(cluster, browser):
    """An open dashboard. Fails on a script error, a policy violation or a request to another origin."""
    origin, errors, messages, urls = cluster.admin.api_urls[0], [], [], []
    # The cluster's own authority is not in the browser's trust store.
    with browser.new_context(ignore_https_errors=True) as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        assert "default-src 'none'" in page.goto(origin).headers["content-security-policy"]
        yield page
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.startswith(f"{origin}/")] == []


def submit_token(page, token):
    page.get_by_label("API token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def get_row(page, panel_id, text):
    return page.locator(f"#{panel_id} tr", has_text=text)


def test_auditor_sees_training_health_and_every_member(cluster, clients, page):
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.get_by_role("heading", level=1)).to_have_text(COOPERATIVE_NAME)
    expect(page.get_by_role("img", name="Validation loss by model version")).to_be_visible()
    expect(get_row(page, "health", "ledger-2").locator(".badge")).to_have_text("up")
    expect(page.locator("#balances tbody tr")).to_have_count(4)
    version = page.locator("#metrics .metric-value").first
    expect(version).not_to_have_text(version.inner_text())

    entry = next(entry for entry in clients["auditor"].iterate_entries("member-002") if entry.score)
    page.get_by_label("Step number").fill(str(entry.step))
    page.get_by_role("button", name="Show").click()
    expect(get_row(page, "step", "member-002")).to_contain_text(f"{entry.score:,}")
    expect(get_row(page, "step", "member-002")).to_contain_text(entry.path[0].node_id)


def test_member_sees_only_itself_and_its_vetoes(cluster, clients, page):
    submit_token(page, cluster.admin.read_token("member-001"))
    clients["member-001"].edit_profile("member-001", 0, [DenyAll()])
    expect(get_row(page, "member", "deny_all")).to_contain_text("vetoed")
    expect(page.locator("#member")).to_contain_text("Profile version 1")
    expect(page.locator("#step tbody tr")).to_have_count(1)
    expect(page.get_by_role("region", name="Balances")).to_be_hidden()
    assert "member-000" not in page.content()
    page.locator(".timeline .vetoed").first.click()
    expect(page.get_by_label("Step number")).not_to_have_value("")


def test_operator_sees_skip_reasons_and_a_pause(cluster, clients, page):
    submit_token(page, cluster.admin.read_token("operator"))
    clients["operator"].admit_member("newcomer")
    page.get_by_label("Selected member").select_option("newcomer")
    expect(get_row(page, "member", "no_data")).to_contain_text("skipped")
    clients["operator"].set_paused(True)
    expect(page.locator("#training-state")).to_have_text("Paused")
    clients["operator"].set_paused(False)
    expect(page.locator("#training-state")).to_have_text("Training")


def test_treasurer_sees_exact_amounts_and_no_profiles(cluster, clients, page):
    treasurer = clients["treasurer"]
    month = treasurer.get_status().open_month
    treasurer.settle_month(month, 2**53 + 1, end_early=True)
    treasurer.mark_paid(month, "member-000", "transfer-1")
    submit_token(page, cluster.admin.read_token("treasurer"))
    expect(page.locator("#settlement")).to_contain_text("9,007,199,254,740.993 KWD")
    expect(get_row(page, "settlement", "member-000").locator(".badge")).to_have_text("paid")
    expect(page.locator("#member")).not_to_contain_text("Profile")


def test_revocation_and_sign_out_remove_all_data(cluster, clients, page):
    issued = clients["operator"].issue_token("auditor")
    submit_token(page, issued.token)
    expect(page.locator("#dashboard")).to_be_visible()
    clients["operator"].revoke_token(issued.token_sha256)
    expect(page.get_by_role("alert")).to_contain_text("The token was refused")
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator("#dashboard")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API token")).to_be_visible()
    assert "member-000" not in page.content()


def test_page_fits_a_narrow_viewport(cluster, page):
    page.set_viewport_size({"width": 390, "height": 800})
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator("#dashboard")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 390


def test_outage_is_shown_until_the_cluster_recovers(cluster, page):
    submit_token(page, cluster.admin.read_token("operator"))
    cluster.kill_process("ledger-0")
    expect(get_row(page, "health", "ledger-0")).to_contain_text("unreachable")
    cluster.kill_process("ledger-1")
    expect(page.get_by_role("alert")).to_contain_text("ledger-1: unreachable")
    cluster.start(["ledger-0", "ledger-1"])
    expect(page.get_by_role("alert")).to_be_hidden()


def test_failed_leader_without_a_standby_is_shown(cluster, page):
    submit_token(page, cluster.admin.read_token("operator"))
    expect(page.locator("#training-state")).to_have_text("Training")
    cluster.kill_process("orchestrator-0")
    expect(page.locator("#training-state")).to_have_text("No leader")
    cluster.start(["orchestrator-0"])
    expect(page.locator("#training-state")).to_have_text("Training")

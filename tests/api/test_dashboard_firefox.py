"""The dashboard in Firefox. Playwright cannot drive Debian's build, so this uses Mozilla's own driver."""

import shutil

import pytest

from tests.support.waiting import wait_until

FIREFOX_PATH = shutil.which("firefox-esr")

pytestmark = pytest.mark.skipif(FIREFOX_PATH is None, reason="needs firefox-esr on PATH")


@pytest.fixture
def browser(tmp_path):
    browser = pytest.importorskip("marionette_driver.marionette").Marionette(
        bin=FIREFOX_PATH,
        port=0,
        headless=True,
        gecko_log=str(tmp_path / "firefox.log"),
        prefs={"network.dns.disabled": True, "network.proxy.type": 0},
    )
    try:
        # The cluster's own authority is not in the browser's trust store.
        browser.start_session({"acceptInsecureCerts": True})
        yield browser
    finally:
        browser.cleanup()


def test_every_panel_loads_and_the_url_selects_the_view(cluster, clients, browser):
    def find_element(selector):
        return browser.find_element("css selector", selector)

    def wait_for_text(element_id, expected):
        wait_until(lambda: expected in find_element(f"#{element_id}").text, timeout_seconds=120)

    treasurer = clients["treasurer"]
    treasurer.settle_month(treasurer.get_status().open_month, 2**53 + 1, end_early=True)
    browser.set_window_rect(width=1280, height=800)
    browser.navigate(f"{cluster.admin.api_urls[0]}/dashboard/#member=member-002&step=3&entries=0")
    find_element("#token").send_keys(cluster.admin.read_token("auditor"))
    find_element("#sign-in button").click()
    expected_texts = {
        "metrics": "time zone UTC",
        "training": "share of entries",
        "health": "ledger-2",
        "certificates": "Earliest expiry",
        "members": "member-003",
        "member-name": "member-002",
        "share": "Expected share",
        "entries": "steps: 0",
        "explanation": "entries were applied",
        "profile": "In force",
        "step": "(UTC)",
        "settlement": "Total 90,071,992,547,409.93 USD",
        "breakdown": "member-002 receives",
    }
    for element_id, expected in expected_texts.items():
        wait_for_text(element_id, expected)
    find_element(".timeline a").click()
    wait_for_text("step", "Step 0 ")
    browser.go_back()
    browser.refresh()
    wait_for_text("step", "Step 3 ")
    assert find_element("#step-number").get_property("value") == "3"
    assert not find_element("#alert").is_displayed()

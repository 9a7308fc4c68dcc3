"""Starts a Chromium that can reach only the loopback address."""

import contextlib
import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM_PATH = os.environ.get("GUILDHALL_CHROMIUM") or shutil.which("chromium")
TIMEOUT_MS = 120_000

requires_chromium = pytest.mark.skipif(
    CHROMIUM_PATH is None, reason="needs chromium on PATH, or GUILDHALL_CHROMIUM"
)


@contextlib.contextmanager
def launch_chromium():
    expect.set_options(timeout=TIMEOUT_MS)
    arguments = [
        "--disable-gpu",
        "--disable-quic",
        # A proxy would resolve names itself, and forward the browser's background requests.
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=arguments)
        yield browser
        browser.close()


def click_element(locator):
    """Locator.click is lost if a panel loads, and moves the element, between mousedown and mouseup."""
    locator.click(trial=True)
    locator.evaluate("element => { element.focus({ focusVisible: false }); element.click(); }")


def submit_token(page, token):
    page.get_by_label("API token").fill(token)
    page.get_by_role("button", name="Sign in").click()

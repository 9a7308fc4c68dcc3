"""Starts a Chromium that can reach only the loopback address."""

import contextlib
import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM_PATH = os.environ.get("GUILDHALL_CHROMIUM") or shutil.which("chromium")
TIMEOUT_MS = 120_000
MAX_CLICK_ATTEMPTS = 3
# A click goes to the common ancestor of the targets of mousedown and mouseup. Playwright verifies the first.
RECORD_CLICK_SCRIPT = """() => {
    window.isClickLost = true;
    const options = { capture: true, once: true };
    let control;
    addEventListener("mousedown", (event) => (control = event.target.closest("a, button, summary")), options);
    addEventListener("click", (event) => (window.isClickLost = !control?.contains(event.target)), options);
}"""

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
    """Click with the mouse, and again if a panel that loaded has moved the element before mouseup."""
    for _ in range(MAX_CLICK_ATTEMPTS):
        locator.page.evaluate(RECORD_CLICK_SCRIPT)
        locator.click()
        # Unlike evaluate, this tolerates a click that reloads the page.
        if locator.page.wait_for_function("() => String(window.isClickLost)").json_value() != "true":
            return
    pytest.fail(f"{locator} received none of {MAX_CLICK_ATTEMPTS} clicks")


def submit_token(page, token):
    page.get_by_label("API token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def list_low_contrast_texts(page):
    """Return the visible texts whose contrast is below WCAG's 4.5:1."""
    return page.evaluate("""() => {
        const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
        const paintColor = (color) => {
            canvas.fillStyle = color;
            canvas.fillRect(0, 0, 1, 1);
            const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((byte) => byte / 255)
                .map((value) => (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4));
            return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
        };
        const paintBackground = (element) => {
            if (element.parentElement) paintBackground(element.parentElement);
            return paintColor(getComputedStyle(element).backgroundColor);
        };
        const hasLowContrast = (element) => {
            const ratio = paintBackground(element) / paintColor(getComputedStyle(element).color);
            return Math.max(ratio, 1 / ratio) < 4.5;
        };
        const hasText = (element) => [...element.childNodes].some((node) => node.data?.trim());
        const elements = [...document.body.querySelectorAll("*")].filter((each) => each.checkVisibility());
        return elements.filter(hasText).filter(hasLowContrast).map((element) => element.textContent);
    }""")


@contextlib.contextmanager
def open_dashboard(browser, origin, width):
    """Fails on a script error, a policy violation, a request to another origin or horizontal overflow."""
    errors, messages, urls = [], [], []
    viewport = {"width": width, "height": 800}
    # The cluster's own authority is not in the browser's trust store.
    with browser.new_context(
        ignore_https_errors=True, viewport=viewport, timezone_id="America/Lima"
    ) as context:
        context.set_default_timeout(TIMEOUT_MS)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        assert "default-src 'none'" in page.goto(origin).headers["content-security-policy"]
        yield page
        page.unroute_all(behavior="ignoreErrors")
        assert page.evaluate("document.documentElement.scrollWidth") <= width
    assert errors == []
    assert [message for message in messages if "Content Security Policy" in message] == []
    assert [url for url in urls if not url.startswith(f"{origin}/")] == []

"""The dashboard starts, or says why not, when the requests for its files are limited or fail."""

import httpx
import pytest
from playwright.sync_api import expect

from tests.support.chromium import launch_chromium, requires_chromium
from tests.support.cluster import create_test_spec

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def cluster_spec():
    return create_test_spec(4, 1, worker_count=1)


@pytest.fixture(scope="module")
def browser():
    with launch_chromium() as browser:
        yield browser


@pytest.fixture
def page(browser):
    with browser.new_context(ignore_https_errors=True) as context:
        yield context.new_page()


@pytest.mark.parametrize("file_name", ["main.js", "format.js", "dashboard.css"])
def test_page_reloads_after_a_file_fails_to_load(cluster, page, file_name):
    page.route(f"**/{file_name}", lambda route: route.abort())
    page.goto(cluster.admin.api_urls[0])
    expect(page.get_by_text("A file of the dashboard did not load")).to_be_visible()
    page.unroute_all()
    expect(page.get_by_text("A file of the dashboard did not load")).to_be_hidden()
    expect(page.get_by_label("API token")).to_be_visible()
    expect(page.locator("body")).to_have_css("max-width", "1400px")


def test_page_without_javascript_names_the_requirement(cluster, browser):
    with browser.new_context(ignore_https_errors=True, java_script_enabled=False) as context:
        page = context.new_page()
        page.goto(cluster.admin.api_urls[0])
        expect(page.get_by_text("It needs JavaScript")).to_be_visible()


def test_files_load_after_the_address_has_exceeded_its_request_limit(cluster, page):
    origin, statuses = cluster.admin.api_urls[0], []
    page.on("response", lambda response: statuses.append(response.status))
    with httpx.Client(verify=False) as http:
        while http.get(f"{origin}/unknown").status_code != 429:
            pass
    for _ in range(3):
        page.goto(f"{origin}/dashboard")
    assert 429 not in statuses
    expect(page.get_by_label("API token")).to_be_visible()

"""The dashboard in Chromium at desktop and phone width, against a running cluster."""

import contextlib
import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from playwright.sync_api import expect

from guildhall.accounting.control.months import get_next_month
from guildhall.accounting.entries import SKIP_REASONS
from guildhall.accounting.profiles import (
    VETO_REASONS,
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxTotalSkillGain,
    MaxUpdateNorm,
)
from tests.support.chromium import (
    TIMEOUT_MS,
    click_element,
    launch_chromium,
    list_low_contrast_texts,
    open_dashboard,
    requires_chromium,
    submit_token,
)
from tests.support.cluster import create_test_spec, wait_for_status
from tests.support.waiting import wait_until

COOPERATIVE_NAME = '<img src="x" onerror="alert(1)"> & Co'
LONG_MEMBER_ID = "northwesternagriculturalproducersalliance"
NO_RESPONSE_TEXT = (
    "No current data. The server does not answer. Check your connection. The page retries automatically."
)
REVENUE_CENTS = 2**53 + 1
REVENUE_TEXT = "9,007,199,254,740.993 KWD"
TIME_ZONE = "Asia/Kuwait"

pytestmark = requires_chromium
at_phone_width = pytest.mark.parametrize("page", [390], indirect=True)


@pytest.fixture(scope="module")
def cluster_spec():
    return create_test_spec(
        4, 1, name=COOPERATIVE_NAME, currency="KWD", time_zone=TIME_ZONE, orchestrator_count=2, worker_count=1
    )


@pytest.fixture(scope="module")
def browser():
    with launch_chromium() as browser:
        yield browser


@pytest.fixture(scope="module", autouse=True)
def settlement(cluster, clients):
    """The first month's settlement, with eight members, of which four have data and one has departed."""
    for member_id in ("constructor", "newcomer", LONG_MEMBER_ID, "west-harbor-clinic"):
        clients["operator"].admit_member(member_id)
    wait_for_entry(clients, "west-harbor-clinic", 0)
    clients["operator"].remove_member("west-harbor-clinic")
    treasurer = clients["treasurer"]
    settlement = treasurer.settle_month(treasurer.get_status().open_month, REVENUE_CENTS, end_early=True)
    treasurer.mark_paid(settlement.month, "member-000", "transfer-1")
    return settlement


@pytest.fixture(params=[1280, 390])
def page(request, cluster, browser):
    with open_dashboard(browser, cluster.admin.api_urls[0], request.param) as page:
        yield page


@contextlib.contextmanager
def pause_training(cluster, clients):
    clients["operator"].set_paused(True)
    try:
        wait_for_status(cluster, lambda status: status.pause_reason and status.steps_in_flight == 0)
        yield
    finally:
        clients["operator"].set_paused(False)


def edit_profile(clients, member_id, rules):
    client = clients[member_id]
    return client.edit_profile(member_id, client.get_profile(member_id).version, rules)


def wait_for_entry(clients, member_id, start_step, predicate=lambda entry: True):
    def find_entry():
        return next(filter(predicate, clients["auditor"].iterate_entries(member_id, start_step)), None)

    return wait_until(find_entry, TIMEOUT_MS / 1000)


def select_member(page, member_id):
    click_element(page.locator("#members").get_by_role("link", name=member_id))


def select_step(page, step):
    expect(page.locator("#step table")).to_be_visible()
    page.get_by_label("Step number").fill(str(step))
    click_element(page.get_by_role("button", name="Show"))


def patch_response(page, url_pattern, update_body):
    """Modify the server's responses, for states that this cluster cannot reach quickly."""

    def fulfill_request(route):
        body = route.fetch().json()
        update_body(body)
        route.fulfill(json=body)

    page.route(url_pattern, fulfill_request)


def assert_not_clipped(locator):
    """Assert that each element is within the bounds of all its ancestors."""
    is_contained = locator.evaluate_all("""elements => elements.map(element => {
        const inner = element.getBoundingClientRect();
        for (let parent = element.parentElement; parent; parent = parent.parentElement) {
            const outer = parent.getBoundingClientRect();
            if (inner.right > outer.right + 1 || inner.bottom > outer.bottom + 1) return false;
        }
        return element.scrollWidth <= element.clientWidth + 1;
    })""")
    assert set(is_contained) == {True}


def get_row(page, panel_id, text):
    return page.locator(f"#{panel_id} tr", has_text=text)


def format_amount(cents):
    return f"{cents // 1000:,}.{cents % 1000:03} KWD"


def wait_for_refresh(page):
    version = page.locator("#metrics .metric-value").first
    expect(version).not_to_have_text(version.inner_text())


def submit_revenue(page, text):
    page.get_by_label("Expected revenue in KWD").fill(text)
    click_element(page.get_by_role("button", name="Preview"))


def test_auditor_sees_training_health_and_every_member(cluster, clients, page):
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.get_by_role("heading", level=1)).to_have_text(COOPERATIVE_NAME)
    expect(page.get_by_role("img", name="Validation loss by model version")).to_be_visible()
    expect(get_row(page, "health", "ledger-2").locator(".badge")).to_have_text("up")
    expect(page.locator("#members tbody tr")).to_have_count(8)
    wait_for_refresh(page)

    entry = next(entry for entry in clients["auditor"].iterate_entries("member-002") if entry.score)
    select_step(page, entry.step)
    expect(get_row(page, "step", "member-002")).to_contain_text(f"{entry.score:,}")
    expect(get_row(page, "step", "member-002")).to_contain_text(entry.path[0].node_id)


def test_lost_connection_shows_no_figures_under_another_name(cluster, clients, page):
    submit_token(page, cluster.admin.read_token("auditor"))
    member_panels = ("member", "balance", "share", "entries", "explanation", "profile", "breakdown")
    for panel_id in (*member_panels, "settlement", "step"):
        expect(page.locator(f"#{panel_id}")).to_contain_text(re.compile(r"\d"))
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_have_text(NO_RESPONSE_TEXT)
    expect(page.locator("#settlement.stale")).to_contain_text(REVENUE_TEXT)

    select_member(page, "member-002")
    page.get_by_label("Selected month").select_option(clients["auditor"].get_status().open_month)
    select_step(page, 3)

    expect(page.locator("#member-name")).to_have_text("member-002")
    for panel_id in (*member_panels, "settlement", "step"):
        assert page.locator(f"#{panel_id}").inner_text() == "Not loaded yet."
    page.context.set_offline(False)
    expect(page.locator("#step")).to_contain_text("Step 3 ")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_delayed_response_is_not_shown_under_another_name(cluster, page):
    def has_delayed_route():
        # Playwright runs route handlers only during one of its calls.
        page.title()
        return bool(delayed_routes)

    delayed_routes = []
    page.route("**/member-000/balance?*", lambda route: delayed_routes.append(route))
    submit_token(page, cluster.admin.read_token("auditor"))
    wait_until(has_delayed_route)
    select_member(page, "newcomer")
    expect(page.locator("#balance .metric-value")).to_have_text("0")
    with page.expect_request_finished(lambda request: "/member-000/balance" in request.url):
        delayed_routes[-1].continue_()
    page.evaluate("new Promise(requestAnimationFrame)")
    assert page.locator("#balance .metric-value").inner_text() == "0"


def test_url_restores_the_view_after_a_reload_and_going_back(cluster, clients, page, settlement):
    def expect_view(member_id, month, step):
        expect(page.locator("#member-name")).to_have_text(member_id)
        expect(page.locator("#members [aria-current=true]")).to_have_text(member_id)
        expect(page.get_by_label("Selected month")).to_have_value(month)
        expect(page.locator("#settlement")).to_contain_text(month)
        expect(page.get_by_label("Step number")).to_have_value(str(step))
        expect(page.locator("#step")).to_contain_text(f"Step {step} ")

    open_month = clients["auditor"].get_status().open_month
    submit_token(page, cluster.admin.read_token("auditor"))
    select_step(page, 2)
    select_member(page, "member-002")
    page.get_by_label("Selected month").select_option(open_month)
    select_step(page, 5)
    shared_url = page.evaluate("location.href")
    page.reload()
    expect_view("member-002", open_month, 5)
    page.go_back()
    expect_view("member-002", open_month, 2)
    page.go_back()
    page.go_back()
    expect_view("member-000", settlement.month, 2)

    page.evaluate("sessionStorage.clear()")
    page.goto("about:blank")
    page.goto(shared_url)
    submit_token(page, cluster.admin.read_token("treasurer"))
    expect_view("member-002", open_month, 5)


def test_unknown_selection_is_reported_in_its_panel(cluster, page):
    page.goto(f"{page.url}#member=nobody&month=1999-01&step=first")
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator("#member")).to_have_text("There is no member named nobody.")
    expect(page.locator("#balance")).to_have_text("The cooperative has no record of this selection.")
    expect(page.locator("#settlement")).to_have_text("The ledger has no month 1999-01.")
    expect(page.locator("#step table")).to_be_visible()
    expect(page.get_by_role("alert")).to_be_hidden()


def test_member_sees_only_itself_and_its_vetoes(cluster, clients, page):
    receipt = edit_profile(clients, "member-001", [DenyAll()])
    wait_for_entry(clients, "member-001", receipt.effective_step)
    page.goto(f"{page.url}#member=member-000")
    submit_token(page, cluster.admin.read_token("member-001"))
    expect(page.locator("#explanation")).to_contain_text("vetoed by rule 0 (deny_all)")
    expect(page.locator("#profile")).to_contain_text("Rule 0: deny_all")
    expect(page.locator("#step tbody tr")).to_have_count(1)
    expect(page.get_by_role("region", name="Members")).to_be_hidden()
    assert "member-000" not in page.content()
    click_element(page.locator(".timeline .vetoed").last)
    expect(page.get_by_label("Step number")).not_to_have_value("")


def test_veto_names_the_rule_of_the_version_that_decided(cluster, clients, page):
    rules = [MaxSkillGain("sentiment", 1000), MaxSkillGain("insurance-risk", 1e-6)]
    receipt = edit_profile(clients, "member-002", rules)
    entry = wait_for_entry(clients, "member-002", receipt.effective_step, lambda each: each.rule_index == 1)
    successor = edit_profile(clients, "member-002", [MaxTotalSkillGain("crop-advice", 500)])
    submit_token(page, cluster.admin.read_token("member-002"))
    expect(page.locator("#profile")).to_contain_text("together may improve crop-advice by at most 500")
    expect(page.locator("#explanation")).to_contain_text("No update may improve insurance-risk by more than")
    expect(page.locator("#explanation")).to_contain_text("The profile no longer has this rule")
    select_step(page, entry.step)

    cause = page.locator("#step .cause")
    expect(cause).to_contain_text("Rule 1: max_skill_gain skill=insurance-risk limit=0.000001.")
    measurement = re.search(r"improved the skill insurance-risk by (\S+),", cause.inner_text())[1]
    assert float(measurement) == pytest.approx(entry.measurement, rel=1e-3)
    click_element(page.get_by_role("link", name=f"Profile version {receipt.version}"))
    expect(page.locator("#profile")).to_contain_text("Rule 0: max_skill_gain skill=sentiment limit=1000")
    expect(page.locator("#profile")).to_contain_text(f"Replaced by version {successor.version}")


@at_phone_width
def test_long_table_is_cut_and_the_search_finds_an_omitted_member(cluster, page):
    def add_members(route):
        members = route.fetch().json()
        route.fulfill(
            json=[*members, *(members[0] | {"member_id": f"z-{index:04}"} for index in range(2000))]
        )

    def add_balances(route):
        table = route.fetch().json()
        table["balances"] |= {f"z-{index:04}": {"credit": index, "penalty": 0} for index in range(2000)}
        route.fulfill(json=table)

    page.route("**/v1/members", add_members)
    page.route("**/v1/balances?*", add_balances)
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator("#members tbody tr")).to_have_count(500)
    expect(page.locator("#member-count")).to_contain_text("The first 500 are shown")
    page.get_by_label("Search members").fill("z-1999")
    expect(page.locator("#members tbody td")).to_have_text(["z-1999", "1,999"])


def test_edit_is_pending_while_a_step_is_in_flight_and_in_force_during_a_pause(cluster, clients, page):
    in_force = edit_profile(clients, "member-003", [MaxUpdateNorm(1000)])
    wait_for_entry(clients, "member-003", in_force.effective_step)
    sections = page.locator("#profile section")
    with pause_training(cluster, clients):
        for limit in 2000, 3000, 4000:
            receipt = edit_profile(clients, "member-003", [MaxUpdateNorm(limit)])
        # As if the edits had been saved while the last step was in flight.
        version, state = clients["auditor"].get_status().model_version - 1, {"steps_in_flight": 1}
        patch_response(page, "**/v1/health", lambda health: health["status"].update(model_version=version))
        patch_response(page, "**/v1/status", lambda status: status.update(state))
        submit_token(page, cluster.admin.read_token("member-003"))
        expect(sections.locator(".badge")).to_have_text(["In force", "Pending"])
        expect(sections).to_contain_text(["limit=1000", "limit=4000"])
        state["steps_in_flight"] = 0
        expect(sections).to_contain_text([re.compile("In force in every step from now on.*limit=4000")])
        page.unroute_all(behavior="wait")
        expect(page.locator("#training-state")).to_have_text("Paused")
        expect(page.locator("#pause")).to_contain_text("The operator has paused training.")
        expect(page.locator("#explanation")).to_contain_text("recent entries")
    expect(sections).to_contain_text([f"In force from step {receipt.effective_step:,}"])
    expect(sections).to_have_count(1)
    expect(page.locator("#training-state")).to_have_text("Training")
    # Does not wait, because the cached explanation expires.
    assert "paused" not in page.locator("#dashboard").inner_text()


@at_phone_width
def test_running_total_is_the_sum_of_the_gains(cluster, clients, page):
    receipt = edit_profile(clients, "member-000", [MaxUpdateNorm(1000), MaxTotalSkillGain("sentiment", 500)])
    entry = wait_for_entry(clients, "member-000", receipt.effective_step, lambda each: each.skill_gains)
    wait_for_entry(clients, "member-000", entry.step + 1)
    submit_token(page, cluster.admin.read_token("member-000"))
    text = page.locator("#profile li").nth(1).inner_text()
    step, total = re.search(r"Running total before step ([\d,]+): (-?[\d.e-]*\d)", text).groups()
    inputs = clients["member-000"].get_step_inputs("member-000", int(step.replace(",", "")))
    assert float(total) == pytest.approx(inputs.skill_totals["sentiment"] / 1e9, rel=1e-3)


@at_phone_width
def test_pause_reason_is_shown_only_while_it_applies(cluster, page):
    def update_health(health):
        # The profiles of earlier tests may have stopped members, which the same notice reports.
        health["status"].update(pause_reason=state["pause_reason"], stopped_member_count=0, stopped_tasks=[])
        health["is_leader_alive"] = state["is_leader_alive"]

    automatic_reason = "the model has not improved; run `guildhall training resume`"
    state = {"pause_reason": automatic_reason, "is_leader_alive": True}
    patch_response(page, "**/v1/health", update_health)
    submit_token(page, cluster.admin.read_token("member-000"))
    expect(page.locator("#pause p")).to_have_text(
        "The model has not improved; run guildhall training resume."
    )
    state["is_leader_alive"] = False
    expect(page.locator("#pause")).to_be_hidden()
    state.update(pause_reason="the operator has paused training", is_leader_alive=True)
    expect(page.locator("#training-state")).to_have_text("Training")


@at_phone_width
def test_loss_names_the_version_at_which_it_was_measured(cluster, page):
    patch_response(page, "**/history", lambda body: body["points"][-1].update(measured_version=3))
    submit_token(page, cluster.admin.read_token("member-000"))
    expect(page.get_by_text("at version 3; ")).to_be_visible()


def test_skips_that_have_ended_are_counted(cluster, page):
    explanation = {"entry_count": 100, "applied_count": 12, "net_score": 1, "causes": []}
    page.route("**/explanation", lambda route: route.fulfill(json=explanation))
    submit_token(page, cluster.admin.read_token("member-000"))
    expect(page.locator("#explanation")).to_contain_text(
        "Another 88 were skipped for causes that have ended."
    )
    expect(page.locator("#explanation")).not_to_contain_text("lost nothing")


def test_quality_starts_at_the_first_value_and_separates_held_out_sets(cluster, page):
    def update_points(body):
        latest = body["points"][-1]
        body["points"] = [
            latest
            | {
                "version": version,
                "first_comparable_version": 10 * (version > 10),
                "tasks": {name: each | {"metric": version / 100} for name, each in latest["tasks"].items()},
            }
            for version in (4, 8, 12, 16)
        ]

    patch_response(page, "**/quality", update_points)
    submit_token(page, cluster.admin.read_token("member-000"))
    history = page.locator("#task-history")
    expect(history).to_contain_text("changed at version 10. The values before and after are not comparable.")
    expect(history.locator("svg").first.locator("polyline")).to_have_count(2)
    expect(history).to_contain_text("At the start, version 4: accuracy 4.0%")


def test_steps_between_visits_are_not_shown_as_losses(cluster, page):
    def update_entries(body):
        for entry in body["entries"]:
            entry["period"] = 4
            if entry["step"] % 4:
                entry.update(status="skipped", reason="not_due", score=0, path=[])

    cause = {"code": "not_due", "message": "75 of 100 entries were skipped", "entry_count": 75}
    explanation = {"entry_count": 100, "applied_count": 25, "net_score": 1, "causes": [cause]}
    patch_response(page, re.compile(r"/entries\?|/steps/\d+$"), update_entries)
    page.route("**/explanation", lambda route: route.fulfill(json=explanation))
    page.goto(f"{page.url}#entries=0")
    submit_token(page, cluster.admin.read_token("member-000"))
    expect(page.locator("#entries")).to_contain_text("Period 4: the member is far away")
    expect(page.locator("#explanation")).to_contain_text("75 lay between visits, which costs nothing.")
    expect(page.locator("#explanation")).not_to_contain_text("skipped")
    click_element(page.get_by_role("link", name="Step 5: between visits"))
    expect(page.locator("#step .badge")).to_have_text("between visits")
    expect(page.locator("#step")).to_contain_text("Period 4")


@at_phone_width
def test_outage_hides_technical_messages(cluster, page):
    page.route("**/v1/history", lambda route: route.fulfill(status=502, body="<h1>Bad Gateway</h1>"))
    submit_token(page, cluster.admin.read_token("member-000"))
    alert = page.get_by_role("alert")
    expect(alert).to_have_text(NO_RESPONSE_TEXT)
    page.route("**/v1/history", lambda route: route.fulfill(status=503, json={"detail": "no etcd quorum"}))
    expect(alert).to_contain_text("The service is temporarily unavailable.")
    assert "etcd" not in alert.inner_text()
    click_element(page.get_by_text("Details for the operator"))
    assert "no etcd quorum" in alert.inner_text()


def test_member_sees_its_share_after_the_settlement_limit(cluster, clients, page):
    def preview_open_month():
        return clients["treasurer"].preview_settlement(clients["treasurer"].get_status().open_month, 0)

    wait_until(lambda: any(preview_open_month().weights.values()))
    with pause_training(cluster, clients):
        weights = preview_open_month().weights
        member_id = max(weights, key=weights.get)
        excess_scores = {member_id: 3 * weights[member_id]}
        patch_response(page, "**/preview?*", lambda body: body.update(excess_scores=excess_scores))
        submit_token(page, cluster.admin.read_token(member_id))
        share = page.locator("#share .metric-value").inner_text()
    expected_percent = 100 * weights[member_id] / sum(weights.values())
    assert float(share.removesuffix("%")) == pytest.approx(expected_percent, abs=0.051)
    expect(page.locator("#share")).to_contain_text("The limit on credit per sample removes 75%")


def test_entry_explains_exclusions_discounts_and_lag_with_a_time_zone(cluster, clients, page):
    receipt = edit_profile(clients, "member-003", [ExcludeTask("sentiment")])
    entry = wait_for_entry(clients, "member-003", receipt.effective_step, lambda each: each.score)

    def update_step(step):
        step["entries"][0]["discount"] = 125
        step["entries"][0]["path"][0].update(model_version=entry.step - 2, excluded_count=7)

    patch_response(page, f"**/steps/{entry.step}", update_step)
    submit_token(page, cluster.admin.read_token("member-003"))
    select_step(page, entry.step)
    time = datetime.fromtimestamp(clients["auditor"].get_step(entry.step).timestamp, ZoneInfo(TIME_ZONE))
    for text in ("shrank it by 12.5%", "7 samples of excluded tasks omitted", "used 2 steps later"):
        expect(page.locator("#step")).to_contain_text(text)
    expect(page.locator("#step")).to_contain_text(f"{time:%H:%M:%S} ({TIME_ZONE})")
    expect(page.locator("#profile")).to_contain_text("Examples of the task sentiment are not used.")


def test_every_status_and_reason_is_explained(cluster, page):
    submit_token(page, cluster.admin.read_token("operator"))
    select_member(page, "newcomer")
    expect(get_row(page, "step", "newcomer")).to_contain_text("No node had usable data.")
    expect(page.locator("#explanation")).to_contain_text("The member has no node with a certificate.")
    click_element(page.get_by_text("What the terms mean"))
    expect(page.get_by_text("One of the member's own rules rejected the update.")).to_be_visible()
    for name, reasons in ("SKIP_CAUSES", SKIP_REASONS), ("RULE_TEXTS", VETO_REASONS.values()):
        keys = page.evaluate("async name => Object.keys((await import('./wording.js'))[name])", name)
        assert set(keys) == {reason.name.lower() for reason in reasons}


def test_treasurer_sees_every_exact_amount_a_total_and_no_profiles(cluster, page, settlement):
    submit_token(page, cluster.admin.read_token("treasurer"))
    expected_amounts = [format_amount(cents) for cents in settlement.amounts.values()]
    assert len(expected_amounts) == 8
    expect(page.locator("#settlement tbody .number")).to_have_text(expected_amounts)
    expect(get_row(page, "settlement", "Total")).to_contain_text(REVENUE_TEXT)
    expect(get_row(page, "settlement", "member-000").locator(".badge")).to_have_text("paid")
    assert_not_clipped(page.locator("#settlement thead td"))
    assert page.locator("#settlement .scroll").evaluate("each => each.scrollWidth <= each.clientWidth")
    expect(page.locator("#step table")).to_be_visible()
    expect(page.locator("#dashboard")).not_to_contain_text("Profile version")


def test_large_settlement_is_searchable_and_a_refresh_keeps_the_focus(cluster, page):
    amounts = {f"farm-{index:03}": 1000 * index for index in range(400)}
    total_text = format_amount(sum(amounts.values()))
    patch_response(page, "**/settlement", lambda body: body.update(amounts=amounts))
    submit_token(page, cluster.admin.read_token("treasurer"))
    link = page.get_by_role("link", name="farm-300")
    link.focus()
    link.scroll_into_view_if_needed()
    total_row = get_row(page, "settlement", "Total")
    expect(total_row).to_contain_text(total_text)
    expect(total_row).to_be_in_viewport()
    link_top = link.bounding_box()["y"]

    del amounts["farm-000"]
    expect(page.locator("#settlement")).to_contain_text("399 of 399 members")
    wait_for_refresh(page)
    assert page.evaluate("document.activeElement.textContent") == "farm-300"
    assert link.bounding_box()["y"] == pytest.approx(link_top, abs=2)

    page.get_by_label("Search the settlement").fill("Farm 123")
    assert page.locator("#settlement tbody td").all_inner_texts() == ["farm-123 unpaid", "123.000 KWD"]
    expect(total_row).to_contain_text(total_text)


def test_breakdown_of_a_settled_month_adds_up_to_the_amount(cluster, clients, page, settlement):
    breakdown = clients["auditor"].get_breakdown(settlement.month, "newcomer")
    submit_token(page, cluster.admin.read_token("auditor"))
    click_element(page.locator("#settlement").get_by_role("link", name="newcomer"))
    expect(page.locator("#breakdown dt")).to_have_text(f"For {settlement.month}, newcomer receives")
    assert breakdown.lines
    for line in breakdown.lines:
        expect(page.locator("#breakdown")).to_contain_text(line.label)
    texts = page.locator("#breakdown tbody .number").all_inner_texts()
    *terms, amount = (int(re.sub(r"[^-\d]", "", text.replace("\N{MINUS SIGN}", "-"))) for text in texts)
    assert terms[0] == breakdown.reference_cents > 0
    assert sum(terms) == amount == settlement.amounts["newcomer"]
    assert_not_clipped(page.locator("#breakdown td"))


@at_phone_width
def test_member_previews_an_ended_month_and_sees_the_operators_reason(cluster, clients, page):
    reason = "Rows of <b>another</b> `member`"
    month = clients["treasurer"].end_month(clients["treasurer"].get_status().open_month).month
    clients["operator"].adjust_member(month, "member-000", 40, reason)
    page.goto(f"{page.url}#month={month}")
    submit_token(page, cluster.admin.read_token("member-000"))
    expect(page.locator("#settlement .metric-value")).to_have_text(REVENUE_TEXT)
    for text in "12,500", "1.23,50", "1.2345", "1,250000", "-5":
        submit_revenue(page, text)
        assert "such as 12500.000" in page.locator("#revenue-error").inner_text()
        assert "revenue" not in page.evaluate("location.hash")

    submit_revenue(page, " 12500,5")
    expected_amount = format_amount(
        clients["treasurer"].preview_settlement(month, 12500500).amounts["member-000"]
    )
    expect(page.locator("#breakdown")).to_contain_text("assumes a revenue of 12,500.500 KWD")
    expect(page.locator("#breakdown .metric-value")).to_have_text(expected_amount)
    expect(get_row(page, "breakdown", "discount of 40%")).to_contain_text(reason)
    expect(page.locator("#settlement tbody .number")).to_have_text([expected_amount])
    expect(page.locator("#settlement")).to_contain_text(f"discounted this month by 40%. Reason: {reason}")
    expect(page.locator("#revenue-error")).to_be_empty()


@at_phone_width
def test_preview_needs_a_revenue_before_the_first_settlement(cluster, page):
    def remove_settled_months(months):
        months[:] = [month for month in months if not month.get("is_settled")]

    patch_response(page, "**/v1/months", remove_settled_months)
    submit_token(page, cluster.admin.read_token("treasurer"))
    for panel_id in "settlement", "breakdown":
        expect(page.locator(f"#{panel_id}")).to_contain_text("Enter an expected revenue")
    submit_revenue(page, "900")
    expect(get_row(page, "settlement", "Total")).to_contain_text("900.000 KWD")
    expect(page.locator("#breakdown")).to_contain_text("assumes a revenue of 900.000 KWD")


@at_phone_width
def test_preview_and_breakdown_show_one_amount_that_preview_refreshes(cluster, clients, page):
    def assert_equal_amounts(member_id):
        expect(page.locator("#breakdown dt")).to_contain_text(member_id)
        row = get_row(page, "settlement", member_id).locator(".number")
        texts = row.evaluate(
            "cell => [cell, document.querySelector('#breakdown .metric-value')].map(each => each.textContent)"
        )
        assert texts[0] == texts[1]

    month = clients["treasurer"].get_status().open_month
    page.goto(f"{page.url}#month={month}&member=member-000&revenue={REVENUE_CENTS}")
    submit_token(page, cluster.admin.read_token("treasurer"))
    assert_equal_amounts("member-000")
    clients["operator"].adjust_member(month, "member-000", 30, "First decision")
    select_member(page, "member-003")
    assert_equal_amounts("member-003")
    clients["operator"].adjust_member(month, "member-000", 0, "Second decision")
    with page.expect_request("**/breakdowns/member-003?*", timeout=20_000):
        click_element(page.get_by_role("button", name="Preview"))
    expect(page.locator("#settlement")).not_to_contain_text("First decision")
    assert_equal_amounts("member-003")


@at_phone_width
def test_revenue_field_accepts_grouping_and_follows_the_history(cluster, clients, page):
    page.goto(f"{page.url}#month={clients['treasurer'].get_status().open_month}")
    submit_token(page, cluster.admin.read_token("treasurer"))
    for text, expected in (("1.2340", "1.234"), ("12,500.000", "12,500.000"), ("2.000,5", "2,000.500")):
        submit_revenue(page, text)
        expect(page.locator("#settlement .metric-value")).to_have_text(f"{expected} KWD")
    for expected in ("12500.000", "1.2340", ""):
        page.go_back()
        expect(page.locator("#revenue")).to_have_value(expected)


def test_search_finds_part_of_a_long_name(cluster, page):
    submit_token(page, cluster.admin.read_token("auditor"))
    page.get_by_label("Search members").fill(" Producers")
    expect(page.locator("#members a")).to_have_text([LONG_MEMBER_ID])
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect(page.locator("#member-name")).to_have_text(LONG_MEMBER_ID)
    expect(page.locator("#step tbody tr").first).to_contain_text(LONG_MEMBER_ID)
    assert_not_clipped(page.locator("#members td, #member-name, #step tbody tr:first-child td"))


def test_entries_are_reachable_by_touch_and_keyboard(cluster, page):
    submit_token(page, cluster.admin.read_token("member-000"))
    entry_link = page.locator(".timeline a").nth(1)
    expect(entry_link).to_be_visible()
    page.locator("#tasks a").last.focus()
    page.keyboard.press("Tab")
    page.keyboard.press("Tab")
    bounds = entry_link.bounding_box()
    assert min(bounds["width"], bounds["height"]) >= 24
    step = re.match(r"Step (\d+)", entry_link.get_attribute("aria-label"))[1]
    wait_for_refresh(page)
    page.keyboard.press("Enter")
    expect(page.get_by_label("Step number")).to_have_value(step)
    expect(page.locator("#step .cause")).to_be_in_viewport()


@at_phone_width
def test_paging_by_keyboard_keeps_the_focus(cluster, page):
    wait_for_status(cluster, lambda status: status.model_version > 60)
    page.goto(f"{page.url}#entries=55")
    submit_token(page, cluster.admin.read_token("member-000"))
    link = page.get_by_role("link", name="Earlier entries")
    link.focus()
    page.keyboard.press("Enter")
    expect(page.locator("#entries h3")).to_contain_text("steps: 5\N{EN DASH}")
    assert link.evaluate("link => link === document.activeElement")
    page.keyboard.press("Enter")
    expect(page.locator("#entries h3")).to_contain_text("steps: 0\N{EN DASH}")
    assert page.evaluate("document.activeElement.id") == "entries"


@at_phone_width
@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_text_has_sufficient_contrast(cluster, page, color_scheme):
    page.emulate_media(color_scheme=color_scheme)
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator(".timeline a").first).to_be_visible()
    for style in "success", "warning", "error", "skipped":
        page.locator(".masthead").evaluate(
            "(parent, style) => parent.append(Object.assign(document.createElement('span'), "
            "{ className: `badge ${style}`, textContent: style }))",
            style,
        )
    assert list_low_contrast_texts(page) == []


@at_phone_width
def test_revenue_previews_an_unsettled_month_while_a_settled_one_is_selected(
    cluster, clients, page, settlement
):
    submit_token(page, cluster.admin.read_token("treasurer"))
    expect(page.locator("#settlement dt")).to_have_text(f"Revenue of {settlement.month}")
    for text, expected in ("$12500", "without a sign or a currency"), ("1.2345", "at most 3 decimal places"):
        submit_revenue(page, text)
        assert expected in page.locator("#revenue-error").inner_text()
    submit_revenue(page, "12500")
    expect(page.locator("#settlement dt")).to_contain_text(f"Preview of {get_next_month(settlement.month)}")


def test_quality_shows_each_tasks_accuracy_by_month(cluster, clients, page, settlement):
    with pause_training(cluster, clients):
        points = clients["auditor"].get_quality().points
        submit_token(page, cluster.admin.read_token("member-000"))
        for name, quality in points[-1].tasks.items():
            expect(get_row(page, "tasks", name)).to_contain_text(f"accuracy {quality.metric:.1%}"[:-2])
        page.locator("#tasks").get_by_role("link", name=name).focus()
        page.keyboard.press("Enter")
        expect(page.get_by_role("img", name=f"{name}: accuracy")).to_be_visible()
    month_end = [point for point in points if point.month == settlement.month][-1]
    time = datetime.fromtimestamp(month_end.timestamp, ZoneInfo(TIME_ZONE))
    expect(get_row(page, "task-history", settlement.month)).to_contain_text(f"{time:%Y, %H:%M}")
    expect(get_row(page, "task-history", settlement.month)).to_contain_text(
        f"{month_end.tasks[name].loss:.3f}"
    )
    assert_not_clipped(page.locator("#task-history svg"))


def test_departed_member_keeps_its_status_and_history(cluster, clients, page):
    last_step = list(clients["auditor"].iterate_entries("west-harbor-clinic"))[-1].step
    wait_for_status(cluster, lambda status: status.model_version > last_step + 100)
    submit_token(page, cluster.admin.read_token("operator"))
    expect(get_row(page, "members", "west-harbor-clinic")).to_contain_text("departed")
    select_member(page, "west-harbor-clinic")
    expect(page.locator("#member .badge")).to_have_text("departed")
    click_element(page.get_by_role("link", name=f"Step {last_step}: skipped"))
    expect(get_row(page, "step", "west-harbor-clinic")).to_contain_text("skipped")


def test_expiring_certificates_are_a_warning(cluster, clients, page):
    earliest = clients["operator"].list_certificates()[0]
    submit_token(page, cluster.admin.read_token("operator"))
    expect(page.locator("#certificates .badge")).to_have_text("valid")
    for day_count, expected_text in (-10, "expiring within 60 days"), (1, "expired"):
        page.clock.set_fixed_time(earliest.expiry_time + timedelta(days=day_count))
        page.reload()
        expect(page.locator("#certificates .badge")).to_contain_text(expected_text)


def test_restore_suspensions_are_shown(cluster, page):
    restore = {"step": 7, "unreviewed_member_ids": ["member-000"], "needs_reconciliation": True}
    patch_response(page, "**/v1/restore", lambda body: body.update(restore))
    patch_response(page, "**/v1/members", lambda members: members[0].update(needs_review=True))
    page.route("**/payouts", lambda route: route.fulfill(status=409, json={"detail": "not reconciled"}))
    submit_token(page, cluster.admin.read_token("operator"))
    expect(page.locator("#restore")).to_contain_text("restored from a backup at step 7")
    expect(page.locator("#restore li")).to_contain_text(["1 member suspended", "reconciliation"])
    expect(get_row(page, "members", "member-000")).to_contain_text("suspended")
    expect(get_row(page, "settlement", "member-000")).to_contain_text("unreconciled")


def test_revocation_and_sign_out_remove_all_data(cluster, clients, page):
    issued = clients["operator"].issue_token("auditor")
    submit_token(page, issued.token)
    expect(page.locator("#dashboard")).to_be_visible()
    clients["operator"].revoke_token(issued.token_sha256)
    expect(page.get_by_role("alert")).to_contain_text("The token was refused")
    submit_token(page, cluster.admin.read_token("auditor"))
    expect(page.locator("#dashboard")).to_be_visible()
    click_element(page.get_by_role("button", name="Sign out"))
    expect(page.get_by_label("API token")).to_be_visible()
    assert "member-000" not in page.content()


@at_phone_width
def test_outage_is_shown_until_the_cluster_recovers(cluster, page):
    submit_token(page, cluster.admin.read_token("operator"))
    cluster.kill_process("ledger-0")
    expect(get_row(page, "health", "ledger-0")).to_contain_text("unreachable")
    cluster.kill_process("ledger-1")
    expect(page.get_by_role("alert")).to_contain_text("ledger-1: unreachable")
    cluster.start(["ledger-0", "ledger-1"])
    expect(page.get_by_role("alert")).to_be_hidden()


def test_stopped_standby_and_failed_leader_are_shown(cluster, clients, page):
    health = wait_until(lambda: (health := clients["operator"].get_health()).standbys and health)
    submit_token(page, cluster.admin.read_token("operator"))
    expect(get_row(page, "health", "standby").locator(".badge")).to_have_text("up")
    cluster.kill_process(health.standbys[0])
    expect(get_row(page, "health", "standby")).to_contain_text("training stops if the leader fails")
    expect(page.locator("#training-state")).to_have_text("Training")
    cluster.kill_process(health.status.leader)
    expect(page.locator("#training-state")).to_have_text("No leader")
    cluster.start(["orchestrator-0", "orchestrator-1"])
    expect(page.locator("#training-state")).to_have_text("Training")

"""Protected members change their rules in Chromium, at phone width and by keyboard only."""

import json
import re
import tomllib

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from guildhall.accounting.profiles import ExcludeTask, MaxSkillGain, MaxUpdateNorm
from guildhall.client.key_files import create_recovery_key, write_key
from guildhall.member.skills import verify_probe
from tests.api.test_dashboard import edit_profile, patch_response, pause_training
from tests.support.chromium import (
    TIMEOUT_MS,
    launch_chromium,
    list_low_contrast_texts,
    open_dashboard,
    requires_chromium,
)
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until

COOPERATIVE_NAME = 'Clinics "Nord" \\ Süd'
MARKUP = "<img src=x onerror=alert(1)>"
MAX_TAB_COUNT = 120
REVENUE_CENTS = 3_000_000

pytestmark = requires_chromium


@pytest.fixture(scope="module")
def cluster_spec():
    orchestrator = {"min_step_interval_seconds": 0.2}
    spec = create_training_spec(3, orchestrator=orchestrator, name=COOPERATIVE_NAME, worker_count=1)
    members = tuple(replace(member, disclosure="protected") for member in spec.members)
    overrides = spec.overrides | {"member-000-node-0": {"allow_trials": True}}
    return replace(spec, members=members, custodian_count=1, overrides=overrides)


@pytest.fixture(scope="module")
def browser():
    with launch_chromium() as browser:
        yield browser


@pytest.fixture
def page(cluster, browser):
    with open_dashboard(browser, cluster.admin.api_urls[0], 360) as page:
        yield page


@pytest.fixture
def sent_texts(page):
    """The address, headers and body of every request."""
    texts = []
    page.on("request", lambda request: texts.append(f"{request.url} {request.headers} {request.post_data}"))
    return texts


def press_tab_until(locator):
    """Move the focus to locator with the Tab key, forward or backward."""
    expect(locator).to_be_visible()
    script = """element => {
        if (element === document.activeElement) return "";
        const position = element.compareDocumentPosition(document.activeElement);
        return position & Node.DOCUMENT_POSITION_FOLLOWING ? "Shift+Tab" : "Tab";
    }"""
    for _ in range(MAX_TAB_COUNT):
        if not (key := locator.evaluate(script)):
            return locator.page.keyboard
        locator.page.keyboard.press(key)
    pytest.fail(f"{MAX_TAB_COUNT} presses of Tab did not reach {locator}")


def press_button(page, name):
    press_tab_until(page.get_by_role("button", name=name)).press("Enter")


def type_text(locator, text):
    keyboard = press_tab_until(locator)
    keyboard.press("Control+a")
    keyboard.type(text)


def choose_option(locator, label):
    expect(locator).to_contain_text(label)
    keyboard = press_tab_until(locator)
    keyboard.press("Home")
    for _ in range(locator.locator("option").all_text_contents().index(label)):
        keyboard.press("ArrowDown")


def choose_file(locator, path):
    """The chooser that a key would open belongs to the browser."""
    press_tab_until(locator)
    locator.set_input_files(path)


def sign_in(cluster, page, member_id):
    type_text(page.get_by_label("API token"), cluster.admin.read_token(member_id))
    page.keyboard.press("Enter")
    expect(page.locator("#draft")).to_contain_text("saved rules")


def add_rule(page, choice, field_name, value):
    choose_option(page.get_by_label("What do you want?"), choice)
    choose_option(page.locator(f"#rule-{field_name}"), value)
    press_button(page, "Add to the draft")


def find_key_file(cluster, member_id, suffix="signing"):
    return next(
        path for each in cluster.admin.key_directories for path in each.glob(f"{member_id}.*.{suffix}.key")
    )


def write_probe(path, row_count):
    rows = (
        f"SECRET-{index},applicant {index} {('smokes', 'runs')[index % 2]},{(MARKUP, 'low')[index % 2]}"
        for index in range(row_count)
    )
    path.write_text("\n".join(["<b>Patient</b>,Text,Label", *rows]))
    return path


def test_probe_is_registered_without_its_other_columns(cluster, clients, page, sent_texts, tmp_path):
    sign_in(cluster, page, "member-000")
    status, file_input = page.locator("#probe-status"), page.get_by_label("File of examples")
    type_text(page.get_by_label("Name of the new skill"), "Patient risk")
    choose_file(file_input, write_probe(tmp_path / "large.csv", 4097))
    expect(status).to_contain_text("more than 4,096 examples")
    (path := tmp_path / "malformed.csv").write_text("text,label\none,low\ntwo,\n")
    choose_file(file_input, path)
    expect(status).to_have_text("Nothing has been uploaded yet.")
    press_button(page, "Upload the examples")
    expect(status).to_contain_text("lowercase letters")
    type_text(page.get_by_label("Name of the new skill"), "patient-risk")
    page.keyboard.press("Enter")
    expect(status).to_contain_text("line 3: label is missing")

    choose_file(file_input, path := write_probe(tmp_path / "probe.csv", 64))
    expect(page.locator("#probe-preview")).to_contain_text("Stays on this computer: <b>Patient</b>.")
    assert not any("applicant" in text for text in sent_texts)
    press_button(page, "Upload the examples")
    expect(status).to_contain_text("With fewer than 256")
    assert list_low_contrast_texts(page) == []
    press_tab_until(page.get_by_label("Accept a small set")).press("Space")
    press_button(page, "Upload the examples")
    expect(status).to_contain_text("Registered patient-risk with 64 examples.")
    expect(page.locator("#skills")).to_contain_text(f"labels: {MARKUP}, low")
    expect(page.locator("#rule-skill")).to_have_value("patient-risk")
    verify_probe(clients["member-000"], "patient-risk", path)
    assert not any("SECRET" in text or "Patient" in text for text in sent_texts)


def test_trial_shows_a_drafts_cost_in_money_and_is_no_rule(cluster, clients, page):
    member_id, client, trial = "member-000", clients["member-000"], page.locator("#trial")

    def find_shown_report():
        report = client.get_trial(member_id, REVENUE_CENTS)
        expected_text = f"{report.forgone_cents / 100:,.2f} USD a month"
        return report if trial.locator(".metric-value").inner_text() == expected_text else None

    sign_in(cluster, page, member_id)
    add_rule(page, "Do not use our examples of a task", "task", "sentiment")
    press_button(page, "Start a trial")
    expect(trial).to_contain_text("of your pay")
    press_button(page, "Enter an expected revenue")
    page.keyboard.type(f"{REVENUE_CENTS // 100}\n")
    expect(trial).to_contain_text("if the cooperative's revenue is 30,000.00 USD")
    with pause_training(cluster, clients):
        # The results of the last steps can arrive during the pause.
        report = wait_until(find_shown_report, TIMEOUT_MS / 1000)
    assert report.rules == (ExcludeTask("sentiment"),)
    assert client.get_profile(member_id).rules == ()
    assert "sentiment" not in page.locator("#profile").inner_text()
    page.reload()
    press_button(page, "Use these rules as the draft")
    expect(page.locator("#draft li")).to_contain_text(["Draft Examples of the task sentiment"])


def test_trial_names_a_node_that_does_not_permit_it(cluster, page):
    sign_in(cluster, page, "member-001")
    expect(page.get_by_text("takes part only after its administrator")).to_be_visible()
    add_rule(page, "Veto each update that improves a skill", "skill", "sentiment")
    press_button(page, "Start a trial")
    expect(page.locator("#trial")).to_contain_text("allow_trials")
    expect(page.locator("#trial")).to_contain_text("Not tested yet.")
    press_button(page, "Stop the trial")
    expect(page.locator("#trial")).to_contain_text("Trial stopped")


def test_projected_rule_is_signed_and_shows_its_leak(cluster, clients, page, sent_texts):
    member_id, client = "member-000", clients["member-000"]
    sign_in(cluster, page, member_id)
    add_rule(page, "Keep training, but avoid teaching a skill", "skill", "sentiment")
    press_button(page, "Review and apply")
    press_button(page, re.compile("^Apply$"))
    choose_file(page.get_by_label("Signing key file"), find_key_file(cluster, member_id))
    press_button(page, "Sign and apply")
    expect(page.locator("#apply-status")).to_contain_text("Saved")
    wait_for_entry(cluster, member_id, lambda entry: entry.profile_version and entry.status == "applied")
    assert client.get_profile(member_id).rules == (MaxSkillGain("sentiment", is_projected=True),)
    assert ["guildhall-ticket" in text for text in sent_texts if "signed_profile" in text] == [True]
    expect(page.locator("#profile")).to_contain_text("What still leaks")
    patch_response(page, "**/held-out-gains", lambda body: body["gains"].update(sentiment=12_345_678))
    expect(page.locator("#profile")).to_contain_text("lowered the model's error by 0.0123")
    patch_response(page, "**/held-out-gains", lambda body: body["gains"].update(sentiment=0))
    expect(page.locator("#profile")).to_contain_text("nothing has been measured under this rule yet")


def test_infinite_limit_is_refused_and_a_draft_asks_before_a_reload(cluster, page):
    sign_in(cluster, page, "member-001")
    dialog_types = []
    page.on("dialog", lambda dialog: (dialog_types.append(dialog.type), dialog.accept()))
    page.reload()
    choose_option(page.get_by_label("What do you want?"), "Veto each update that improves a skill")
    type_text(page.locator("#rule-limit"), "1e999\n")
    expect(page.locator("#rule-status")).to_contain_text("This limit is too large.")
    type_text(page.locator("#rule-limit"), "0.5\n")
    expect(page.locator("#draft")).to_contain_text("These changes are not saved")
    assert dialog_types == []
    page.reload()
    assert dialog_types == ["beforeunload"]


def test_rule_that_is_saved_during_a_pause_is_in_force_and_needs_no_key(cluster, clients, page):
    sign_in(cluster, page, "member-001")
    with pause_training(cluster, clients):
        add_rule(page, "Do not use our examples of a task", "task", "sentiment")
        expect(page.locator("#draft li")).to_contain_text(
            ["Draft Examples of the task sentiment are not used."]
        )
        assert "sentiment" not in page.locator("#profile").inner_text()
        press_button(page, "Review and apply")
        press_button(page, re.compile("^Apply$"))
        expect(page.locator("#apply-status")).to_contain_text("Saved as version 1.")
        expect(page.get_by_role("button", name="Review and apply")).to_be_focused()
        expect(page.locator("#profile section")).to_contain_text([re.compile("In force.*task sentiment")])
    press_button(page, "Remove: Examples of the task")
    assert page.locator("#apply-status").inner_text() == ""
    assert clients["member-001"].get_profile("member-001").rules == (ExcludeTask("sentiment"),)
    assert wait_for_entry(
        cluster, "member-001", lambda entry: entry.profile_version and entry.status == "applied"
    )


def test_relaxation_is_signed_in_the_browser_and_accepted_by_the_node(
    cluster, clients, page, sent_texts, tmp_path
):
    member_id, kept_rule = "member-002", MaxSkillGain("sentiment", 1e6)
    edit_profile(clients, member_id, [kept_rule, MaxUpdateNorm(1e-9)])
    wait_for_entry(cluster, member_id, lambda entry: entry.status == "vetoed")
    sign_in(cluster, page, member_id)
    press_button(page, "Remove: No update may have a size")
    press_button(page, "Review and apply")
    expect(page.locator("#review-rules")).to_contain_text(
        re.compile("remove these rules.*size.*stay.*sentiment")
    )
    press_button(page, re.compile("^Apply$"))
    key_input, key_path = page.get_by_label("Signing key file"), find_key_file(cluster, member_id)
    expect(key_input).to_be_focused()
    foreign_key = create_recovery_key(COOPERATIVE_NAME, member_id).create_signing_key()
    damaged_paths = [tmp_path / f"{name}.key" for name in ("private_key", "signing_key", "signature")]
    for path in damaged_paths:
        value = re.search(rf'(?m)^{path.stem} = "(\w+)"', key_path.read_text())[1]
        path.write_text(
            key_path.read_text().replace(value, "" if path.stem == "signing_key" else value[::-1])
        )
    for path, expected in (
        (damaged_paths[0], "This key file is damaged"),
        (write_probe(tmp_path / "probe.csv", 4), "not a key file"),
        (damaged_paths[1], "This key file is damaged"),
        (find_key_file(cluster, "member-000"), "not registered for member-002"),
        (damaged_paths[2], "This key file is damaged"),
        (find_key_file(cluster, member_id, "recovery"), "This is the recovery key"),
        (write_key(tmp_path, foreign_key), "not registered for member-002"),
    ):
        choose_file(key_input, path)
        press_button(page, "Sign and apply")
        expect(page.locator("#review-status")).to_contain_text(expected)
    assert list_low_contrast_texts(page) == []
    shown_statement = page.locator("#statement").text_content()
    choose_file(key_input, key_path)
    press_button(page, "Sign and apply")
    expect(page.locator("#apply-status")).to_contain_text("Saved as version 2.")

    context = clients[member_id].get_signing_context(member_id)
    assert (context.signed_profile.statement, context.terms.rules) == (shown_statement, (kept_rule,))
    wait_for_entry(cluster, member_id, lambda entry: entry.profile_version == 2 and entry.status == "applied")
    stored_texts = page.evaluate(
        "[JSON.stringify(sessionStorage), JSON.stringify(localStorage), document.cookie]"
    )
    private_key = tomllib.loads(key_path.read_text())["private_key"]
    assert not any(private_key in text for text in [*sent_texts, *stored_texts, page.content()])
    assert key_input.evaluate("input => input.files.length") == 0


def test_new_rule_is_saved_before_the_page_asks_for_a_key(cluster, clients, page):
    member_id, client = "member-002", clients["member-002"]
    edit_profile(clients, member_id, [MaxUpdateNorm(1000)])
    sign_in(cluster, page, member_id)
    press_button(page, "Remove: No update may have a size")
    add_rule(page, "Do not use our examples of a task", "task", "sentiment")
    press_button(page, "Review and apply")
    press_button(page, re.compile("^Apply$"))
    expect(page.locator("#review-status")).to_contain_text("The changes above are not made")
    expect(page.locator("#review-rules")).to_contain_text(re.compile("remove these.*size.*stay.*sentiment"))
    assert client.get_profile(member_id).rules == (MaxUpdateNorm(1000), ExcludeTask("sentiment"))
    choose_file(page.get_by_label("Signing key file"), find_key_file(cluster, member_id))
    press_button(page, "Sign and apply")
    expect(page.locator("#apply-status")).to_contain_text("Saved as version")
    assert client.get_profile(member_id).rules == (ExcludeTask("sentiment"),)


def add_hidden_rule(context):
    context["terms"]["rules"].append({"type": "deny_all"})


def invent_sequence(context):
    signed = context["signed_profile"]
    signed["statement"] = json.dumps(json.loads(signed["statement"]) | {"sequence": 2**52})


@pytest.mark.parametrize(
    ("update_context", "expected"),
    [(add_hidden_rule, "Someone has changed the rules"), (invent_sequence, "dated in the future")],
)
def test_page_signs_nothing_for_a_false_context(cluster, clients, page, sent_texts, update_context, expected):
    member_id = "member-002"
    edit_profile(clients, member_id, [MaxUpdateNorm(1000)])
    patch_response(page, "**/signing-context", update_context)
    sign_in(cluster, page, member_id)
    press_button(page, "Remove: No update may have a size")
    press_button(page, "Review and apply")
    press_button(page, re.compile("^Apply$"))
    if update_context is invent_sequence:
        choose_file(page.get_by_label("Signing key file"), find_key_file(cluster, member_id))
        press_button(page, "Sign and apply")
    expect(page.locator("#review-status")).to_contain_text(expected)
    assert not any("signed_profile" in text for text in sent_texts)


def test_draft_does_not_replace_a_colleagues_edit(cluster, clients, page):
    member_id, client = "member-001", clients["member-001"]
    sign_in(cluster, page, member_id)
    add_rule(page, "Veto each update that improves a skill", "skill", "sentiment")
    rules = (*client.get_profile(member_id).rules, MaxUpdateNorm(1000))
    edit_profile(clients, member_id, rules)
    expect(page.locator("#draft")).to_contain_text("Someone has saved version")
    press_button(page, "Review and apply")
    press_button(page, re.compile("^Apply$"))
    expect(page.locator("#review-status")).to_contain_text("Someone has changed the rules")
    page.keyboard.press("Escape")
    press_button(page, "Discard the draft")
    expect(page.locator("#draft li").last).to_contain_text("size (L2 norm) above 1000")
    assert client.get_profile(member_id).rules == rules


def test_staff_cannot_edit_rules(cluster, page):
    type_text(page.get_by_label("API token"), cluster.admin.read_token("operator"))
    page.keyboard.press("Enter")
    expect(page.locator("#profile")).to_contain_text("In force")
    expect(page.locator("#editor-card")).to_be_hidden()

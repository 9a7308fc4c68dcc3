"""No problem with a key or a limit delays a veto: the client and the command, against the API's handlers."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from guildhall import schemas
from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events, validate_rules
from guildhall.accounting.manifest import Manifest, ModelSpec, Task, TrainingPolicy
from guildhall.accounting.profiles import (
    MAX_RULE_COUNT,
    DenyAll,
    ExcludeTask,
    MaxSkillGain,
    MaxTotalSkillGain,
    MaxUpdateNorm,
    Profile,
    list_dropped_rules,
    list_new_projections,
    list_relaxed_rules,
)
from guildhall.api.access import authorize_change
from guildhall.api.routes import profiles
from guildhall.cli import profile as profile_commands
from guildhall.client import Client
from guildhall.client.key_files import create_recovery_key, encode_key, write_key
from guildhall.client.partial_edits import PartialEditError
from guildhall.errors import ConflictError, GuildhallError, InvalidInputError, PermissionDeniedError
from guildhall.ledger.control.admission import normalize_change
from guildhall.ledger.control.record_budget import BURST_BYTES, check_budget
from guildhall.member import profile_edits
from guildhall.member.profile_file import ProfileDraft, read_draft, write_draft
from guildhall.transport.certificates import Authority
from tests.support.member_keys import create_registration

MEMBER_ID, TOKEN_SHA256, PROBE = "alder", "a" * 64, "b" * 64
TASK_NAMES = [f"task-{index}" for index in range(6)]
SKILL_NAMES = [f"skill-{index}" for index in range(6)]
RECOVERY_KEY = create_recovery_key("test", MEMBER_ID)
REPLACED_KEY = RECOVERY_KEY.create_signing_key()
KEY = RECOVERY_KEY.create_signing_key(REPLACED_KEY.certificate.sequence)
KEY_FILES = {
    "valid": encode_key(KEY),
    "missing": None,
    "replaced": encode_key(REPLACED_KEY),
    "foreign": encode_key(create_recovery_key("test", MEMBER_ID).create_signing_key()),
    "recovery": encode_key(RECOVERY_KEY),
    "utf-16": encode_key(KEY).decode().encode("utf-16"),
    "truncated": encode_key(KEY)[:90],
    "wrong-seed": encode_key(replace(KEY, private_key="c" * 64)),
    "later-format": encode_key(KEY).replace(b"format_version = ", b"format_version = 9"),
    "nested": b"x = " + b"[" * 5000,
}
NORM_RULE, TASK_RULE = MaxUpdateNorm(1000), ExcludeTask(TASK_NAMES[0])
FULL_RULES = tuple(MaxSkillGain(SKILL_NAMES[0], limit) for limit in range(MAX_RULE_COUNT))


class Service:
    """The request context of a member's token, over a control state in memory."""

    def __init__(self, rules, is_expired=False, used_bytes=0):
        model = ModelSpec(tasks=tuple(Task(name, ("no", "yes")) for name in TASK_NAMES))
        manifest = Manifest(
            name="test", model=model, model_digest="", parameter_shapes={}, seed=7, first_month="2027-01"
        )
        self.control, self.used_bytes = None, used_bytes
        for change in (
            events.CooperativeCreated(manifest, TrainingPolicy(), PROBE),
            events.MemberAdmitted(MEMBER_ID),
            events.TokenIssued(TOKEN_SHA256, "member", MEMBER_ID, 1 if is_expired else 2**40),
            *(events.SkillRegistered(name, PROBE, 2000, MEMBER_ID) for name in SKILL_NAMES),
            events.ProfileEdited(MEMBER_ID, 1, rules),
        ):
            self.apply_change(change)
        self.apply_change(create_registration(KEY, self.control))
        self.profiles = [Profile(), self.control.members[MEMBER_ID].profile]
        self.view = self.services = self.reader = self
        self.caller = self.control.tokens[TOKEN_SHA256]

    def apply_change(self, change):
        event = events.Event(self.control.sequence + 1 if self.control else 1, normalize_change(change))
        self.control = apply_events(self.control, [event])
        return event

    async def append_change(self, change):
        authorize_change(self.control, TOKEN_SHA256, change)
        check_budget(MEMBER_ID, self.used_bytes, change, self.control)
        event = self.apply_change(change)
        self.profiles.append(self.control.members[MEMBER_ID].profile)
        return event

    async def refresh_view(self):
        return self

    async def get_profile(self, view, member_id, version):
        return self.profiles[version]

    def put_profile(self, content):
        body = msgspec.json.decode(content, type=schemas.ProfileEdit)
        return asyncio.run(profiles.edit_profile(self, MEMBER_ID, body))


@pytest.fixture(scope="module")
def ca_file(tmp_path_factory):
    (path := tmp_path_factory.mktemp("authority") / "ca.crt").write_text(
        Authority.create("x").certificate_pem
    )
    return path


@pytest.fixture
def client(ca_file, tmp_path):
    """Set client.service before a request."""

    def send_request(method, path, read_response, query, content, allows_ticket):
        if method == "PUT":
            return msgspec.json.encode(client.service.put_profile(content))
        handler = profiles.get_signing_context if "signing" in path else profiles.get_profile
        return msgspec.json.encode(asyncio.run(handler(client.service, MEMBER_ID)))

    with Client("https://127.0.0.1:1", "token", ca_file, key_directories=[tmp_path]) as client:
        client._send_request = send_request
        yield client


def write_key_file(directory, kind):
    path = directory / f"{MEMBER_ID}.copy.signing.key"
    path.unlink(missing_ok=True)
    if KEY_FILES[kind] is not None:
        path.write_bytes(KEY_FILES[kind])


def draw_rule(generator):
    skill, limit = generator.choice(SKILL_NAMES), generator.randrange(4)
    return generator.choice(
        [
            ExcludeTask(generator.choice(TASK_NAMES)),
            MaxUpdateNorm(limit),
            MaxSkillGain(skill, limit),
            MaxSkillGain(skill, limit, is_projected=True),
            MaxTotalSkillGain(skill, limit),
        ]
    )


def draw_service(generator):
    while True:
        rules = [draw_rule(generator) for _ in range(generator.randrange(6))]
        if generator.random() < 0.3:
            rule_count = MAX_RULE_COUNT - generator.randrange(2)
            rules += [MaxUpdateNorm(100 + index) for index in range(rule_count - len(rules))]
        try:
            return Service(tuple(rules), generator.random() < 0.2, BURST_BYTES * generator.choice([0, 0, 2]))
        except InvalidInputError:
            continue


@pytest.mark.parametrize("key_kind", KEY_FILES)
def test_every_possible_veto_is_stored_and_every_other_change_is_reported(client, tmp_path, caplog, key_kind):
    write_key_file(tmp_path, key_kind)
    generator, outcomes = random.Random(key_kind), set()
    for _ in range(80):
        caplog.clear()
        service = client.service = draw_service(generator)
        current = client.get_profile(MEMBER_ID).rules
        rules = [rule for rule in current if generator.random() < 0.8]
        rules += [draw_rule(generator) for _ in range(generator.randrange(4))]
        rules += [rule for rule in (DenyAll(), MaxSkillGain("unknown")) if generator.random() < 0.3]
        generator.shuffle(rules)
        try:
            receipt, error = client.edit_profile(MEMBER_ID, 1, rules), None
        except (GuildhallError, RecursionError) as raised:
            receipt, error = getattr(raised, "receipt", None), raised
        stored = service.profiles[-1].rules
        outcomes.add((receipt is None, error is None))
        assert len(service.profiles) == (2 if receipt is None else 3)
        if receipt and stored == tuple(rules):
            assert key_kind == "valid" or not list_relaxed_rules(current, stored)
            assert error is None
            continue
        assert not list_relaxed_rules(current, stored) and set(stored) <= {*current, *rules}
        assert (DenyAll() in stored) == (DenyAll() in rules)
        missing_rules = list_dropped_rules(rules, stored)
        for rule in missing_rules:
            # A limit can be lowered indefinitely, so that alone is subject to the record budget.
            lowers_limit = list_dropped_rules(stored, [rule]) != list(stored)
            if not list_new_projections(current, [rule]) and not (service.used_bytes and lowers_limit):
                with pytest.raises(InvalidInputError):
                    validate_rules(service.control, MEMBER_ID, [*list_dropped_rules(stored, [rule]), rule])
        if receipt:
            assert list(receipt.omitted_rules) == missing_rules
            assert list(receipt.kept_rules) == list_dropped_rules(stored, rules)
            assert isinstance(error, PartialEditError) or not missing_rules
            assert ("NOT removed" in f"{error} {caplog.text}") == bool(receipt.kept_rules)
            assert ("NOT added" in str(error)) == bool(missing_rules)
            content = msgspec.json.encode(schemas.ProfileEdit(1, tuple(rules), adds_only=True))
            assert service.put_profile(content) == receipt
    assert outcomes == {(True, False), (False, False), (False, True)}


@pytest.mark.parametrize("key_kind", sorted(KEY_FILES.keys() - {"valid"}))
def test_deny_all_and_the_other_additions_need_no_usable_key(client, tmp_path, key_kind):
    write_key_file(tmp_path, key_kind)
    client.service = Service((NORM_RULE,))
    additions = (DenyAll(), TASK_RULE, MaxTotalSkillGain(SKILL_NAMES[0]), MaxSkillGain(SKILL_NAMES[1]))
    assert client.edit_profile(MEMBER_ID, 1, additions).kept_rules == (NORM_RULE,)
    assert client.get_profile(MEMBER_ID).rules == (NORM_RULE, *additions)


def test_unreadable_key_file_does_not_hide_a_valid_one(client, tmp_path, caplog):
    write_key_file(tmp_path, "utf-16")
    client.service = Service((NORM_RULE,))
    with pytest.raises(InvalidInputError, match="UTF-16"):
        client.edit_profile(MEMBER_ID, 1, [])
    write_key(tmp_path, KEY)
    client.edit_profile(MEMBER_ID, 1, [])
    assert client.get_profile(MEMBER_ID).rules == () and "UTF-16" in caplog.text


def test_deny_all_counts_toward_no_limit():
    def put_rules(service, rules):
        return service.put_profile(msgspec.json.encode({"base_version": 1, "rules": rules}))

    service = Service(FULL_RULES)
    with pytest.raises(InvalidInputError, match="rule_count=33"):
        put_rules(service, [*FULL_RULES, TASK_RULE])
    with pytest.raises(PermissionDeniedError, match="adds_only"):
        put_rules(service, [DenyAll()])
    assert put_rules(service, [*FULL_RULES, DenyAll()]).version == 2
    assert put_rules(Service((*FULL_RULES[1:], DenyAll())), [*FULL_RULES, DenyAll()]).version == 2


def test_outdated_skill_blocks_no_addition(client):
    service = client.service = Service(rules := (MaxSkillGain(SKILL_NAMES[0]),))
    service.control = replace(service.control, outdated_skills=(SKILL_NAMES[0],))
    assert client.edit_profile(MEMBER_ID, 1, [*rules, TASK_RULE, DenyAll()]) == schemas.ProfileReceipt(2, 0)


@pytest.mark.parametrize(
    "invalid_rule", [MaxTotalSkillGain(SKILL_NAMES[4]), MaxSkillGain("misspelled"), ExcludeTask("misspelled")]
)
def test_invalid_rule_prevents_no_other_addition(client, invalid_rule):
    client.service = Service(totals := tuple(map(MaxTotalSkillGain, SKILL_NAMES[:4])))
    additions = (MaxSkillGain(SKILL_NAMES[0]), TASK_RULE, NORM_RULE)
    with pytest.raises(PartialEditError) as raised:
        client.edit_profile(MEMBER_ID, 1, [invalid_rule, *totals, *additions])
    assert raised.value.receipt.omitted_rules == (invalid_rule,)
    assert client.get_profile(MEMBER_ID).rules == (*totals, *additions)


def test_edit_with_too_many_rules_stores_the_strictest(client):
    client.service = Service(())
    rules = [MaxSkillGain(SKILL_NAMES[0], limit) for limit in range(MAX_RULE_COUNT)] + [TASK_RULE]
    with pytest.raises(PartialEditError, match="rule_count=34") as raised:
        client.edit_profile(MEMBER_ID, 1, [*rules, ExcludeTask("misspelled")])
    assert raised.value.receipt.omitted_rules == (ExcludeTask("misspelled"),)
    assert client.get_profile(MEMBER_ID).rules == (rules[0], TASK_RULE)


def test_edit_without_a_valid_addition_and_stale_edit_change_nothing(client):
    client.service = Service((NORM_RULE,))
    with pytest.raises(InvalidInputError):
        client.edit_profile(MEMBER_ID, 1, [NORM_RULE, ExcludeTask("misspelled")])
    for base_version in (0, 2):
        with pytest.raises(ConflictError):
            client.edit_profile(MEMBER_ID, base_version, [DenyAll()])
    assert len(client.service.profiles) == 2


def test_command_prints_the_stored_rules_advances_its_file_and_fails(client, tmp_path, monkeypatch, capsys):
    def get_receipt(client, member_id, version):
        profile = msgspec.structs.asdict(client.service.profiles[version])
        return profile_edits.Receipt(cooperative="test", member_id=member_id, probes={}, **profile)

    monkeypatch.setattr(profile_edits, "get_receipt", get_receipt)
    client.service, path = Service((NORM_RULE,)), tmp_path / "profile.toml"
    write_draft(path, ProfileDraft(member_id=MEMBER_ID, base_version=1, rules=(TASK_RULE,)))
    apply_file = profile_commands.apply_file.__wrapped__
    with pytest.raises(PartialEditError, match=r"NOT removed or relaxed: \[max_update_norm.*signing key"):
        apply_file(client, path, is_confirmed=True)
    assert "Rule 1: exclude_task" in capsys.readouterr().out and read_draft(path).base_version == 2
    write_key(tmp_path, KEY)
    apply_file(client, path, is_confirmed=True)
    assert client.get_profile(MEMBER_ID).rules == (TASK_RULE,)

import time

import msgspec
import pytest

from guildhall.accounting.control import events
from guildhall.accounting.control.state import apply_events
from guildhall.accounting.control.tokens import SECONDS_PER_DAY, create_token_change, hash_token
from guildhall.accounting.profiles import DenyAll, MaxSkillGain, MaxTotalSkillGain
from guildhall.api.access import authenticate_token, authorize_change
from guildhall.schemas.problems import AuthenticationError
from tests.support.memory_ledger import MemoryLedger


def create_control(*changes):
    control = MemoryLedger().control
    return apply_events(control, [events.Event(*item) for item in enumerate(changes, control.sequence + 1)])


def advance_clock(monkeypatch, day_count):
    timestamp = time.time() + day_count * SECONDS_PER_DAY
    monkeypatch.setattr(time, "time", lambda: timestamp)


@pytest.mark.parametrize(
    ("role", "member_id", "expected_remedy"),
    [
        ("operator", None, "guildhall token recover"),
        ("treasurer", None, "ask the operator"),
        ("auditor", None, "ask the operator"),
        ("enrollment", "alder", "issue another"),
    ],
)
def test_token_expires_after_365_days(monkeypatch, role, member_id, expected_remedy):
    control = create_control(create_token_change("secret", role, member_id))
    advance_clock(monkeypatch, 364)
    assert authenticate_token(control, "secret").role == role
    advance_clock(monkeypatch, 1)
    with pytest.raises(AuthenticationError, match=f"the {role} token expired at .*{expected_remedy}"):
        authenticate_token(control, "secret")


def test_token_of_an_earlier_release_keeps_its_encoding_and_never_expires(monkeypatch):
    fields = {
        "type": "TokenIssued",
        "token_sha256": hash_token("secret"),
        "role": "auditor",
        "member_id": None,
    }
    data = msgspec.msgpack.encode(fields)
    token = msgspec.msgpack.decode(data, type=events.Change)
    assert msgspec.msgpack.encode(token) == data
    advance_clock(monkeypatch, 10_000)
    assert authenticate_token(create_control(token), "secret") == token


def test_expired_member_token_can_only_tighten_the_profile():
    rule = MaxSkillGain("billing", 0.5)
    control = create_control(
        events.SkillRegistered("billing", "1" * 64, 64, "alder"),
        events.ProfileEdited("alder", 1, (rule,)),
        create_token_change("secret", "member", "alder", validity_days=-1),
    )
    for rules in (DenyAll(),), (rule, DenyAll()), (MaxSkillGain("billing", 0.1),):
        authorize_change(control, hash_token("secret"), events.ProfileEdited("alder", 2, rules))
    for change in (
        events.ProfileEdited("alder", 2, ()),
        events.ProfileEdited("alder", 2, (MaxSkillGain("billing", 0.9),)),
        events.ProfileConfirmed("alder", 1),
        events.TokenRevoked("0" * 64),
        create_token_change("successor", "member", "alder"),
    ):
        with pytest.raises(AuthenticationError, match="expired at"):
            authorize_change(control, hash_token("secret"), change)


def test_expired_member_token_cannot_discard_a_total():
    rule = MaxTotalSkillGain("billing", 0.5)
    control = create_control(
        events.SkillRegistered("billing", "1" * 64, 64, "alder"),
        events.ProfileEdited("alder", 1, (rule,)),
        create_token_change("secret", "member", "alder", validity_days=-1),
    )
    authorize_change(control, hash_token("secret"), events.ProfileEdited("alder", 2, (rule, DenyAll())))
    with pytest.raises(AuthenticationError, match="keep the existing rules"):
        authorize_change(control, hash_token("secret"), events.ProfileEdited("alder", 2, (DenyAll(),)))

"""What the Python client signs, and what it pins, against a mock service."""

from unittest.mock import Mock

import pytest
from msgspec import UNSET

from guildhall.accounting.control.enforced_profiles import accept_claim
from guildhall.accounting.control.member_keys import ProfileTerms
from guildhall.accounting.profiles import MaxUpdateNorm, Profile, list_relaxed_rules
from guildhall.client import Client
from guildhall.client.key_files import write_key
from guildhall.errors import ConflictError, InvalidInputError, PermissionDeniedError
from guildhall.member.pinning import fetch_profile
from guildhall.schemas import ProfileReceipt, SigningContext
from guildhall.transport.certificates import Authority
from tests.agent.test_profile_guard import INITIAL, KEY, PROBE, SKILL_RULE, TASK_RULE, sign_claim

NEW_RULE = MaxUpdateNorm(5)


def create_context(*rules, **terms):
    signed = INITIAL.signed_profile
    fields = {name: getattr(signed.decode_statement(), name) for name in ProfileTerms.__struct_fields__}
    terms = ProfileTerms(**fields | {"version": 1, "rules": rules} | terms)
    return SigningContext(terms=terms, probes={}, signed_profile=signed)


class MockClient(Client):
    """The ledger has rules, but get_profile returns shown_rules."""

    def __init__(self, directory, rules, shown_rules):
        (ca_file := directory / "ca.crt").write_text(Authority.create("service").certificate_pem)
        super().__init__("https://127.0.0.1:1", "token", ca_file, key_directories=[directory])
        self.rules, self.shown_rules, self.accepted_edits = rules, shown_rules, []

    def _call(self, method, path, response_type, body=None, *arguments, **query):
        if method == "GET":
            return Profile(1, self.shown_rules) if response_type is Profile else create_context(*self.rules)
        if body.adds_only:
            raise InvalidInputError("this service adds no rule")
        if body.signed_profile is UNSET and list_relaxed_rules(self.rules, body.rules):
            raise PermissionDeniedError("needs the signing key")
        self.accepted_edits.append(body)
        return ProfileReceipt(2, 0)


def test_service_that_hides_a_rule_gets_no_signature_from_a_program_that_adds_one(tmp_path):
    write_key(tmp_path, KEY)
    with MockClient(tmp_path, rules=(TASK_RULE,), shown_rules=()) as client:
        profile = client.get_profile("alder")
        with pytest.raises(ConflictError, match="exclude_task"):
            client.edit_profile("alder", profile.version, [*profile.rules, NEW_RULE])
        assert not client.accepted_edits

        client.shown_rules = client.rules
        client.edit_profile("alder", client.get_profile("alder").version, [NEW_RULE])
        assert client.accepted_edits[0].signed_profile.decode_statement().rules == (NEW_RULE,)


def test_node_that_is_pinned_while_a_probe_is_outdated_accepts_its_replacement():
    context = create_context(SKILL_RULE, probes={"risk": PROBE}, model_digest="second")
    pinned = fetch_profile(Mock(get_signing_context=lambda _: context), "alder")

    confirmation = sign_claim(1, SKILL_RULE, probe="a" * 64, model_digest="second")
    assert accept_claim(pinned, confirmation, "second").probes == {"risk": "a" * 64}

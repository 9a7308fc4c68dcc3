"""What the API grants to the operator, who can issue every token of a member."""

import pytest

from guildhall.accounting.control.events import ProfileConfirmed
from guildhall.accounting.control.tokens import hash_token
from guildhall.accounting.profiles import DenyAll, MaxUpdateNorm
from guildhall.api.access import authorize_change
from guildhall.errors import PermissionDeniedError
from tests.api.test_delayed_writes import KEY_REGISTRATION, NODE_PATH, VETO, Write, create_api
from tests.support.coroutines import run_async
from tests.support.member_keys import create_confirmation, create_signed_edit, create_signing_key, sign_state


async def create_vetoing_member(role="member"):
    """Return the API, and a token of that member that the operator has issued."""
    api = await create_api(earlier_write=KEY_REGISTRATION)
    await api.complete_write(VETO)
    issue = Write("POST /v1/tokens", "operator", {"role": role, "member_id": "alder"})
    return api, (await (await api.prepare_request(issue))()).json()["token"]


async def send_write(api, token, operation, body):
    return await (await api.prepare_request(Write(operation, "member", body), token))()


@run_async
async def test_operator_cannot_remove_a_members_veto():
    api, token = await create_vetoing_member()
    with api.expect_no_write():
        response = await send_write(api, token, VETO.operation, {"base_version": 1, "rules": []})
    assert response.status_code == 403
    assert "needs the signing key" in response.text


@run_async
async def test_operator_registers_its_own_key_only_by_revoking_the_members_nodes():
    api, token = await create_vetoing_member()
    control = (await api.ledger.metadata.read_view()).control
    assert control.members["alder"].nodes["node"].certificate_serials
    body = {"signed_profile": sign_state(create_signing_key(), control, "keys")}
    with api.expect_no_write():
        assert (await send_write(api, token, KEY_REGISTRATION.operation, body)).status_code == 409
    body["lost_recovery_key"] = control.members["alder"].signed_profile.certificate.recovery_key
    enrollment_token = await api.issue_token("enrollment")
    assert (await send_write(api, enrollment_token, KEY_REGISTRATION.operation, body)).status_code == 403
    assert (await send_write(api, token, KEY_REGISTRATION.operation, body)).is_success
    assert (
        not (await api.ledger.metadata.read_view()).control.members["alder"].nodes["node"].certificate_serials
    )


async def issue_member_token(api, issuer_token=None, role="member"):
    """The issuer is the operator by default."""
    issue = Write("POST /v1/tokens", "operator", {"role": role, "member_id": "alder"})
    return (await (await api.prepare_request(issue, issuer_token))()).json()["token"]


@pytest.mark.parametrize("is_first_token", [False, True])
@run_async
async def test_operator_cannot_remove_the_veto_of_a_member_without_keys(is_first_token):
    api = await create_api()
    earlier_token = await issue_member_token(api)
    own_token = await (api.issue_token("member") if is_first_token else issue_member_token(api))
    assert (await send_write(api, own_token, VETO.operation, VETO.body)).is_success
    control = (await api.ledger.metadata.read_view()).control
    keys = {"signed_profile": sign_state(create_signing_key(), control, "keys")}
    removal = {"base_version": 1, "rules": []}
    later_token = await issue_member_token(api)
    for token in earlier_token, later_token, await issue_member_token(api, later_token):
        for operation, body in (VETO.operation, removal), (KEY_REGISTRATION.operation, keys):
            with api.expect_no_write():
                assert (await send_write(api, token, operation, body)).status_code == 403, operation
        control = (await api.ledger.metadata.read_view()).control
        with pytest.raises(PermissionDeniedError, match="has no keys"):
            authorize_change(control, hash_token(token), ProfileConfirmed("alder", 1))
    enrollment_token = await issue_member_token(api, role="enrollment")
    assert (await send_write(api, enrollment_token, KEY_REGISTRATION.operation, keys)).status_code == 403
    renewed_token = await issue_member_token(api, own_token)
    assert (await send_write(api, renewed_token, VETO.operation, removal)).is_success


@pytest.mark.parametrize("is_operator_first", [False, True])
@run_async
async def test_operator_gains_nothing_by_adding_a_rule_and_keys_then_need_revoked_nodes(is_operator_first):
    api = await create_api()
    own_token, operators_token = await api.issue_token("member"), await issue_member_token(api)
    tokens, rules = [own_token, operators_token][:: -1 if is_operator_first else 1], []
    for version, token in enumerate(tokens):
        rules.append(MaxUpdateNorm(2 - version))
        body = {"base_version": version, "rules": rules}
        assert (await send_write(api, token, VETO.operation, body)).is_success
    removal = {"base_version": 2, "rules": []}
    assert (await send_write(api, operators_token, VETO.operation, removal)).status_code == 403
    control = (await api.ledger.metadata.read_view()).control
    keys = {"signed_profile": sign_state(create_signing_key(), control, "keys")}
    assert (await send_write(api, operators_token, KEY_REGISTRATION.operation, keys)).status_code == 403
    await api.complete_write(Write(f"DELETE {NODE_PATH}/certificates", "member"))
    assert (await send_write(api, own_token, KEY_REGISTRATION.operation, keys)).is_success


@pytest.mark.parametrize("has_own_rule", [False, True])
@pytest.mark.parametrize("has_operators_rule", [False, True])
@run_async
async def test_operator_registers_no_first_keys_that_enrolled_nodes_would_adopt(
    has_own_rule, has_operators_rule
):
    api = await create_api()
    own_token, operators_token = await api.issue_token("member"), await issue_member_token(api)
    rules = ()
    for token in [own_token] * has_own_rule + [operators_token] * has_operators_rule:
        body = {"base_version": len(rules), "rules": (rules := (*rules, MaxUpdateNorm(2 - len(rules))))}
        assert (await send_write(api, token, VETO.operation, body)).is_success
    control, key = (await api.ledger.metadata.read_view()).control, create_signing_key()
    keys = {"signed_profile": sign_state(key, control, "keys")}
    # Every signature of a member without keys registers its key, even on an edit that relaxes nothing.
    edit = create_signed_edit(key, control, (*rules, DenyAll()))
    body = {"base_version": len(rules), "rules": edit.rules, "signed_profile": edit.signed_profile}
    for operation, content in (KEY_REGISTRATION.operation, keys), (VETO.operation, body):
        with api.expect_no_write():
            assert (await send_write(api, operators_token, operation, content)).status_code == 403, operation
    with pytest.raises(PermissionDeniedError, match="has no keys"):
        authorize_change(control, hash_token(operators_token), create_confirmation(key, control))
    if not has_operators_rule:
        renewed_token = await issue_member_token(api, own_token)
        assert (await send_write(api, renewed_token, KEY_REGISTRATION.operation, keys)).is_success

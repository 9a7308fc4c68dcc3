"""What the API grants to the operator, who can issue every token of a member."""

from tests.api.test_delayed_writes import KEY_REGISTRATION, VETO, Write, create_api
from tests.support.coroutines import run_async
from tests.support.member_keys import create_signing_key, sign_state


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

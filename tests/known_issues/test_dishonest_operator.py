"""What an operator can do to a member's vetoes. See docs/keys.md."""

import pytest

from guildhall.errors import ProfileRefusedError
from tests.agent.test_profile_guard import SIGNED, TIGHTENED, path, run_visits, sign_claim  # noqa: F401
from tests.api.test_delayed_writes import KEY_REGISTRATION, NODE_PATH, VETO, Write, create_api
from tests.api.test_member_keys import issue_member_token, send_write
from tests.support.coroutines import run_async
from tests.support.member_keys import create_signing_key, sign_state


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts as a member that has lost its token")
@run_async
async def test_operator_cannot_give_its_own_keys_to_a_vetoing_member_without_nodes():
    api = await create_api()
    await api.complete_write(VETO)
    await api.complete_write(Write(f"DELETE {NODE_PATH}/certificates", "member"))
    token = await issue_member_token(api)
    control = (await api.ledger.metadata.read_view()).control
    body = {"signed_profile": sign_state(create_signing_key(), control, "keys")}
    assert not (await send_write(api, token, KEY_REGISTRATION.operation, body)).is_success


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a signature does not expire")
def test_node_refuses_a_relaxation_that_was_withheld_until_after_a_later_veto(path):  # noqa: F811
    """The member signs a removal, which the service withholds, and then adds a veto with its token."""
    withheld_claim = sign_claim(2)
    run_visits(path, SIGNED, TIGHTENED)
    with pytest.raises(ProfileRefusedError):
        run_visits(path, withheld_claim)

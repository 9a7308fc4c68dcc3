"""Members that miss their minimum group because of other members. See docs/privacy.md."""

import pytest

from tests.orchestrator.test_minimum_group import (
    create_membership,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the others alone are below the minimum")
def test_loss_of_the_custodian_skips_only_protected_members():
    membership = create_membership(["protected"] * 32 + ["operator"] * 8, session_keys=())
    assert membership.can_contribute[32:].all()

"""Open bugs of the service. Each test asserts the promised behavior."""

import pytest

from guildhall.accounting.events import TokenIssued
from guildhall.ledger.control.record_budget import measure_change
from guildhall.ledger.store.state import advance_state, encode_snapshot
from tests.support.replica_chain import Chain


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@expect_failure("every snapshot repeats a member's tokens, which its budget counts once")
def test_record_budget_covers_the_growth_of_snapshots():
    def measure_snapshots(*changes):
        chain, state, byte_count = Chain(), None, 0
        chain.append_step(*changes)
        chain.append_steps(10)
        for payload in chain.payloads:
            state = advance_state(state, payload.record)
            byte_count += len(encode_snapshot(state))
        return byte_count

    token = TokenIssued("0123456789abcdef" * 4, "member", "member-0")
    assert measure_snapshots(token) - measure_snapshots() <= measure_change(token)

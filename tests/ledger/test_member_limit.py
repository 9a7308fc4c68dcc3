"""Every cooperative that can be admitted can also be settled."""

import msgspec
import pytest
from msgspec.structs import replace

from guildhall.accounting import events
from guildhall.accounting.control import apply_events
from guildhall.accounting.months import Month
from guildhall.accounting.settlement import MAX_REVENUE_CENTS, compute_settlement
from guildhall.errors import InvalidInputError
from guildhall.ledger.control.admission import MAX_MEMBER_COUNT, ChangeAdmission
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Put
from guildhall.ledger.months.adjustment_log import MAX_LOG_BYTES
from guildhall.testing.memory_store import MemoryStore
from tests.support.cluster import create_test_spec
from tests.support.memory_ledger import MemoryLedger


def test_departed_members_count_toward_the_limit_and_can_return():
    control = MemoryLedger().control
    changes = [
        events.MemberAdmitted(str(index)) for index in range(len(control.members), MAX_MEMBER_COUNT - 1)
    ]
    log = (events.Event(*each) for each in enumerate(changes, control.sequence + 1))
    admission = ChangeAdmission(apply_events(control, log), [])
    admission.admit_change(events.MemberAdmitted("last"))
    admission.admit_change(events.MemberRemoved("last"))
    with pytest.raises(InvalidInputError, match="departed ones included"):
        admission.admit_change(events.MemberAdmitted("additional"))
    admission.admit_change(events.MemberAdmitted("last"))


def test_cooperative_file_has_the_same_limit():
    with pytest.raises(ValueError, match=f"the limit is {MAX_MEMBER_COUNT}"):
        create_test_spec(MAX_MEMBER_COUNT + 1, 1)


def test_largest_settlement_fits_one_transaction():
    weights = {f"{index:063}": 2**96 for index in range(MAX_MEMBER_COUNT)}
    settlement = compute_settlement("2027-01", 0, 1, MAX_REVENUE_CENTS, weights)
    settlement = replace(settlement, excess_scores=weights, net_scores=weights)
    calendar = keys.Calendar((Month("2027-01", 10**10, 10**10, is_settled=True),) * 12 * 50)
    # The calendar is both compared and written.
    values = [*map(msgspec.json.encode, (settlement, calendar, calendar)), bytes(MAX_LOG_BYTES)]
    assert MemoryStore().execute_transaction([], [Put(keys.SETTLEMENTS, b"".join(values))]).succeeded

"""Open bugs of the ledger. Each test asserts the promised behavior."""

import pytest

from guildhall.accounting.events import LedgerRestored
from guildhall.ledger.control.control_log import decode_events
from guildhall.ledger.etcd.recovery import RecoveryRound
from guildhall.ledger.keyspace.transactions import KeyValue, TransactionResult
from guildhall.ledger.maintenance.backup import read_manifest
from tests.ledger.etcd.test_recovery import ROUND_ID, TOPOLOGY
from tests.support.released import RELEASE_0_1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the timeout between guards does not grow")
def test_recovery_round_survives_a_late_answer_of_a_starved_replica():
    recovery_round = RecoveryRound(TOPOLOGY, ROUND_ID, dict.fromkeys("abc", "nonce"))
    recovery_round.handle_response("b", recovery_round.get_request("b"), None)
    assert not recovery_round.is_finished


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release restores these keys unchanged")
def test_restore_under_release_0_1_requires_a_review(tmp_path):
    RELEASE_0_1.extract_files(tmp_path, "backup")
    key_values = read_manifest(tmp_path / "backup").key_values
    result = TransactionResult(True, 0, {key: KeyValue(key, value, 0) for key, value in key_values.items()})
    assert LedgerRestored() in [event.change for event in decode_events(result)]

import pytest

from guildhall.accounting.entries import decode_entries
from guildhall.errors import ConflictError
from guildhall.formats.weights import decode_checkpoint
from guildhall.ledger.maintenance.initialize import initialize_replica
from guildhall.ledger.replica.payloads import PayloadVerifier
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.store.step_store import StepStore
from guildhall.testing.workload.preload import preload_history
from tests.support.replica_chain import VALIDATION_SET, Chain
from tests.support.replica_set import read_store_files


def test_preloaded_steps_pass_verification(tmp_path):
    genesis = Chain(member_count=5).payloads[0]
    directories = [tmp_path / "first", tmp_path / "second"]
    for directory in directories:
        initialize_replica(directory, genesis, [VALIDATION_SET])
    head = preload_history(directories, 600)
    store = StepStore(directories[1])
    state = store.read_snapshot(0)
    for record in [record for index in (1, 2, 3) for record in store.read_segment(index)]:
        parent, state = state, advance_state(state, record)
        PayloadVerifier().verify_step(parent, lambda: genesis.weights, state, genesis.weights)
    assert (state.head, head.model_version) == (head, 600)
    cursors = decode_checkpoint(store.read_blob(state.record, "checkpoint")).cursors
    assert cursors.tolist() == [
        600 * count for count in decode_entries(state.record.entries)["sample_count"].tolist()
    ]
    assert read_store_files(directories[0]) == read_store_files(directories[1])
    with pytest.raises(ConflictError, match="no steps"):
        preload_history(directories, 10)

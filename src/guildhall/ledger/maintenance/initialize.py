"""Prepares the data directory of a replica of a new ledger."""

from collections.abc import Sequence
from pathlib import Path

from guildhall.accounting.records import StepPayload, compute_sha256
from guildhall.errors import InvalidInputError
from guildhall.ledger.data_directory import check_no_ledger_data, lock_data_directory
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.keyspace.keys import create_initial_keys
from guildhall.ledger.replica.core import initialize_storage
from guildhall.ledger.store.state import advance_state
from guildhall.ledger.store.step_store import StepStore


def initialize_replica(data_directory: Path, genesis: StepPayload, assets: Sequence[bytes]) -> None:
    """Fill an empty data_directory. The ledger starts once all replicas hold the same genesis."""
    state = advance_state(None, genesis.record)
    if missing := state.assets - set(map(compute_sha256, assets)):
        raise InvalidInputError(f"genesis names the asset with sha256={min(missing)}, which assets lacks")
    key_values = create_initial_keys(state.head, state.control.manifest.first_month)
    with lock_data_directory(data_directory):
        check_no_ledger_data(data_directory)
        store = StepStore(data_directory)
        for asset in assets:
            store.write_asset(asset)
        initialize_storage(store, genesis)
        write_bootstrap(data_directory, key_values)

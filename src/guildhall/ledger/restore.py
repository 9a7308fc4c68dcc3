"""Fills a replica's data directory from a backup, verifying every file against the backup's head."""

import shutil
from pathlib import Path

from guildhall.accounting.records import Head
from guildhall.errors import IntegrityError
from guildhall.ledger.backup import BackupManifest, read_manifest
from guildhall.ledger.data_directory import check_no_ledger_data, lock_data_directory
from guildhall.ledger.etcd.bootstrap import write_bootstrap
from guildhall.ledger.store.layout import get_segment_index, get_segment_versions, list_blob_kinds
from guildhall.ledger.store.retention import get_checkpoint_version
from guildhall.ledger.store.state import LedgerState, advance_state
from guildhall.ledger.store.step_store import StepStore


def restore_replica(backup_directory: Path, data_directory: Path) -> Head:
    """Fill an empty data_directory and return its head. The ledger starts once all replicas are restored."""
    manifest = read_manifest(backup_directory)
    with lock_data_directory(data_directory):
        check_no_ledger_data(data_directory)
        source, destination = StepStore(backup_directory), StepStore(data_directory)
        try:
            _copy_chain(source, destination, manifest)
            _copy_assets(source, destination, manifest)
        except BaseException:
            shutil.rmtree(destination.directory, ignore_errors=True)
            raise
        write_bootstrap(data_directory, manifest.key_values)
    return manifest.head


def _copy_chain(source: StepStore, destination: StepStore, manifest: BackupManifest) -> None:
    head, state = manifest.head, None
    recovery_version = get_checkpoint_version(head.model_version)
    for segment_index in range(get_segment_index(head.model_version) + 1):
        versions = get_segment_versions(segment_index)
        record_count = min(len(versions), head.model_version + 1 - versions.start)
        records = source.read_segment(segment_index)[:record_count]
        if len(records) < record_count:
            raise IntegrityError(
                f"the backup's record of step={versions[len(records)] - 1} is missing or damaged"
            )
        for record in records:
            state = advance_state(state, record)
            version = state.model_version
            if version >= recovery_version or manifest.retention.is_retained(version):
                _copy_blobs(source, destination, state)
        destination.replace_segment(segment_index, records)
        if state and state.model_version == versions[-1]:
            destination.write_snapshot(state)
    if state is None or state.head != head:
        raise IntegrityError(f"the backup's records do not end in its head hash={head.hash}")


def _copy_blobs(source: StepStore, destination: StepStore, state: LedgerState) -> None:
    for kind in list_blob_kinds(state.model_version):
        data = source.read_blob(state.record, kind)
        if data is None:
            raise IntegrityError(
                f"the backup's {kind} file of model_version={state.model_version} is missing or damaged"
            )
        destination.write_blob(state.record, kind, data)


def _copy_assets(source: StepStore, destination: StepStore, manifest: BackupManifest) -> None:
    for sha256 in manifest.assets:
        data = source.read_asset(sha256)
        if data is None:
            raise IntegrityError(f"the backup's asset with sha256={sha256} is missing or damaged")
        destination.write_asset(data)

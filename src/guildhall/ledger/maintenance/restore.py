"""Fills a replica's data directory from a backup, verifying every file against the backup's head."""

import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from guildhall.accounting.control import ControlState
from guildhall.accounting.events import LedgerRestored
from guildhall.accounting.records import Head, StepRecord
from guildhall.errors import IntegrityError
from guildhall.ledger.control.control_log import add_initial_changes
from guildhall.ledger.data_directory import check_no_ledger_data, lock_data_directory
from guildhall.ledger.etcd.bootstrap import write_bootstrap
from guildhall.ledger.maintenance.backup import BackupManifest, read_manifest
from guildhall.ledger.maintenance.backup_records import read_backup_segments
from guildhall.ledger.store.layout import get_segment_versions, list_blob_kinds
from guildhall.ledger.store.retention import Retention, RetentionPeriod, get_checkpoint_version
from guildhall.ledger.store.state import LedgerState, advance_state
from guildhall.ledger.store.step_store import StepStore


class RestoredLedger(NamedTuple):
    head: Head
    # The old model versions whose files the backup should hold but does not.
    lost_versions: list[int]
    # At head, without the pending events.
    control: ControlState


def restore_replica(backup_directory: Path, data_directory: Path) -> RestoredLedger:
    """Fill an empty data_directory. The ledger starts once all replicas are restored.

    Damage to anything that training or accounting needs raises IntegrityError and leaves data_directory
    empty.
    """
    manifest = read_manifest(backup_directory)
    with lock_data_directory(data_directory):
        check_no_ledger_data(data_directory)
        source, destination = StepStore(backup_directory), StepStore(data_directory)
        lost_versions = []
        try:
            for state in _copy_records(source, destination, manifest.head):
                if not _copy_blobs(source, destination, manifest, state.record):
                    lost_versions.append(state.model_version)
            _copy_assets(source, destination, manifest)
        except BaseException:
            shutil.rmtree(destination.directory, ignore_errors=True)
            raise
        write_bootstrap(data_directory, add_initial_changes(manifest.key_values, [LedgerRestored()]))
    return RestoredLedger(manifest.head, lost_versions, state.control)


def _copy_records(source: StepStore, destination: StepStore, head: Head) -> Iterator[LedgerState]:
    """Copy the chain up to head, rebuild its snapshots, and yield the state after each record."""
    state = None
    for segment_index, records in enumerate(read_backup_segments(source, head)):
        destination.replace_segment(segment_index, records)
        for record in records:
            state = advance_state(state, record)
            if state.model_version == get_segment_versions(segment_index)[-1]:
                destination.write_snapshot(state)
            yield state


def _copy_blobs(
    source: StepStore, destination: StepStore, manifest: BackupManifest, record: StepRecord
) -> bool:
    """Copy the blobs of record unless they have expired. Returns False if one is lost."""
    version = record.model_version
    is_latest = version == manifest.head.model_version
    checkpoint_version = get_checkpoint_version(manifest.head.model_version)
    if not _get_retention_at_head(manifest).is_retained(version):
        return True
    is_complete = True
    for kind in list_blob_kinds(version):
        if data := source.read_blob(record, kind):
            destination.write_blob(record, kind, data)
        elif is_latest or (version, kind) == (checkpoint_version, "checkpoint"):
            raise IntegrityError(f"the backup's {kind} file of model_version={version} is missing or damaged")
        else:
            is_complete = False
    return is_complete or not manifest.retention.is_retained(version)


def _get_retention_at_head(manifest: BackupManifest) -> Retention:
    """manifest.retention is as of the backup's end, by which the ledger had expired further versions."""
    version, retention = manifest.head.model_version, manifest.retention
    periods = (RetentionPeriod(each.policy, min(each.head_version, version)) for each in retention.periods)
    return replace(retention, periods=tuple(periods))


def _copy_assets(source: StepStore, destination: StepStore, manifest: BackupManifest) -> None:
    for sha256 in manifest.assets:
        data = source.read_asset(sha256)
        if data is None:
            raise IntegrityError(f"the backup's asset with sha256={sha256} is missing or damaged")
        destination.write_asset(data)

"""Fills a replica's data directory from a backup, verifying every file against the backup's head."""

import itertools
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from guildhall.accounting.control.events import LedgerRestored, RetentionChanged, list_event_assets
from guildhall.accounting.control.state import ControlState
from guildhall.accounting.records import Head, StepRecord, decode_record
from guildhall.errors import IntegrityError
from guildhall.ledger.control.control_log import add_initial_changes
from guildhall.ledger.data_directory import check_no_ledger_data, lock_data_directory
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.keyspace import keys
from guildhall.ledger.maintenance.backup import BackupManifest, read_manifest
from guildhall.ledger.maintenance.backup_history import decode_pending_events
from guildhall.ledger.maintenance.backup_records import read_backup_segments
from guildhall.ledger.store.layout import get_segment_versions, list_blob_kinds
from guildhall.ledger.store.retention import (
    Retention,
    RetentionPeriod,
    get_checkpoint_version,
    get_month_ends,
)
from guildhall.ledger.store.state import LedgerState, advance_state
from guildhall.ledger.store.step_store import StepStore


class RestoredLedger(NamedTuple):
    head: Head
    # The old model versions whose files the backup should hold but does not.
    lost_versions: list[int]
    # At head, without the pending events.
    control: ControlState
    # The SHA-256 of each asset that the ledger names, and that the backup lacks.
    lost_assets: list[str]


def restore_replica(backup_directory: Path, data_directory: Path) -> RestoredLedger:
    """Fill an empty data_directory. The ledger starts once all replicas are restored.

    Damage to anything that training or accounting needs raises IntegrityError and leaves data_directory
    empty.
    """
    manifest = read_manifest(backup_directory)
    with lock_data_directory(data_directory):
        check_no_ledger_data(data_directory)
        source, destination = StepStore(backup_directory), StepStore(data_directory)
        try:
            state = _copy_records(source, destination, manifest.head)
            lost_versions = [
                record.model_version
                for record in _read_retained_records(destination, manifest, state)
                if not _copy_blobs(source, destination, manifest, record)
            ]
            copied_assets = _copy_assets(source, destination, manifest)
        except BaseException:
            shutil.rmtree(destination.directory, ignore_errors=True)
            raise
        write_bootstrap(data_directory, add_initial_changes(manifest.key_values, [LedgerRestored()]))
    assets = state.assets.union(
        list_event_assets(decode_pending_events(manifest.key_values)), _list_settlement_assets(manifest)
    )
    return RestoredLedger(manifest.head, lost_versions, state.control, sorted(assets - copied_assets))


def _copy_records(source: StepStore, destination: StepStore, head: Head) -> LedgerState:
    """Copy the chain up to head, rebuild its snapshots, and return the state at head."""
    state = None
    for segment_index, records in enumerate(read_backup_segments(source, head)):
        destination.replace_segment(segment_index, records)
        for record in records:
            state = advance_state(state, record)
            if state.model_version == get_segment_versions(segment_index)[-1]:
                destination.write_snapshot(state)
    assert state is not None
    return state


def _read_retained_records(
    store: StepStore, manifest: BackupManifest, state: LedgerState
) -> Iterator[StepRecord]:
    """The periods of manifest.retention do not apply, because they include changes during the backup."""
    changes = (event.change for event in decode_pending_events(manifest.key_values))
    policies = [change.retention for change in changes if isinstance(change, RetentionChanged)]
    periods = [RetentionPeriod(each, state.model_version) for each in (state.control.retention, *policies)]
    months = msgspec.json.decode(manifest.key_values[keys.CALENDAR], type=keys.Calendar).months
    # A month that was ending at the start of the backup can end before its head.
    month_ends = get_month_ends(months) | manifest.retention.month_ends
    retention = Retention((*state.past_retention, *periods), month_ends, state.progress.retained_versions)
    for version, record in enumerate(itertools.chain.from_iterable(read_backup_segments(store, state.head))):
        if retention.is_retained(version):
            yield decode_record(record)


def _copy_blobs(
    source: StepStore, destination: StepStore, manifest: BackupManifest, record: StepRecord
) -> bool:
    """Copy the blobs of record. Returns False if one is lost, unless it expired during the backup."""
    version = record.model_version
    is_latest = version == manifest.head.model_version
    checkpoint_version = get_checkpoint_version(manifest.head.model_version)
    is_complete = True
    for kind in list_blob_kinds(version):
        if data := source.read_blob(record, kind):
            destination.write_blob(record, kind, data)
        elif is_latest or (version, kind) == (checkpoint_version, "checkpoint"):
            raise IntegrityError(f"the backup's {kind} file of model_version={version} is missing or damaged")
        else:
            is_complete = False
    return is_complete or not manifest.retention.is_retained(version)


def _copy_assets(source: StepStore, destination: StepStore, manifest: BackupManifest) -> set[str]:
    """Return the SHA-256 of the copied assets. A ledger recomputes a missing settlement when it is read."""
    copied_assets = set()
    for sha256 in manifest.assets:
        if (data := source.read_asset(sha256)) is not None:
            destination.write_asset(data)
            copied_assets.add(sha256)
        elif sha256 not in _list_settlement_assets(manifest):
            raise IntegrityError(f"the backup's asset with sha256={sha256} is missing or damaged")
    return copied_assets


def _list_settlement_assets(manifest: BackupManifest) -> list[str]:
    return [digest.sha256 for digest in keys.decode_settlement_digests(manifest.key_values).values()]

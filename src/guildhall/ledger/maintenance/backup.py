"""Backup of a running ledger.

A backup is a step store plus a manifest with the etcd keys at one revision. The manifest is replaced last,
once every file that it needs is verified. The store only grows, so an interrupted update leaves the previous
backup intact.
"""

import contextlib
import itertools
from pathlib import Path

import msgspec
from msgspec.structs import replace

from guildhall.accounting.records import Head, RecordHeader, StepRecord, decode_record, decode_record_header
from guildhall.errors import ConflictError, ExpiredError, GuildhallError, IntegrityError, InvalidInputError
from guildhall.formats.documents import decode_document
from guildhall.formats.frames import encode_frames, read_frames
from guildhall.formats.versions import BACKUP_FORMAT
from guildhall.ledger.control.metadata import LedgerView, MetadataStore
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.ledger.keyspace import keys
from guildhall.ledger.maintenance.backup_history import find_lost_fact
from guildhall.ledger.maintenance.backup_records import read_backup_segments
from guildhall.ledger.replica.core import ReplicaCore
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import (
    list_blob_kinds,
)
from guildhall.ledger.store.ledger_retention import create_retention
from guildhall.ledger.store.retention import Retention, get_checkpoint_version, is_loss_tolerated
from guildhall.ledger.store.state import LedgerState
from guildhall.ledger.store.step_store import StepStore
from guildhall.system.durable_files import PRIVATE_FILE_MODE, write_file_atomically

MANIFEST_FILE = "manifest"
# An attempt fails if the replicas delete a model version that it needs.
MAX_ATTEMPTS = 3


class IncompleteBackupError(GuildhallError):
    """The backup is written and can be restored, but lacks assets that the ledger names."""


class BackupManifest(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = BACKUP_FORMAT.version
    # The keys that a new etcd cluster starts with, in the order of writing.
    key_values: dict[str, bytes]
    assets: list[str]
    # Explains which model versions have no weights.
    retention: Retention = Retention()

    @property
    def head(self) -> Head:
        return keys.decode_head(self.key_values[keys.HEAD])


async def create_backup(metadata: MetadataStore, replicas: ReplicaClient, backup_directory: Path) -> Head:
    """Copy the committed ledger to backup_directory, or update the backup there. Returns its head.

    Raises IncompleteBackupError afterward if neither the backup nor any replica holds an asset.
    """
    with lock_data_directory(backup_directory):
        for _ in range(MAX_ATTEMPTS - 1):
            # The next attempt has a later head, and less to copy.
            with contextlib.suppress(ExpiredError):
                return await _update_backup(metadata, replicas, backup_directory)
        return await _update_backup(metadata, replicas, backup_directory)


def read_manifest(backup_directory: Path) -> BackupManifest:
    path = backup_directory / MANIFEST_FILE
    if not path.is_file():
        raise InvalidInputError(
            f"{backup_directory} is not a completed backup: it has no {MANIFEST_FILE} file"
        )
    try:
        with path.open("rb") as file:
            return decode_document(b"".join(read_frames(file)), BackupManifest, BACKUP_FORMAT)
    except IntegrityError as error:
        raise IntegrityError(f"{path} is damaged: {error}") from error


def _write_manifest(backup_directory: Path, manifest: BackupManifest) -> None:
    data = encode_frames([msgspec.msgpack.encode(manifest)])
    write_file_atomically(backup_directory / MANIFEST_FILE, data, PRIVATE_FILE_MODE)


async def _update_backup(metadata: MetadataStore, replicas: ReplicaClient, backup_directory: Path) -> Head:
    # Refuse a backup of a later release or of another history before recover_from_storage writes to it.
    previous = read_manifest(backup_directory) if (backup_directory / MANIFEST_FILE).exists() else None
    store = StepStore(backup_directory)
    store.check_formats()
    key_values = keys.create_restored_keys(await metadata.dump_keys())
    head = keys.decode_head(key_values[keys.HEAD])
    if previous and (loss := await find_lost_fact(previous.key_values, key_values, replicas)):
        raise _create_history_error(backup_directory, loss)
    history = History(ReplicaCore(store), store)
    with contextlib.closing(Writer(history, replicas)) as writer:
        await writer.recover_from_storage()
        # An interrupted backup has left steps that no manifest describes.
        if (state := history.get_committed_state()) and not await replicas.contains_head(head, state.head):
            loss = f"the ledger lacks its model_version={state.model_version}"
            raise _create_history_error(backup_directory, loss)
        await writer.catch_up(head)
        # A later view names every settlement, and every asset of the events that head does not embed yet.
        view, later_state = await _read_latest_state(metadata, replicas)
        assets = later_state.assets.union(view.list_assets())
        history.repairs.unverified_assets |= assets
        history.update_retention(replace(view, head=head))
        await _copy_missing_files(history, writer, replicas, head)
        incomplete_records = await _verify_stored_files(history, writer, head)
    state = history.get_state(head.model_version)
    retention = await _explain_missing_versions(metadata, replicas, state, incomplete_records)
    lost_assets = history.repairs.lost_assets
    manifest = BackupManifest(key_values=key_values, assets=sorted(assets - lost_assets), retention=retention)
    _write_manifest(backup_directory, manifest)
    if lost_assets:
        raise IncompleteBackupError(
            f"{backup_directory} can restore model_version={head.model_version}, but it is incomplete: "
            "every replica lacks the probes, validation sets or settlements with "
            f"sha256={sorted(lost_assets)}. Keep older backups, and copy the files from one into a replica's "
            "store/assets. Uploading the same samples, or reading the settlement, also restores a file"
        )
    return head


def _create_history_error(backup_directory: Path, loss: str) -> ConflictError:
    return ConflictError(
        f"{backup_directory} holds a backup of another history: {loss}; choose a new directory"
    )


async def _read_latest_state(
    metadata: MetadataStore, replicas: ReplicaClient
) -> tuple[LedgerView, LedgerState]:
    view = await metadata.read_view(allow_rollback=True)
    return view, await replicas.get_state(view.head, view.head.model_version)


async def _copy_missing_files(history: History, writer: Writer, replicas: ReplicaClient, head: Head) -> None:
    # First what the replicas may delete soon. The best version expires when training finds a better one.
    for version in _list_essential_versions(history.get_state(head.model_version)):
        record = decode_record((await replicas.get_records(head, version - 1, version))[0])
        await _copy_blobs(writer, head, record)
    await writer.write_due_snapshots()
    repairer = Repairer(history, writer, replicas)
    await repairer.repair_assets()
    await repairer.repair_segments()
    await repairer.repair_blobs()


async def _verify_stored_files(history: History, writer: Writer, head: Head) -> list[RecordHeader]:
    """Read each record and blob that a restore reads, and copy damaged blobs again.

    Returns the records that have a blob which neither the backup nor the replicas hold.
    """
    records = itertools.chain.from_iterable(read_backup_segments(history.store, head))
    return [
        decode_record_header(record)
        for version, record in enumerate(records)
        if not history.is_expired(version) and not await _copy_blobs(writer, head, decode_record(record))
    ]


async def _copy_blobs(writer: Writer, head: Head, record: StepRecord) -> bool:
    """Copy each blob of record that is missing or damaged. Returns False if the replicas have deleted one."""
    is_complete = True
    for kind in list_blob_kinds(record.model_version):
        try:
            await writer.copy_blob(head, record, kind)
        except ExpiredError:
            is_complete = False
    return is_complete


def _list_essential_versions(state: LedgerState) -> list[int]:
    """Return the model versions from which training resumes, followed by the best ones."""
    recent_versions = range(get_checkpoint_version(state.model_version), state.model_version + 1)
    return [*recent_versions, *sorted(state.progress.retained_versions, reverse=True)]


async def _explain_missing_versions(
    metadata: MetadataStore,
    replicas: ReplicaClient,
    state: LedgerState,
    incomplete_records: list[RecordHeader],
) -> Retention:
    """Return the retention of a backup of state. Raises ExpiredError if it needs a missing blob."""
    # The replicas went on deleting during the copy.
    view, latest_state = await _read_latest_state(metadata, replicas)
    retention = create_retention(view, latest_state)
    for record in incomplete_records:
        if retention.is_retained(version := record.step + 1):
            is_needed = not is_loss_tolerated(record, state.model_version, view.control.restore.step or 0)
        else:
            is_needed = version in _list_essential_versions(state)
        if is_needed:
            raise ExpiredError(
                f"the retention policy removed model_version={version} during the backup; "
                "raise keep_latest or pause training"
            )
    return replace(retention, best_versions=state.progress.retained_versions)

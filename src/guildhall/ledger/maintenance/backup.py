"""Backup of a running ledger.

A backup is a step store plus a manifest with the etcd keys at one revision. The manifest is replaced last
and the store only grows, so an interrupted update leaves the previous backup intact.
"""

import contextlib
from pathlib import Path

import msgspec

from guildhall.accounting.events import list_event_assets
from guildhall.accounting.records import Head, decode_record
from guildhall.errors import ConflictError, ExpiredError, IntegrityError, InvalidInputError
from guildhall.formats.documents import decode_document
from guildhall.formats.frames import encode_frames, read_frames
from guildhall.formats.versions import BACKUP_FORMAT
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.data_directory import lock_data_directory
from guildhall.ledger.keyspace import keys
from guildhall.ledger.replica.core import ReplicaCore
from guildhall.ledger.replica.history import History
from guildhall.ledger.replica.repair import Repairer
from guildhall.ledger.replica.writer import Writer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.store.layout import (
    get_segment_index,
    list_blob_kinds,
)
from guildhall.ledger.store.retention import Retention, get_checkpoint_version
from guildhall.ledger.store.step_store import StepStore
from guildhall.system.durable_files import PRIVATE_FILE_MODE, write_file_atomically

MANIFEST_FILE = "manifest"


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
    """Copy the committed ledger to backup_directory, or update the backup there. Returns its head."""
    with lock_data_directory(backup_directory):
        # Refuse a backup of a later release before recover_from_storage writes to it.
        has_manifest = (backup_directory / MANIFEST_FILE).exists()
        previous_head = read_manifest(backup_directory).head if has_manifest else None
        store = StepStore(backup_directory)
        store.check_formats()
        key_values = keys.create_restored_keys(await metadata.dump_keys())
        head = keys.decode_head(key_values[keys.HEAD])
        history = History(ReplicaCore(store), store)
        with contextlib.closing(Writer(history, replicas)) as writer:
            await writer.recover_from_storage()
            await _check_same_chain(backup_directory, previous_head, history, replicas, head)
            await writer.catch_up(head)
            # A later view names every asset of the events that head does not embed yet.
            view = await metadata.read_view()
            later_state = await replicas.get_state(view.head, view.head.model_version)
            assets = later_state.assets.union(list_event_assets(view.pending_events))
            history.repairs.unverified_assets |= assets
            history.update_retention(msgspec.structs.replace(view, head=head))
            await _copy_missing_files(history, writer, replicas, head)
        # The replicas went on deleting during the copy.
        history.update_retention(await metadata.read_view())
        retention = history.retention or Retention()
        _write_manifest(
            backup_directory,
            BackupManifest(key_values=key_values, assets=sorted(assets), retention=retention),
        )
    return head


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


async def _check_same_chain(
    backup_directory: Path, previous_head: Head | None, history: History, replicas: ReplicaClient, head: Head
) -> None:
    """Raise ConflictError unless head extends what a completed or an interrupted backup has left."""
    old_heads = [state.head] if (state := history.get_committed_state()) else []
    if previous_head:
        old_heads.append(previous_head)
    for old_head in old_heads:
        version = old_head.model_version
        if not await replicas.contains_head(head, old_head):
            raise ConflictError(
                f"{backup_directory} holds model_version={version} of another history; choose a new directory"
            )


async def _copy_missing_files(history: History, writer: Writer, replicas: ReplicaClient, head: Head) -> None:
    # First what a restore cannot do without, before the retention policy deletes it on the replicas.
    for version in range(get_checkpoint_version(head.model_version), head.model_version + 1):
        for kind in list_blob_kinds(version):
            try:
                await writer.copy_blob(head, history.get_state(version).record, kind)
            except ExpiredError as error:
                raise ExpiredError(
                    f"{error} during the backup; raise keep_latest or pause training"
                ) from None
    # Then the best version, which expires as soon as training finds a better one.
    if best := history.get_state(head.model_version).progress.best:
        record = decode_record((await replicas.get_records(head, best.version - 1, best.version))[0])
        with contextlib.suppress(ExpiredError):
            await writer.copy_blob(head, record, "weights")
    await writer.write_due_snapshots()
    repairer = Repairer(history, writer, replicas)
    await repairer.repair_assets()
    history.repairs.damaged_segments.update(
        filter(history.is_missing_sealed_files, range(get_segment_index(head.model_version) + 1))
    )
    await repairer.repair_segments()
    await repairer.repair_blobs()

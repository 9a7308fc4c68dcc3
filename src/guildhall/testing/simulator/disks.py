"""A replica's data directory, as the checker reads it and as faults damage it."""

import random
import shutil
from pathlib import Path

from guildhall.accounting.records import Head, StepPayload, compute_sha256, decode_record
from guildhall.ledger.store.layout import get_segment_index, get_segment_versions, list_blob_kinds
from guildhall.ledger.store.step_store import StepStore
from guildhall.testing.faults.disks import list_files


class Disk:
    """Damage a disk only while its replica is not running."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._store = StepStore(directory)
        self._backup: dict[Path, bytes] = {}

    def read_payload(self, model_version: int, record_hash: str) -> StepPayload | None:
        """Return the payload if all of its parts are intact."""
        index = get_segment_index(model_version)
        encoded_record = dict(
            zip(get_segment_versions(index), self._store.read_segment(index), strict=False)
        ).get(model_version, b"")
        if compute_sha256(encoded_record) != record_hash:
            return None
        record = decode_record(encoded_record)
        blobs = {kind: self._store.read_blob(record, kind) or b"" for kind in list_blob_kinds(model_version)}
        return (
            StepPayload(encoded_record, blobs["weights"], blobs.get("checkpoint"))
            if all(blobs.values())
            else None
        )

    def has_asset(self, sha256: str) -> bool:
        return self._store.read_asset(sha256) is not None

    def has_records(self, segment_index: int) -> bool:
        return bool(self._store.read_segment(segment_index))

    def read_sealed_head(self, segment_index: int) -> Head | None:
        summary = self._store.read_snapshot_summary(segment_index)
        return summary.head if summary else None

    def save_backup(self) -> None:
        self._backup = {path: path.read_bytes() for path in list_files(self.directory)}

    def restore_backup(self) -> None:
        self.erase_files()
        for path, data in self._backup.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)

    def erase_files(self) -> None:
        shutil.rmtree(self.directory)
        self.directory.mkdir()

    def corrupt_files(self, generator: random.Random) -> None:
        """Flip a bit in, or truncate, about a third of the files."""
        for path in list_files(self.directory):
            if (data := bytearray(path.read_bytes())) and generator.random() < 1 / 3:
                offset = generator.randrange(len(data))
                data[offset] ^= 1
                path.write_bytes(generator.choice((data, data[:offset])))

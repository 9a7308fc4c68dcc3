"""The version of every stored format; see docs/upgrade.md.

Release 0.1.0 wrote version 1 of each. Release 0.2.0 wrote version 2, or 1 of a new or unchanged format.
Release 0.3.0 wrote at most version 3, and version 1 of the etcd bootstrap. Release 0.4.0 wrote at most
version 4, and release 0.5.0 at most version 5.
"""

from dataclasses import dataclass

from guildhall.errors import UnsupportedFormatError


@dataclass(frozen=True)
class StoredFormat:
    """This release writes version, and reads it and every earlier one."""

    name: str
    version: int

    def check_version(self, version: object, source: object = None) -> None:
        """Raise UnsupportedFormatError unless version is readable. source names the file, key or step.

        Call this before decoding any other field, because a later version may have changed all of them.
        """
        if version not in range(1, self.version + 1):
            prefix = "" if source is None else f"{source}: "
            raise UnsupportedFormatError(
                f"{prefix}{self.name} has format_version={version!r}, but this release reads up to "
                f"format_version={self.version}; install the release that wrote it, or a later one"
            )


RECORD_FORMAT = StoredFormat("step record", 6)
ENTRIES_FORMAT = StoredFormat("entry table", 6)
CHECKPOINT_FORMAT = StoredFormat("checkpoint", 6)
SNAPSHOT_FORMAT = StoredFormat("snapshot", 6)
EVENT_FORMAT = StoredFormat("control event", 6)
FRAME_FORMAT = StoredFormat("storage frame", 1)
BALANCES_FORMAT = StoredFormat("balance table", 2)
MEMBER_INDEX_FORMAT = StoredFormat("member index", 6)
BATCH_FORMAT = StoredFormat("batch", 1)
# Stored in the head, which every process decodes before it uses or writes another key.
ETCD_VALUES_FORMAT = StoredFormat("the ledger in etcd", 6)
BOOTSTRAP_FORMAT = StoredFormat("etcd bootstrap", 2)
# Increment this with any format that a replica stores, so that an earlier release refuses to start.
REPLICA_DIRECTORY_FORMAT = StoredFormat("replica directory", 6)
GENESIS_FILE_FORMAT = StoredFormat("genesis file", 1)
BACKUP_FORMAT = StoredFormat("backup", 6)
EXPORT_FORMAT = StoredFormat("export", 6)
INDEX_FORMAT = StoredFormat("dataset index", 6)
CONFIG_FORMAT = StoredFormat("configuration file", 3)
HOST_DIRECTORY_FORMAT = StoredFormat("host directory", 2)
ADMIN_DIRECTORY_FORMAT = StoredFormat("admin directory", 2)
MODEL_EXPORT_FORMAT = StoredFormat("model export", 3)
PROFILE_FILE_FORMAT = StoredFormat("profile file", 1)
SIGNED_CHECKPOINT_FORMAT = StoredFormat("signed checkpoint", 5)
VISIT_LOG_FORMAT = StoredFormat("visit log", 5)

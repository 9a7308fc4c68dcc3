"""The version of every stored format. Release 0.1.0 wrote version 1 of each; see docs/upgrade.md."""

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


RECORD_FORMAT = StoredFormat("step record", 2)
ENTRIES_FORMAT = StoredFormat("entry table", 2)
CHECKPOINT_FORMAT = StoredFormat("checkpoint", 2)
SNAPSHOT_FORMAT = StoredFormat("snapshot", 2)
EVENT_FORMAT = StoredFormat("control event", 2)
CONFIG_FORMAT = StoredFormat("configuration file", 2)
HOST_DIRECTORY_FORMAT = StoredFormat("host directory", 2)
ADMIN_DIRECTORY_FORMAT = StoredFormat("admin directory", 2)
MODEL_EXPORT_FORMAT = StoredFormat("model export", 2)
PROFILE_FILE_FORMAT = StoredFormat("profile file", 1)

"""An agent's configuration file, whose saved content decides what the agent may send."""

import asyncio
import os
from pathlib import Path

from guildhall.config import AgentConfig, load_config

POLL_INTERVAL_SECONDS = 5.0
READ_BYTES = 1 << 16


class ConfigChangedError(Exception):
    """The file no longer has the content that was loaded. Not a GuildhallError, so that no retry hides it."""


class ConfigFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._encoded_path = os.fsencode(path)
        self._content: bytes | None = None

    def load_config(self) -> AgentConfig:
        # Read first, so that a concurrent save counts as a change.
        self._content = self._read_content()
        return load_config(self._path, AgentConfig)

    def require_unchanged(self) -> None:
        if self._read_content() != self._content:
            raise ConfigChangedError

    async def poll_changes(self) -> None:
        """Run until the file changes, which raises ConfigChangedError."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            self.require_unchanged()

    def _read_content(self) -> bytes | None:
        """This precedes every reply. A buffered file would double its system calls."""
        try:
            descriptor = os.open(self._encoded_path, os.O_RDONLY)
            try:
                content = b""
                while chunk := os.read(descriptor, READ_BYTES):
                    content += chunk
                return content
            finally:
                os.close(descriptor)
        except OSError:
            return None

"""The user's directory for files that any process can create again."""

import os
from pathlib import Path


def get_cache_directory() -> Path:
    """The directory may not exist. Raises RuntimeError if the user has no home directory."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute() / "guildhall"

"""Output directories that a failed command leaves empty."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from guildhall.errors import ConflictError


@contextlib.contextmanager
def create_output_directory(directory: Path) -> Iterator[None]:
    """Create directory, which must be absent or empty, and empty it again if the block raises."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise ConflictError(f"directory={directory} is not empty")
    try:
        yield
    except BaseException:
        for path in directory.iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        raise

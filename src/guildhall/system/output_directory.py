"""Output directories that a failed command leaves empty."""

import contextlib
import itertools
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from guildhall.errors import ConflictError


@contextlib.contextmanager
def create_output_directory(
    directory: Path, is_preserved: Callable[[Path], bool] = lambda _: False
) -> Iterator[None]:
    """Create directory, which must be absent or empty, and empty it again if the block raises.

    Its children that satisfy is_preserved may exist, and are never removed.
    """
    directory.mkdir(parents=True, exist_ok=True)
    if not all(map(is_preserved, directory.iterdir())):
        raise ConflictError(f"directory={directory} is not empty")
    try:
        yield
    except BaseException:
        for path in itertools.filterfalse(is_preserved, directory.iterdir()):
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        raise

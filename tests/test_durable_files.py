import errno
import os

import pytest

from guildhall.system.durable_files import create_directory, write_file_atomically


def test_write_replaces_content_and_mode(tmp_path):
    path = tmp_path / "a" / "b" / "file"
    create_directory(path.parent)
    write_file_atomically(path, b"old")
    write_file_atomically(path, b"new", mode=0o640)
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"new", 0o640)


def test_failed_fsync_keeps_the_old_content_and_leaves_no_file(tmp_path, monkeypatch):
    def fail_fsync(_):
        raise OSError(errno.EIO, "injected")

    path = tmp_path / "file"
    write_file_atomically(path, b"old")
    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(OSError, match="injected"):
        write_file_atomically(path, b"new")
    assert (path.read_bytes(), list(tmp_path.iterdir())) == (b"old", [path])

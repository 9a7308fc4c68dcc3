import asyncio
import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import pytest

from guildhall.errors import IntegrityError, InvalidInputError, NotFoundError, UnavailableError
from guildhall.ledger.etcd.supervisor.binary import find_etcd_binary
from guildhall.ledger.etcd.supervisor.verification import verify_database


def write_script(path, commands):
    path.write_text(f"#!/bin/sh\nPATH=/usr/bin:/bin\n{commands}\n")
    path.chmod(0o755)
    return path


def write_etcd(path, version):
    return write_script(path, f"echo 'etcd Version: {version}'")


@pytest.fixture
def path_directory(tmp_path, monkeypatch):
    """The only directory on PATH. The cache directory is empty."""
    directory = tmp_path / "bin"
    directory.mkdir()
    monkeypatch.setenv("PATH", str(directory))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return directory


def test_configured_binary_precedes_path(tmp_path, path_directory):
    installed = write_etcd(path_directory / "etcd", "3.4.22")
    configured = write_etcd(tmp_path / "configured", "3.5.6")
    assert (find_etcd_binary(configured), find_etcd_binary(None)) == (configured, installed)


@pytest.mark.parametrize("version", ["3.3.25", "3.4.21", "3.5.5", "4.0.0"])
def test_unsupported_configured_version_is_refused(tmp_path, version):
    with pytest.raises(InvalidInputError, match=f"has version {version}; expected 3.4"):
        find_etcd_binary(write_etcd(tmp_path / "etcd", version))


def test_missing_or_unrelated_configured_binary_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="cannot run etcd_binary="):
        find_etcd_binary(tmp_path / "missing")
    with pytest.raises(InvalidInputError, match="does not report an etcd version"):
        find_etcd_binary(write_script(tmp_path / "other", "echo 1.0"))


def test_concurrent_callers_unpack_the_package_once(tmp_path, path_directory):
    write_etcd(path_directory / "etcd", "3.3.25")
    packaged = write_etcd(tmp_path / "packaged", "3.4.23")
    calls = tmp_path / "calls"
    # The update fails, as it does when one of several sources is unreachable.
    write_script(path_directory / "apt-get", f'echo "$4" >> {calls}; [ "$4" = download ] && touch etcd.deb')
    write_script(path_directory / "dpkg", f'mkdir -p "$3/usr/bin" && cp {packaged} "$3/usr/bin/etcd"')
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as executor:
        binaries = set(executor.map(find_etcd_binary, [None] * 8))
    assert binaries == {tmp_path / "cache" / "guildhall" / "etcd"}
    assert calls.read_text().split() == ["update", "download"]


def test_failed_download_gives_the_cause_and_the_install_command(path_directory):
    write_script(path_directory / "apt-get", "echo 'no network' >&2; exit 100")
    with pytest.raises(NotFoundError, match=r"no network.*sudo apt-get install etcd-server"):
        find_etcd_binary(None)


@pytest.mark.parametrize(
    ("output", "error_type", "expected_message"),
    [
        # The output of etcd 3.4.23 for a database of etcd 3.5.16.
        (
            "invalid downgrade; server version is lower than determined cluster version",
            UnavailableError,
            "a later etcd release .* set etcd_binary",
        ),
        ("failed to open database", IntegrityError, "cannot be loaded"),
    ],
)
def test_database_of_a_later_etcd_is_not_corrupt(tmp_path, output, error_type, expected_message):
    binary = write_script(tmp_path / "etcd", f"echo '{output}' >&2; exit 1")
    with pytest.raises(error_type, match=expected_message):
        asyncio.run(verify_database(binary, tmp_path))

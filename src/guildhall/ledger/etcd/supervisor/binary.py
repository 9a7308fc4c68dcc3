"""Locates a supported etcd executable, and unpacks the operating system's package if there is none."""

import fcntl
import logging
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from guildhall.errors import ConflictError, InvalidInputError, NotFoundError
from guildhall.system.cache_directory import get_cache_directory
from guildhall.system.durable_files import write_file_atomically

# Earlier patch releases can lose acknowledged writes. The guard reads and writes etcd's log format, so a
# release series is added here only after tests/ledger/etcd passes with it.
MIN_PATCH_BY_SERIES = {(3, 4): 22, (3, 5): 6}
SUPPORTED_VERSIONS = " or ".join(
    f"{major}.{minor}.x from {major}.{minor}.{patch}" for (major, minor), patch in MIN_PATCH_BY_SERIES.items()
)
PACKAGE_NAME = "etcd-server"
COMMAND_TIMEOUT_SECONDS = 600

logger = logging.getLogger(__name__)


def find_etcd_binary(configured: Path | None) -> Path:
    """Return configured, or a supported etcd on PATH, or the copy in the user's cache directory.

    Raises InvalidInputError if configured is unsupported, and NotFoundError with the install command if
    no executable can be obtained. Blocks while the package is downloaded.
    """
    if configured is not None:
        check_version(configured)
        return configured
    if (name := shutil.which("etcd")) and _is_supported(Path(name)):
        return Path(name).absolute()
    try:
        return _get_cached_binary()
    except (OSError, subprocess.SubprocessError, InvalidInputError) as error:
        raise NotFoundError(
            f"etcd {SUPPORTED_VERSIONS} is not on PATH, and unpacking the {PACKAGE_NAME} package failed "
            f"({error}). Run `sudo apt-get install {PACKAGE_NAME}`, or download a release from "
            "https://github.com/etcd-io/etcd/releases and add it to PATH or set etcd_binary."
        ) from error


def check_cluster_series(binary: Path, cluster_series: tuple[int, int] | None) -> None:
    """Raise ConflictError if a member that runs binary would exit, because its cluster has a later series."""
    # binary runs again each time, because a package upgrade replaces it.
    if (
        cluster_series
        and cluster_series > min(MIN_PATCH_BY_SERIES)
        and check_version(binary) < cluster_series
    ):
        major, minor = cluster_series
        raise ConflictError(
            f"the other replicas have upgraded the ledger to etcd {major}.{minor}, which cannot be undone: "
            f"install etcd {major}.{minor} instead of {binary}, or set etcd_binary, and restart this replica"
        )


def check_version(binary: Path) -> tuple[int, int]:
    """Return the series of binary. Raises InvalidInputError unless it runs and has a supported version."""
    try:
        output = _run_command([str(binary), "--version"])
    except (OSError, subprocess.SubprocessError) as error:
        raise InvalidInputError(f"cannot run etcd_binary={binary}: {error}") from error
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if not match:
        raise InvalidInputError(f"etcd_binary={binary} does not report an etcd version")
    major, minor, patch = map(int, match.groups())
    min_patch = MIN_PATCH_BY_SERIES.get((major, minor))
    if min_patch is None or patch < min_patch:
        raise InvalidInputError(
            f"etcd_binary={binary} has version {major}.{minor}.{patch}; expected {SUPPORTED_VERSIONS}"
        )
    return major, minor


def _is_supported(binary: Path) -> bool:
    try:
        check_version(binary)
    except InvalidInputError as error:
        logger.warning("ignoring an executable: %s", error)
        return False
    return True


def _get_cached_binary() -> Path:
    cache_directory = get_cache_directory()
    cache_directory.mkdir(parents=True, exist_ok=True)
    binary = cache_directory / "etcd"
    with (cache_directory / "etcd.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (binary.exists() and _is_supported(binary)):
            logger.info("unpacking the %s package into %s", PACKAGE_NAME, cache_directory)
            with tempfile.TemporaryDirectory(dir=cache_directory) as work_directory:
                unpacked_binary = _unpack_package(Path(work_directory))
                check_version(unpacked_binary)
                write_file_atomically(binary, unpacked_binary.read_bytes(), mode=0o755)
    return binary


def _unpack_package(work_directory: Path) -> Path:
    """Download with private package lists: the system's may be empty or stale, and only root updates them."""
    (work_directory / "lists" / "partial").mkdir(parents=True)
    apt_config = work_directory / "apt.conf"
    apt_config.write_text(
        f'Dir::State::Lists "{work_directory}/lists";\n'
        f'Dir::Cache "{work_directory}";\n'
        'Acquire::Languages "none";\n'
        "#clear APT::Update::Pre-Invoke;\n"
        "#clear APT::Update::Post-Invoke;\n"
        "#clear APT::Update::Post-Invoke-Success;\n"
    )
    apt_command = ["apt-get", "--quiet", "--config-file", str(apt_config)]
    # One unreachable third-party source fails the update although the required list was fetched.
    _run_command([*apt_command, "update"], work_directory, check=False)
    _run_command([*apt_command, "download", PACKAGE_NAME], work_directory)
    _run_command(["dpkg", "--extract", *map(str, work_directory.glob("*.deb")), "root"], work_directory)
    return work_directory / "root" / "usr" / "bin" / "etcd"


def _run_command(arguments: list[str], directory: Path | None = None, *, check: bool = True) -> str:
    result = subprocess.run(
        arguments, cwd=directory, capture_output=True, errors="replace", timeout=COMMAND_TIMEOUT_SECONDS
    )
    if check and result.returncode:
        raise subprocess.SubprocessError(
            f"{arguments[0]} exited with status {result.returncode}: {result.stderr.strip()[-500:]}"
        )
    return result.stdout

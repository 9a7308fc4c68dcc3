"""Runs etcd as a child process that never outlives its parent."""

import asyncio
import contextlib
import functools
import os
import platform
import resource
import subprocess
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

from guildhall.config import LedgerConfig, ReplicaEndpoint
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import format_address, get_client_url
from guildhall.ledger.etcd.supervisor.quota import UNLIMITED_QUOTA_BYTES
from guildhall.system.runtime import exit_with_parent, set_timer_slack

# A new member replays every membership change since the last snapshot, and each one is expensive.
SNAPSHOT_ENTRY_COUNT = 500
# A member neither applies nor reads during the two fsync calls of a database commit, so commits must be rare
# for slow disks. Each compaction causes two more. Durability depends only on the write-ahead log.
BACKEND_BATCH_INTERVAL_SECONDS = 120
HISTORY_RETENTION_SECONDS = 120
RETAINED_OUTPUT_BYTES = 4096
# With the default of one thread per core, idle Go schedulers take processor time from training.
MAX_THREAD_COUNT = 1
# Without slack, Go's monitor thread wakes every 70 microseconds after each request, for a fifth of etcd's
# CPU time.
TIMER_SLACK_SECONDS = 0.001
# etcd maps 10 GiB for its database, whatever its size, and has no option for that. Go reserves 1.3 GiB more.
MIN_ADDRESS_SPACE_BYTES = 12 << 30


class EtcdExitedError(UnavailableError):
    """etcd exited by itself. A negative exit_status is a signal number."""

    def __init__(self, exit_status: int, output: str) -> None:
        super().__init__(f"etcd exited with exit_status={exit_status}: {output}")
        self.exit_status = exit_status


def check_address_space_limit() -> None:
    """Raise UnavailableError if etcd would fail to open its database, which resembles a damaged one."""
    limit, _ = resource.getrlimit(resource.RLIMIT_AS)
    if limit != resource.RLIM_INFINITY and limit < MIN_ADDRESS_SPACE_BYTES:
        raise UnavailableError(
            f"etcd needs {MIN_ADDRESS_SPACE_BYTES >> 30} GiB of address space, but RLIMIT_AS is "
            f"{limit / (1 << 30):.1f} GiB; raise `ulimit -v` or LimitAS"
        )


def create_member_options(config: LedgerConfig, replica: ReplicaEndpoint) -> dict[str, object]:
    # etcd draws each election timeout between this value and twice this value. A leader resigns if its
    # majority is silent for this long, so it must cover every stall that does not count as a failure.
    election_timeout_ms = min(round(1000 + 5000 * config.topology.round_trip_seconds), 50_000)
    tls_options = {
        "cert-file": config.tls.certificate_file.absolute(),
        "key-file": config.tls.key_file.absolute(),
        "trusted-ca-file": config.tls.ca_file.absolute(),
        "client-cert-auth": "true",
    }
    return {
        "name": replica.name,
        "listen-client-urls": f"https://{format_address(config.listen_host, replica.etcd_client_port)}",
        "listen-peer-urls": f"https://{format_address(config.listen_host, replica.etcd_peer_port)}",
        "advertise-client-urls": get_client_url(replica),
        "initial-advertise-peer-urls": f"https://{format_address(replica.host, replica.etcd_peer_port)}",
        **tls_options,
        **{f"peer-{name}": value for name, value in tls_options.items()},
        # Behind address translation, a peer's source address is not in its certificate.
        "experimental-peer-skip-client-san-verification": "true",
        "election-timeout": election_timeout_ms,
        # A follower refuses votes until it has counted these ticks, and a slow one misses most of them.
        "heartbeat-interval": election_timeout_ms // 5,
        "pre-vote": "true",
        # The check refuses any change for 5 s after a member connects; membership.py has the needed rule.
        "strict-reconfig-check": "false",
        "snapshot-count": SNAPSHOT_ENTRY_COUNT,
        "backend-batch-interval": f"{BACKEND_BATCH_INTERVAL_SECONDS}s",
        "max-snapshots": 3,
        "max-wals": 1,
        "auto-compaction-retention": f"{HISTORY_RETENTION_SECONDS}s",
        "quota-backend-bytes": UNLIMITED_QUOTA_BYTES,
    }


class EtcdProcess(asyncio.Protocol):
    """Collects the end of the child's standard error, which a full disk could not store."""

    def __init__(self, child: subprocess.Popen[bytes]) -> None:
        self._child = child
        self._output = b""
        self._is_output_closed = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        self._output = (self._output + data)[-RETAINED_OUTPUT_BYTES:]

    def connection_lost(self, error: Exception | None) -> None:
        self._is_output_closed.set()

    async def monitor_exit(self, duration_seconds: float) -> None:
        """Wait for duration_seconds. Raises EtcdExitedError as soon as the process has exited."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration_seconds):
                await self._is_output_closed.wait()
        if self._is_output_closed.is_set():
            exit_status = await asyncio.to_thread(self._child.wait)
            raise EtcdExitedError(exit_status, self._output.decode(errors="replace").strip())


def _create_environment() -> dict[str, str]:
    """Inherit nothing: ETCD_* variables would change options, and proxy variables would redirect peers."""
    environment = {"GOMAXPROCS": str(MAX_THREAD_COUNT)}
    if platform.machine() == "aarch64":
        # etcd 3.4 refuses to start on this architecture without the variable.
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return environment


def _prepare_child(parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    set_timer_slack(TIMER_SLACK_SECONDS)


@contextlib.asynccontextmanager
async def run_etcd(
    binary: Path, member_directory: Path, options: Mapping[str, object], working_directory: str | None = None
) -> AsyncIterator[EtcdProcess]:
    """Run etcd on member_directory. SIGKILL ends it, since it acknowledges only synchronized entries."""
    all_options = {"data-dir": member_directory.absolute(), "logger": "zap", "log-level": "error", **options}
    child = subprocess.Popen(
        [binary.absolute(), *(f"--{name}={value}" for name, value in all_options.items())],
        cwd=working_directory,
        env=_create_environment(),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        preexec_fn=functools.partial(_prepare_child, os.getpid()),
    )
    try:
        pipe, process = await asyncio.get_running_loop().connect_read_pipe(
            lambda: EtcdProcess(child), child.stderr
        )
        with contextlib.closing(pipe):
            yield process
    finally:
        child.kill()
        await asyncio.to_thread(child.wait)

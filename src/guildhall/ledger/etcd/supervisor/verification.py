"""Checks a stopped member's database before its log may seed a generation."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

import aiohttp

from guildhall.errors import IntegrityError, UnavailableError
from guildhall.ledger.etcd.client.gateway import FIRST_KEY, CompactedError, Gateway
from guildhall.ledger.etcd.log_files.raft_log import RaftLog, replace_members
from guildhall.ledger.etcd.supervisor.generations import create_cluster_id, derive_member_id
from guildhall.ledger.etcd.supervisor.process import EtcdExitedError, EtcdProcess, run_etcd
from guildhall.ledger.keyspace.transactions import KeyValue

TIMEOUT_SECONDS = 60
# Exceeds the writes that a leader can hold uncommitted: each client waits for its previous one.
COMPARED_REVISION_COUNT = 32
POLL_INTERVAL_SECONDS = 0.02
# etcd requires the form host:port, and uses it as the name of a socket file in its working directory.
CLIENT_SOCKET_NAME = "client:0"
PEER_URL = "unix://peer:0"
# etcd exits with this message if a later release series has used the database.
DOWNGRADE_MESSAGE = "server version is lower than determined cluster version"
ISOLATED_OPTIONS = {
    "listen-client-urls": f"unix://{CLIENT_SOCKET_NAME}",
    "advertise-client-urls": f"unix://{CLIENT_SOCKET_NAME}",
    "listen-peer-urls": PEER_URL,
    "initial-advertise-peer-urls": PEER_URL,
    "heartbeat-interval": 5,
    "election-timeout": 25,
}


def isolate_log(log: RaftLog) -> RaftLog:
    """Return log as the only member of a cluster that no replica belongs to."""
    cluster_id = create_cluster_id(0, log.position.generation + 1)
    member_id = derive_member_id(cluster_id, "")
    return replace_members(log, cluster_id, member_id, {member_id: PEER_URL})


async def verify_database(binary: Path, scratch_directory: Path) -> dict[int, int]:
    """Run etcd on an isolated copy in scratch_directory, read every value and return Report.revision_sums.

    Raises IntegrityError if etcd cannot load the copy or a checksum differs, and UnavailableError if the
    check ends without a result.
    """
    try:
        # The sockets are outside scratch_directory, whose path may be too long for a socket address.
        with tempfile.TemporaryDirectory(prefix="guildhall-") as socket_directory:
            connector = aiohttp.UnixConnector(f"{socket_directory}/{CLIENT_SOCKET_NAME}")
            async with (
                aiohttp.ClientSession(connector=connector) as session,
                run_etcd(binary, scratch_directory, ISOLATED_OPTIONS, socket_directory) as process,
                asyncio.timeout(TIMEOUT_SECONDS),
            ):
                return await _verify_when_ready(
                    Gateway(session, "http://localhost", TIMEOUT_SECONDS), process
                )
    except EtcdExitedError as error:
        if error.exit_status < 0:
            raise
        if DOWNGRADE_MESSAGE in str(error):
            raise UnavailableError(
                f"a later etcd release than {binary} wrote the database: add it to PATH, or set etcd_binary"
            ) from error
        raise IntegrityError(f"the database cannot be loaded: {error}") from error
    except TimeoutError:
        raise UnavailableError(f"the database check exceeded timeout_seconds={TIMEOUT_SECONDS}") from None


async def _verify_when_ready(gateway: Gateway, process: EtcdProcess) -> dict[int, int]:
    while True:
        try:
            return await _read_revision_sums(gateway)
        except UnavailableError:
            await process.monitor_exit(POLL_INTERVAL_SECONDS)


async def _read_revision_sums(gateway: Gateway) -> dict[int, int]:
    """Only a page that changed is read at every revision, because payout keys accumulate forever."""
    revision_sums = dict.fromkeys(await _list_recent_revisions(gateway), 0)
    start_key = FIRST_KEY
    while True:
        latest, end_key = await gateway.read_local_page(start_key)
        is_unchanged = latest == await _read_range(gateway, start_key, end_key, min(revision_sums))
        for revision in revision_sums:
            values = latest if is_unchanged else await _read_range(gateway, start_key, end_key, revision)
            revision_sums[revision] += sum(value.mod_revision for value in values)
        if (start_key := end_key) == FIRST_KEY:
            return revision_sums


async def _list_recent_revisions(gateway: Gateway) -> list[int]:
    revisions = [(await gateway.run_transaction((), ())).revision]
    with contextlib.suppress(CompactedError):
        for revision in range(revisions[0], 0, -1)[1:COMPARED_REVISION_COUNT]:
            await gateway.read_local_page(FIRST_KEY, revision, end_key=b"\1")
            revisions.append(revision)
    return revisions


async def _read_range(gateway: Gateway, start_key: bytes, end_key: bytes, revision: int) -> list[KeyValue]:
    values, next_key = await gateway.read_local_page(start_key, revision, end_key)
    if next_key != FIRST_KEY:
        values += await _read_range(gateway, next_key, end_key, revision)
    return values

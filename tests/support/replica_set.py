"""Three replica servers in the test's event loop, with real sockets and disks and an in-memory etcd."""

import asyncio
import contextlib

import uvloop

from guildhall.cluster.ports import allocate_ports
from guildhall.config import LedgerConfig, ReplicaEndpoint, Topology
from guildhall.errors import ConflictError, UnavailableError
from guildhall.ledger.control.metadata import MetadataStore
from guildhall.ledger.etcd.supervisor.bootstrap import (
    BOOTSTRAP_FILE_NAME,
    ETCD_DIRECTORY_NAME,
    read_bootstrap,
)
from guildhall.ledger.maintenance.initialize import initialize_replica
from guildhall.ledger.replica.server import ReplicaServer
from guildhall.ledger.replication.replica_client import ReplicaClient
from guildhall.ledger.training.leadership import Leadership
from guildhall.testing.memory_store import MemoryStore
from tests.support.certificates import CertificateFactory
from tests.support.replica_chain import VALIDATION_SET, Chain
from tests.support.waiting import wait_until_async

REPLICA_NAMES = ("ledger-0", "ledger-1", "ledger-2")


def read_store_files(data_directory):
    """Return the content of each step store file by relative path."""
    contents = {}
    for path in [*data_directory.glob("store/assets/[!.]*"), *data_directory.glob("store/segments/*/[!.]*")]:
        with contextlib.suppress(FileNotFoundError):
            contents[path.relative_to(data_directory)] = path.read_bytes()
    return contents


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0xFF
    path.write_bytes(content)


def run_with_replicas(directory, scenario, chain=None, **config_fields):
    """Run scenario(replica_set). Data directories that exist in directory are used as they are."""

    async def run_scenario():
        replicas = ReplicaSet(directory, chain or Chain(), config_fields)
        try:
            await replicas.start_replicas(*REPLICA_NAMES)
            await replicas.acquire_epoch()
            await scenario(replicas)
        finally:
            await replicas.close()

    uvloop.run(run_scenario())


class ReplicaSet:
    def __init__(self, directory, chain, config_fields):
        self.directory, self.chain = directory, chain
        self._config_fields = {"min_free_bytes": 1} | config_fields
        self.certificates = CertificateFactory(directory / "tls")
        endpoints = tuple(
            ReplicaEndpoint(
                name=name, host="127.0.0.1", port=port, guard_port=1, etcd_client_port=1, etcd_peer_port=1
            )
            for name, port in zip(REPLICA_NAMES, allocate_ports(len(REPLICA_NAMES)), strict=True)
        )
        self.topology = Topology(replicas=endpoints, workers=())
        for name in REPLICA_NAMES:
            if not (directory / name).exists():
                initialize_replica(directory / name, chain.payloads[0], [VALIDATION_SET])
        bootstrap = read_bootstrap(directory / REPLICA_NAMES[0] / ETCD_DIRECTORY_NAME / BOOTSTRAP_FILE_NAME)
        self.store = MemoryStore(bootstrap.key_values)
        self.client = ReplicaClient(
            self.topology, self.certificates.create_service_tls("leader", "orchestrator")
        )
        self.metadata = MetadataStore(self.store, self.client.get_control_state)
        self.leadership = Leadership(self.store, "leader")
        self._tasks = {}

    async def close(self):
        await self.stop_replicas(*self._tasks)
        self.metadata.close()
        await self.client.close()

    async def start_replicas(self, *names):
        async def is_serving():
            statuses = await self.client.get_statuses()
            return all(statuses[name] for name in names)

        for name in names:
            self._tasks[name] = asyncio.create_task(self._run_replica(name))
        await wait_until_async(is_serving)

    async def stop_replicas(self, *names):
        for name in names:
            task = self._tasks.pop(name)
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def acquire_epoch(self):
        self.epoch, self.head = await self.leadership.acquire_epoch(await self.leadership.read_leader())

    async def begin_steps(self, step_count):
        for _ in range(step_count):
            step, sequence = self.chain.head.model_version, self.chain.control.sequence
            self.chain.append_pinned_step(
                self.epoch, *await self.leadership.begin_step(self.epoch, step, sequence)
            )

    async def store_steps(self):
        payloads = self.chain.payloads[self.head.model_version + 1 :]
        return await self.client.store_payloads(self.epoch, self.head, payloads)

    async def commit_begun_steps(self):
        async def try_commit():
            with contextlib.suppress(UnavailableError, ConflictError):
                await self.leadership.commit_steps(
                    self.epoch, self.head, self.chain.head, await self.store_steps()
                )
                return True

        await wait_until_async(try_commit)
        self.head = self.chain.head
        await self.client.announce_head(self.head)

    async def commit_steps(self, step_count, group_size=50):
        for offset in range(0, step_count, group_size):
            await self.begin_steps(min(group_size, step_count - offset))
            await self.commit_begun_steps()

    async def wait_for_pause_reason(self, name):
        async def get_pause_reason():
            status = (await self.client.get_statuses())[name]
            return status and status.pause_reason

        return await wait_until_async(get_pause_reason)

    async def wait_until_identical(self):
        """Wait until all replicas hold the same files, and return those."""

        async def read_common_files():
            statuses = (await self.client.get_statuses()).values()
            if all(
                s and (s.model_version, s.pending_repair_count) == (self.head.model_version, 0)
                for s in statuses
            ):
                first, *others = [
                    await asyncio.to_thread(read_store_files, self.directory / name) for name in REPLICA_NAMES
                ]
                return all(files == first for files in others) and first
            return None

        return await wait_until_async(read_common_files)

    def create_server(self, name, peers, data_directory):
        config = LedgerConfig(
            name=name,
            tls=self.certificates.create_service_tls(name, "ledger"),
            topology=self.topology,
            data_directory=data_directory,
            **self._config_fields,
        )
        return ReplicaServer(config, self.metadata, peers, lambda: None)

    async def _run_replica(self, name):
        tls = self.certificates.create_service_tls(name, "ledger")
        async with ReplicaClient(self.topology.exclude_replica(name), tls) as peers:
            server = self.create_server(name, peers, self.directory / name)
            await server.run(self.topology.replicas[REPLICA_NAMES.index(name)].port)

"""Real etcd clusters whose supervisors are separate processes. As a script, runs one supervisor."""

import contextlib
import resource
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import uvloop

from guildhall.cluster.ports import allocate_ports
from guildhall.config import LedgerConfig, ReplicaEndpoint, Topology, load_config, write_config
from guildhall.config.cluster import ConfigurationTracker
from guildhall.errors import UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, create_session, get_client_url
from guildhall.ledger.etcd.client.store import EtcdClient
from guildhall.ledger.etcd.supervisor.bootstrap import write_bootstrap
from guildhall.ledger.etcd.supervisor.generations import split_cluster_id
from guildhall.ledger.etcd.supervisor.runner import EtcdSupervisor
from guildhall.ledger.keyspace.configuration import CONFIGURATION_READ, decode_configuration
from guildhall.ledger.keyspace.transactions import Get, Put, ValueCondition
from guildhall.system.runtime import configure_process, exit_with_parent, run_until_signal
from guildhall.testing.faults.processes import send_signal
from guildhall.transport.tls import create_tls_context
from tests.support.certificates import CertificateFactory
from tests.support.docs import REPOSITORY_DIRECTORY
from tests.support.signals import kill_processes, suspend_processes
from tests.support.waiting import wait_until_async

COUNTER_KEY = "counter"


def create_replica_endpoint(name):
    port, guard_port, client_port, peer_port = allocate_ports(4)
    return ReplicaEndpoint(
        name=name,
        host="127.0.0.1",
        port=port,
        guard_port=guard_port,
        etcd_client_port=client_port,
        etcd_peer_port=peer_port,
    )


class EtcdCluster:
    """An asynchronous context manager. Replicas are addressed by index, and none is started on entry."""

    def __init__(self, directory, replica_count=3, **config_overrides):
        self.directory = directory
        self.indexes = range(replica_count)
        self.topology = Topology(
            replicas=tuple(create_replica_endpoint(f"ledger-{index}") for index in self.indexes), workers=()
        )
        self.tls = CertificateFactory(directory / "tls").create_service_tls("ledger", "ledger")
        self.client = EtcdClient(self.topology, self.tls)
        self.processes = {}
        self.acknowledged_count = 0
        self._config_overrides = config_overrides
        self._log_offsets = {}
        for index in self.indexes:
            write_bootstrap(self.get_data_directory(index), {"first": b"", COUNTER_KEY: b"0"})

    async def __aenter__(self):
        self._session = create_session(create_tls_context(self.tls, is_server=False))
        return self

    async def __aexit__(self, *_):
        self.kill_replicas(*self.processes)
        await self.client.close()
        await self._session.close()

    def get_data_directory(self, index):
        return self.directory / f"ledger-{index}"

    def list_member_directories(self, index):
        return sorted(self.get_data_directory(index).glob("etcd/member-*"))

    def start_replicas(self, *indexes):
        for index in indexes:
            config = LedgerConfig(
                name=f"ledger-{index}",
                tls=self.tls,
                topology=self.topology,
                data_directory=self.get_data_directory(index),
                **self._config_overrides,
            )
            config_path = self.directory / f"ledger-{index}.toml"
            write_config(config_path, config)
            with config_path.with_suffix(".log").open("ab") as log:
                self._log_offsets[index] = log.tell()
                command = [sys.executable, "-m", __name__, config_path]
                self.processes[index] = psutil.Popen(command, stderr=log, cwd=REPOSITORY_DIRECTORY)

    def _suspend_supervisors(self, indexes):
        """Return the etcd processes and their supervisors, which can then start no other."""
        supervisors = [self.processes[index] for index in indexes]
        suspend_processes(*supervisors)
        return [process for supervisor in supervisors for process in (*supervisor.children(), supervisor)]

    def suspend_replicas(self, *indexes):
        suspend_processes(*self._suspend_supervisors(indexes))

    def resume_replicas(self, *indexes):
        send_signal(self._suspend_supervisors(indexes), signal.SIGCONT)

    def kill_replicas(self, *indexes):
        kill_processes(*self._suspend_supervisors(indexes))
        for index in indexes:
            self.processes.pop(index).wait()

    def save_disk(self, index):
        saved_directory = self.directory / f"saved-{index}"
        shutil.rmtree(saved_directory, ignore_errors=True)
        copy_directory(self.get_data_directory(index), saved_directory)

    def restore_disk(self, index):
        self.erase_disk(index)
        copy_directory(self.directory / f"saved-{index}", self.get_data_directory(index))

    def erase_disk(self, index):
        shutil.rmtree(self.get_data_directory(index))

    @contextlib.contextmanager
    def pause_replicas(self, *indexes):
        self.suspend_replicas(*indexes)
        yield
        self.resume_replicas(*indexes)

    @contextlib.contextmanager
    def fill_disks(self, *indexes):
        """Make every file write of these running replicas fail."""
        self._limit_file_size(indexes, 0)
        yield
        self._limit_file_size(indexes, resource.RLIM_INFINITY)

    def _limit_file_size(self, indexes, max_bytes):
        for index in indexes:
            self.processes[index].rlimit(resource.RLIMIT_FSIZE, (max_bytes, resource.RLIM_INFINITY))
            for child in self.processes[index].children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    child.rlimit(resource.RLIMIT_FSIZE, (max_bytes, resource.RLIM_INFINITY))

    def read_output(self, index):
        """Return what the supervisor has logged since its latest start."""
        return (self.directory / f"ledger-{index}.log").read_text()[self._log_offsets[index] :]

    async def wait_for_output(self, index, text):
        await wait_until_async(lambda: text in self.read_output(index))

    def create_gateway(self, index, timeout_seconds=5):
        return Gateway(self._session, get_client_url(self.topology.replicas[index]), timeout_seconds)

    async def wait_until_serving(self, *indexes):
        """Wait until each replica's member commits a transaction, and the ledger has its configuration."""

        async def probe_members():
            results = [
                await self.create_gateway(index).run_transaction([], [CONFIGURATION_READ])
                for index in indexes
            ]
            return all(map(decode_configuration, results))

        await retry_until_available(probe_members)

    async def post_request(self, index, path, body=None):
        gateway = self.create_gateway(index, timeout_seconds=30)
        return await retry_until_available(lambda: gateway.post_request(path, body or {}, dict))

    async def get_generation(self, index):
        status = await self.post_request(index, "maintenance/status")
        return split_cluster_id(int(status["header"]["cluster_id"]))[1]

    async def find_leader(self):
        while True:
            for index in self.processes:
                status = await self.post_request(index, "maintenance/status")
                if status.get("leader") == status["header"]["member_id"]:
                    return index

    async def start_and_wait(self, *indexes):
        self.start_replicas(*indexes)
        await self.wait_until_serving(*indexes)

    async def run_transaction(self, *transaction):
        return await retry_until_available(lambda: self.client.run_transaction(*transaction))

    async def increment_counter(self):
        """Commit one write, and check that the counter includes every write acknowledged so far."""
        old_value, new_value = (str(self.acknowledged_count + offset).encode() for offset in (0, 1))
        result = await self.run_transaction(
            [ValueCondition(COUNTER_KEY, old_value)], [Put(COUNTER_KEY, new_value)], [Get(COUNTER_KEY)]
        )
        assert result.succeeded or result.values[COUNTER_KEY].value == new_value, (result, old_value)
        self.acknowledged_count += 1

    async def read_counter(self):
        return int((await self.run_transaction([], [Get(COUNTER_KEY)])).values[COUNTER_KEY].value)


def with_etcd_cluster(replica_count=3, started_indexes=None):
    """Turn a coroutine function of an EtcdCluster into a test. By default, every replica is serving."""

    def decorate_test(test):
        async def run_scenario(directory):
            async with EtcdCluster(directory, replica_count) as cluster:
                if started_indexes is None:
                    await cluster.start_and_wait(*cluster.indexes)
                else:
                    cluster.start_replicas(*started_indexes)
                await test(cluster)

        def run_test(tmp_path):
            uvloop.run(run_scenario(tmp_path))

        return run_test

    return decorate_test


async def retry_until_available(send_request):
    async def attempt_request():
        with contextlib.suppress(UnavailableError):
            return await send_request()

    return await wait_until_async(attempt_request)


def copy_directory(source, destination):
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


if __name__ == "__main__":
    exit_with_parent()
    ledger_config = load_config(Path(sys.argv[1]), LedgerConfig)
    configure_process(ledger_config.name)
    run_until_signal(EtcdSupervisor(ledger_config, ConfigurationTracker(ledger_config.topology)).run())

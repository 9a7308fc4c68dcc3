"""Applies faults to the processes of a local cluster, reverts them, and records their measured effects."""

import asyncio
import contextlib
import logging
import random
import shutil
import signal
import tempfile
import threading
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import psutil

from guildhall.cluster.local import LocalCluster
from guildhall.cluster.processes import kill_process_groups
from guildhall.errors import InvalidInputError, UnavailableError
from guildhall.ledger.etcd.client.gateway import Gateway, create_session, get_client_url
from guildhall.schemas import ClusterStatus
from guildhall.testing.faults import disks, processes
from guildhall.testing.faults.hooks import Breakpoint, SyncJournal, open_hook_state
from guildhall.testing.faults.network import Partition, ProxyNetwork
from guildhall.testing.recording.history import FaultRecord, read_clock, sleep_until
from guildhall.testing.recording.resources import list_processes_by_role
from guildhall.testing.recording.session import RECOVERY_TIMEOUT_SECONDS, RecordingSession
from guildhall.testing.recording.traffic import STATUS_REQUEST
from guildhall.testing.workload.launch import start_workload_processes
from guildhall.testing.workload.spec import Fault
from guildhall.transport.tls import create_tls_context

Effects = dict[str, int]

EXIT_CHECK_INTERVAL_SECONDS = 1.0
# How long a power loss waits for a replica to be between an append and its fsync.
APPEND_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        network: ProxyNetwork,
        session: RecordingSession,
        generator: random.Random,
    ) -> None:
        self.cluster = cluster
        self.records: list[FaultRecord] = []
        self._network = network
        self._session = session
        self._generator = generator
        # A name appears once for each active fault that targets it.
        self._faulty_names: list[str] = []

    async def count_unused_partitions(self) -> int:
        return await self._network.count_unused_partitions()

    async def run_scheduled_fault(self, fault: Fault, start_time: float) -> None:
        await sleep_until(start_time + fault.at_seconds)
        async with self.inject_fault(fault):
            await asyncio.sleep(fault.duration_seconds)

    @contextlib.asynccontextmanager
    async def inject_fault(self, fault: Fault, names: Sequence[str] = ()) -> AsyncIterator[Sequence[str]]:
        """Apply fault to names (default: chosen by its role and count) during the block, and yield them."""
        names = names or await self._choose_targets(fault)
        logger.info("Injecting %s into %s", fault.kind, ", ".join(names[:5]))
        start_time = read_clock()
        self._faulty_names += names
        async with self._create_context(fault, names) as effects:
            yield names
        for name in names:
            self._faulty_names.remove(name)
        self.records.append(
            FaultRecord(
                kind=f"{fault.kind} {fault.role}",
                targets=tuple(names),
                start_time=start_time,
                end_time=read_clock(),
                effects=effects,
            )
        )

    async def stop_at_breakpoint(
        self, names: Sequence[str], phase: Breakpoint, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS
    ) -> list[str]:
        """Wait until one of names has stopped itself at phase, and return all that have; none on timeout."""
        states = {name: open_hook_state(self.cluster.directory, name) for name in names}
        for state in states.values():
            state.breakpoint = phase
        deadline = read_clock() + timeout_seconds
        while all(state.breakpoint for state in states.values()) and read_clock() < deadline:
            await asyncio.sleep(processes.POLL_INTERVAL_SECONDS)
        stopped_names = [name for name, state in states.items() if not state.breakpoint]
        for state in states.values():
            state.breakpoint = Breakpoint.NONE
        # A process clears its breakpoint before it stops, and an earlier SIGCONT would be lost.
        pids = [states[name].stopping_pid for name in stopped_names]
        deadline = read_clock() + processes.STOP_TIMEOUT_SECONDS
        while any(map(processes.can_execute, pids)) and read_clock() < deadline:
            await asyncio.sleep(processes.POLL_INTERVAL_SECONDS)
        return stopped_names

    async def detect_unexpected_exits(self) -> None:
        """Raise UnavailableError when a service without an active fault is not running."""
        names = set(self.cluster.list_names()) - set(self.cluster.list_names("agent"))
        while True:
            self.cluster.check_running(names.difference(self._faulty_names))
            await asyncio.sleep(EXIT_CHECK_INTERVAL_SECONDS)

    async def kill_processes(self, names: Sequence[str]) -> int:
        """Send SIGKILL to the running processes among names and to their children. Returns their number."""
        pids = {pid for name in names if (pid := self.cluster.get_pid(name))}
        await asyncio.to_thread(kill_process_groups, pids)
        return len(pids)

    async def start_processes(self, names: Sequence[str]) -> None:
        await asyncio.to_thread(start_workload_processes, self.cluster, names)

    async def _choose_targets(self, fault: Fault) -> list[str]:
        """Return names of processes without an active fault. A scorer's name is its pid."""
        match fault.role:
            case "leader_host" | "worker_host" | "custodian_host":
                return await self._choose_host(fault)
        leader = None
        if fault.role == "orchestrator" and fault.count != "all":
            leader = await self._find_leader()
        if fault.includes_etcd_leader:
            leader = await self._find_etcd_leader()
        if fault.role == "scorer":
            names = [str(process.pid) for process in list_processes_by_role(self.cluster)["scorer"]]
        else:
            names = self.cluster.list_names(fault.role)
        names = sorted(set(names).difference(self._faulty_names))
        count = len(names) if fault.count == "all" else fault.count
        if not 0 < count <= len(names):
            raise InvalidInputError(
                f"the fault with at_seconds={fault.at_seconds} has count={fault.count}, but "
                f"role={fault.role!r} has {len(names)} processes without an active fault"
            )
        self._generator.shuffle(names)
        return sorted(names, key=lambda name: name != leader)[:count]

    async def _choose_host(self, fault: Fault) -> list[str]:
        """Return the processes of a machine that training depends on."""
        cluster = self.cluster
        if fault.role == "leader_host":
            leaders = [await self._find_leader(), await self._find_etcd_leader()]
            names = [*filter(None, leaders), self._generator.choice(cluster.list_names("api"))]
        elif fault.role == "worker_host":
            workers = cluster.admin_config.topology.workers
            address = self._generator.choice(workers).host
            names = [worker.name for worker in workers if worker.host == address]
        else:
            # Workers prefer the first one.
            names = cluster.list_names("custodian")[:1]
        if not names or set(names).intersection(self._faulty_names):
            raise InvalidInputError(
                f"the fault with at_seconds={fault.at_seconds} finds no {fault.role} without an active fault"
            )
        return names

    async def _find_leader(self) -> str | None:
        return (await self._session.fetch_response(STATUS_REQUEST, ClusterStatus)).leader

    async def _find_etcd_leader(self) -> str:
        config = self.cluster.admin_config
        async with create_session(create_tls_context(config.tls, is_server=False)) as session:
            for replica in config.topology.replicas:
                gateway = Gateway(session, get_client_url(replica), config.topology.failure_timeout_seconds)
                with contextlib.suppress(UnavailableError):
                    if (await gateway.read_status()).is_leader:
                        return replica.name
        raise UnavailableError("a fault includes the etcd leader, but no replica leads etcd")

    def _create_context(
        self, fault: Fault, names: Sequence[str]
    ) -> contextlib.AbstractAsyncContextManager[Effects]:
        if fault.role == "scorer":
            scorers = [psutil.Process(int(name)) for name in names]
            if fault.kind == "pause":
                return self._pause_processes(scorers)
            return contextlib.nullcontext(
                {"killed_processes": processes.send_signal(scorers, signal.SIGKILL)}
            )
        match fault.kind:
            case "pause":
                return self._pause_process_trees(names)
            case "slow":
                return self._throttle_processes(fault, names)
            case "partition" | "partition_inbound" | "partition_outbound":
                blocks = fault.kind != "partition_outbound", fault.kind != "partition_inbound"
                pids = [pid for name in names if (pid := self.cluster.get_pid(name))]
                return self._partition_network(Partition(names, pids, *blocks))
            case "full_disk":
                return self._fill_disks(names)
            case "clock_skew":
                return self._skew_clocks(names, fault.clock_offset_seconds)
            case "old_disk":
                return self._roll_back_disks(names)
            case _:
                return self._crash_processes(fault, names)

    @contextlib.asynccontextmanager
    async def _pause_processes(self, targets: Sequence[psutil.Process]) -> AsyncIterator[Effects]:
        async with processes.pause_processes(targets) as stopped_count:
            yield {"stopped_processes": stopped_count}

    @contextlib.asynccontextmanager
    async def _pause_process_trees(self, names: Sequence[str]) -> AsyncIterator[Effects]:
        # Scanning thousands of processes would delay the traffic, which shares this event loop.
        targets = await asyncio.to_thread(processes.list_process_trees, self.cluster, names)
        async with self._pause_processes(targets) as effects:
            yield effects

    @contextlib.asynccontextmanager
    async def _throttle_processes(self, fault: Fault, names: Sequence[str]) -> AsyncIterator[Effects]:
        effects = {"stops": 0}
        has_ended = threading.Event()
        group_ids = [pid for name in names if (pid := self.cluster.get_pid(name))]
        running_seconds = fault.running_fraction * fault.period_seconds
        arguments = group_ids, fault.period_seconds - running_seconds, running_seconds, has_ended
        throttling = asyncio.create_task(asyncio.to_thread(processes.throttle_groups, *arguments))
        try:
            yield effects
        finally:
            has_ended.set()
            effects["stops"] = await throttling

    @contextlib.asynccontextmanager
    async def _partition_network(self, partition: Partition) -> AsyncIterator[Effects]:
        effects: Effects = {}
        with self._network.apply_partition(partition):
            yield effects
        effects["held_bytes"] = partition.held_byte_count

    @contextlib.asynccontextmanager
    async def _fill_disks(self, names: Sequence[str]) -> AsyncIterator[Effects]:
        yield {"limited_processes": processes.set_file_size_limit(self.cluster, names, is_full=True)}
        processes.set_file_size_limit(self.cluster, names, is_full=False)

    @contextlib.asynccontextmanager
    async def _skew_clocks(self, names: Sequence[str], offset_seconds: float) -> AsyncIterator[Effects]:
        states = {name: open_hook_state(self.cluster.directory, name) for name in names}
        for state in states.values():
            state.skewed_read_count, state.clock_offset_seconds = 0, offset_seconds
        effects = {"skewed_processes": sum(states[name].pid == self.cluster.get_pid(name) for name in names)}
        yield effects
        for state in states.values():
            state.clock_offset_seconds = 0.0
        effects["skewed_reads"] = sum(state.skewed_read_count for state in states.values())

    @contextlib.asynccontextmanager
    async def _roll_back_disks(self, names: Sequence[str]) -> AsyncIterator[Effects]:
        """Copy the disks at entry. At exit, kill the processes and restart them on the copies."""
        copies = {self.cluster.get_data_directory(name): self.cluster.run_directory / name for name in names}
        async with processes.pause_processes(processes.list_process_trees(self.cluster, names)):
            for directory, copy in copies.items():
                await asyncio.to_thread(shutil.copytree, directory, copy)
        effects = {"lost_files": 0}
        yield effects
        effects["killed_processes"] = await self.kill_processes(names)
        for directory, copy in copies.items():
            effects["lost_files"] += await asyncio.to_thread(disks.replace_directory, directory, copy)
        await self.start_processes(names)

    @contextlib.asynccontextmanager
    async def _crash_processes(self, fault: Fault, names: Sequence[str]) -> AsyncIterator[Effects]:
        if (fault.kind, fault.role) == ("power_loss", "ledger"):
            await self.stop_at_breakpoint(names, Breakpoint.BEFORE_APPEND_SYNC, APPEND_TIMEOUT_SECONDS)
        effects = {"killed_processes": await self.kill_processes(names)}
        if fault.kind != "kill" and fault.role == "ledger":
            effect_name = "lost_files" if fault.kind == "empty_disk" else "damaged_bytes"
            effects[effect_name] = sum(
                [await asyncio.to_thread(self._damage_disk, fault, name) for name in names]
            )
        yield effects
        await self.start_processes(names)

    def _damage_disk(self, fault: Fault, name: str) -> int:
        directory = self.cluster.get_data_directory(name)
        if fault.kind == "power_loss":
            synced_sizes = SyncJournal(self.cluster.directory, name).read_sizes()
            return disks.discard_unsynced_writes(directory, synced_sizes, self._generator)
        if fault.kind == "corrupt_disk":
            return disks.corrupt_files(directory, self._generator)
        return disks.replace_directory(directory, Path(tempfile.mkdtemp(dir=self.cluster.run_directory)))

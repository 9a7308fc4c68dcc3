"""A whole cluster on loopback: a deployment with one host, whose directory also contains admin/."""

import asyncio
import dataclasses
import logging
import math
import shutil
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Self

from msgspec import Struct
from msgspec.structs import replace

from guildhall.client import Client
from guildhall.cluster.admin import ADMIN_DIRECTORY, AdminDirectory
from guildhall.cluster.host import DEFAULT_AGENT_ENTRY_POINT, Host, ProcessStatus
from guildhall.cluster.inventory import HostSpec, Inventory
from guildhall.cluster.layout import CACHE_DIRECTORY, DEFAULT_DATA_DIRECTORY, Role
from guildhall.cluster.placement import Placement, count_ports, place_processes
from guildhall.cluster.ports import allocate_ports
from guildhall.cluster.readiness import fetch_readiness
from guildhall.cluster.spec import ClusterSpec
from guildhall.config import DEFAULT_MIN_FREE_BYTES, ServiceConfig
from guildhall.errors import GuildhallError, UnavailableError
from guildhall.ledger.etcd.supervisor.recovery import get_required_report_count
from guildhall.system.limits import count_available_cores
from guildhall.system.output_directory import create_output_directory

LOOPBACK_ADDRESS = "127.0.0.1"
# The share of the disk's free space at creation that the replicas leave to the machine's other programs.
RESERVED_DISK_SHARE = 0.1
CORES_PER_WORKER = 3
# A step ends with its workers' serial work, so more of them shorten it as long as each has this many members.
MIN_CORES_PER_WORKER, MEMBERS_PER_WORKER = 2, 24
MIN_MEMBERS_PER_CORE = 4
# With a model that needs more for one sample, the scorers get cores in proportion. The stand-in needs 4.5e6.
SMALL_MODEL_MULTIPLICATION_COUNT = 10**7
START_TIMEOUT_SECONDS = 180.0
PROBE_INTERVAL_SECONDS = 0.2
WARNING_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class LocalClusterStatus(Struct, frozen=True):
    api_urls: tuple[str, ...]
    ca_file: Path
    member_ids: tuple[str, ...]
    token_files: dict[str, Path]
    processes: list[ProcessStatus]


def create_local_host(spec: ClusterSpec, available_core_count: int, multiplication_count: int) -> HostSpec:
    """multiplication_count is that of one sample. It sets the scorers' work, but hardly the workers'."""
    member_core_count = max(2, len(spec.members) // MIN_MEMBERS_PER_CORE)
    model_factor = math.ceil(multiplication_count / SMALL_MODEL_MULTIPLICATION_COUNT)
    core_count = min(available_core_count, member_core_count * model_factor)
    worker_count = max(
        2,
        math.ceil(min(core_count, member_core_count) / CORES_PER_WORKER),
        min(core_count // MIN_CORES_PER_WORKER, len(spec.members) // MEMBERS_PER_WORKER),
    )
    role_counts: dict[Role, int] = {
        "ledger": spec.replica_count,
        "orchestrator": spec.orchestrator_count,
        "worker": spec.worker_count or worker_count,
        "api": spec.api_count,
        "custodian": spec.count_custodians(),
        "agent": 1,
    }
    roles = tuple(role for role, count in role_counts.items() for _ in range(count))
    return HostSpec(name="local", address=LOOPBACK_ADDRESS, roles=roles, cores=core_count)


def reserve_disk_space(spec: ClusterSpec, free_bytes: int) -> ClusterSpec:
    """Set the replicas' min_free_bytes unless spec does. Records are permanent, so no fixed size suffices."""
    min_free_bytes = max(DEFAULT_MIN_FREE_BYTES, round(RESERVED_DISK_SHARE * free_bytes))
    ledger_overrides = {"min_free_bytes": min_free_bytes} | spec.overrides.get("ledger", {})
    return replace(spec, overrides=spec.overrides | {"ledger": ledger_overrides})


def divide_workers(spec: ClusterSpec, placement: Placement, host_count: int) -> tuple[ClusterSpec, Placement]:
    """Give each of host_count groups of workers its own loopback address and its own scoring queue."""
    workers, overrides = [], dict(spec.overrides)
    for index, worker in enumerate(placement.topology.workers):
        address = f"127.0.1.{1 + index % host_count}"
        workers.append(replace(worker, host=address))
        cache_directory = Path("..", DEFAULT_DATA_DIRECTORY, CACHE_DIRECTORY, address)
        defaults = {"listen_host": address, "cache_directory": str(cache_directory)}
        overrides[worker.name] = defaults | overrides.get("worker", {}) | overrides.get(worker.name, {})
    topology = replace(placement.topology, workers=tuple(workers))
    return replace(spec, overrides=overrides), dataclasses.replace(placement, topology=topology)


class LocalCluster(Host):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.admin = AdminDirectory(self.directory / ADMIN_DIRECTORY)

    @classmethod
    def create(cls, directory: Path, spec: ClusterSpec, worker_host_count: int = 1) -> Self:
        """Write configuration, credentials and initial replica data in directory, which must be empty."""
        # Imported here, so that starting and stopping a cluster do not load PyTorch.
        from guildhall.cluster.generation import complete_new_model, write_directories
        from guildhall.cluster.seeding import seed_replicas
        from guildhall.models.factory import build_model
        from guildhall.models.tensors import estimate_multiplication_count

        model = build_model(complete_new_model(spec.model))
        multiplication_count = estimate_multiplication_count(model.module, model.spec)
        host = create_local_host(spec, count_available_cores(), multiplication_count)
        inventory = Inventory(hosts=(host,), listen_host=LOOPBACK_ADDRESS)
        placement = place_processes(spec, inventory, allocate_ports(count_ports(host.roles)))
        if worker_host_count > 1:
            spec, placement = divide_workers(spec, placement, worker_host_count)
        with create_output_directory(directory):
            spec = reserve_disk_space(spec, shutil.disk_usage(directory).free)
            write_directories(spec, placement, directory / ADMIN_DIRECTORY, {host.name: directory})
            cluster = cls(directory)
            seed_replicas(cluster)
            for name in cluster.list_names():
                cluster.get_data_directory(name).mkdir(mode=0o700, exist_ok=True)
        return cluster

    @property
    def admin_config(self) -> ServiceConfig:
        return self.admin.load_operator_config()

    def create_client(self, role_or_member_id: str) -> Client:
        return self.admin.create_client(role_or_member_id)

    def get_status(self) -> LocalClusterStatus:
        admin = self.admin
        return LocalClusterStatus(
            admin.api_urls, admin.ca_file, admin.member_ids, admin.token_files, self.list_processes()
        )

    def start(
        self,
        names: Iterable[str] | None = None,
        run_agent: str = DEFAULT_AGENT_ENTRY_POINT,
        main_module: str = "guildhall",
        wait: bool = True,
    ) -> list[str]:
        """Return start_processes' result. With wait, first wait for the API, which takes a ledger quorum.

        Raises UnavailableError if a started process exits meanwhile, or after START_TIMEOUT_SECONDS.
        """
        started_names = self.start_processes(names, run_agent, main_module)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        warning_time = time.monotonic() + WARNING_INTERVAL_SECONDS
        while wait and not self._is_ready(started_names):
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"the API did not answer within {START_TIMEOUT_SECONDS:.0f} s; see {self.log_directory}"
                )
            if time.monotonic() > warning_time:
                self._log_api_error()
                warning_time += WARNING_INTERVAL_SECONDS
            time.sleep(PROBE_INTERVAL_SECONDS)
        return started_names

    def list_missing_api_dependencies(self, names: Sequence[str] | None) -> list[str]:
        """Return the stopped processes of each role that has too few for the API, once names are started."""
        missing_names: list[str] = []
        min_counts: dict[Role, int] = {"ledger": self._count_required_replicas(), "api": 1}
        for role, min_count in min_counts.items():
            role_names = self.list_names(role)
            stopped_names = [
                name
                for name in role_names
                if names is not None and name not in names and not self.get_pid(name)
            ]
            if len(role_names) - len(stopped_names) < min_count:
                missing_names += stopped_names
        return missing_names

    def _count_required_replicas(self) -> int:
        """A ledger that serves needs a majority of its replicas, and one that has stopped needs more."""
        config, names = self.admin_config, self.list_names("ledger")
        recovery_count = get_required_report_count(names)
        if config.topology.quorum_size <= sum(bool(self.get_pid(name)) for name in names) < recovery_count:
            states = asyncio.run(fetch_readiness(config.topology, config.tls))
            if any(state.is_member_serving for state in states.values()):
                return config.topology.quorum_size
        return recovery_count

    def _log_api_error(self) -> None:
        """A 503 names the replicas that a safe recovery needs."""
        admin = self.admin
        with Client(admin.api_urls, admin.read_token("auditor"), admin.ca_file, retry_seconds=0) as client:
            try:
                client.get_status()
            except GuildhallError as error:
                logger.warning("Still waiting for the API: %s", error)

    def _is_ready(self, started_names: Sequence[str]) -> bool:
        """Every API server in started_names must answer; if there is none, any one suffices."""
        self.check_running(started_names)
        urls = dict(zip(self.list_names("api"), self.admin.api_urls, strict=True))
        if started_urls := [urls[name] for name in started_names if name in urls]:
            return all(map(self.admin.is_api_ready, started_urls))
        return any(map(self.admin.is_api_ready, urls.values()))

"""CPU time, memory and file descriptors of a local cluster's processes by role, and its agents' traffic."""

import contextlib
from collections import defaultdict
from statistics import fmean

import psutil
from msgspec import Struct

from guildhall.cluster.host import Host
from guildhall.testing.workload.link_counters import LinkUsage, read_link_usage

CHILD_ROLES = {"worker": "scorer", "ledger": "etcd", "custodian": "custodian"}
# Reading the proportional set size walks a process's page tables, which is too slow for 2,000 agents.
MAX_MEASURED_PROCESS_COUNT = 64

ProcessesByRole = dict[str, list[psutil.Process]]
CpuTimes = dict[tuple[str, psutil.Process], float]


class Footprint(Struct, frozen=True):
    """Means per process. pss_bytes divides shared pages among their users; uss_bytes omits them."""

    process_count: int
    pss_bytes: float
    uss_bytes: float
    descriptor_count: float


class ResourceUsage(Struct, frozen=True):
    """The dictionaries are by role. cpu_seconds omits processes that exited during the timed interval."""

    cpu_seconds: dict[str, float] = {}
    initial_footprints: dict[str, Footprint] = {}
    final_footprints: dict[str, Footprint] = {}
    links: LinkUsage = LinkUsage()


class ResourceMeter:
    """Measures from its construction to the call of read_usage."""

    def __init__(self, host: Host) -> None:
        self._host = host
        processes = list_processes_by_role(host)
        self._initial_footprints = _measure_footprints(processes)
        self._initial_cpu_times = _read_cpu_times(processes)
        self._initial_links = read_link_usage(host.directory)

    def read_usage(self) -> ResourceUsage:
        links = read_link_usage(self._host.directory) - self._initial_links
        processes = list_processes_by_role(self._host)
        cpu_seconds: defaultdict[str, float] = defaultdict(float)
        for (role, process), seconds in _read_cpu_times(processes).items():
            cpu_seconds[role] += seconds - self._initial_cpu_times.get((role, process), 0.0)
        final_footprints = _measure_footprints(processes)
        return ResourceUsage(dict(cpu_seconds), self._initial_footprints, final_footprints, links)


def list_processes_by_role(host: Host) -> ProcessesByRole:
    roles = {status.pid: status.role for status in host.list_processes()}
    processes: ProcessesByRole = defaultdict(list, {"client": [psutil.Process()]})
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.NoSuchProcess):
            if role := roles.get(process.pid) or CHILD_ROLES.get(roles.get(process.ppid(), "")):
                processes[role].append(process)
    return processes


def _read_cpu_times(processes: ProcessesByRole) -> CpuTimes:
    cpu_times = {}
    for role, role_processes in processes.items():
        for process in role_processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                times = process.cpu_times()
                cpu_times[role, process] = times.user + times.system
    return cpu_times


def _measure_footprints(processes: ProcessesByRole) -> dict[str, Footprint]:
    footprints = {}
    for role, role_processes in processes.items():
        samples = []
        for process in role_processes[:MAX_MEASURED_PROCESS_COUNT]:
            with contextlib.suppress(psutil.NoSuchProcess):
                memory = process.memory_full_info()
                samples.append((memory.pss, memory.uss, process.num_fds()))
        if samples:
            footprints[role] = Footprint(len(role_processes), *map(fmean, zip(*samples, strict=True)))
    return footprints

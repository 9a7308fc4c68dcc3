"""Every guarantee holds while the collective spans several hosts and regions, and loses one of them."""

from msgspec.structs import replace

from guildhall.cluster import placement
from guildhall.config import Topology
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.recording.run_directory import RunDirectory
from guildhall.testing.workload.spec import Fault
from tests.support.scenarios import continue_through_faults, create_test_workload, run_verified_scenario

# Workers form one host if they have the same region and address. Every certificate has both addresses.
WORKER_LOCATIONS = [
    ("east", "127.0.0.1"),
    ("east", "127.0.0.1"),
    ("east", "localhost"),
    ("west", "127.0.0.1"),
]


def create_distributed_topology(replicas, workers, **_):
    locations = zip(workers, WORKER_LOCATIONS, strict=True)
    workers = tuple(replace(worker, region=region, host=host) for worker, (region, host) in locations)
    return Topology(replicas=replicas, workers=workers, round_trip_seconds=0.05)


def test_collective_survives_a_killed_a_paused_and_a_partitioned_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(placement, "Topology", create_distributed_topology)
    workload = create_test_workload(
        *(Fault(kind=kind, role="worker") for kind in ("kill", "pause", "partition"))
    )
    workload = replace(workload, service=replace(workload.service, worker_count=len(WORKER_LOCATIONS)))

    run_verified_scenario(tmp_path, workload, continue_through_faults)

    steps = Evidence.load(RunDirectory(tmp_path)).ledger.steps
    assert {len(WORKER_LOCATIONS), len(WORKER_LOCATIONS) - 1} <= {len(record.workers) for record in steps}

"""One seed: draw a cluster, inject faults while checking safety, heal, and check liveness."""

import logging
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from guildhall.testing.simulator.absences import inject_long_absence
from guildhall.testing.simulator.cluster import ClusterShape, SimulatedCluster, simulate_cluster
from guildhall.testing.simulator.convergence import check_convergence_pause
from guildhall.testing.simulator.faults import (
    MAX_ROUND_TRIP_SECONDS,
    PAIRS,
    PEER_PHASES,
    SHARE_PAIRS,
    Coverage,
    Fault,
    FaultInjector,
    PacketKind,
)
from guildhall.testing.simulator.host_changes import change_hosts
from guildhall.testing.simulator.liveness import check_liveness
from guildhall.testing.simulator.loop import Scheduler, ViolationError
from guildhall.testing.simulator.network import SlowLink
from guildhall.testing.simulator.occurrences import Occurrences

ROUND_COUNT = 6
MAX_ROUND_SECONDS = 3.0
DEGRADED_PROBABILITY = 0.3
LONG_ABSENCE_PROBABILITY = 0.15
CONVERGENCE_PAUSE_PROBABILITY = 0.02
PEER_FAULT_PROBABILITY = 0.4
HOST_CHANGE_PROBABILITY = 0.04
SLOW_LINK_PROBABILITY = 0.15
# The whole model then takes up to two seconds, which exceeds a request's timeout.
SLOW_LINK_BYTES_PER_SECOND = (6e5, 3e6)
# Some rounds first wait for steps to commit, so that faults meet a full pipeline, and members with periods.
WARM_UP_PROBABILITY = 0.3
WARM_UP_STEP_COUNT = 8
MAX_WARM_UP_SECONDS = 6.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class SeedResult:
    """Equal for every run of the same seed on the same code."""

    seed: int
    violation: str | None
    coverage: Coverage
    occurrences: Occurrences
    step_count: int
    head_hash: str
    virtual_seconds: float


def run_seed(seed: int, has_projections: bool = False) -> SeedResult:
    return run_scenario(seed, replace(draw_shape(seed), has_projections=has_projections))


def run_protected_seed(
    seed: int,
    pairs: Sequence[tuple[PacketKind, Fault]] = (*PAIRS, *SHARE_PAIRS),
    has_projections: bool = False,
) -> SeedResult:
    """Like run_seed, with one to five protected members. The others have any disclosure."""
    generator = random.Random(f"protection {seed}")
    protected_count = generator.choice((1, 2, 3, 4, 4, 5))
    shape = replace(
        draw_shape(seed),
        member_count=5,
        protected_member_count=protected_count,
        operator_member_count=generator.randint(0, 5 - protected_count),
        # The last member demands nothing, so that the custodian releases sums.
        min_member_counts={index: generator.choice((1, 1, 1, 2, 3, 4)) for index in range(4)},
        has_peer_faults=False,
        has_projections=has_projections,
    )
    return run_scenario(seed, shape, pairs)


def run_scenario(
    seed: int, shape: ClusterShape, pairs: Sequence[tuple[PacketKind, Fault]] = PAIRS
) -> SeedResult:
    scheduler = Scheduler(seed)
    violation = None
    with simulate_cluster(scheduler, shape) as cluster:
        logger.info("seed=%d runs %s", seed, shape)
        injector = FaultInjector(cluster, pairs)
        try:
            _inject_faults(cluster, injector)
            check_liveness(cluster)
            if shape.has_convergence_pause:
                check_convergence_pause(cluster, injector)
            elif shape.has_peer_faults and shape.worker_count > 1:
                _inject_peer_faults(cluster, injector)
                check_liveness(cluster)
        except ViolationError as error:
            logger.exception("seed=%d failed", seed)
            violation = str(error)
    return SeedResult(
        seed=seed,
        violation=violation,
        coverage=injector.coverage,
        occurrences=cluster.checker.occurrences,
        step_count=cluster.checker.model_version,
        head_hash=cluster.checker.hashes[-1],
        virtual_seconds=scheduler.now,
    )


def draw_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"shape {seed}")
    distant_count = generator.randint(0, 2)
    shape = ClusterShape(
        replica_count=generator.choice((3, 3, 3, 5)),
        orchestrator_count=generator.choice((1, 2, 2, 3)),
        worker_count=generator.randint(1, 6),
        workers_per_machine=generator.choice((1, 1, 2, 2, 3)),
        region_count=generator.choice((1, 1, 2, 3)),
        member_count=generator.randint(2, 6),
        member_round_trips=tuple(
            generator.uniform(0.02, MAX_ROUND_TRIP_SECONDS) for _ in range(distant_count)
        ),
        # The other members can make room for a long period only if its member has a small quota.
        small_member_count=generator.choice((0, distant_count, distant_count)),
        target_batch_size=generator.choice((12, 24, 48)),
        slow_member_seconds=generator.choice((0.0, 0.0, generator.uniform(0.2, 0.6))),
        scoring=generator.choice(("direct", "sampled")),
        has_pay_rules=generator.random() < 0.7,
        min_step_interval_seconds=generator.choice((0.1, 0.1, 0.25)),
        nodes_per_member=generator.randint(1, 2),
        min_steps_in_flight=generator.choice((1, 50)),
        max_latency_seconds=generator.choice((0.001, 0.01, 0.04)),
        max_scoring_seconds=generator.choice((0.05, 0.4, 1.2)),
        scorer_failure_probability=generator.choice((0.0, 0.005)),
        settlement_rule=generator.choice(("monthly", "smoothed")),
        has_long_absence=generator.random() < LONG_ABSENCE_PROBABILITY,
        has_convergence_pause=generator.random() < CONVERGENCE_PAUSE_PROBABILITY,
        has_peer_faults=generator.random() < PEER_FAULT_PROBABILITY,
        has_host_changes=generator.random() < HOST_CHANGE_PROBABILITY,
        visit_codec=generator.choice(("int8", "int8", "float32")),
        slow_link=SlowLink(generator.uniform(*SLOW_LINK_BYTES_PER_SECOND), generator.choice((0.0, 0.02)))
        if generator.random() < SLOW_LINK_PROBABILITY
        else None,
        late_reply_probability=generator.choice((0.0, 0.0, 0.0, 0.03)),
    )
    # Convergence takes hundreds of steps, each of which would wait for that link.
    return replace(shape, slow_link=None) if shape.has_convergence_pause else shape


def _inject_faults(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    """Return once all faults have healed. A round may start before the previous one's faults heal."""
    scheduler = cluster.scheduler
    if scheduler.random.random() < DEGRADED_PROBABILITY:
        injector.isolate_replica(ROUND_COUNT * MAX_ROUND_SECONDS / 2)
    for _ in range(ROUND_COUNT):
        if scheduler.random.random() < WARM_UP_PROBABILITY:
            _warm_up_pipeline(cluster)
        injector.arm_faults()
        scheduler.advance_time(scheduler.random.uniform(0, MAX_ROUND_SECONDS))
    injector.wait_for_heal()
    if cluster.shape.has_long_absence:
        inject_long_absence(cluster)
    elif cluster.shape.has_host_changes:
        change_hosts(cluster, injector)


def _inject_peer_faults(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    for phase in PEER_PHASES:
        injector.arm_phase(phase, fault_count=1)
    cluster.scheduler.advance_time(MAX_ROUND_SECONDS)
    injector.wait_for_heal()


def _warm_up_pipeline(cluster: SimulatedCluster) -> None:
    version = cluster.checker.model_version + WARM_UP_STEP_COUNT
    cluster.scheduler.run_until(lambda: cluster.checker.model_version >= version, MAX_WARM_UP_SECONDS)

"""Training pauses on convergence, stays paused during faults, and resumes at the operator's request."""

import logging

from msgspec.structs import replace

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState
from guildhall.testing.simulator.cluster import SimulatedCluster
from guildhall.testing.simulator.faults import FaultInjector
from guildhall.testing.simulator.liveness import RECOVERY_TIMEOUT_SECONDS, check_liveness
from guildhall.testing.simulator.loop import ViolationError

# The loss then still changes, but too little to count as an improvement.
LEARNING_RATE = 1e-5
CONVERGENCE_TIMEOUT_SECONDS = 1000.0
# The steps in flight commit within this time.
DRAIN_SECONDS = 10.0
ROUND_COUNT = 3
ROUND_SECONDS = 2.0

logger = logging.getLogger(__name__)


def check_convergence_pause(cluster: SimulatedCluster, injector: FaultInjector) -> None:
    """Call this on a healthy cluster. The clients are stopped, because their changes resume training."""
    scheduler, checker = cluster.scheduler, cluster.checker
    for name in cluster.list_hosts("api"):
        cluster.processes.pop(name).kill_process()
    # A request of a killed client may still be on its way.
    scheduler.advance_time(ROUND_SECONDS)
    cluster.append_changes(_enable_pause)
    _wait_for_pause(cluster, CONVERGENCE_TIMEOUT_SECONDS)
    paused_version = checker.model_version
    logger.info("training has converged at model_version=%d", paused_version)
    for _ in range(ROUND_COUNT):
        # A paused cluster sends few packets, so the faults meet those of a new leader.
        injector.arm_faults()
        if leader_name := cluster.get_leader().name:
            cluster.processes[leader_name].kill_process()
            cluster.start_process(leader_name)
        scheduler.advance_time(ROUND_SECONDS)
    injector.wait_for_heal()
    _wait_for_pause(cluster, RECOVERY_TIMEOUT_SECONDS)
    if checker.model_version != paused_version:
        raise ViolationError(f"model_version={checker.model_version} follows a pause at {paused_version}")
    cluster.append_changes(lambda _: [events.PauseChanged(False)])
    check_liveness(cluster)


def _wait_for_pause(cluster: SimulatedCluster, timeout_seconds: float) -> None:
    def is_paused() -> bool:
        is_drained = cluster.scheduler.now > cluster.checker.records[-1].timestamp + DRAIN_SECONDS
        return is_drained and "has not improved" in (cluster.get_leader().status.pause_reason or "")

    if not cluster.scheduler.run_until(is_paused, timeout_seconds, interval_seconds=0.25):
        raise ViolationError(f"training did not pause on convergence within {timeout_seconds=}")


def _enable_pause(control: ControlState) -> list[events.Change]:
    """Also remove the rules, which could veto every update."""
    members = control.members.values()
    return [
        *(events.ProfileEdited(each.member_id, each.profile.version + 1, ()) for each in members),
        events.PolicyChanged(replace(control.policy, pause_on_convergence=True, learning_rate=LEARNING_RATE)),
    ]

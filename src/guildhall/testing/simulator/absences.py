"""A replica fails with uncommitted steps on both sides of a segment boundary, and returns much later."""

import logging

from guildhall.ledger.store.layout import get_segment_index
from guildhall.testing.simulator.cluster import SimulatedCluster
from guildhall.testing.simulator.faults import MAX_FAULT_SECONDS, Phase
from guildhall.testing.simulator.loop import ViolationError
from guildhall.testing.simulator.network import Packet

# Steps accumulate behind a slow commit, so the next group is more likely to cross a boundary.
MAX_COMMIT_DELAY_SECONDS = 0.6
# For the failure and for the absence. A slow cluster may reach neither the boundary nor the later segment.
STAGE_TIMEOUT_SECONDS = 20.0
REPAIR_SECONDS = 3.0

logger = logging.getLogger(__name__)


def inject_long_absence(cluster: SimulatedCluster) -> None:
    """Return after the replica's restart. Raises ViolationError if it seals a step that is not committed."""
    scheduler, checker = cluster.scheduler, cluster.checker
    name = scheduler.random.choice(list(cluster.disks))
    replica = cluster.processes[name]

    def abort_commit_at_boundary(packet: Packet) -> None:
        if replica.is_alive and Phase.COMMIT.matches_packet(packet):
            packet.delay_seconds += scheduler.random.uniform(0, MAX_COMMIT_DELAY_SECONDS)
            if cluster.disks[name].has_records(get_segment_index(checker.model_version + 1) + 1):
                logger.info("killing %s and %s at a segment boundary", name, packet.source)
                # The next leader fences the commit before it arrives.
                packet.delay_seconds += 2 * MAX_FAULT_SECONDS
                scheduler.schedule_call(0, replica.kill_process)
                scheduler.schedule_call(0, cluster.processes[packet.source].kill_process)
                scheduler.schedule_call(scheduler.random.random(), cluster.start_process, packet.source)

    cluster.network.on_packet = abort_commit_at_boundary
    scheduler.run_until(lambda: not replica.is_alive, STAGE_TIMEOUT_SECONDS)
    cluster.network.on_packet = None
    replica.kill_process()
    return_index = get_segment_index(checker.model_version) + scheduler.random.randint(1, 4)
    scheduler.run_until(
        lambda: get_segment_index(checker.model_version) >= return_index, STAGE_TIMEOUT_SECONDS
    )
    cluster.start_process(name)
    scheduler.run_until(
        lambda: bool(_list_wrongly_sealed_segments(cluster, name)), REPAIR_SECONDS, interval_seconds=0.25
    )
    if segment_indexes := _list_wrongly_sealed_segments(cluster, name):
        raise ViolationError(f"{name} has sealed aborted steps in {segment_indexes=}")


def _list_wrongly_sealed_segments(cluster: SimulatedCluster, name: str) -> list[int]:
    indexes = range(get_segment_index(cluster.checker.model_version) + 1)
    heads = enumerate(map(cluster.disks[name].read_sealed_head, indexes))
    return [index for index, head in heads if head and head.hash not in cluster.checker.hashes]

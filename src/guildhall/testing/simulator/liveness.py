"""What a cluster must achieve once its faults have healed."""

import logging
from collections.abc import Callable

import numpy as np

from guildhall.accounting.entries import Entries, Reason, Status, decode_entries
from guildhall.accounting.records import StepRecord
from guildhall.config import Disclosure
from guildhall.formats.entries import create_entries
from guildhall.testing.checks.progress import PROFILE_SKIP_REASONS
from guildhall.testing.simulator.cluster import ClusterShape, SimulatedCluster
from guildhall.testing.simulator.loop import ViolationError

# Below the orchestrator's stall timeout, so that a lost message is reported instead of being masked.
RECOVERY_TIMEOUT_SECONDS = 45.0
STEADY_STEP_COUNT = 8

logger = logging.getLogger(__name__)


def check_liveness(cluster: SimulatedCluster) -> None:
    """Expect recovery despite scorer failures and slow computations, and without them no further skip."""
    checker = cluster.checker
    healed_version = checker.model_version
    logger.info("all faults have healed at model_version=%d", healed_version)
    cluster.may_disrupt = False
    _wait_for_every_member(cluster)
    _wait_until(
        cluster, "every replica holds every step", lambda: checker.is_fully_replicated(healed_version)
    )

    logger.info("all members and scorers are healthy from model_version=%d", checker.model_version)
    cluster.has_random_failures = False
    _wait_for_every_member(cluster)
    # The steps in flight were planned before the last of those visits was measured.
    start_time = cluster.scheduler.now
    _wait_until(
        cluster,
        f"{STEADY_STEP_COUNT} more steps commit",
        lambda: len(_list_steps_after(cluster, start_time)) >= STEADY_STEP_COUNT,
    )
    for record in _list_steps_after(cluster, start_time):
        for index, reason in _select_misses(cluster, record)[["member_index", "reason"]].tolist():
            raise ViolationError(
                f"step={record.step} skips the healthy member_index={index} as {Reason(reason).name.lower()}"
            )


def _wait_for_every_member(cluster: SimulatedCluster) -> None:
    start_time = cluster.scheduler.now

    def has_visited_every_member() -> bool:
        visited_indexes = _list_unsatisfiable_members(cluster.shape)
        for record in _list_steps_after(cluster, start_time):
            entries = decode_entries(record.entries)
            if not len(_select_misses(cluster, record)):
                visited_indexes.update(entries["member_index"][entries["sample_count"] > 0].tolist())
        return len(visited_indexes) == cluster.shape.member_count

    _wait_until(cluster, "each member is visited in a step that skips no member", has_visited_every_member)


def _list_unsatisfiable_members(shape: ClusterShape) -> set[int]:
    """Return the members whose min_member_count is not met even if a step visits every member."""
    entries = create_entries(shape.member_count)
    entries["member_index"] = range(shape.member_count)
    entries["status"], entries["reason"] = Status.SKIPPED, Reason.SMALL_GROUP
    # The protected members are last, and count toward the demands of the others.
    for row in reversed(range(shape.member_count)):
        if shape.get_disclosure(row) == Disclosure.MEMBERS or _can_meet_demand(shape, entries, row):
            entries["status"][row], entries["reason"][row] = Status.APPLIED, Reason.NONE
    return set(np.flatnonzero(entries["status"] == Status.SKIPPED).tolist())


def _list_steps_after(cluster: SimulatedCluster, start_time: float) -> list[StepRecord]:
    """Return the committed steps that began after start_time."""
    return [record for record in cluster.checker.records if record.timestamp > start_time]


def _select_misses(cluster: SimulatedCluster, record: StepRecord) -> Entries:
    """Return the entries of due members whose skip neither their profile nor their nodes' demand explains."""
    entries = decode_entries(record.entries)
    is_expected = np.isin(entries["reason"], (Reason.NOT_DUE, *PROFILE_SKIP_REASONS))
    for row in np.flatnonzero(entries["reason"] == Reason.SMALL_GROUP).tolist():
        is_expected[row] = not _can_meet_demand(cluster.shape, entries, row)
    return entries.compress((entries["status"] == Status.SKIPPED) & ~is_expected)


def _can_meet_demand(shape: ClusterShape, entries: Entries, row: int) -> bool:
    """Return whether a sum could have included row, with the other members that were skipped for a demand."""
    indexes = entries["member_index"].tolist()
    disclosures = np.array(list(map(shape.get_disclosure, indexes)))
    min_counts = np.array([shape.min_member_counts.get(index, 1) for index in indexes])
    is_peer = (
        disclosures == Disclosure.PROTECTED
        if disclosures[row] == Disclosure.PROTECTED
        else disclosures != Disclosure.MEMBERS
    )
    scales = 1000 - entries["discount"].astype(np.int64)
    is_applied = is_peer & (entries["status"] == Status.APPLIED)
    is_candidate = (disclosures == disclosures[row]) & (entries["reason"] == Reason.SMALL_GROUP)
    # A candidate that drops out can take others with it. Each counts only peers of at least half its scale.
    while True:
        peer_counts = (2 * scales[is_applied | is_candidate] >= scales[:, None]).sum(axis=1)
        if not (is_unmet := is_candidate & (peer_counts < min_counts)).any():
            return bool(is_candidate[row])
        is_candidate &= ~is_unmet


def _wait_until(cluster: SimulatedCluster, description: str, condition: Callable[[], bool]) -> None:
    if not cluster.scheduler.run_until(condition, RECOVERY_TIMEOUT_SECONDS, interval_seconds=0.25):
        raise ViolationError(f"expected that {description} within {RECOVERY_TIMEOUT_SECONDS} s of the heal")

"""The orchestrator's Prometheus metrics."""

import time

from prometheus_client import Counter, Gauge, Histogram

STAGE_SECONDS = Histogram(
    "guildhall_step_stage_seconds",
    "Duration of each stage of a step: begin, parent_wait, traversal, reduce, scoring_wait, store and commit",
    ["stage"],
)
COMMITTED_STEPS = Counter("guildhall_committed_steps", "Steps that this orchestrator committed")
EPOCHS = Counter("guildhall_epochs", "Epochs that this orchestrator acquired")
STEPS_IN_FLIGHT = Gauge("guildhall_steps_in_flight", "Steps that are begun and uncommitted")
IS_LEADER = Gauge("guildhall_is_leader", "1 while this orchestrator runs an epoch")
CONNECTED_WORKERS = Gauge("guildhall_connected_workers", "Workers that this orchestrator reaches")
STOPPED_MEMBERS = Gauge(
    "guildhall_stopped_members", "On the leader, the members without an applied update in at least 100 steps"
)
STOPPED_TASKS = Gauge("guildhall_stopped_tasks", "On the leader, the tasks that the model does not learn")


class StageTimer:
    """Times the consecutive stages of one epoch's steps; their sum is the time from begin to commit."""

    def __init__(self) -> None:
        self._stage_start_times: dict[int, float] = {}

    def start_step(self, step: int) -> None:
        self._stage_start_times[step] = time.monotonic()

    def end_stage(self, step: int, stage: str) -> None:
        now = time.monotonic()
        STAGE_SECONDS.labels(stage).observe(now - self._stage_start_times.pop(step))
        if stage != "commit":
            self._stage_start_times[step] = now

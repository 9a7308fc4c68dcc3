"""Drives a running cluster through warm-up and the timed interval, and records what its clients observe."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import TypeVar

from guildhall import schemas
from guildhall.errors import UnavailableError
from guildhall.testing.faults.injector import FaultInjector
from guildhall.testing.recording.history import Request, read_clock, sleep_until
from guildhall.testing.recording.resources import ResourceMeter, ResourceUsage
from guildhall.testing.recording.run_directory import TimedInterval
from guildhall.testing.recording.session import RECOVERY_TIMEOUT_SECONDS, RecordingSession
from guildhall.testing.recording.traffic import STATUS_REQUEST, TrafficGenerator
from guildhall.testing.workload.spec import Cohort, Workload

T = TypeVar("T")
Scenario = Callable[["Driver"], Coroutine[None, None, None]]

POLL_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class Driver:
    """injector is None for a deployment whose processes this process does not control."""

    def __init__(self, workload: Workload, session: RecordingSession, injector: FaultInjector | None) -> None:
        self.workload = workload
        self.session = session
        self.injector = injector
        self.traffic = TrafficGenerator(workload, session)

    async def run_scenario(self, scenario: Scenario) -> TimedInterval:
        """Warm up, time scenario under traffic, and wait until a step has pinned every edit."""
        stop_polling = asyncio.Event()
        await self._wait_for_agents()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.traffic.poll_status(stop_polling))
            await self._warm_up()
            interval = await self._time_scenario(scenario)
            await self.wait_for_new_steps(1)
            stop_polling.set()
        return interval

    async def get_status(self) -> schemas.ClusterStatus:
        return await self.session.fetch_response(STATUS_REQUEST, schemas.ClusterStatus)

    async def get_health(self) -> schemas.ClusterHealth:
        return await self.session.fetch_response(Request("health", "operator"), schemas.ClusterHealth)

    async def wait_for_new_steps(self, step_count: int) -> int:
        """Wait until step_count steps that have not begun yet are committed, and return the model version."""
        status = await self.get_status()
        target_version = status.model_version + status.steps_in_flight + step_count
        while status.model_version < target_version:
            status = await self._wait_for_commit(status.model_version)
        return status.model_version

    async def _wait_for_commit(self, step: int) -> schemas.ClusterStatus:
        return await poll_until(self.get_status, lambda status: status.model_version > step, f"step={step}")

    async def _wait_for_agents(self) -> None:
        agent_count = self.workload.count_agents()
        logger.info("Waiting for %d agents to connect", agent_count)
        await poll_until(
            self.get_health, lambda health: health.connected_agent_count >= agent_count, f"{agent_count=}"
        )

    async def _warm_up(self) -> None:
        logger.info("Warming up for %d steps", self.workload.warmup_step_count)
        await self.traffic.load_profiles()
        for cohort in self.workload.cohorts:
            if cohort.join_seconds is not None:
                await self.traffic.set_enrollment(cohort, is_enrolled=False)
        await self.wait_for_new_steps(self.workload.warmup_step_count)

    async def _time_scenario(self, scenario: Scenario) -> TimedInterval:
        meter = await asyncio.to_thread(ResourceMeter, self.injector.cluster) if self.injector else None
        logger.info("Starting the timed interval")
        stop_load = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.traffic.generate_load(stop_load))
            start_time = read_clock()
            start_cpu_seconds = time.thread_time()
            await scenario(self)
            end_time = read_clock()
            utilization = (time.thread_time() - start_cpu_seconds) / max(1.0, end_time - start_time)
            stop_load.set()
            usage = await asyncio.to_thread(meter.read_usage) if meter else ResourceUsage()
        return TimedInterval(
            start_time=start_time, end_time=end_time, usage=usage, client_utilization=utilization
        )


async def poll_until(
    read_value: Callable[[], Awaitable[T]], predicate: Callable[[T], object], description: str
) -> T:
    """Return the first value that satisfies predicate. Raises UnavailableError on timeout."""
    deadline = read_clock() + RECOVERY_TIMEOUT_SECONDS
    while not predicate(value := await read_value()):
        if read_clock() > deadline:
            raise UnavailableError(
                f"the cluster did not reach {description} within {RECOVERY_TIMEOUT_SECONDS:.0f} s: {value}"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    return value


async def run_schedule(driver: Driver) -> None:
    """The scenario of a workload file. It lasts for duration_seconds, or until its last event has ended."""
    workload, start_time = driver.workload, read_clock()

    async def close_months() -> None:
        for close in sorted(workload.month_closes, key=lambda close: close.at_seconds):
            await sleep_until(start_time + close.at_seconds)
            await driver.traffic.close_month(close.revenue_cents)

    async def change_enrollment(cohort: Cohort) -> None:
        for offset_seconds, is_enrolled in (cohort.join_seconds, True), (cohort.leave_seconds, False):
            if offset_seconds is not None:
                await sleep_until(start_time + offset_seconds)
                await driver.traffic.set_enrollment(cohort, is_enrolled)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(close_months())
        for cohort in workload.cohorts:
            tasks.create_task(change_enrollment(cohort))
        if driver.injector:
            for fault in workload.faults:
                tasks.create_task(driver.injector.run_scheduled_fault(fault, start_time))
        await sleep_until(start_time + workload.duration_seconds)

"""The queue with real scorer processes. The jobs ignore their model."""

import asyncio
import contextlib
import errno
import os
import resource
import signal
import threading
import time
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
import torch

from guildhall.dataplane.arena import Arena, ExpiredHandleError
from guildhall.errors import GuildhallError, InvalidInputError
from guildhall.models.flat import _FORWARD_LOCK
from guildhall.scoring import speeds
from guildhall.scoring.pipes import Priority, open_job_pipes
from guildhall.scoring.queue import ScoringQueue
from guildhall.scoring.supervisor import supervise_scorers
from guildhall.system.computation_runner import ComputationRunner
from tests.support.coroutines import run_async
from tests.support.signals import kill_processes, suspend_processes
from tests.support.waiting import wait_until

TIMEOUT_SECONDS = 20
LOCKS = {"forward": _FORWARD_LOCK, "library": threading.Lock()}


@contextlib.asynccontextmanager
async def start_queue(directory, scorer_count=2, runner=None):
    """Start one worker's queue and scorers. Half of scorer_count serve background jobs."""
    pipes = open_job_pipes(directory, "model")
    queue = ScoringQueue(Arena(), pipes)
    tasks = asyncio.gather(
        queue.run(),
        supervise_scorers(
            None, pipes, directory / "model", scorer_count, runner or ComputationRunner(), lambda _: None
        ),
    )
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            yield queue
    finally:
        tasks.cancel()
        await asyncio.gather(tasks, return_exceptions=True)


def square_number(_, number):
    return number**2


def double_vector(_, vector):
    return 2 * vector.value


def get_pid(_):
    return os.getpid()


def append_line(_, path, line, duration_seconds=0):
    with path.open("a") as file:
        print(line, file=file)
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        pass


def signal_first_scorer(_, marker_path, signal_number):
    with contextlib.suppress(FileExistsError):
        marker_path.touch(exist_ok=False)
        signal.raise_signal(signal_number)
    return "result"


def kill_scorer(_):
    signal.raise_signal(signal.SIGKILL)


def raise_error(_, error):
    raise error


def create_bytes(_, size):
    return bytes(size)


def acquire_lock(_, name):
    with LOCKS[name]:
        return "result"


def create_pid_vector(_):
    return np.full(9, os.getpid())


def exhaust_first_scorer_memory(_, marker_path, allocate):
    with contextlib.suppress(FileExistsError):
        marker_path.touch(exist_ok=False)
        allocate(1 << 60)
    return "result"


def spin_in_background(_):
    while "IS_BACKGROUND" in os.environ:
        pass
    return "result"


def compute_or_sleep(_, sleeping_pid):
    end_time = time.monotonic() + 0.05
    while time.monotonic() < end_time:
        if os.getpid() == sleeping_pid:
            time.sleep(0.05)


@run_async
async def test_slow_scorer_leaves_the_jobs_to_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr(speeds, "PAUSE_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(speeds.logger, "warning", lambda *_: (tmp_path / "paused").touch())
    async with start_queue(tmp_path, scorer_count=4) as queue:
        slow_pid = await queue.run_job(Priority.NORMAL, get_pid)
        while not (tmp_path / "paused").exists():
            await asyncio.gather(
                *(queue.run_job(Priority.NORMAL, compute_or_sleep, slow_pid) for _ in range(4))
            )

        assert slow_pid not in await asyncio.gather(
            *(queue.run_job(Priority.NORMAL, get_pid) for _ in range(200))
        )


@run_async
async def test_workers_share_scorers_and_get_their_own_results_although_the_pipe_overflows(tmp_path):
    async with start_queue(tmp_path) as first, start_queue(tmp_path, scorer_count=0) as second:
        queues = [first, second] * 1500
        jobs = [queue.run_job(Priority.NORMAL, square_number, index) for index, queue in enumerate(queues)]

        assert await asyncio.gather(*jobs) == [index**2 for index in range(len(jobs))]


@run_async
async def test_shared_results_stay_valid_while_they_are_referenced(tmp_path):
    arena = Arena()
    async with start_queue(tmp_path) as queue:
        results = [
            await queue.run_shared_job(Priority.NORMAL, double_vector, arena.share_value(np.full(9, index)))
            for index in range(5)
        ]

        assert [result.value[0] for result in results] == [0, 2, 4, 6, 8]


@run_async
async def test_urgent_job_runs_first_and_a_cancelled_one_never(tmp_path):
    path = tmp_path / "log"
    async with start_queue(tmp_path, scorer_count=0) as queue:
        queue.run_job(Priority.URGENT, append_line, path, "cancelled").cancel()
        jobs = [
            queue.run_job(each, append_line, path, each.value) for each in (Priority.NORMAL, Priority.URGENT)
        ]
        await asyncio.sleep(0)
        async with start_queue(tmp_path):
            await asyncio.gather(*jobs)

    assert path.read_text().split() == ["urgent", "normal"]


@pytest.mark.parametrize("scorer_count", [2, 4])
@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
@run_async
async def test_every_job_gets_its_own_result_when_a_scorer_fails(tmp_path, signal_number, scorer_count):
    async with start_queue(tmp_path, scorer_count) as queue:
        jobs = [queue.run_job(Priority.NORMAL, signal_first_scorer, tmp_path / "marker", signal_number)]
        jobs += [queue.run_job(Priority.NORMAL, square_number, number) for number in range(4)]

        assert await asyncio.gather(*jobs) == ["result", 0, 1, 4, 9]


@run_async
async def test_only_scorer_is_replaced_if_it_is_paused_while_idle(tmp_path):
    async with start_queue(tmp_path) as queue:
        pid = await queue.run_job(Priority.NORMAL, get_pid)

        suspend_processes(psutil.Process(pid))

        assert await queue.run_job(Priority.NORMAL, get_pid) != pid


@run_async
async def test_job_is_repeated_if_its_scorer_exits_before_the_result_is_read(tmp_path):
    async with start_queue(tmp_path) as queue:
        pid = await queue.run_job(Priority.NORMAL, get_pid)
        job = queue.run_shared_job(Priority.NORMAL, create_pid_vector)
        # The event loop reads no reply until the scorer has answered, started the next job and exited.
        queue.run_job(Priority.NORMAL, append_line, tmp_path / "log", "next")
        wait_until((tmp_path / "log").exists)
        kill_processes(psutil.Process(pid))

        assert (await job).value[0] == await queue.run_job(Priority.NORMAL, get_pid) != pid


@pytest.mark.parametrize("allocate", [bytearray, torch.empty])
@run_async
async def test_job_is_repeated_if_its_scorer_runs_out_of_memory(tmp_path, allocate):
    async with start_queue(tmp_path) as queue:
        job = queue.run_job(Priority.NORMAL, exhaust_first_scorer_memory, tmp_path / "marker", allocate)
        assert await job == "result"


@pytest.mark.parametrize("lock_name", LOCKS)
@run_async
async def test_replacement_scorer_inherits_no_lock_of_a_computation(tmp_path, lock_name):
    runner = ComputationRunner()

    def hold_lock():
        with LOCKS[lock_name]:
            os.kill(pid, signal.SIGKILL)
            time.sleep(0.6)

    async with start_queue(tmp_path, runner=runner) as queue:
        pid = await queue.run_job(Priority.NORMAL, get_pid)

        await runner.run_computation(None, hold_lock)

        assert await queue.run_job(Priority.NORMAL, acquire_lock, lock_name) == "result"


@run_async
async def test_queue_and_scorers_recover_from_a_period_without_descriptors(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    async with start_queue(tmp_path) as queue:
        pid = await queue.run_job(Priority.NORMAL, get_pid)
        job = queue.run_job(Priority.NORMAL, append_line, tmp_path / "log", "long", 0.5)
        wait_until((tmp_path / "log").exists)

        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            os.kill(pid, signal.SIGKILL)
            await asyncio.sleep(0.7)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)

        await job
        assert await queue.run_job(Priority.NORMAL, get_pid) != pid


@run_async
async def test_job_that_kills_every_scorer_fails_alone(tmp_path, monkeypatch):
    monkeypatch.setattr("guildhall.scoring.queue.MAX_SUBMISSIONS", 2)
    async with start_queue(tmp_path) as queue:
        with pytest.raises(GuildhallError, match="2 scorers failed to run job=kill_scorer"):
            await queue.run_job(Priority.NORMAL, kill_scorer)

        assert await queue.run_job(Priority.NORMAL, square_number, 3) == 9


@run_async
async def test_long_job_and_those_behind_it_run_once(tmp_path, monkeypatch):
    monkeypatch.setattr("guildhall.scoring.queue.MAX_SUBMISSIONS", 1)
    path = tmp_path / "log"
    async with start_queue(tmp_path) as queue:
        await asyncio.gather(
            queue.run_job(Priority.NORMAL, append_line, path, "long", 0.8),
            queue.run_job(Priority.NORMAL, append_line, path, "short"),
        )

    assert path.read_text().split() == ["long", "short"]


@run_async
async def test_jobs_on_and_behind_a_starved_scorer_run_at_normal_priority(tmp_path, monkeypatch):
    monkeypatch.setattr("os.nice", lambda _: os.environ.update(IS_BACKGROUND="1"))
    monkeypatch.setattr("os.sched_setscheduler", Mock())
    monkeypatch.setattr(psutil.Process, "cpu_times", Mock(return_value=(0.0, 0.0)))
    async with start_queue(tmp_path) as queue:
        for _ in range(2):
            assert await queue.run_job(Priority.BACKGROUND, spin_in_background) == "result"


@run_async
async def test_background_scorer_runs_on_a_kernel_without_the_idle_policy(tmp_path, monkeypatch):
    monkeypatch.setattr("os.nice", Mock())
    monkeypatch.setattr("os.sched_setscheduler", Mock(side_effect=OSError(errno.EINVAL, "Invalid argument")))
    monkeypatch.setattr("guildhall.scoring.queue.MIN_CORE_SHARE", 0)
    async with start_queue(tmp_path) as queue:
        pids = {await queue.run_job(priority, get_pid) for priority in Priority}

    assert len(pids) == 2


@pytest.mark.parametrize(
    ("function", "argument", "expected_type", "expected_text"),
    [
        (raise_error, InvalidInputError("bad token"), InvalidInputError, "bad token"),
        (raise_error, ExpiredHandleError("lost input"), ExpiredHandleError, "lost input"),
        (raise_error, RuntimeError("long " * 5000), GuildhallError, "RuntimeError"),
        (create_bytes, 5000, GuildhallError, "must be returned in shared memory"),
    ],
)
@run_async
async def test_failed_job_does_not_end_its_scorer(tmp_path, function, argument, expected_type, expected_text):
    async with start_queue(tmp_path) as queue:
        pid = await queue.run_job(Priority.NORMAL, get_pid)

        with pytest.raises(expected_type, match=expected_text):
            await queue.run_job(Priority.NORMAL, function, argument)

        assert await queue.run_job(Priority.NORMAL, get_pid) == pid


def test_scorers_of_another_model_have_other_pipes(tmp_path):
    inodes = [os.fstat(open_job_pipes(tmp_path, name)[Priority.NORMAL]).st_ino for name in "aab"]

    assert inodes[0] == inodes[1] != inodes[2]

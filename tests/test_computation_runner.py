import asyncio
import threading

from guildhall.system.computation_runner import ComputationRunner


def test_unknown_computation_uses_the_thread_and_a_short_one_the_event_loop():
    async def list_threads():
        runner = ComputationRunner()
        return [await runner.run_computation("short", threading.current_thread) for _ in range(20)]

    threads = asyncio.run(list_threads())
    assert threads[0] is not threading.current_thread()
    assert threads[-1] is threading.current_thread()


def test_computation_without_a_kind_never_runs_on_the_event_loop():
    async def list_threads():
        runner = ComputationRunner()
        return [await runner.run_computation(None, threading.current_thread) for _ in range(20)]

    assert threading.current_thread() not in asyncio.run(list_threads())


def test_computation_waits_for_one_whose_caller_was_cancelled():
    has_started, may_finish, finished = threading.Event(), threading.Event(), []

    def run_long_computation():
        has_started.set()
        may_finish.wait()
        finished.append("long")

    async def run_scenario():
        runner = ComputationRunner()
        await runner.run_computation("short", lambda: None)
        task = asyncio.create_task(runner.run_computation("long", run_long_computation))
        await asyncio.to_thread(has_started.wait)
        task.cancel()
        asyncio.get_running_loop().call_later(0.05, may_finish.set)
        await runner.run_computation("short", lambda: finished.append("short"))

    asyncio.run(run_scenario())
    assert finished == ["long", "short"]

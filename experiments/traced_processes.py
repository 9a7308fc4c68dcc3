"""Production processes that also append the times of each step's phases to a directory, for step_timeline.

Usage: python -m experiments.traced_processes ROLE run --config FILE
"""

import functools
import json
import os
import pkgutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO
from unittest import mock

from guildhall.system.runtime import limit_thread_counts

TRACE_DIRECTORY_VARIABLE = "GUILDHALL_TRACE_DIRECTORY"
# Receives the arguments, the result and the start time of a call.
Observer = Callable[[tuple[Any, ...], Any, float], None]


@functools.cache
def open_trace(pid: int) -> TextIO:
    return (Path(os.environ[TRACE_DIRECTORY_VARIABLE]) / f"{pid}.jsonl").open("a", buffering=1)


def write_event(kind: str, **fields: object) -> None:
    open_trace(os.getpid()).write(json.dumps({"kind": kind, "end": time.monotonic(), **fields}) + "\n")


def observe_calls(target: str, observe: Observer, *, is_async: bool = False) -> None:
    function = pkgutil.resolve_name(target)

    def call_function(*arguments: Any, **keywords: Any) -> Any:
        start_time = time.monotonic()
        result = function(*arguments, **keywords)
        observe(arguments, result, start_time)
        return result

    async def await_function(*arguments: Any, **keywords: Any) -> Any:
        start_time = time.monotonic()
        result = await function(*arguments, **keywords)
        observe(arguments, result, start_time)
        return result

    mock.patch(target, await_function if is_async else call_function).start()


def trace_worker() -> None:
    # By member index.
    visit_start_times: dict[int, float] = {}
    verdict_times: dict[int, float] = {}

    def record_visit_start(arguments: tuple[Any, ...], _: Any, start_time: float) -> None:
        visit_start_times[arguments[1].index] = start_time

    def record_verdict(arguments: tuple[Any, ...], *_: Any) -> None:
        verdict_times[arguments[1].member.index] = time.monotonic()

    def write_visits(arguments: tuple[Any, ...], decisions: Any, start_time: float) -> None:
        visits = [
            {
                "member": (index := decision.member.index),
                "start": visit_start_times[index],
                "reply": visit_start_times[index] + decision.visit_seconds,
                "verdict": verdict_times.pop(index, None),
                "attempt": decision.attempt.key.attempt if decision.attempt else None,
                "node": decision.attempt.node.index if decision.attempt else None,
            }
            for decision in decisions
            if decision.visit_seconds
        ]
        write_event("collect", step=arguments[1].step, start=start_time, visits=visits)

    def write_step(arguments: tuple[Any, ...], _: Any, start_time: float) -> None:
        write_event("step", step=arguments[1].step, start=start_time)

    def write_release(arguments: tuple[Any, ...], _: Any, start_time: float) -> None:
        write_event("release", step=arguments[0]._plan.key.step, start=start_time)

    run_job = pkgutil.resolve_name(target := "guildhall.scoring.scorer._Scorer.run_job")

    def trace_job(scorer: Any, job: Any) -> None:
        name, start_time, cpu_seconds = job.value.function.__name__, time.monotonic(), time.process_time()
        run_job(scorer, job)
        write_event("job", name=name, start=start_time, cpu=time.process_time() - cpu_seconds)

    mock.patch(target, trace_job).start()
    package = "guildhall.worker"
    observe_calls(f"{package}.shard.Shard.start_visit", record_visit_start)
    observe_calls(f"{package}.updates.ShardUpdates.filter_gradient", record_verdict, is_async=True)
    observe_calls(f"{package}.collection.GradientCollector.collect_step", write_visits, is_async=True)
    observe_calls(f"{package}.release.SumRelease.request_sum", write_release, is_async=True)
    observe_calls(f"{package}.training.EpochTrainer._run_step", write_step, is_async=True)


def trace_orchestrator() -> None:
    observe_calls(
        "guildhall.orchestrator.metrics.StageTimer.end_stage",
        lambda arguments, *_: write_event("stage", step=arguments[1], stage=arguments[2]),
    )


def trace_replica() -> None:
    for target in "os.fsync", "os.fdatasync":
        observe_calls(target, lambda _, __, start_time: write_event("sync", start=start_time))


def run_traced_agent(config_path: Path) -> None:
    from guildhall.testing.workload.agent import run_workload_agent

    # The process's CPU time at its previous reply, and the node of its last visit.
    state = {"cpu": time.process_time(), "node": -1}

    def write_exchange(arguments: tuple[Any, ...], link_seconds: float, _: float) -> None:
        _, request, reply, _ = arguments
        if hasattr(reply, "visit"):
            previous_seconds, state["cpu"] = state["cpu"], time.process_time()
            state["node"] = getattr(request, "node_index", state["node"])
            step, cpu_seconds = reply.visit.identity.step, state["cpu"] - previous_seconds
            write_event("exchange", step=step, node=state["node"], link=link_seconds, cpu=cpu_seconds)

    observe_calls("guildhall.testing.workload.network.AgentLink.compute_delay", write_exchange)
    run_workload_agent(config_path)


if __name__ == "__main__":
    from guildhall.cli.main import main

    limit_thread_counts()
    tracers = {"worker": trace_worker, "orchestrator": trace_orchestrator, "ledger": trace_replica}
    if trace_role := tracers.get(sys.argv[1]):
        trace_role()
    main()

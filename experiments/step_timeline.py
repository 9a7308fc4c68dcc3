"""Where a step's time goes: runs `guildhall bench` with traced processes, and prints tables of its phases.

Usage: python -m experiments.step_timeline [OPTIONS OF guildhall bench]
The workload must have no faults. Times are medians over the timed steps, in ms from a step's parent model.
"""

import contextlib
import functools
import json
import os
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from experiments.traced_processes import TRACE_DIRECTORY_VARIABLE
from guildhall.cli.main import main as run_command
from guildhall.cluster.host import Host
from guildhall.testing.recording.history import list_outcomes
from guildhall.testing.results import verification

Event = dict[str, Any]
QUANTILES = (0.5, 0.9, 1.0)
LOAD_INTERVAL_SECONDS = 0.002
PHASE_COUNT = 10


def sample_load(samples: list[tuple[float, int]]) -> None:
    """Append the time and the machine's number of runnable threads other than this one, until exit."""
    descriptor = os.open("/proc/loadavg", os.O_RDONLY)
    while True:
        runnable_count = int(os.pread(descriptor, 128, 0).split()[3].split(b"/")[0])
        samples.append((time.monotonic(), runnable_count - 1))
        time.sleep(LOAD_INTERVAL_SECONDS)


def read_steps(directory: Path) -> dict[int, dict[str, list[Event]]]:
    """Return the events by step and kind. Those without a step are under -1."""
    steps: dict[int, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for path in directory.iterdir():
        # A process that is killed can leave half a line.
        for line in path.read_text().split("\n")[:-1]:
            event = json.loads(line)
            steps[event.get("step", -1)][event.get("stage", event["kind"])].append(event)
    return steps


def list_visits(events: dict[str, list[Event]]) -> list[Event]:
    """Return the step's visits in order of their end, with the link and CPU time of the node that replied."""
    seconds: Counter[tuple[str, int]] = Counter()
    for exchange in events["exchange"]:
        for name in "link", "cpu":
            seconds[name, exchange["node"]] += exchange[name]
    visits = [visit for collection in events["collect"] for visit in collection["visits"]]
    for visit in visits:
        visit |= {name: seconds[name, visit["node"]] for name in ("link", "cpu")}
        visit["verdict"] = visit["verdict"] or visit["reply"]
    return sorted(visits, key=lambda visit: visit["verdict"])


def split_visit(visit: Event, start_time: float) -> dict[str, float]:
    return {
        "waiting for its request": visit["start"] - start_time,
        "on its link": visit["link"],
        "computing on its node": visit["cpu"],
        "waiting for a core or its worker": visit["reply"] - visit["start"] - visit["link"] - visit["cpu"],
        "waiting for its verdict": visit["verdict"] - visit["reply"],
    }


def explain_last_visit(visit: Event, start_time: float) -> str:
    if visit["attempt"] != 0:
        return "a timeout" if visit["attempt"] is None else "a second node, after a straggler"
    parts = split_visit(visit, start_time)
    return max(parts, key=parts.__getitem__)


def format_row(name: str, seconds: Iterable[float]) -> str:
    return f"| {name} | {' | '.join(f'{1000 * value:.0f}' for value in seconds)} |"


def describe_steps(steps: list[dict[str, list[Event]]]) -> Iterator[str]:
    phases: dict[str, list[Any]] = defaultdict(list)
    parts: dict[str, list[float]] = defaultdict(list)
    causes: Counter[str] = Counter()
    for events in steps:
        start_time, visits = min(event["start"] for event in events["step"]), list_visits(events)
        end_times = {
            "Request sent": [visit["start"] for visit in visits],
            "Reply or timeout": [visit["reply"] for visit in visits],
            "Verdict": [visit["verdict"] for visit in visits],
            "Worker has all verdicts": [event["end"] for event in events["collect"]],
            "Protected sum requested": [event["start"] for event in events["release"]],
            "Protected sum received": [event["end"] for event in events["release"]],
            "Worker has the next model": [event["end"] for event in events["step"]],
        } | {f"Leader: {name}": [events[name][0]["end"]] for name in ("scoring_wait", "store", "commit")}
        for name, times in end_times.items():
            if times:
                phases[name].append(np.quantile(times, QUANTILES) - start_time)
        for visit in visits[: len(visits) * 9 // 10]:
            if visit["attempt"] == 0:
                for name, seconds in split_visit(visit, start_time).items():
                    parts[name].append(seconds)
        causes[explain_last_visit(visits[-1], start_time)] += 1
    yield "| Phase | 50% | 90% | Last |"
    yield from (format_row(name, np.median(rows, axis=0)) for name, rows in phases.items())
    yield "| Mean of the first 90% of visits | ms |"
    yield from (format_row(name, [float(np.mean(values))]) for name, values in parts.items())
    yield "| Why the last visit was last | Steps |"
    yield from (f"| {cause} | {count / len(steps):.0%} |" for cause, count in causes.most_common())


def describe_load(start_times: list[float], samples: list[tuple[float, int]]) -> Iterator[str]:
    """start_times are those of consecutive steps."""
    times, counts = np.array(samples).T
    phase_times = np.linspace(start_times[:-1], start_times[1:], 2 * PHASE_COUNT + 1)[1::2]
    counts = counts[np.searchsorted(times, phase_times).clip(max=len(times) - 1)]
    yield "| Threads | In each tenth of a step |"
    for name, values in ("Runnable", counts), ("Up to the cores", counts.clip(max=os.cpu_count())):
        yield f"| {name} | {' '.join(f'{value:.0f}' for value in values.mean(1))} |"


def describe_jobs(start_times: list[float], jobs: list[Event]) -> Iterator[str]:
    """A job's times count from the start of the step during which it began."""
    rows: dict[str, list[tuple[float, float, float]]] = defaultdict(list)
    for job in jobs:
        if start_times[0] <= job["start"] < start_times[-1]:
            start_time = start_times[np.searchsorted(start_times, job["start"], "right") - 1]
            rows[job["name"]].append((job["cpu"], job["start"] - start_time, job["end"] - start_time))
    yield "| Scorer job, and its count per step | CPU per step | Start | End |"
    for name, values in sorted(rows.items()):
        (cpu_seconds, *times), step_count = np.transpose(values), len(start_times) - 1
        cells = cpu_seconds.sum() / step_count, *np.median(times, axis=1)
        yield format_row(f"{name} {len(values) / step_count:.1f}", cells)


def describe_run(directory: Path, evidence: Any, load_samples: list[tuple[float, int]]) -> Iterator[str]:
    start_time, end_time = evidence.interval.start_time, evidence.interval.end_time
    steps = read_steps(directory)
    is_timed = (evidence.commit_times >= start_time) & (evidence.commit_times <= end_time)
    timed_steps = [steps[step] for step in np.flatnonzero(is_timed).tolist() if steps[step]["commit"]]
    yield from describe_steps(timed_steps)
    start_times = [min(event["start"] for event in events["step"]) for events in timed_steps]
    yield from describe_load(start_times, load_samples)
    yield from describe_jobs(start_times, steps[-1]["job"])
    first_time, last_time = (timed_steps[index]["commit"][0]["end"] for index in (0, -1))
    syncs = [event for event in steps[-1]["sync"] if first_time <= event["end"] <= last_time]
    sync_seconds = sum(event["end"] - event["start"] for event in syncs)
    yield format_row("All replicas in fsync, per step", [sync_seconds / len(timed_steps)])
    yield "| Request | 50% | 99% |"
    for name in "read", "edit":
        latencies = [
            outcome.response_time - outcome.scheduled_time
            for outcome in list_outcomes(evidence.operations)
            if (outcome.request.kind == "edit") == (name == "edit")
            and start_time <= (outcome.scheduled_time or 0) <= end_time
            and outcome.scheduled_time
        ]
        yield format_row(name, np.quantile(latencies or [0], [0.5, 0.99]))


def run_traced_benchmark(
    main_module: str, run_agent: str, describe: Callable[[Path, Any], Iterable[str]]
) -> None:
    """Print what describe yields for the directory of the traces and the run's Evidence."""
    start_processes = Host.start_processes

    def start_traced_processes(host: Host, names: Any = None, **_: object) -> list[str]:
        return start_processes(host, names, run_agent, main_module)

    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.dict(os.environ, {TRACE_DIRECTORY_VARIABLE: directory, "PYTHONPATH": os.getcwd()}),
        mock.patch.object(Host, "start_processes", start_traced_processes),
        mock.patch.object(
            verification, "measure_run", wraps=vars(verification)["measure_run"]
        ) as measure_run,
    ):
        sys.argv[1:1] = ["bench"]
        with contextlib.suppress(SystemExit):
            run_command()
        if measure_run.called:
            print("\n".join(describe(Path(directory), measure_run.call_args.args[0])))


def main() -> None:
    load_samples: list[tuple[float, int]] = []
    threading.Thread(target=sample_load, args=(load_samples,), daemon=True).start()
    module = "experiments.traced_processes"
    describe = functools.partial(describe_run, load_samples=load_samples)
    run_traced_benchmark(module, f"{module}:run_traced_agent", describe)


if __name__ == "__main__":
    main()

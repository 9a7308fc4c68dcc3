"""What each fault costs: runs `guildhall bench` with traced processes, and prints a timeline per fault.

Usage: python -m experiments.failover_timeline [OPTIONS OF guildhall bench]
Times are in ms from the start of the fault. A step's line has its epoch and number, and when the workers
started it, had all verdicts and had the next model. Then follow its commit, the number of whole models that
the workers sent, and why it skipped members. The faults must be kills, pauses or partitions.
"""

import json
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from experiments.step_timeline import Event, run_traced_benchmark
from guildhall.accounting.entries import Reason, Status
from guildhall.accounting.steps.absences import UNSCHEDULED_REASONS
from guildhall.testing.recording.history import list_outcomes, read_clock

# A timeline has the steps between these offsets, the first of each epoch, and those with several skips.
START_SECONDS, END_SECONDS = -1.0, 3.5
EPOCH_STEP_COUNT = 3
MIN_SKIPPED_COUNT = 3
SLOW_READ_SECONDS = 0.3


class Row(NamedTuple):
    times: list[float]
    # Has a replacement field for each of times.
    template: str
    is_notable: bool


def list_rows(directory: Path, evidence: Any) -> Iterator[Row]:
    steps: dict[tuple[int, int], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    # A process that is killed can leave half a line.
    for line in (line for path in directory.iterdir() for line in path.read_text().split("\n")[:-1]):
        event: Event = json.loads(line)
        if event["kind"] == "phase":
            yield Row([event["end"]], f"{event['name']} {{}}", True)
        else:
            steps[event["epoch"], event["step"]][event["kind"]].append(event["end"])
    step_counts: Counter[int] = Counter()
    for (epoch, step), ends in sorted(steps.items()):
        step_counts[epoch] += 1
        times = [min(ends["start"] or ends["snapshot"])]
        times += [
            max(ends[kind]) for kind in ("collect", "step") if len(ends[kind]) == len(ends["start"]) > 0
        ]
        words, reasons = [f"{epoch}/{step}", *["{}"] * len(times)], Counter[Reason]()
        if ends["commit"]:
            times.append(ends["commit"][0])
            words.append("commit={}")
            entries = evidence.ledger.entries[step]
            skipped_reasons = entries["reason"][entries["status"] == Status.SKIPPED]
            reasons.update(Reason(each) for each in skipped_reasons if each not in UNSCHEDULED_REASONS)
        words.append(f"models={len(ends['snapshot'])}")
        words += [f"{reason.name.lower()}={count}" for reason, count in reasons.items()]
        is_notable = step_counts[epoch] <= EPOCH_STEP_COUNT or reasons.total() >= MIN_SKIPPED_COUNT
        yield Row(times, " ".join(words), is_notable)


def describe_slow_requests(evidence: Any, start_time: float, end_time: float) -> Iterator[str]:
    """Yield their number and the longest latency, by the half second in which they were due."""
    latencies: dict[int, list[float]] = defaultdict(list)
    for outcome in list_outcomes(evidence.operations):
        due_time = outcome.scheduled_time or 0.0
        if start_time <= due_time < end_time and outcome.response_time - due_time > SLOW_READ_SECONDS:
            latencies[500 * int(2 * (due_time - start_time))].append(outcome.response_time - due_time)
    for offset, values in sorted(latencies.items()):
        yield f"{offset}:{len(values)}<={1000 * max(values):.0f}"


def describe_faults(directory: Path, evidence: Any) -> Iterator[str]:
    rows, clock_offset = sorted(list_rows(directory, evidence)), read_clock() - time.monotonic()
    end_times = [fault.start_time for fault in evidence.faults[1:]] + [evidence.interval.end_time]
    for fault, end_time in zip(evidence.faults, end_times, strict=True):
        origin, duration_seconds = fault.start_time - clock_offset, fault.end_time - fault.start_time
        yield f"== {fault.kind} {' '.join(fault.targets)} until {1000 * duration_seconds:.0f}"
        yield " ".join(["slow requests", *describe_slow_requests(evidence, fault.start_time, end_time)])
        for row in rows:
            offsets = [each - origin for each in row.times]
            end_seconds = end_time - fault.start_time + START_SECONDS if row.is_notable else END_SECONDS
            if START_SECONDS <= offsets[0] < end_seconds:
                yield row.template.format(*(f"{1000 * seconds:.0f}" for seconds in offsets))


if __name__ == "__main__":
    run_agent = "guildhall.testing.workload.agent:run_workload_agent"
    run_traced_benchmark("experiments.traced_epochs", run_agent, describe_faults)

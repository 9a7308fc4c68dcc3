"""CPU time per step by role and Python function: runs `guildhall bench` with sampled processes.

Usage: python -m experiments.function_profile [OPTIONS OF guildhall bench]
Each line has the CPU ms per step of one line of a function, with everything that it calls.
"""

from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from experiments.step_timeline import run_traced_benchmark

# Of the role's CPU time. Smaller calls are omitted.
MIN_SHARE = 0.006
MAX_OMITTED_SHARE = 0.1


def list_callees(seconds: dict[tuple[str, ...], float], path: tuple[str, ...]) -> list[tuple[str, ...]]:
    return sorted((each for each in seconds if each[:-1] == path), key=seconds.__getitem__, reverse=True)


def describe_calls(
    seconds: dict[tuple[str, ...], float], path: tuple[str, ...], step_count: int, depth: int = 0
) -> Iterator[str]:
    """A callee that takes almost all of its caller's time replaces it."""
    callees = list_callees(seconds, path)
    if depth and callees and seconds[callees[0]] > (1 - MAX_OMITTED_SHARE) * seconds[path]:
        yield from describe_calls(seconds, callees[0], step_count, depth)
        return
    yield f"{' ' * depth}{1000 * seconds[path] / step_count:.1f} {path[-1]}"
    for callee in callees:
        if seconds[callee] >= MIN_SHARE * seconds[path[:1]]:
            yield from describe_calls(seconds, callee, step_count, depth + 1)


def describe_samples(directory: Path, evidence: Any) -> Iterator[str]:
    start_time, end_time = evidence.interval.start_time, evidence.interval.end_time
    step_count = int(((evidence.commit_times >= start_time) & (evidence.commit_times <= end_time)).sum())
    seconds: dict[tuple[str, ...], float] = defaultdict(float)
    for trace in directory.iterdir():
        # A process that is killed can leave half a line.
        for line in trace.read_text().split("\n")[:-1]:
            role, sample_time, cpu_seconds, *frames = line.split()
            if start_time <= float(sample_time) <= end_time:
                for length in range(len(frames) + 1):
                    seconds[role, *frames[::-1][:length]] += float(cpu_seconds)
    for path in list_callees(seconds, ()):
        yield from describe_calls(seconds, path, step_count)


if __name__ == "__main__":
    module = "experiments.sampled_processes"
    run_traced_benchmark(module, f"{module}:run_sampled_agent", describe_samples)

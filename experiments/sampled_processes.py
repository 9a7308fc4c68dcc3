"""Production processes that also append samples of their Python stack to a directory, for function_profile.

Usage: python -m experiments.sampled_processes ROLE run --config FILE
"""

import functools
import os
import signal
import sys
import time
from pathlib import Path
from types import FrameType

from experiments.traced_processes import open_trace
from guildhall.system.runtime import limit_thread_counts, run_until_signal

# Of CPU time.
SAMPLE_INTERVAL_SECONDS = 0.01


def start_sampling(role: str) -> None:
    """Python handles a signal between instructions, so native code counts for the function next to it."""
    sampled_seconds = time.process_time()

    def write_sample(_: int, frame: FrameType | None) -> None:
        nonlocal sampled_seconds
        previous_seconds, sampled_seconds = sampled_seconds, time.process_time()
        fields = [role, str(time.time()), str(sampled_seconds - previous_seconds)]
        while frame and frame.f_code is not run_until_signal.__code__:
            path = frame.f_code.co_filename
            if "/guildhall/" in path and "/backends/" not in path:
                fields.append(f"{frame.f_code.co_qualname}:{frame.f_lineno}")
            frame = frame.f_back
        os.write(descriptor, f"{' '.join(fields)}\n".encode())

    descriptor = open_trace(os.getpid()).fileno()
    signal.signal(signal.SIGPROF, write_sample)
    signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, SAMPLE_INTERVAL_SECONDS, SAMPLE_INTERVAL_SECONDS)


def run_sampled_agent(config_path: Path) -> None:
    from guildhall.testing.workload.agent import run_workload_agent

    start_sampling("agent")
    run_workload_agent(config_path)


if __name__ == "__main__":
    from guildhall.cli.main import main

    limit_thread_counts()
    if (role := sys.argv[1]) in ("worker", "custodian"):
        os.register_at_fork(after_in_child=functools.partial(start_sampling, f"{role}-child"))
        start_sampling(role)
    main()

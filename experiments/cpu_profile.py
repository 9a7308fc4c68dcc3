"""Where each role's CPU time goes: runs `guildhall bench`, and samples its timed interval with Linux perf.

Usage: python -m experiments.cpu_profile [OPTIONS OF guildhall bench]
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import psutil

from guildhall.cli.main import main as run_command
from guildhall.cluster.host import Host
from guildhall.testing.recording import driver
from guildhall.testing.recording.resources import ResourceMeter, ResourceUsage, list_processes_by_role

SAMPLES_PER_SECOND = 199
SYMBOL_COUNT = 6
# By a pattern of the library's name. The first match counts.
CATEGORIES = {
    "kernel": "OS",
    r"perf-|anon|unknown": "compiled",
    r"libcrypto|libssl|_ssl": "TLS",
    r"libc\.so": "libc",
    r"numpy|openblas|torch|libm": "NumPy",
    r"python3[.0-9]*(\.so.*)?$": "interpreter",
    "": "extensions",
}


def describe_samples(path: Path, roles: dict[int, str]) -> Iterator[str]:
    command = ["perf", "script", "-i", str(path), "-F", "pid,ip,sym,dso"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    categories: dict[str, Counter[str]] = defaultdict(Counter)
    symbols: dict[str, Counter[str]] = defaultdict(Counter)
    for pid, symbol, library in re.findall(r"^ *(-?\d+) +[0-9a-f]+ (.*) \((.*)\)$", text, re.MULTILINE):
        role = roles.get(int(pid), "idle" if pid == "0" else "other")
        category = next(name for pattern, name in CATEGORIES.items() if re.search(pattern, library))
        categories[role][category] += 1
        if category in ("OS", "libc"):
            symbols[role][symbol[:24]] += 1
    sample_count = sum(counts.total() for counts in categories.values())
    for role, counts in sorted(categories.items(), key=lambda item: -item[1].total()):
        rows = *counts.most_common(), *symbols[role].most_common(SYMBOL_COUNT)
        percentages = ", ".join(f"{name} {100 * count / counts.total():.1f}" for name, count in rows)
        yield f"{role} {counts.total() / sample_count:.1%}: {percentages}"


@contextlib.contextmanager
def profile_timed_interval() -> Iterator[None]:
    """Print the profile of the benchmark that runs in this context."""
    roles: dict[int, str] = {}

    class ProfilingMeter(ResourceMeter):
        def __init__(self, host: Host) -> None:
            super().__init__(host)
            for role, processes in list_processes_by_role(host).items():
                roles.update(dict.fromkeys((process.pid for process in processes), role))
            cores = ",".join(map(str, os.sched_getaffinity(0)))
            options = ["-q", "-B", "-N", "-e", "cpu-clock", "-F", str(SAMPLES_PER_SECOND), "-C", cores]
            self._recorder = subprocess.Popen(["perf", "record", *options, "-o", str(path)])
            self._start = time.monotonic(), psutil.cpu_times(), psutil.cpu_stats().ctx_switches

        def read_usage(self) -> ResourceUsage:
            start_time, start_seconds, switch_count = self._start
            elapsed_seconds, end_seconds = time.monotonic() - start_time, psutil.cpu_times()
            switch_rate = (psutil.cpu_stats().ctx_switches - switch_count) / elapsed_seconds
            rows = zip(end_seconds._fields, start_seconds, end_seconds, strict=True)
            cores = (f"{name} {(end - start) / elapsed_seconds:.2f}" for name, start, end in rows)
            print(f"Cores: {', '.join(cores)}; {switch_rate:.0f} context switches/s")
            self._recorder.send_signal(signal.SIGINT)
            usage = super().read_usage()
            self._recorder.wait()
            return usage

    with (
        tempfile.TemporaryDirectory() as directory,
        mock.patch.object(driver, "ResourceMeter", ProfilingMeter),
    ):
        path = Path(directory) / "perf.data"
        yield
        print("\n".join(describe_samples(path, roles)))


if __name__ == "__main__":
    sys.argv[1:1] = ["bench"]
    with profile_timed_interval(), contextlib.suppress(SystemExit):
        run_command()

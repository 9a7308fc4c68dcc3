"""Runs `guildhall bench`, and prints which steps were long, and whom they skipped.

Usage: python -m experiments.step_durations [OPTIONS OF guildhall bench]
"""

import contextlib
import sys
from unittest import mock

import numpy as np

from guildhall.accounting.entries import Reason
from guildhall.cli.main import main as run_command
from guildhall.testing.checks.evidence import Evidence
from guildhall.testing.checks.progress import Participation
from guildhall.testing.results import verification

LONG_STEP_RATIO = 1.8
MAX_LISTED_COUNT = 60


def describe_steps(evidence: Evidence) -> str:
    """A long step appears as step:seconds/late members/longest due period."""
    entries, steps = evidence.ledger.entries, Participation(evidence).steps
    seconds = np.diff(evidence.commit_times, prepend=evidence.commit_times[0])
    late_counts = (entries["reason"] == Reason.LATE).sum(axis=1)
    periods = 1 << (entries["period_exponent"] * (entries["sample_count"] > 0)).max(axis=1).astype(int)
    median_seconds = np.median(seconds[steps])
    long_steps = np.flatnonzero(seconds[: steps[-1] + 1] > LONG_STEP_RATIO * median_seconds)
    longest = sorted(long_steps[np.argsort(-seconds[long_steps])][:MAX_LISTED_COUNT])
    has_late = late_counts[steps] > 0
    late_seconds = seconds[steps[has_late]].sum() / max(1, has_late.sum())
    return (
        f"Timed steps {steps[0]} to {steps[-1]}: median {median_seconds:.3f} s; mean "
        f"{seconds[steps[~has_late]].mean():.3f} s, and {late_seconds:.3f} s in the "
        f"{has_late.sum()} with a late member. Long: "
        + " ".join(f"{step}:{seconds[step]:.2f}/{late_counts[step]}/{periods[step]}" for step in longest)
    )


def main() -> None:
    with mock.patch.object(verification, "measure_run", wraps=vars(verification)["measure_run"]) as measure:
        sys.argv[1:1] = ["bench"]
        with contextlib.suppress(SystemExit):
            run_command()
    if measure.called:
        print(describe_steps(measure.call_args.args[0]))


if __name__ == "__main__":
    main()

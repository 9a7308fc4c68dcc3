"""Runs the guildhall command in a subprocess."""

import subprocess
import sys

GUILDHALL_COMMAND = [sys.executable, "-m", "guildhall"]


def run_guildhall(*arguments, expected_exit_code=0):
    """Return the CompletedProcess, after asserting its exit code."""
    result = subprocess.run([*GUILDHALL_COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result

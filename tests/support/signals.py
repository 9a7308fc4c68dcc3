"""Signals that have taken effect on return. kill(2) only makes a signal pending."""

import signal

from guildhall.testing.faults.processes import can_execute, has_exited, send_signal
from tests.support.waiting import wait_until


def suspend_processes(*processes):
    send_signal(processes, signal.SIGSTOP)
    wait_until(lambda: not any(can_execute(process.pid) for process in processes))


def kill_processes(*processes):
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: all(map(has_exited, processes)))

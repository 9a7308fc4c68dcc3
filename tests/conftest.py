import faulthandler
import os
import sys

import pytest
from hypothesis import settings

from guildhall.system.runtime import exit_with_parent, limit_thread_counts

UNCAPTURED_STDERR_KEY = pytest.StashKey[int]()
# In descending order of the duration of their files.
SLOW_DIRECTORIES = (
    "faults",
    "testing",
    "ledger/etcd",
    "e2e",
    "examples",
    "cluster",
    "cli",
    "integration",
    "api",
)

limit_thread_counts()
settings.register_profile("guildhall", derandomize=True, deadline=None, database=None)
settings.load_profile("guildhall")
# A forked child inherits the pipe to the xdist controller, which would wait for it after a worker's timeout.
os.register_at_fork(after_in_child=exit_with_parent)


def pytest_configure(config):
    config.stash[UNCAPTURED_STDERR_KEY] = os.dup(sys.__stderr__.fileno())


def pytest_collection_modifyitems(items):
    """Start the slow files first, so that the workers finish together. Needs --no-loadscope-reorder."""
    items.sort(key=lambda item: [not item.nodeid.startswith(f"tests/{name}/") for name in SLOW_DIRECTORIES])


def pytest_runtest_teardown(item):
    """Restart the timeout, which pytest cancels when a test fails."""
    if timeout_seconds := float(item.config.getini("faulthandler_timeout")):
        faulthandler.dump_traceback_later(
            timeout_seconds, file=item.config.stash[UNCAPTURED_STDERR_KEY], exit=True
        )

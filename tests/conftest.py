import faulthandler
import os
import sys
import tempfile

import pytest
from hypothesis import settings

from guildhall.system.runtime import exit_with_parent, limit_thread_counts

UNCAPTURED_STDERR_KEY = pytest.StashKey[int]()
# In descending order of the time for which they occupy one xdist worker. The exceptions before faults/ fill
# the code cache and stagger the workers, so that no fault test runs while every cluster compiles.
SLOW_PATHS = (
    "testing/simulator/test_run.py",
    "cli/",
    "integration/",
    "faults/",
    "testing/",
    "ledger/etcd/",
    "e2e/",
    "examples/",
    "cluster/",
    "api/",
)
# The tests in these directories share no fixtures, so those of one file may run on different workers.
INDEPENDENT_DIRECTORIES = ("tests/faults/", "tests/testing/simulator/")

limit_thread_counts()
settings.register_profile("guildhall", derandomize=True, deadline=None, database=None)
settings.load_profile("guildhall")
# A forked child inherits the pipe to the xdist controller, which would wait for it after a worker's timeout.
os.register_at_fork(after_in_child=exit_with_parent)


def pytest_configure(config):
    config.stash[UNCAPTURED_STDERR_KEY] = os.dup(sys.__stderr__.fileno())
    # The xdist workers and every process of a test inherit the controller's directory.
    if "GUILDHALL_CODE_CACHE" not in os.environ:
        directory = tempfile.TemporaryDirectory(prefix="guildhall-code-")
        config.add_cleanup(directory.cleanup)
        os.environ["GUILDHALL_CODE_CACHE"] = directory.name


@pytest.fixture(autouse=True, scope="module")
def key_directory(tmp_path_factory):
    """Keep the keys that an enrollment creates out of the user's home directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        directory = tmp_path_factory.mktemp("keys")
        monkeypatch.setenv("GUILDHALL_KEY_DIRECTORY", str(directory))
        yield directory


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Start the slow tests first, so that the workers finish together. Needs --no-loadscope-reorder."""
    items.sort(key=lambda item: [not item.nodeid.startswith(f"tests/{path}") for path in SLOW_PATHS])
    for item in items:
        if not item.nodeid.startswith(INDEPENDENT_DIRECTORIES):
            item.add_marker(pytest.mark.xdist_group(item.nodeid.partition("::")[0]))


def pytest_runtest_teardown(item):
    """Restart the timeout, which pytest cancels when a test fails."""
    if timeout_seconds := float(item.config.getini("faulthandler_timeout")):
        faulthandler.dump_traceback_later(
            timeout_seconds, file=item.config.stash[UNCAPTURED_STDERR_KEY], exit=True
        )

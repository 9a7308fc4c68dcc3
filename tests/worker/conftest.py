import pytest

from tests.support.worker import WorkerHarness


@pytest.fixture
def worker():
    """A worker that has completed step 0."""
    harness = WorkerHarness()
    harness.run_step()
    harness.advance_time(0.01)
    return harness

import os

import pytest

from tests.support.docs import REPOSITORY_DIRECTORY


@pytest.fixture(autouse=True)
def make_test_modules_importable(monkeypatch):
    """The launcher imports agent entry points from tests.support in another process."""
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=os.pathsep)

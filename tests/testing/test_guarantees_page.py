import re
from pathlib import Path

from guildhall.testing.results.verification import HISTORY_CHECKS

TEST_DIRECTORY = Path(__file__).parents[1]


def test_page_names_every_check_and_only_existing_tests():
    page = (TEST_DIRECTORY.parent / "docs" / "guarantees.md").read_text()
    sources = "".join(path.read_text() for path in TEST_DIRECTORY.rglob("test_*.py"))
    assert set(re.findall(r"`(check_\w+)`", page)) == {check.__name__ for check in HISTORY_CHECKS}
    assert set(re.findall(r"`(test_\w+)`", page)) <= set(re.findall(r"def (test_\w+)", sources))

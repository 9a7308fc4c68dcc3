"""Runs the example of docs/data.md for a few steps."""

import re
import subprocess
import sys
from decimal import Decimal

from tests.support.docs import REPOSITORY_DIRECTORY


def test_every_member_trains_from_its_own_format_and_the_settlement_is_audited(tmp_path):
    script = REPOSITORY_DIRECTORY / "examples/three_professions/run.py"
    command = [sys.executable, "-B", script, "--steps", "5", "--directory", tmp_path]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    amounts = {name: Decimal(amount) for name, amount in re.findall(r"(\S+) +([\d.]+) USD", output)}
    assert (len(amounts), sum(amounts.values())) == (11, 90_000)
    assert {name for name, amount in amounts.items() if not amount} <= {"random-tags", "shuffled-pairs"}
    assert "The audit verified" in output

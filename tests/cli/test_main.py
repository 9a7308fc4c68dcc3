import subprocess
import sys

import pytest

from tests.support.commands import run_guildhall

IMPORT_SCRIPT = """
import sys
from guildhall.cli.main import create_root_command

create_root_command([])
print("torch" in sys.modules)
"""


def test_help_lists_the_roles_and_commands():
    words = run_guildhall("--help").stdout.split()
    assert {"agent", "worker", "orchestrator", "ledger", "api", "cluster", "demo", "deploy"} <= set(words)


def test_loading_every_command_does_not_import_torch():
    assert subprocess.check_output([sys.executable, "-c", IMPORT_SCRIPT], text=True) == "False\n"


@pytest.mark.parametrize("command", ["cluster up", "cluster down", "host init", "worker run --config"])
def test_missing_path_gives_one_line_that_names_it(tmp_path, command):
    result = run_guildhall(*command.split(), tmp_path / "missing", expected_exit_code=1)
    (line,) = result.stderr.splitlines()
    assert line.startswith("guildhall: error:")
    assert str(tmp_path / "missing") in line


def test_oversized_cluster_is_refused(tmp_path):
    result = run_guildhall("cluster", "init", tmp_path, "--members", 10**9, expected_exit_code=1)
    assert "exceeds the limit" in result.stderr

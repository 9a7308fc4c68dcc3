"""The host commands cannot stop or restart a process that another supervisor has started."""

import subprocess
import sys

import pytest
from typer.testing import CliRunner

from guildhall.cli import host as host_commands
from guildhall.cluster.generation import generate_deployment
from guildhall.errors import ConflictError
from tests.cluster.test_generation import INVENTORY, SPEC


def test_host_commands_name_a_process_of_another_supervisor(tmp_path):
    directory = generate_deployment(tmp_path / "output", SPEC, INVENTORY)["compute-b"]
    commands = ["restart", str(directory)], ["down", str(directory), "--force"]
    arguments = "worker", "run", "--config", "config/worker-2.toml"
    with subprocess.Popen(
        [sys.executable, "-c", "open(0).read()", *arguments], cwd=directory, stdin=subprocess.PIPE
    ):
        for command in commands:
            with pytest.raises(ConflictError, match="worker-2 runs under another supervisor"):
                CliRunner().invoke(host_commands.app, command, catch_exceptions=False)
            assert CliRunner().invoke(host_commands.app, [*command, "--name=worker-3"]).exit_code == 0
    assert [CliRunner().invoke(host_commands.app, command).exit_code for command in commands] == [0, 0]

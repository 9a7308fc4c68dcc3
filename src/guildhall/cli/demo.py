"""guildhall demo"""

import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from guildhall.cluster.demo import run_demo

app = typer.Typer(add_completion=False)


@app.command()
def start_demo(
    directory: Annotated[
        Path | None, typer.Option(help="Keep the cluster's files in this empty directory.")
    ] = None,
    step_count: Annotated[
        int, typer.Option("--steps", min=1, help="Steps to train before the profile edit.")
    ] = 60,
) -> None:
    """Train on a small real cluster, edit a profile, kill the leader, settle a month and audit."""
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="guildhall-demo-") as temporary_directory:
        run_demo(directory or Path(temporary_directory), step_count, Console(highlight=False, markup=False))

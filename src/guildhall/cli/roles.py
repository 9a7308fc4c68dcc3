"""The `guildhall ROLE run` command, which every role's command group has."""

import gc
import pkgutil
from pathlib import Path
from typing import Annotated

import typer

from guildhall.config import Settings, load_config


def create_role_app(role: str, config_type: type[Settings] | None, help_text: str) -> typer.Typer:
    """Return a group whose run command imports and calls guildhall.ROLE.main.run_ROLE.

    That function receives the file as config_type, or its path if config_type is None.
    """
    # The callback keeps Typer from collapsing a group that has one command.
    app = typer.Typer(help=help_text, callback=lambda: None, add_completion=False, no_args_is_help=True)

    @app.command("run")
    def run_role(
        config: Annotated[Path, typer.Option(help="The process's TOML configuration file.")],
    ) -> None:
        """Run one process in the foreground until SIGTERM or SIGINT."""
        argument = load_config(config, config_type) if config_type else config
        # The imports create a million objects and hardly any garbage.
        gc.disable()
        run = pkgutil.resolve_name(f"guildhall.{role}.main:run_{role}")
        gc.freeze()
        gc.enable()
        run(argument)

    return app

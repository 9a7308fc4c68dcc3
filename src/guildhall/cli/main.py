"""The guildhall command. Each module of this package that defines a Typer called app is a subcommand.

An app with one command and no callback is a plain command; any other app is a group.
"""

import importlib.metadata
import pkgutil
import sys
from collections.abc import Iterable, Sequence

import typer
from typer.core import TyperGroup

from guildhall import cli
from guildhall.errors import GuildhallError
from guildhall.system.limits import describe_error, is_limit_error
from guildhall.system.runtime import limit_thread_counts

HELP_TEXT = "Cooperative model training with member vetoes, exact credit and a replicated ledger."


def load_apps(module_names: Iterable[str]) -> dict[str, typer.Typer]:
    modules = {name: importlib.import_module(f"{cli.__name__}.{name}") for name in module_names}
    return {name: module.app for name, module in modules.items() if hasattr(module, "app")}


def create_root_command(arguments: Sequence[str]) -> TyperGroup:
    """Import only the subcommand that arguments select, or all of them for the help text."""
    module_names = [module.name for module in pkgutil.iter_modules(cli.__path__)]
    apps = load_apps(name for name in module_names if name in arguments[:1]) or load_apps(module_names)
    root = TyperGroup(
        name="guildhall", help=HELP_TEXT, epilog="--version prints the release.", no_args_is_help=True
    )
    for name, app in apps.items():
        command = typer.main.get_command(app)
        command.name = name
        root.add_command(command)
    return root


def main(arguments: Sequence[str] | None = None) -> None:
    """Run the command line and raise SystemExit. arguments defaults to sys.argv[1:]."""
    limit_thread_counts()
    arguments = sys.argv[1:] if arguments is None else arguments
    if list(arguments) == ["--version"]:
        print(f"guildhall {importlib.metadata.version('guildhall')}")
        sys.exit(0)
    try:
        create_root_command(arguments).main(arguments, prog_name="guildhall")
    except Exception as error:
        if not isinstance(error, GuildhallError | OSError) and not is_limit_error(error):
            raise
        print(f"guildhall: error: {describe_error(error)}", file=sys.stderr)
        sys.exit(1)

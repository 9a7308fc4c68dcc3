import importlib.metadata

from tests.support.commands import run_guildhall


def test_version_option_prints_the_installed_release():
    assert run_guildhall("--version").stdout == f"guildhall {importlib.metadata.version('guildhall')}\n"

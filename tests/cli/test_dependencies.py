"""The package excludes the versions of its dependencies that are known to break it."""

import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from guildhall.ledger.etcd.supervisor.binary import SUPPORTED_VERSIONS

ROOT_DIRECTORY = Path(__file__).parents[2]


@pytest.mark.parametrize(
    ("name", "version"), [("msgspec", "0.19.0"), ("msgspec", "0.22.0"), ("typer", "0.18.0")]
)
def test_incompatible_version_is_excluded(name, version):
    project = tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text())["project"]
    requirements = {each.name: each for each in map(Requirement, project["dependencies"])}
    assert version not in requirements[name].specifier


def test_manual_names_the_etcd_versions_that_the_installer_accepts():
    assert f"etcd {SUPPORTED_VERSIONS}" in (ROOT_DIRECTORY / "docs/deployment.md").read_text()

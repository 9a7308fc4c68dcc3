"""TOML assigns an appended line to the last table of agent.toml, which must not swallow a consent setting."""

import itertools

import pytest
from msgspec.structs import replace

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.manifest import ModelSpec
from guildhall.accounting.profiles import DenyAll, MaxSkillGain
from guildhall.config import AgentConfig, Endpoint, FileSource, TlsConfig, load_config, write_config
from guildhall.data.synthetic import SYNTHETIC_TASKS
from guildhall.errors import InvalidInputError

KEYS_ONLY = EnforcedProfile(recovery_key="11" * 32)
PROFILES = (
    None,
    KEYS_ONLY,
    replace(KEYS_ONLY, rules=(DenyAll(),)),
    replace(KEYS_ONLY, rules=(MaxSkillGain("risk"),), probes={"risk": "ab" * 32}),
)


@pytest.mark.parametrize(
    "line",
    [
        'disclosure = "protected"',
        f'custodian_key = "02{"ab" * 32}"',
        'region = "east"',
        "min_member_count = 8",
        "allow_trials = false",
    ],
)
def test_appended_setting_is_refused(tmp_path, line):
    path = tmp_path / "agent.toml"
    for profile, dialect in itertools.product(PROFILES, ("auto", {"*.tsv": "plain"})):
        config = AgentConfig(
            name="node",
            tls=TlsConfig(ca_file=path, certificate_file=path, key_file=path),
            workers=(Endpoint(name="worker-0", host="localhost", port=1),),
            model=ModelSpec(tasks=SYNTHETIC_TASKS),
            data=FileSource(paths=(tmp_path,), dialect=dialect),
            data_directory=tmp_path,
            profile=profile,
        )
        write_config(path, config)
        assert load_config(path, AgentConfig) == config
        path.write_text(f"{path.read_text()}{line}\n")
        with pytest.raises(InvalidInputError):
            load_config(path, AgentConfig)

"""The keys and rules that a node's configuration pins."""

import time
from pathlib import Path
from typing import Annotated

import typer

from guildhall.accounting.control.enforced_profiles import EnforcedProfile
from guildhall.accounting.profiles import describe_rules
from guildhall.cli.connection import pass_client
from guildhall.cli.options import YesOption
from guildhall.client import Client
from guildhall.config import AgentConfig, load_config
from guildhall.config.model_config import replace_profile
from guildhall.errors import ConflictError, NotFoundError
from guildhall.member.keys import describe_missing_keys
from guildhall.member.pinning import fetch_profile
from guildhall.transport.node_credentials import read_identity

RecoveryKeyOption = Annotated[
    str | None,
    typer.Option(help="Your public recovery key. Obtain it from your organization, not from the operator."),
]


@pass_client
def pin_profile(
    client: Client,
    config_file: Annotated[Path, typer.Option("--config", help="The node's agent configuration.")],
    recovery_key: RecoveryKeyOption = None,
    is_confirmed: YesOption = False,
) -> None:
    """Write your current keys and rules to a node's configuration. An enrollment token suffices."""
    config = load_config(config_file, AgentConfig)
    member_id = read_identity(config.tls.certificate_file).member_id
    if (profile := fetch_profile(client, member_id, recovery_key)) is None:
        raise NotFoundError(f"member_id={member_id!r} has no keys; create them with `guildhall key create`")
    if config.profile and not recovery_key and profile.recovery_key != config.profile.recovery_key:
        raise ConflictError(
            f"the service has other keys than recovery_key={config.profile.recovery_key} in {config_file}; "
            "if your organization has replaced its keys, pass the new public key as --recovery-key"
        )
    _print_profile(profile)
    if not is_confirmed:
        typer.confirm("Pin these, in place of what this node has seen so far?", abort=True)
    replace_profile(config_file, profile)
    print(f"Updated {config_file}; a running agent loads it.")


def print_pinned_profile(config_file: Path) -> None:
    config = load_config(config_file, AgentConfig)
    if config.profile:
        _print_profile(config.profile)
        print("This node has pinned these. Check that the recovery key is your organization's.")
    else:
        print(describe_missing_keys(read_identity(config.tls.certificate_file).member_id))


def _print_profile(profile: EnforcedProfile) -> None:
    print(f"Public recovery key: {profile.recovery_key}\nRules: {describe_rules(profile.rules)}")
    print(time.strftime("Latest signature: %Y-%m-%d %H:%M:%S UTC", time.gmtime(profile.sequence // 1000)))
    for skill, probe in profile.probes.items():
        print(f"Probe of {skill}: {probe}")

"""guildhall training: pause and resume training, and change its policies."""

from typing import Annotated, TypeVar

import msgspec
import typer

from guildhall.cli.connection import pass_client
from guildhall.cli.options import YesOption
from guildhall.client import Client
from guildhall.errors import InvalidInputError

Policy = TypeVar("Policy", bound=msgspec.Struct)

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Pause, resume and configure training.")

AssignmentsArgument = Annotated[
    list[str] | None,
    typer.Argument(metavar="[FIELD=VALUE]...", help="Fields to change; the others are kept."),
]


@app.command("pause")
@pass_client
def pause_training(client: Client) -> None:
    """Begin no more steps. Reads, profile edits and settlement continue."""
    client.set_paused(True)
    print("Training is paused. Steps that are in flight still commit.")


@app.command("resume")
@pass_client
def resume_training(client: Client) -> None:
    """Resume training that the operator paused, or that paused because it no longer improved."""
    client.set_paused(False)
    print("Training is resumed.")


@app.command("policy")
@pass_client
def configure_policy(client: Client, assignments: AssignmentsArgument = None) -> None:
    """Show or change the training policy, for example: learning_rate=0.001 task_weights.TASK=2."""
    cooperative = client.get_cooperative()
    policy = cooperative.policy
    if assignments:
        policy = client.set_policy(apply_assignments(policy, assignments), cooperative.policy_version)
    print_fields(policy)


@app.command("retention")
@pass_client
def configure_retention(
    client: Client, assignments: AssignmentsArgument = None, is_confirmed: YesOption = False
) -> None:
    """Show or change which model versions are kept, for example: keep_latest=1000. null keeps all."""
    cooperative = client.get_cooperative()
    retention = cooperative.retention
    if assignments:
        retention = apply_assignments(retention, assignments)
        if retention.keep_latest is not None and not is_confirmed:
            typer.confirm("Permanently delete the model versions that this policy does not keep?", abort=True)
        client.set_retention(retention, cooperative.retention_version)
    print_fields(retention)


def apply_assignments(policy: Policy, assignments: list[str]) -> Policy:
    fields = msgspec.structs.asdict(policy)
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        table_name, _, key = name.partition(".")
        if separator and key and isinstance(table := fields.get(table_name), dict):
            fields[table_name] = {k: v for k, v in (table | {key: value}).items() if v != "null"}
            continue
        if not separator or name not in fields:
            raise InvalidInputError(
                f"{assignment!r} is not FIELD=VALUE with a field from: {', '.join(fields)}"
            )
        fields[name] = value
    try:
        set_fields = {name: value for name, value in fields.items() if value is not msgspec.UNSET}
        return msgspec.convert(set_fields, type(policy), strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{' '.join(assignments)} is invalid: {error}") from error


def print_fields(policy: msgspec.Struct) -> None:
    for name, value in msgspec.structs.asdict(policy).items():
        if value is not msgspec.UNSET:
            print(f"{name}={value if isinstance(value, str) else msgspec.json.encode(value).decode()}")

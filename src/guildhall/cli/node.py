"""guildhall node: enroll, check, renew and revoke a member's nodes."""

from pathlib import Path
from typing import Annotated

import typer

from guildhall.cli.checks import report_checks
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.key import print_key_files
from guildhall.cli.member import show_member
from guildhall.cli.options import DialectOption, JsonOption, YesOption
from guildhall.cli.pinning import RecoveryKeyOption, pin_profile, print_pinned_profile
from guildhall.client import Client
from guildhall.config import AgentConfig, Disclosure, load_config
from guildhall.data.consent import DISCLOSURE_RISKS, NO_CONSENT_REASON, SHARE_DISCLOSURE
from guildhall.data.rows import replace_invalid_bytes
from guildhall.errors import InvalidInputError
from guildhall.member import enrollment

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Enroll, check, renew and revoke nodes.")

ConfigOption = Annotated[Path, typer.Option("--config", help="The node's agent configuration.")]
FactoryOption = Annotated[
    str | None, typer.Option(help="The cooperative's custom factory, which the agent may then import.")
]

app.command("list")(show_member)
app.command("pin-profile")(pin_profile)


@app.command("enroll")
@pass_client
def enroll_node(
    client: Client,
    node_id: Annotated[str, typer.Argument(help="A name that is unique among the member's nodes.")],
    output_directory: Annotated[Path, typer.Argument(help="An absent or empty directory.")],
    data_files: Annotated[list[str], typer.Argument(help="Data files, directories, or quoted patterns.")],
    data_directory: Annotated[
        Path | None,
        typer.Option(help="Where the agent indexes the files.", show_default="in OUTPUT_DIRECTORY"),
    ] = None,
    model_factory: FactoryOption = None,
    replace_existing: Annotated[
        bool, typer.Option("--replace-existing", help="Take over NODE_ID and invalidate its certificates.")
    ] = False,
    disclosure: Annotated[
        Disclosure,
        typer.Option(
            help="operator: consent to the service seeing this node's activations, labels and gradients, "
            "which reveal its words. members: also train without the noise that hides those words "
            "from the other members. protected: never send them, and train only with --custodian-key."
        ),
    ] = Disclosure.PROTECTED,
    custodian_key: Annotated[
        str | None, typer.Option(help="The key to pin. Obtain it from the custodian, not from the operator.")
    ] = None,
    dialect: DialectOption = "auto",
    recovery_key: RecoveryKeyOption = None,
) -> None:
    """Create a node's key, certificate and agent configuration. Consumes an enrollment token."""
    if not all(data_files):
        raise InvalidInputError('data_files has an empty argument; write "." for the working directory')
    config_path = enrollment.enroll_node(
        client,
        node_id,
        output_directory,
        list(map(Path, data_files)),
        data_directory=data_directory,
        model_factory=model_factory,
        replace_existing=replace_existing,
        disclosure=disclosure,
        custodian_key=custodian_key,
        dialect=dialect,
        recovery_key=recovery_key,
        report_key_files=print_key_files,
    )
    print_pinned_profile(config_path)
    print(f"Enrolled {node_id}. Check it with: guildhall node preflight --config {config_path}")
    if disclosure == Disclosure.PROTECTED:
        print(f"Note: {SHARE_DISCLOSURE if custodian_key else NO_CONSENT_REASON}.")
    else:
        print(f"This node consents to disclosure: {DISCLOSURE_RISKS[disclosure]}.")


@app.command("preflight")
def check_node(config_file: ConfigOption, as_json: JsonOption = False) -> None:
    """Check certificate, tokenizer, model, disclosure, workers and data. Safe beside a running agent."""
    config = load_config(config_file, AgentConfig)
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.member.preflight import run_preflight

    report_checks(run_preflight(config), as_json)


@app.command("data")
def show_data(
    config_file: ConfigOption,
    list_left_out: Annotated[
        bool, typer.Option("--left-out", help="Read all files, and list each row that is left out.")
    ] = False,
    count_tokens: Annotated[
        bool, typer.Option("--count-tokens", help="Also estimate the mean number of tokens per sample.")
    ] = False,
) -> None:
    """Show how far a node's files are indexed, and how they are used. Needs no connection."""
    config = load_config(config_file, AgentConfig)
    from guildhall.data.index import report
    from guildhall.data.index.indexer import choose_process_count
    from guildhall.member.node_data import (
        estimate_mean_token_count,
        open_readable_catalog,
        stream_left_out_rows,
    )

    if list_left_out:
        for line in stream_left_out_rows(config):
            print(replace_invalid_bytes(line))
        return
    catalog = open_readable_catalog(config, choose_process_count())
    print(
        report.describe_progress(catalog),
        report.describe_usage(catalog),
        *report.list_problems(catalog),
        sep="\n",
    )
    if count_tokens:
        print(f"mean tokens per sample: {estimate_mean_token_count(catalog):.0f}")


@app.command("renew")
@pass_client
def renew_node(client: Client, config_file: ConfigOption) -> None:
    """Replace a node's key and certificate. With an enrollment token, this also restores a revoked node."""
    node = enrollment.renew_node(client, load_config(config_file, AgentConfig))
    print(f"Renewed {node.node_id} until {node.expiry_time:%Y-%m-%d}. Its agent needs no restart.")


@app.command("update-model")
@pass_client
def update_model(client: Client, config_file: ConfigOption, model_factory: FactoryOption = None) -> None:
    """Write the cooperative's model and workers to a node's configuration. An enrollment token suffices."""
    previous = load_config(config_file, AgentConfig)
    if copy_path := enrollment.update_node_model(client, config_file, model_factory):
        print(f"Updated {config_file}; a running agent loads it. Keep {copy_path} to verify earlier entries.")
    else:
        print(f"{config_file} already has the cooperative's model.")
    config = load_config(config_file, AgentConfig)
    print(f"Tasks: {', '.join(task.name for task in config.model.tasks)}")
    task, previous_task = (each.model.default_task_name or "none" for each in (config, previous))
    print(f"Default task: {task}" + ("" if task == previous_task else f" (previously {previous_task})"))
    if config.model.tokenizer != previous.model.tokenizer:
        print(f"Tokenizer: {config.model.tokenizer}. If that is a directory, set it to your own copy.")
    if config.workers != previous.workers:
        print(f"Workers: {', '.join(f'{worker.host}:{worker.port}' for worker in config.workers)}")


@app.command("revoke")
@pass_client
def revoke_node(
    client: Client,
    node_id: Annotated[str, typer.Argument(help="From `guildhall node list`.")],
    member_id: MemberOption = None,
    is_confirmed: YesOption = False,
) -> None:
    """Invalidate all certificates of a node. Workers disconnect its agent."""
    member_id = resolve_member_id(client, member_id)
    if not is_confirmed:
        typer.confirm(f"Revoke {node_id} of {member_id}? Later steps will not visit it.", abort=True)
    client.revoke_node(member_id, node_id)
    print(f"Revoked {node_id}. To restore it, run `guildhall node renew` with an enrollment token.")

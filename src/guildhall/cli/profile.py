"""guildhall profile: write, preview and apply a member's value profile."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from guildhall.accounting.entries import SCORE_UNITS_PER_LOSS
from guildhall.accounting.profiles import Rules, describe_rule, get_skill_names
from guildhall.cli.checks import AgentConfigFiles
from guildhall.cli.confirmation import confirm_profile
from guildhall.cli.connection import MemberOption, pass_client, resolve_member_id
from guildhall.cli.options import JsonOption, YesOption, print_json
from guildhall.cli.proof import add_proof
from guildhall.client import Client
from guildhall.client.partial_edits import PartialEditError
from guildhall.config import AgentConfig, load_config
from guildhall.member import profile_edits
from guildhall.member.keys import describe_missing_keys
from guildhall.member.profile_edits import DEFAULT_TIMEOUT_SECONDS, Receipt
from guildhall.member.profile_file import ProfileDraft, read_draft, update_base_version, write_draft

if TYPE_CHECKING:
    from guildhall.member.preview import Preview

app = typer.Typer(
    add_completion=False, no_args_is_help=True, help="Write, preview and apply a value profile."
)

FileArgument = Annotated[Path, typer.Argument(help="The profile's TOML file.")]
TimeoutOption = Annotated[float, typer.Option(min=0, help="How long to wait for the steps in flight.")]


@app.command("init")
@pass_client
def initialize_file(client: Client, file: FileArgument, member_id: MemberOption = None) -> None:
    """Write the current profile to a new file, with an example of each rule type."""
    draft = profile_edits.create_draft(client, resolve_member_id(client, member_id))
    write_draft(file, draft, [task.name for task in client.get_cooperative().manifest.model.tasks])
    print(f"Wrote profile version {draft.base_version} of {draft.member_id} to {file}.")


@app.command("show")
@pass_client
def show_profile(
    client: Client,
    member_id: MemberOption = None,
    version: Annotated[
        int | None, typer.Option(min=0, help="Profile version.", show_default="the latest")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the receipt of a profile version."""
    receipt = profile_edits.get_receipt(client, resolve_member_id(client, member_id), version)
    _print_receipt(client, receipt, as_json)


app.command("confirm")(confirm_profile)


@app.command("preview")
@pass_client
def preview_file(
    client: Client,
    file: FileArgument,
    config_files: AgentConfigFiles,
    step_count: Annotated[int, typer.Option(min=1, help="The number of latest steps.")] = 100,
    as_json: JsonOption = False,
) -> None:
    """Estimate a draft's veto rate and forgone credit by recomputing recent updates from local data."""
    draft, configs = read_draft(file), [load_config(path, AgentConfig) for path in config_files]
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.member.preview import preview_draft

    preview = preview_draft(client, draft, configs, step_count)
    if as_json:
        print_json(vars(preview) | {"veto_rate": preview.veto_rate})
        return
    _print_coverage(preview)
    if preview.evaluated_count:
        _print_cost(preview, draft)
    _print_period(profile_edits.get_contribution_period(client, draft.rules, draft.member_id))


@app.command("apply")
@pass_client
def apply_file(
    client: Client,
    file: FileArgument,
    should_wait: Annotated[bool, typer.Option("--wait", help="Then wait like `profile wait`.")] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Make the file's rules the current profile and print the receipt. Asks before it removes a rule."""
    draft = read_draft(file)
    removed_rules = profile_edits.find_removed_rules(client.get_profile(draft.member_id), draft)
    if removed_rules and not is_confirmed:
        lines = "".join(f"  {describe_rule(rule)}\n" for rule in removed_rules)
        question = f"{file} removes or changes these rules:\n{lines}Apply it?"
        is_confirmed = typer.confirm(question, abort=True, err=True)
    partial_error = None
    try:
        receipt = profile_edits.apply_draft(client, draft, allow_removal=is_confirmed)
    except PartialEditError as error:
        partial_error = error
        receipt = profile_edits.get_receipt(client, draft.member_id, error.receipt.version)
    _print_receipt(client, receipt, as_json)
    if receipt.version != draft.base_version:
        _advance_file(file, receipt.version)
    if partial_error:
        raise partial_error
    if should_wait:
        _wait_for_receipt(client, receipt, timeout_seconds)


@app.command("leakage")
@pass_client
def show_leakage(client: Client, member_id: MemberOption = None, as_json: JsonOption = False) -> None:
    """Print what your updates still teach under projected rules, and which tasks you should also exclude."""
    member_id = resolve_member_id(client, member_id)
    held_out = client.get_held_out_gains(member_id)
    if as_json:
        print_json(held_out)
        return
    if held_out.gains:
        print(f"Your updates up to model version {held_out.model_version}, since each rule was added:")
        _print_held_out_gains(held_out.gains)
    else:
        print(f"The step before model version {held_out.model_version} used no projected rule of yours.")
    if _has_skill_without_task(client, member_id, client.get_profile(member_id).rules):
        _print_related_tasks(client, member_id)


@app.command("wait")
@pass_client
def wait_for_profile(
    client: Client, member_id: MemberOption = None, timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Wait until no step under an earlier profile version is in flight."""
    receipt = profile_edits.get_receipt(client, resolve_member_id(client, member_id))
    _wait_for_receipt(client, receipt, timeout_seconds)


def _wait_for_receipt(client: Client, receipt: Receipt, timeout_seconds: float) -> None:
    profile_edits.wait_for_profile(client, receipt.effective_step, timeout_seconds)
    typer.echo(f"No step under a version before {receipt.version} is in flight.", err=True)


def _advance_file(file: Path, version: int) -> None:
    try:
        update_base_version(file, version)
    except (OSError, ValueError) as error:
        typer.echo(f"The edit is saved. Set base_version = {version} in {file}: {error}", err=True)


def _print_receipt(client: Client, receipt: Receipt, as_json: bool) -> None:
    if as_json:
        print_json(add_proof(client, receipt.member_id, receipt, receipt.version))
        return
    print(f"Profile version {receipt.version} of {receipt.member_id} in {receipt.cooperative}")
    print(f"Every step from {receipt.effective_step} on uses this version or a later one.")
    for index, rule in enumerate(receipt.rules):
        print(f"Rule {index}: {describe_rule(rule)}")
    if not receipt.rules:
        print("No rules: every update passes.")
    for skill, probe in receipt.probes.items():
        print(f"Probe of {skill}: SHA-256 {probe}")
    if receipt.recovery_key:
        print(f"Relaxing it needs a signature under recovery key {receipt.recovery_key}.")
    else:
        print(describe_missing_keys(receipt.member_id))
    _print_period(receipt.contribution_period)
    if _has_skill_without_task(client, receipt.member_id, receipt.rules):
        print(
            "A task's own predictions can become a score for a skill without a task. Once the model has "
            "trained, `guildhall profile leakage` names the tasks that you must exclude to prevent that."
        )


def _has_skill_without_task(client: Client, member_id: str, rules: Rules) -> bool:
    names = get_skill_names(rules)
    skills = profile_edits.list_usable_skills(client, member_id) if names else ()
    return any(skill.labels for skill in skills if skill.name in names)


def _print_related_tasks(client: Client, member_id: str) -> None:
    # Only a node's administrator may decide to import the module of a custom factory.
    if ":" in (factory := client.get_cooperative().manifest.model.factory):
        print(f"The tasks of the custom model {factory=} are not measured. Exclude those near your skill.")
        return
    # Imported here, so that other commands do not load PyTorch.
    from guildhall.member.related_tasks import list_task_relations

    print("How well the tasks that you train predict your skills without a task. Chance gives an AUC of 0.5.")
    for skill, task, auc, is_related in list_task_relations(client, member_id):
        advice = (
            f'. No skill rule covers this, so add exclude_task with task = "{task}".' if is_related else ""
        )
        print(f"  {task} predicts {skill} with an AUC of {auc:.2f}{advice}")


def _print_held_out_gains(gains: dict[str, int]) -> None:
    for skill, gain in gains.items():
        effect = "lower" if gain > 0 else "raise"
        print(
            f"Leakage of {skill}: {gain / SCORE_UNITS_PER_LOSS:+.6f}. Together, the updates {effect} the "
            "loss by this much on the probe's held-out rows, which the projection never uses."
        )


def _print_period(period: int) -> None:
    if period > 1:
        print(
            f"These rules are expensive to evaluate, so you contribute and earn in only 1 of {period} steps. "
            "Use fewer skill rules or smaller probes to contribute more often."
        )


def _print_coverage(preview: "Preview") -> None:
    step_count = preview.end_step - preview.start_step
    print(f"Steps evaluated: {preview.evaluated_count} of {step_count}, from step {preview.start_step}")
    missing_nodes = preview.missing_node_counts
    omissions = {
        f"on nodes without a --config ({', '.join(sorted(missing_nodes))})": missing_nodes.total(),
        "without an update (skipped or deny_all)": preview.no_update_count,
        "on data that has since changed": preview.changed_data_count,
        "whose model the retention policy removed": preview.expired_count,
    }
    for cause, count in omissions.items():
        if count:
            print(f"Not evaluated: {count} {cause}")


def _print_cost(preview: "Preview", draft: ProfileDraft) -> None:
    print(f"Veto rate: {preview.veto_rate:.0%} ({preview.vetoed_count} of {preview.evaluated_count})")
    for rule, count in zip(draft.rules, preview.vetoed_counts_by_rule, strict=True):
        print(f"  {count} by {describe_rule(rule)}")
    if preview.excluded_sample_count:
        print(f"Samples omitted: {preview.excluded_sample_count} of {preview.sample_count}")
    share = f" ({preview.forgone_credit / preview.earned_credit:.0%})" if preview.earned_credit > 0 else ""
    print(f"Forgone credit: {preview.forgone_credit:,} of {preview.earned_credit:,} net score units{share}")
    _print_held_out_gains(preview.held_out_gains)
    if preview.unscored_count:
        print(f"{preview.unscored_count} updates that were vetoed would pass; their credit is unknown.")

"""guildhall skill: register and list the probes that rules name."""

import re
from pathlib import Path
from typing import Annotated

import rich
import typer
from rich.table import Column, Table

from guildhall.cli.connection import pass_client
from guildhall.cli.options import DialectOption, JsonOption, print_json
from guildhall.client import Client
from guildhall.data.probes import read_probe
from guildhall.errors import InvalidInputError
from guildhall.member.skills import verify_probe
from guildhall.schemas import RECOMMENDED_PROBE_SAMPLES

app = typer.Typer(add_completion=False, no_args_is_help=True, help="Register, verify and list skills.")


@app.command("register")
@pass_client
def register_skill(
    client: Client,
    name: Annotated[str, typer.Argument(help="Permanent, and unlike your other skills and the operator's.")],
    examples_file: Annotated[Path, typer.Argument(help="Examples in any format of training data.")],
    allow_small_probe: Annotated[
        bool,
        typer.Option("--allow-small-probe", help=f"Accept fewer than {RECOMMENDED_PROBE_SAMPLES} examples."),
    ] = False,
    has_own_labels: Annotated[
        bool,
        typer.Option(
            "--own-labels", help="The model has no task for the skill. Each row has a text and any label."
        ),
    ] = False,
    dialect: DialectOption = "auto",
) -> None:
    """Register a skill. The text of the examples is sent to the service."""
    spec = client.get_cooperative().manifest.model
    try:
        examples, duplicate_count = read_probe(examples_file, spec, dialect, has_own_labels=has_own_labels)
    except InvalidInputError as error:
        if has_own_labels or not re.search(r"(task|label of task=.*) is (unknown|missing)", str(error)):
            raise
        raise InvalidInputError(
            f"{error}. If the model has no task for the skill, add --own-labels"
        ) from None
    if duplicate_count:
        print(f"Omitted {duplicate_count:,} duplicate examples.")
    if len(examples) < RECOMMENDED_PROBE_SAMPLES and not allow_small_probe:
        allow_small_probe = typer.confirm(
            f"The probe has {len(examples)} examples. With fewer than {RECOMMENDED_PROBE_SAMPLES}, many "
            "updates that raise the skill can pass. Register it anyway (--allow-small-probe)?",
            abort=True,
        )
    skill = client.register_skill(name, examples, allow_small_probe, has_own_labels=has_own_labels)
    print(f"Registered {skill.name} with {skill.sample_count:,} samples and SHA-256 {skill.probe}.")
    if skill.labels:
        print(f"Its labels are: {', '.join(skill.labels)}.")


@app.command("verify")
@pass_client
def verify_skill(
    client: Client,
    name: Annotated[str, typer.Argument(help="From `guildhall skill list`.")],
    examples_file: Annotated[Path, typer.Argument(help="The file that you registered.")],
    dialect: DialectOption = "auto",
) -> None:
    """Check on this machine that a skill's probe consists of your examples. Needs the model's tokenizer."""
    digest = verify_probe(client, name, examples_file, dialect)
    print(f"The probe of {name} has these examples, and SHA-256 {digest}.")


@app.command("list")
@pass_client
def list_skills(client: Client, as_json: JsonOption = False) -> None:
    """List the skills. A member sees its own and the operator's."""
    skills = client.list_skills()
    if as_json:
        print_json(skills)
        return
    table = Table(
        Column("Skill", overflow="fold"),
        Column("Owner", overflow="fold"),
        Column("Samples", justify="right"),
        "",
    )
    for skill in skills:
        notes = {"own labels": skill.labels, "small probe": skill.sample_count < RECOMMENDED_PROBE_SAMPLES}
        note = ", ".join(text for text, applies in notes.items() if applies)
        if skill.is_outdated:
            note = "for an earlier model; register it again"
        table.add_row(skill.name, skill.owner_id or "(operator)", f"{skill.sample_count:,}", note)
    rich.print(table)

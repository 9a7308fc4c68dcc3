"""The --retention option of the commands that create a cooperative."""

from typing import Annotated, Literal, TypeVar

import rich
import typer
from msgspec.structs import replace
from rich.filesize import decimal
from rich.table import Table

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.cluster.spec import CooperativeSpec
from guildhall.errors import InvalidInputError

Spec = TypeVar("Spec", bound=CooperativeSpec)
RetentionChoice = Literal["sampled", "all"]
RetentionOption = Annotated[
    RetentionChoice | None,
    typer.Option(
        help="Keep the latest model versions and a sample of every month, or all versions.",
        show_default="the cooperative file's policy, or sampled",
    ),
]

SECONDS_PER_DAY = 86_400
STEP_RATES = (1, 10)


def choose_retention(spec: Spec, choice: RetentionChoice | None) -> Spec:
    """Return spec with the chosen policy, after printing the projected sizes of all choices."""
    if choice and spec.retention:
        raise InvalidInputError("--retention excludes a [retention] table in the cooperative file")
    # Imported here, because it loads PyTorch.
    from guildhall.cluster.storage_projection import StorageProjection

    projection = StorageProjection(spec)
    policies = {"sampled": projection.create_sampled_policy(), "all": RetentionPolicy()}
    chosen_name: str = choice or "sampled"
    if spec.retention:
        chosen_name = "file"
        policies[chosen_name] = spec.retention
    table = Table("Retention", "Latest versions", *(f"Per day at {rate} steps/s" for rate in STEP_RATES))
    table.title = "Projected storage per replica"
    for name, policy in policies.items():
        fixed_size = decimal(round(projection.compute_fixed_bytes(policy)))
        daily_bytes = projection.compute_bytes_per_step(policy) * SECONDS_PER_DAY
        table.add_row(
            f"{name} (chosen)" if name == chosen_name else name,
            f"{policy.keep_latest:,} in {fixed_size}" if policy.keep_latest else "all",
            *(decimal(round(rate * daily_bytes)) for rate in STEP_RATES),
        )
    rich.print(table)
    print("Entries are always kept. Choose with --retention, or later with `guildhall training retention`.")
    return replace(spec, retention=policies[chosen_name])

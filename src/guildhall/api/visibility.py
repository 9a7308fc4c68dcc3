"""What a role may read of a result that it shares with other roles. An unlisted field is withheld. No I/O."""

import functools
from typing import TypeVar

from msgspec import NODEFAULT, Struct, structs

from guildhall.accounting.control.events import TokenRole
from guildhall.formats.weights import Checkpoint

Result = TypeVar("Result", bound=Struct)

TREASURER_ENTRY_FIELDS = frozenset(
    {
        "step",
        "member_id",
        "status",
        "reason",
        "profile_version",
        "score",
        "path",
        "rule_index",
        "discount",
        "period",
        "norm_discount",
    }
)
# The other fields are running averages, whose difference between two versions measures one update.
TREASURER_STANDING_FIELDS = frozenset({"member_id", "quota", "discount", "findings"})
MEMBER_STANDING_FIELDS = TREASURER_STANDING_FIELDS | {
    "norm_discount",
    "norm_ratio",
    "novelty_ratio",
    "agreement_ratio",
    "repeat_share",
    "copy_share",
    "validation_share",
}
# These roles may read every column of every entry.
INSPECTORS: tuple[TokenRole, ...] = ("operator", "auditor")
# The other arrays of two versions reveal each member's entry.
PUBLIC_CHECKPOINT_ARRAYS = frozenset({"second_moment"})


def select_fields(result: Result, field_names: frozenset[str]) -> Result:
    """Return result with the default, or else None, in each field that field_names does not list."""
    return structs.replace(result, **_get_withheld_values(type(result), field_names))


# structs.fields resolves the annotations in each call, which takes far longer than the copy of a result.
@functools.cache
def _get_withheld_values(result_type: type[Struct], field_names: frozenset[str]) -> dict[str, object]:
    return {
        field.name: None if field.default is NODEFAULT else field.default
        for field in structs.fields(result_type)
        if field.name not in field_names
    }


def select_checkpoint_arrays(checkpoint: Checkpoint, role: TokenRole) -> Checkpoint:
    """Return checkpoint with an empty array in place of each one that role may not read."""
    if role in INSPECTORS:
        return checkpoint
    arrays = vars(checkpoint).items()
    return Checkpoint(
        **{name: each if name in PUBLIC_CHECKPOINT_ARRAYS else each[:0] for name, each in arrays}
    )

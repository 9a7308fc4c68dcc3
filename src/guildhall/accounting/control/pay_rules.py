"""The limits on what a member can earn. They change only with a new month; see journal/pay-limits.md."""

from collections.abc import Collection, Container
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from guildhall.accounting.manifest import Identifier, ModelSpec
from guildhall.errors import InvalidInputError

# See accounting.pay.valuation. Releases before 0.3.0 have only "monthly".
SettlementRule = Literal["monthly", "smoothed"]
TokenCount = Annotated[int, Meta(ge=1, le=1 << 20)]

# The fields of PayRules that are keyed by member_id.
MEMBER_TABLE_NAMES = ("mean_token_counts", "member_tasks")
# The relative length of a sample with default_token_count tokens.
LENGTH_SCALE = 1000
# One event holds a change of this many members' entries, whatever the lengths of their IDs and tasks.
MAX_PATCH_MEMBER_COUNT = 64
_MISSING_DEFAULT_MESSAGE = "mean_token_counts requires default_token_count, the mean of the other members"


class VerifiedData(Struct, frozen=True):
    """What the pay rules state about one member's samples."""

    relative_length: Annotated[int, Meta(ge=1)] = LENGTH_SCALE
    # Empty for the members that have none in member_tasks.
    task: str = ""


class PayRules(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Each limit is a percentage of the median member's value."""

    # A member whose recent encoder updates have a larger norm, relative to their trunk part, is discounted.
    max_norm_percent: Annotated[int, Meta(ge=100, le=10**9)] = 150
    # A member whose recent samples have less novelty is discounted.
    min_novelty_percent: Annotated[int, Meta(ge=0, le=100)] = 95
    # A member whose labels agree with the model less often, beyond chance, is discounted. This limit is
    # relative to the validation samples of the same tasks.
    min_agreement_percent: Annotated[int, Meta(ge=0, le=100)] = 70
    # A month's settlement pays at most this net score per sample. A discounted sample counts less.
    max_rate_percent: Annotated[int, Meta(ge=100, le=10**9)] = 120
    # If omitted, the rule in force stays. A new cooperative starts with "smoothed".
    settlement_rule: SettlementRule | UnsetType = UNSET
    # By member_id, the mean tokens per sample that the operator has verified. The smoothed rule then pays for
    # tokens instead of samples, and a visit may take that much longer. See journal/token-pay.md.
    mean_token_counts: dict[Identifier, TokenCount] | UnsetType = UNSET
    # The mean of every other member.
    default_token_count: TokenCount | UnsetType = UNSET
    # By member_id, the task of its rows as the operator has verified it. Scores differ severalfold between
    # kinds of task, so the smoothed rule compares a member only with those that have the same value here.
    member_tasks: dict[Identifier, str] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.mean_token_counts and not self.default_token_count:
            raise ValueError(_MISSING_DEFAULT_MESSAGE)

    def validate_verified_data(self, model: ModelSpec, member_ids: Container[str]) -> None:
        counts, tasks = self.mean_token_counts or {}, self.member_tasks or {}
        if unknown_ids := [member_id for member_id in counts | tasks if member_id not in member_ids]:
            raise InvalidInputError(f"the pay rules name unknown member_ids={unknown_ids}")
        names = [task.name for task in model.tasks]
        if unknown_names := sorted({*tasks.values()} - {*names}):
            raise InvalidInputError(f"member_tasks has unknown tasks={unknown_names}; the tasks are {names}")
        # An embedding pair has two sequences.
        if (count := max(*counts.values(), self.default_token_count or 0, 0)) > 2 * model.sequence_length:
            raise InvalidInputError(
                f"no sample has a mean of {count} tokens, because sequence_length={model.sequence_length}"
            )

    def fill_settlement_rule(self, default: SettlementRule | UnsetType) -> "PayRules":
        return replace(self, settlement_rule=default) if self.settlement_rule is UNSET else self


def get_verified_data(rules: PayRules | None) -> dict[str, VerifiedData]:
    """Return it by member_id, with lengths rounded up. Every other member has the defaults."""
    if not rules:
        return {}
    counts, tasks = rules.mean_token_counts or {}, rules.member_tasks or {}
    default_count = rules.default_token_count or 1
    return {
        key: VerifiedData(
            -(-LENGTH_SCALE * counts.get(key, default_count) // default_count), tasks.get(key, "")
        )
        for key in sorted(counts | tasks)
    }


def create_patch(latest: PayRules | None, rules: PayRules) -> tuple[PayRules, tuple[str, ...]]:
    """Return the arguments with which apply_patch turns latest into rules."""
    cleared_ids = {
        member_id
        for name in MEMBER_TABLE_NAMES
        for member_id in _get_table(latest, name).keys() - _get_table(rules, name).keys()
    }
    tables = {}
    for name in MEMBER_TABLE_NAMES:
        previous = _get_table(latest, name)
        tables[name] = {
            member_id: value
            for member_id, value in _get_table(rules, name).items()
            if member_id in cleared_ids or previous.get(member_id) != value
        }
    return _replace_tables(rules, tables), tuple(sorted(cleared_ids))


def apply_patch(latest: PayRules | None, patch: PayRules, cleared_member_ids: Collection[str]) -> PayRules:
    """Return patch, with the entries of latest added for the members that are not in cleared_member_ids."""
    tables = {name: dict(_get_table(latest, name)) for name in MEMBER_TABLE_NAMES}
    for name, table in tables.items():
        for member_id in cleared_member_ids:
            table.pop(member_id, None)
        table.update(_get_table(patch, name))
    return _replace_tables(patch, tables)


def split_change(latest: PayRules | None, rules: PayRules) -> list[PayRules]:
    """Return consecutive rules that lead from latest to rules, and whose patches each fit one event."""
    patch, cleared_ids = create_patch(latest, rules)
    member_ids = sorted(set(cleared_ids).union(*(_get_table(patch, name) for name in MEMBER_TABLE_NAMES)))
    if latest and not rules.default_token_count:
        # The lengths that are not yet removed require it.
        patch = replace(patch, default_token_count=latest.default_token_count)
    intermediate_rules = []
    for end in range(MAX_PATCH_MEMBER_COUNT, len(member_ids), MAX_PATCH_MEMBER_COUNT):
        batch_ids = member_ids[end - MAX_PATCH_MEMBER_COUNT : end]
        tables = {
            name: {key: table[key] for key in batch_ids if key in table}
            for name in MEMBER_TABLE_NAMES
            for table in [_get_table(rules, name)]
        }
        latest = apply_patch(latest, _replace_tables(patch, tables), batch_ids)
        intermediate_rules.append(latest)
    return [*intermediate_rules, rules]


def _get_table(rules: PayRules | None, name: str) -> dict[str, Any]:
    return getattr(rules, name, None) or {}


def _replace_tables(rules: PayRules, tables: dict[str, dict[str, Any]]) -> PayRules:
    if tables["mean_token_counts"] and not rules.default_token_count:
        raise InvalidInputError(_MISSING_DEFAULT_MESSAGE)
    fields: dict[str, Any] = {name: table or UNSET for name, table in tables.items()}
    return replace(rules, **fields)

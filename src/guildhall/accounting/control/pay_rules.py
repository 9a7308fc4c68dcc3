"""The limits on what a member can earn. They change only with a new month; see journal/pay-limits.md."""

from collections.abc import Container
from typing import Annotated, Literal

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
    min_agreement_percent: Annotated[int, Meta(ge=0, le=100)] = 60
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
            raise ValueError("mean_token_counts requires default_token_count, the mean of the other members")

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

"""The limits on what a member can earn. They change only with a new month; see journal/pay-limits.md."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

# See accounting.pay.valuation. Releases before 0.3.0 have only "monthly".
SettlementRule = Literal["monthly", "smoothed"]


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

    def fill_settlement_rule(self, default: SettlementRule | UnsetType) -> "PayRules":
        return replace(self, settlement_rule=default) if self.settlement_rule is UNSET else self

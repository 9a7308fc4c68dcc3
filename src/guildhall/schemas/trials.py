"""JSON bodies of the trial operations."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from guildhall.accounting.profiles import Rules

DEFAULT_UPDATE_COUNT = 50
MAX_UPDATE_COUNT = 200
TrialState = Literal["running", "completed", "expired", "stopped"]


class TrialRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """rules is a whole draft profile. It is measured on update_count applied updates, and vetoes none."""

    rules: Rules
    update_count: Annotated[int, Meta(ge=1, le=MAX_UPDATE_COUNT)] = DEFAULT_UPDATE_COUNT


class TrialReport(Struct, frozen=True, kw_only=True):
    """What rules would have cost in addition to the profile at the trial's start. They are not in force.

    The counts and credits cover the evaluated updates. Credit is a net score, in units of 1e-9 loss.
    amount_cents is the member's part of revenue_cents in the open month, and forgone_cents is the part of it
    that rules would cost in the long run. These three are null if no revenue is known. Otherwise,
    forgone_pay_fraction is their ratio, which is lower for a member with a large part of the revenue.
    refusing_node_ids are the protected nodes without allow_trials. notes qualify the estimate.
    """

    trial_id: str
    rules: Rules
    state: TrialState
    update_count: int
    start_timestamp: int
    expiry_timestamp: int
    evaluated_count: int
    failed_count: int
    vetoed_count: int
    vetoed_counts_by_rule: list[int]
    veto_fraction: float | None
    sample_count: int
    excluded_sample_count: int
    earned_credit: int
    forgone_credit: int
    forgone_pay_fraction: float | None
    revenue_cents: int | None = None
    amount_cents: int | None = None
    forgone_cents: int | None = None
    refusing_node_ids: list[str]
    notes: list[str]

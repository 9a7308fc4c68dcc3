"""JSON bodies of the operations on pay rules and standings. Docstrings appear in OpenAPI."""

from msgspec import Struct

from guildhall.accounting.control.pay_rules import PayRules, SettlementRule

_FINDING_TEMPLATES = {
    "unverified_size": "size not verified",
    "duplicate_dataset": "a node has the dataset of an earlier node",
    "small_dataset": "too little data for the minimum quota",
    "large_updates": "gradients have {0.norm_ratio:.1f} times the expected norm",
    "wrong_labels": "labels or word order reach {0.agreement_ratio:.0%} of the expected agreement",
    "repeats": "{0.repeat_share:.0%} of samples are repeats",
    "copies": "{0.copy_share:.0%} of samples were last sent by others",
    "validation_overlap": "{0.validation_share:.0%} of samples are in the validation pool",
}


class PayRulesInfo(Struct, frozen=True, kw_only=True):
    """current is null in a cooperative from version 0.1 that has not adopted pay rules."""

    current: PayRules | None
    scheduled: PayRules | None
    first_scheduled_month: str | None
    # The base_version for a change of the rules.
    version: str | None = None


class AdjustmentRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """discount_percent=100 excludes the member, and 0 revokes an earlier decision. The member sees reason."""

    discount_percent: int
    reason: str


class Standing(Struct, frozen=True, kw_only=True):
    """What limits a member's next update.

    discount is in thousandths of the update. norm_ratio and novelty_ratio are relative to the median member,
    and agreement_ratio to the validation pool.
    The shares are of the member's recently compared samples, and tell where each was last seen: from the
    member itself, from another member, or in the validation pool. copied_member_id is the latest such other
    member, and is null for a member's token. findings names what deserves the operator's attention:
    unverified_size, duplicate_dataset, small_dataset, large_updates, wrong_labels, repeats,
    copies or validation_overlap. quota can differ by 1 between steps.
    For a treasurer, the ratios, the shares and copied_member_id are null.
    """

    member_id: str
    quota: int
    discount: int
    norm_ratio: float | None
    novelty_ratio: float | None
    agreement_ratio: float | None
    repeat_share: float | None
    copy_share: float | None
    validation_share: float | None
    copied_member_id: str | None
    findings: list[str]
    # The part of discount that only the norms cause. It lowers the pay only of an unprotected member, and
    # only if all tasks are plain classification. It is null for a treasurer.
    norm_discount: int | None = None


class Cause(Struct, frozen=True):
    """code is the reason of entry_count entries, or if entry_count is 0 names a current condition."""

    code: str
    message: str
    entry_count: int = 0


class Explanation(Struct, frozen=True, kw_only=True):
    """A summary of a member's latest entries, and why it earns nothing or less than it could."""

    entry_count: int
    applied_count: int
    net_score: int
    causes: list[Cause]


class BreakdownLine(Struct, frozen=True, kw_only=True):
    """What one cause cost the member. A negative cost_cents is a gain.

    kind is veto, absence, excluded_tasks, quota, discount, score, rate_limit, adjustment, scaling or
    unsampled. code is the rule type, the reason of a skip, or the cause of the quota or discount. subject is
    a rule's skill or tasks, and is null for a treasurer. step_count is the number of affected steps, or 0 if
    the cause has no entries.
    """

    kind: str
    code: str
    subject: str | None
    cost_cents: int
    step_count: int
    label: str
    advice: str


class Breakdown(Struct, frozen=True, kw_only=True):
    """amount_cents is exactly reference_cents less the costs of lines, which are in descending order.

    reference_cents is an equal part of the revenue, and is the same for every member.
    The lines cover the steps of counted_months. With is_sampled, they are estimated from a part of the steps.
    cents_by_month divides amount_cents among counted_months.
    """

    month: str
    member_id: str
    is_settled: bool
    settlement_rule: SettlementRule
    counted_months: list[str]
    counted_step_count: int
    is_sampled: bool
    revenue_cents: int
    unallocated_cents: int
    reference_cents: int
    amount_cents: int
    lines: list[BreakdownLine]
    cents_by_month: dict[str, int] = {}


def describe_findings(standing: Standing) -> dict[str, str]:
    descriptions = {}
    for name in standing.findings:
        template = _FINDING_TEMPLATES.get(name, name)
        # A treasurer receives none of the numbers.
        lacks_number = "{" in template and standing.repeat_share is None
        descriptions[name] = name.replace("_", " ") if lacks_number else template.format(standing)
    return descriptions

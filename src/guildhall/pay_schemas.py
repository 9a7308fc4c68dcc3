"""JSON bodies of the operations on pay rules and standings. Docstrings appear in OpenAPI."""

from msgspec import Struct

from guildhall.accounting.pay_rules import PayRules


class PayRulesInfo(Struct, frozen=True, kw_only=True):
    """current is null in a cooperative from version 0.1 that has not adopted pay rules."""

    current: PayRules | None
    scheduled: PayRules | None
    first_scheduled_month: str | None


class Standing(Struct, frozen=True, kw_only=True):
    """What limits a member's next update.

    discount is in thousandths of the update. norm_ratio and novelty_ratio are relative to the median member,
    agreement_ratio to the validation pool, and harm_ratio to the magnitude of a score.
    The shares are of the member's recently compared samples, and tell where each was last seen: from the
    member itself, from another member, or in the validation pool. copied_member_id is the latest such other
    member, and is null for a member's token. findings names what deserves the operator's attention:
    unverified_size, duplicate_dataset, small_dataset, large_updates, wrong_labels, harmful_updates, repeats,
    copies or validation_overlap.
    """

    member_id: str
    quota: int
    discount: int
    norm_ratio: float
    novelty_ratio: float
    agreement_ratio: float
    harm_ratio: float
    repeat_share: float
    copy_share: float
    validation_share: float
    copied_member_id: str | None
    findings: list[str]

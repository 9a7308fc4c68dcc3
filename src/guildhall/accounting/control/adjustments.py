"""The operator's decisions to discount or exclude a member's month. The settlement retains all of them."""

from collections.abc import Iterable

from msgspec import Struct

from guildhall.accounting.control.stored_text import validate_stored_text
from guildhall.errors import InvalidInputError

MAX_REASON_LENGTH = 500


class Adjustment(Struct, frozen=True, kw_only=True):
    """Lowers a member's weight in one month. 100 excludes the member, and 0 revokes an earlier decision."""

    member_id: str
    discount_percent: int
    reason: str
    # The Unix time of the decision, and the operator's token.
    timestamp: float
    token_sha256: str

    @property
    def decision(self) -> tuple[int, str]:
        return self.discount_percent, self.reason


def validate_adjustment(adjustment: Adjustment) -> None:
    if not 0 <= adjustment.discount_percent <= 100:
        raise InvalidInputError(f"discount_percent={adjustment.discount_percent} must be from 0 to 100")
    validate_stored_text("reason", adjustment.reason, MAX_REASON_LENGTH)


def select_effective_adjustments(adjustments: Iterable[Adjustment]) -> dict[str, Adjustment]:
    """Return each member's last decision, unless that is a revocation."""
    latest = {adjustment.member_id: adjustment for adjustment in adjustments}
    return {member_id: each for member_id, each in latest.items() if each.discount_percent}

"""What remains to be paid of a settlement. A month's payments never exceed its revenue.

After a restore, transfers can exceed their settled amounts, because they paid a settlement that was lost.
The unpaid members then divide the rest of the revenue. See journal/money.md.
"""

import heapq
from collections.abc import Iterable, Mapping
from fractions import Fraction

from msgspec import UNSET
from msgspec.structs import replace

from guildhall.accounting.control.stored_text import validate_stored_text
from guildhall.accounting.pay.settlement import Payout, Settlement, create_payout
from guildhall.errors import ConflictError

MAX_REFERENCE_LENGTH = 140


def validate_reference(reference: str) -> None:
    validate_stored_text("payment_reference", reference, MAX_REFERENCE_LENGTH)


def require_reference(payout: Payout, payment_reference: str | None) -> None:
    if payout.payment_reference != payment_reference:
        raise ConflictError(
            f"payout_id={payout.payout_id} is already paid with "
            f"payment_reference={payout.payment_reference!r}; received {payment_reference!r}"
        )


def record_transfer(payout: Payout, cents: int, payment_reference: str) -> Payout:
    validate_reference(payment_reference)
    transferred_cents = UNSET if cents == payout.amount_cents else cents
    return replace(payout, payment_reference=payment_reference, transferred_cents=transferred_cents)


def sum_transfers(payouts: Iterable[Payout]) -> int:
    return sum(payout.payment_cents for payout in payouts if payout.is_paid)


def complete_payouts(settlement: Settlement, stored: Iterable[Payout]) -> dict[str, Payout]:
    """Return, by member_id in order, the stored payouts and one for every other positive amount.

    amount_cents of an unpaid payout is what is due, which may be less than the settled amount.
    """
    payouts = {
        member_id: create_payout(settlement, member_id)
        for member_id, amount_cents in settlement.amounts.items()
        if amount_cents > 0
    } | {payout.member_id: payout for payout in stored}
    remaining_cents = max(0, settlement.revenue_cents - sum_transfers(payouts.values()))
    claims = {member_id: payout.amount_cents for member_id, payout in payouts.items() if not payout.is_paid}
    if sum(claims.values()) > remaining_cents:
        for member_id, due_cents in _divide_by_highest_averages(remaining_cents, claims).items():
            payouts[member_id] = replace(payouts[member_id], amount_cents=due_cents)
    return dict(sorted(payouts.items()))


def _divide_by_highest_averages(total_cents: int, claims: Mapping[str, int]) -> dict[str, int]:
    """Divide total_cents in proportion to claims, by the D'Hondt method.

    Unlike with largest remainders, paying one member its share leaves the other shares unchanged.
    """
    total_claim = sum(claims.values())
    shares = {member_id: total_cents * claim // total_claim for member_id, claim in claims.items()}

    def compute_priority(member_id: str) -> tuple[Fraction, str]:
        return -Fraction(claims[member_id], shares[member_id] + 1), member_id

    queue = sorted(map(compute_priority, claims))
    for _ in range(total_cents - sum(shares.values())):
        _, member_id = queue[0]
        shares[member_id] += 1
        heapq.heapreplace(queue, compute_priority(member_id))
    return shares

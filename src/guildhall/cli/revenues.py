"""How a revenue reaches a permanent record: from a file, or typed a second time at a prompt.

A shell expands `$12500` to `2500` before the command starts, so no argument alone is trusted.
"""

from pathlib import Path

import typer

from guildhall.accounting.pay.currencies import Currency
from guildhall.accounting.pay.money import format_amount, parse_amount
from guildhall.accounting.pay.payment_file import read_treasurer_file
from guildhall.errors import InvalidInputError


def read_revenue_lines(path: Path) -> list[str]:
    """Return the nonempty lines of path. Raises InvalidInputError if it has none."""
    lines = [line.strip() for line in read_treasurer_file(path).splitlines() if line.strip()]
    if not lines:
        raise InvalidInputError(f"{path} is empty; expected a revenue")
    return lines


def create_unattended_error(option: str) -> InvalidInputError:
    return InvalidInputError(
        f"--yes cannot be combined with {option}, because a shell turns $12500 into 2500 silently; "
        f"save the value in a file and pass {option}-file, or omit --yes"
    )


def confirm_revenue(month: str, revenue_cents: int, currency: Currency) -> None:
    """Raise InvalidInputError unless the user types the same revenue again."""
    typed_cents = parse_amount(typer.prompt(f"Type the revenue of {month} again to confirm it"), currency)
    if typed_cents != revenue_cents:
        raise InvalidInputError(
            f"you typed {format_amount(typed_cents, currency)}, but the command received "
            f"{format_amount(revenue_cents, currency)}; nothing was recorded. Omit any $ from the command"
        )

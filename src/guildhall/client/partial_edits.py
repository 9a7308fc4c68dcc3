"""Stores the additions of a profile edit that failed as a whole, and reports the other changes."""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from guildhall.accounting.profiles import DenyAll, describe_rules
from guildhall.errors import GuildhallError, PermissionDeniedError, UnavailableError
from guildhall.schemas import ProfileEdit, ProfileReceipt

logger = logging.getLogger(__name__)


class PartialEditError(PermissionDeniedError):
    """The edit was refused as a whole. The version of receipt has the previous rules and some new ones."""

    def __init__(self, message: str, receipt: ProfileReceipt) -> None:
        super().__init__(message)
        self.receipt = receipt


def save_additions(
    send_edit: Callable[[ProfileEdit], ProfileReceipt], edit: ProfileEdit, refusal: Exception
) -> ProfileReceipt:
    """Raises refusal, the error of the whole edit, if the service can add no rule of edit."""
    if not edit.rules:
        raise refusal
    try:
        receipt = send_edit(replace(edit, adds_only=True))
    except UnavailableError:
        raise
    except GuildhallError:
        raise refusal from None
    changes = {"NOT added": receipt.omitted_rules, "NOT removed or relaxed": receipt.kept_rules}
    if not any(changes.values()):
        return receipt
    unmade = "".join(f"{label}: {describe_rules(rules)}. " for label, rules in changes.items() if rules)
    message = (
        f"only part of the edit is saved, as version={receipt.version}. {unmade}"
        f"The other new rules apply from step {receipt.effective_step}. The cause: {refusal}"
    )
    if receipt.omitted_rules or DenyAll() not in edit.rules:
        raise PartialEditError(message, receipt) from refusal
    # The stored version rejects the same updates as edit, so a program that stops training has succeeded.
    logger.warning("Warning: %s", message)
    return receipt

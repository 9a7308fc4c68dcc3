"""What a ledger that was restored from a backup may not use until someone has checked it.

Changes after the backup are lost, and the ledger cannot tell which there were. LedgerRestored therefore
suspends everything that such a change could have withdrawn. The flags of each member are in Member.
"""

from msgspec import Struct
from msgspec.structs import replace

from guildhall.accounting.control.events import TokenIssued
from guildhall.errors import ConflictError


class RestoreState(Struct, frozen=True, kw_only=True):
    # The first step after the latest restore; None if the ledger was never restored.
    step: int | None = None
    # By SHA-256. They authenticate nothing until TokenReinstated.
    suspended_tokens: dict[str, TokenIssued] = {}
    # No month is settled and no payout is listed until TreasuryReconciled.
    needs_reconciliation: bool = False
    # The nodes that were enrolled again since then, which replaced any certificate that the restore lost.
    enrolled_node_indexes: tuple[int, ...] = ()

    def require_reconciliation(self) -> None:
        if self.needs_reconciliation:
            raise ConflictError(
                "the ledger was restored from a backup, which may lack settlements and payments; "
                "the treasurer must run `guildhall restore reconcile` first"
            )

    def remove_token(self, token_sha256: str) -> "RestoreState":
        tokens = dict(self.suspended_tokens)
        del tokens[token_sha256]
        return replace(self, suspended_tokens=tokens)

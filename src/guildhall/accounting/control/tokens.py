"""API bearer tokens. The ledger stores only their SHA-256 digests."""

import hashlib
import secrets
import time
from datetime import UTC, datetime

from msgspec import UNSET

from guildhall.accounting.control.events import TokenIssued, TokenRole

DEFAULT_VALIDITY_DAYS = 365
MAX_VALIDITY_DAYS = 3650
SECONDS_PER_DAY = 86400


def create_token() -> str:
    """Return 256 random bits. The prefix keeps a token from being parsed as a command-line option."""
    return f"guildhall_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


def create_token_change(
    token: str, role: TokenRole, member_id: str | None = None, validity_days: int = DEFAULT_VALIDITY_DAYS
) -> TokenIssued:
    return TokenIssued(hash_token(token), role, member_id, int(time.time()) + validity_days * SECONDS_PER_DAY)


def get_expiry_time(token: TokenIssued) -> datetime | None:
    return None if token.expiry_timestamp is UNSET else datetime.fromtimestamp(token.expiry_timestamp, UTC)


def is_expired(token: TokenIssued) -> bool:
    """Reads this process's clock, so the replay of the control log must not depend on the result."""
    return token.expiry_timestamp is not UNSET and token.expiry_timestamp <= time.time()

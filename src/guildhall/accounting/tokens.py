"""API bearer tokens. The ledger stores only their SHA-256 digests."""

import hashlib
import secrets


def create_token() -> str:
    """Return 256 random bits. The prefix keeps a token from being parsed as a command-line option."""
    return f"guildhall_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()

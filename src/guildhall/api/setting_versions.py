"""Keeps the replacement of a whole policy from undoing a change that its author has not read."""

import msgspec

from guildhall.accounting.records import compute_sha256
from guildhall.errors import ConflictError


def compute_setting_version(setting: object) -> str:
    return compute_sha256(msgspec.json.encode(setting, order="deterministic"))[:16]


def require_base_version(setting: object, base_version: str | None) -> None:
    """The request's WriteGuard repeats its handler if another request changes setting after this check."""
    if base_version not in (None, compute_setting_version(setting)):
        raise ConflictError(
            f"these settings have changed since they were read at {base_version=}; "
            "check their current values, and repeat the change if it still applies"
        )

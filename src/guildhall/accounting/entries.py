"""A step's entries: one row per enrolled member, in member index order."""

import enum

from guildhall.formats.entries import (
    ENTRY_DTYPE,
    FINGERPRINT_SIZE,
    Entries,
    create_entries,
    decode_entries,
    encode_entries,
)

__all__ = [
    "ENTRY_DTYPE",
    "FINGERPRINT_SIZE",
    "SCORE_UNITS_PER_LOSS",
    "Entries",
    "Reason",
    "Status",
    "create_entries",
    "decode_entries",
    "encode_entries",
]

SCORE_UNITS_PER_LOSS = 10**9


class Status(enum.IntEnum):
    SKIPPED = 0
    APPLIED = 1
    VETOED = 2


class Reason(enum.IntEnum):
    """Why a member was skipped (SKIP_REASONS), or which rule type vetoed it."""

    NONE = 0
    ABSENT = 1
    LATE = 2
    INVALID = 3
    NO_DATA = 4
    RULE_ERROR = 5
    MAX_SKILL_GAIN = 6
    MAX_SKILL_LOSS = 7
    MAX_UPDATE_NORM = 8
    DENY_ALL = 9
    PROFILE_COST = 10
    ALL_EXCLUDED = 11
    EXCLUDE_TASK = 12
    MAX_TOTAL_SKILL_GAIN = 13
    NOT_DUE = 14
    SLOW_NODES = 15
    UNRESPONSIVE = 16
    NODE_ERROR = 17
    SMALL_GROUP = 18
    UNCONFIRMED = 20
    UNREVIEWED = 21
    MODEL_CHANGE = 22
    NO_CUSTODIAN = 23
    SMALL_NODES = 24
    PROFILE_REFUSED = 25
    UNDEFINED_LOSS = 26


SKIP_REASONS = frozenset(
    {
        Reason.ABSENT,
        Reason.LATE,
        Reason.INVALID,
        Reason.NO_DATA,
        Reason.RULE_ERROR,
        Reason.PROFILE_COST,
        Reason.ALL_EXCLUDED,
        Reason.NOT_DUE,
        Reason.SLOW_NODES,
        Reason.UNRESPONSIVE,
        Reason.NODE_ERROR,
        Reason.SMALL_GROUP,
        Reason.UNCONFIRMED,
        Reason.UNREVIEWED,
        Reason.MODEL_CHANGE,
        Reason.NO_CUSTODIAN,
        Reason.UNDEFINED_LOSS,
        Reason.SMALL_NODES,
        Reason.PROFILE_REFUSED,
    }
)

# What a settlement or a statement needs. Most other columns measure an update, so with a guessed text and the
# model they show whose update used that text.
TREASURER_COLUMNS = (
    "member_index",
    "status",
    "reason",
    "profile_version",
    "score",
    "rule_index",
    "node_index",
    "sample_start",
    "sample_count",
    "attempt",
    "worker_index",
    "lag",
    "discount",
    "excluded_count",
    "exclusion_version",
    "is_migrated",
    "period_exponent",
    "is_protected",
    "has_noise",
    "noise_nonce",
    "norm_discount",
    "codec",
    "backlog",
    "size_discount",
)


def redact_entries(entries: Entries) -> Entries:
    """Return a copy for the treasurer, with zeros in every column that TREASURER_COLUMNS does not list."""
    redacted = create_entries(len(entries))
    for name in TREASURER_COLUMNS:
        redacted[name] = entries[name]
    return redacted

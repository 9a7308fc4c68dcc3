"""The stored names and numbers of version 2. After its release, changing one requires a new version."""

from typing import get_args

from guildhall.accounting.control.events import Change
from guildhall.accounting.entries import ENTRY_DTYPE, Reason


def test_entry_columns_are_unchanged():
    expected = [
        ("member_index", "<u4"),
        ("status", "|u1"),
        ("reason", "|u1"),
        ("profile_version", "<u4"),
        ("score", "<i8"),
        ("fingerprint", "<f4", (4,)),
        ("rule_index", "|u1"),
        ("measurement", "<f4"),
        ("node_index", "<u4"),
        ("sample_start", "<i8"),
        ("sample_count", "<u2"),
        ("attempt", "|u1"),
        ("worker_index", "<u2"),
        ("lag", "|u1"),
        ("discount", "<u2"),
        ("update_norm", "<f4"),
        ("trunk_norm", "<f4"),
        ("compared_count", "<u2"),
        ("repeat_count", "<u2"),
        ("copy_count", "<u2"),
        ("validation_count", "<u2"),
        ("recency", "<u4"),
        ("copied_member_index", "<u4"),
        ("agreement_count", "<u2"),
        ("expected_agreement", "<u4"),
        ("excluded_count", "<u2"),
        ("exclusion_version", "<u4"),
        ("skill_gains", "<i8", (4,)),
        ("is_migrated", "|u1"),
    ]
    # A later version appends its columns.
    assert ENTRY_DTYPE.descr[: len(expected)] == expected


def test_added_reasons_keep_their_numbers():
    expected = {
        "PROFILE_COST": 10,
        "ALL_EXCLUDED": 11,
        "EXCLUDE_TASK": 12,
        "MAX_TOTAL_SKILL_GAIN": 13,
        "UNCONFIRMED": 20,
        "UNREVIEWED": 21,
    }
    assert {name: Reason[name] for name in expected} == expected


def test_added_events_keep_their_tags():
    tags = {change.__struct_config__.tag for change in get_args(Change)}
    assert tags >= {
        "HeldOutSetReplaced",
        "PayRulesScheduled",
        "PayRulesAdopted",
        "LedgerRestored",
        "TokenReinstated",
        "MemberReinstated",
        "ProfileConfirmed",
        "TreasuryReconciled",
    }

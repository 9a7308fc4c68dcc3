"""The ledger's keys in etcd and the encodings of their values. HEAD carries the format version."""

from collections.abc import Mapping

import msgspec

from guildhall.accounting.control.epochs import get_restored_epoch
from guildhall.accounting.control.months import Month, parse_month
from guildhall.accounting.records import Head
from guildhall.errors import UnavailableError
from guildhall.formats.heads import decode_stored_head, encode_stored_head
from guildhall.ledger.keyspace.transactions import Get, KeyValue, TransactionResult

PREFIX = "guildhall/1/"
# No key lies between EVENTS and this prefix, so a view reads both as one range.
FRONTIER = PREFIX + "frontier/"
HEAD = FRONTIER + "head"
EPOCH = FRONTIER + "epoch"
LEADER = FRONTIER + "leader"
# The lowest step that has not begun in the current epoch.
NEXT_STEP = FRONTIER + "next-step"
# The sequence of the last control event.
SEQUENCE = FRONTIER + "sequence"
# Exists once a client has detected lost entries. The value is the reason for the resulting pause.
ROLLBACK = FRONTIER + "rollback"
# While this exists, no event is appended. The value is the epoch of its holder; see control.control_log.
LOG_LOCK = FRONTIER + "log-lock"
CALENDAR = PREFIX + "calendar"
EVENTS = PREFIX + "events/"
INCARNATIONS = PREFIX + "incarnations/"
# By month. The first holds the settlements of releases before 0.5.0, and the second a SettlementDigest.
SETTLEMENTS = PREFIX + "settlements/"
SETTLEMENT_DIGESTS = PREFIX + "settlement-digests/"
# By month, the version of the settlement rule when it ended. Releases before 0.6.0 wrote none.
RULE_VERSIONS = PREFIX + "rule-versions/"
# By first step; see months.earlier_totals. The values are derived and may be deleted.
EARLIER_TOTALS = PREFIX + "earlier-totals/"
ADJUSTMENTS = PREFIX + "adjustments/"
PAYOUTS = PREFIX + "payouts/"
# By subject: the ticket of the last request that wrote it.
TICKETS = PREFIX + "tickets/"
# See get_revocation_key. The values are empty; transactions compare the revisions.
REVOCATIONS = PREFIX + "revocations/"
# By month, in a restored ledger; see PayoutTable.
RECONCILED = PREFIX + "reconciled/"
LOST_MONTHS = PREFIX + "lost-months"
# By member_id; see api.webhooks. The values contain secrets, so no export may include them.
WEBHOOKS = PREFIX + "webhooks/"

NUMBER_WIDTH = 20


class Calendar(msgspec.Struct, frozen=True):
    """The value of CALENDAR."""

    months: tuple[Month, ...]
    # The last month must end before any reader is told which steps it contains.
    is_ending: bool = False


class SettlementDigest(msgspec.Struct, frozen=True):
    """Names the asset that holds a settlement. It is written in one transaction with the calendar."""

    sha256: str
    # With the month's steps and adjustments, these determine the settlement.
    revenue_cents: int
    rule_version: int
    # For each earlier month with adjustments, how many it had then. An unsettled one can get more.
    earlier_adjustment_counts: tuple[tuple[str, int], ...] = ()


def encode_number(number: int) -> bytes:
    """Pad with zeros, so that etcd's bytewise order is the numeric order."""
    return b"%0*d" % (NUMBER_WIDTH, number)


def encode_value(value: msgspec.Struct) -> bytes:
    return msgspec.json.encode(value)


def get_event_key(sequence: int) -> str:
    return EVENTS + encode_number(sequence).decode()


def get_revocation_key(token_sha256: str) -> str:
    """Return the key that the token's revocation rewrites. All tokens share 256 such keys."""
    return REVOCATIONS + token_sha256[:2]


def create_prefix_read(prefix: str, start_key: str | None = None) -> Get:
    """Return the operation that reads the keys with prefix, from start_key on."""
    return Get(start_key or prefix, prefix[:-1] + chr(ord(prefix[-1]) + 1))


def create_view_read(after_sequence: int) -> Get:
    """Return the operation that reads the events after after_sequence and the keys in FRONTIER."""
    return create_prefix_read(FRONTIER, get_event_key(after_sequence + 1))


def get_required(result: TransactionResult, key: str) -> KeyValue:
    """Return a key that exists from initialization on."""
    if key not in result.values:
        raise UnavailableError(f"the ledger is not initialized yet: key={key!r} is missing")
    return result.values[key]


def get_rollback_reason(result: TransactionResult) -> str | None:
    stored = result.values.get(ROLLBACK)
    return stored.value.decode() if stored else None


def decode_number(result: TransactionResult, key: str) -> int:
    return int(get_required(result, key).value)


def decode_head(data: bytes) -> Head:
    return decode_stored_head(data, Head)


def get_head(result: TransactionResult) -> Head:
    return decode_head(get_required(result, HEAD).value)


def decode_settlement_digests(key_values: Mapping[str, bytes]) -> dict[str, SettlementDigest]:
    """Return the digests among key_values, by month."""
    return {
        key.removeprefix(SETTLEMENT_DIGESTS): msgspec.json.decode(value, type=SettlementDigest)
        for key, value in key_values.items()
        if key.startswith(SETTLEMENT_DIGESTS)
    }


def create_initial_keys(head: Head, first_month: str) -> dict[str, bytes]:
    """Return the keys of a new ledger. HEAD is last, so its presence shows that all were written."""
    parse_month(first_month)
    return {
        EPOCH: encode_number(0),
        NEXT_STEP: encode_number(head.model_version),
        SEQUENCE: encode_number(head.control_sequence),
        CALENDAR: encode_value(Calendar((Month(first_month, 0),))),
        HEAD: encode_stored_head(head),
    }


def create_restored_keys(dumped_keys: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the keys that continue a dump in a new etcd cluster: next generation, no leader, HEAD last."""
    omitted_keys = (HEAD, LEADER, ROLLBACK)
    return {key: value for key, value in sorted(dumped_keys.items()) if key not in omitted_keys} | {
        EPOCH: encode_number(get_restored_epoch(int(dumped_keys[EPOCH]))),
        NEXT_STEP: encode_number(decode_head(dumped_keys[HEAD]).model_version),
        HEAD: dumped_keys[HEAD],
    }

"""Bounds the permanent bytes that one member adds to the ledger, across all processes that append.

Each member has a leaky bucket in etcd. A process counts locally and adds to the bucket only every
REPORT_INTERVAL_BYTES, so an ordinary edit needs no additional transaction. See journal/member-isolation.md.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass, field

import msgspec

from guildhall.accounting.control import events
from guildhall.accounting.control.state import ControlState
from guildhall.errors import GuildhallError, InvalidInputError, RateLimitError, UnavailableError
from guildhall.ledger.control.restrictions import is_finite_restriction, is_tighter_profile
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Get, Put, RevisionCondition, TransactionStore

BURST_BYTES = 16_000_000
BYTES_PER_DAY = 16_000_000
# Beyond BURST_BYTES, only for edits that lower a rule's limit, which a member could repeat without end.
TIGHTENING_RESERVE_BYTES = 2_000_000
REPORT_INTERVAL_BYTES = 16_000
SECONDS_PER_DAY = 86_400
USAGE_KEY_PREFIX = keys.PREFIX + "usage/"

_LARGEST_NUMBER = 2**63


class _Usage(msgspec.Struct, frozen=True):
    """The value of a member's key: the bucket's level at the Unix time update_time."""

    byte_count: float = 0.0
    update_time: float = 0.0

    def get_level(self, now: float) -> float:
        elapsed_days = max(0.0, now - self.update_time) / SECONDS_PER_DAY
        return max(0.0, self.byte_count - elapsed_days * BYTES_PER_DAY)


@dataclass
class _Account:
    # As of this process's last report, so it omits what other processes have added since.
    usage: _Usage = field(default_factory=_Usage)
    unreported_bytes: int = 0
    last_asset_sha256: str | None = None
    report_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class RecordBudget:
    def __init__(self, store: TransactionStore) -> None:
        self._store = store
        self._accounts: defaultdict[str, _Account] = defaultdict(_Account)

    @contextlib.asynccontextmanager
    async def charge_bytes(self, member_id: str, byte_count: int) -> AsyncIterator[float]:
        """Yield the member's used bytes, including byte_count. A refusal within the block refunds them."""
        account = self._accounts[member_id]
        async with account.report_lock:
            if account.unreported_bytes + byte_count > REPORT_INTERVAL_BYTES:
                await self._report_usage(member_id, account)
            account.unreported_bytes += byte_count
        try:
            yield account.usage.get_level(time.time()) + account.unreported_bytes
        except GuildhallError as error:
            if not isinstance(error, UnavailableError):
                account.unreported_bytes -= byte_count
            raise

    async def charge_asset(self, member_id: str, byte_count: int, sha256: str | None = None) -> None:
        """Call this before storing the asset, which remains even if the event that names it is refused.

        A retry stores no second copy, so it is free if sha256 is that of the member's last asset.
        """
        account = self._accounts[member_id]
        if sha256 is not None and sha256 == account.last_asset_sha256:
            return
        if byte_count > BURST_BYTES:
            raise InvalidInputError(
                f"the tokenized examples have {byte_count} bytes; the limit is {BURST_BYTES}"
            )
        async with self.charge_bytes(member_id, byte_count) as used_bytes:
            _require_budget(member_id, used_bytes, BURST_BYTES)
        async with account.report_lock:
            await self._report_usage(member_id, account)
        # Another process may have charged an asset concurrently.
        _require_budget(member_id, account.usage.byte_count, BURST_BYTES)
        account.last_asset_sha256 = sha256

    async def _report_usage(self, member_id: str, account: _Account) -> None:
        key = USAGE_KEY_PREFIX + member_id
        reported_bytes = account.unreported_bytes
        stored = (await self._store.run_transaction([], [Get(key)])).values.get(key)
        while True:
            previous = msgspec.json.decode(stored.value, type=_Usage) if stored else _Usage()
            now = time.time()
            usage = _Usage(previous.get_level(now) + reported_bytes, now)
            write = Put(key, keys.encode_value(usage))
            is_unchanged = RevisionCondition(key, stored.mod_revision if stored else 0)
            result = await self._store.run_transaction([is_unchanged], [write, Get(key)], [Get(key)])
            stored = result.values[key]
            if stored.value == write.value:
                break
        account.usage = usage
        account.unreported_bytes -= reported_bytes


def measure_change(change: events.Change) -> int:
    """Return an upper bound of the bytes that change adds to a step record."""
    event = events.Event(_LARGEST_NUMBER, change, _LARGEST_NUMBER, _LARGEST_NUMBER)
    byte_count = len(msgspec.msgpack.encode(event))
    # A token's revocation names no member, so it is charged in advance.
    return 2 * byte_count if isinstance(change, events.TokenIssued) else byte_count


def check_budget(member_id: str, used_bytes: float, change: events.Change, control: ControlState) -> None:
    """Raise RateLimitError if used_bytes forbids change. control is the state directly before change."""
    if used_bytes <= BURST_BYTES or is_finite_restriction(control, change):
        return
    reserve_bytes = TIGHTENING_RESERVE_BYTES if is_tighter_profile(control, change) else 0
    _require_budget(member_id, used_bytes, BURST_BYTES + reserve_bytes)


def _require_budget(member_id: str, used_bytes: float, max_bytes: int) -> None:
    if used_bytes > max_bytes:
        delay_seconds = (used_bytes - max_bytes) / BYTES_PER_DAY * SECONDS_PER_DAY
        raise RateLimitError(
            f"the changes of member_id={member_id!r} exceed bytes_per_day={BYTES_PER_DAY} of permanent "
            f"records; retry in {delay_seconds + 1:.0f} s. Adding a rule to the current ones, deny_all "
            "and revocations are always accepted"
        )

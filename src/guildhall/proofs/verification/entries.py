"""Recomputes a member's entry digest, balance and skill totals from the entries that the API lists."""

import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

from msgspec import Struct

from guildhall.accounting.entries import FINGERPRINT_SIZE, Entries, Reason, Status, create_entries
from guildhall.accounting.profiles import Rules
from guildhall.accounting.steps.skill_totals import MemberTotals, advance_member_totals
from guildhall.client import Client
from guildhall.errors import IntegrityError
from guildhall.formats.entries import MAX_TOTAL_RULE_COUNT, NOISE_NONCE_BYTES
from guildhall.member.checks import Check
from guildhall.proofs.entry_digests import EMPTY_DIGEST, encode_rows, extend_digest
from guildhall.schemas import MAX_PAGE_SIZE, Entry


class EntryPrefix(Struct, frozen=True):
    """What the member's entries below model_version imply."""

    model_version: int
    entries_sha256: str
    credit: int
    penalty: int
    # None until the first entry of a ledger whose earlier steps no signed checkpoint covers.
    skill_totals: MemberTotals | None = None
    # That of the last entry.
    profile_version: int = 0


class EntryObserver(Protocol):
    # The first step whose entry the observer needs.
    start_step: int

    def add_entry(self, entry: Entry, skill_totals: MemberTotals) -> None:
        """skill_totals precede entry."""

    def create_check(self) -> Check: ...


class EntryReader:
    def __init__(
        self,
        client: Client,
        member_id: str,
        observers: Sequence[EntryObserver],
        get_rules: Callable[[int], Rules],
    ) -> None:
        self.entry_count = 0
        self._client = client
        self._member_id = member_id
        self._observers = observers
        self._get_rules = get_rules

    def verify_entries(self, start: EntryPrefix, end: EntryPrefix) -> EntryPrefix:
        """Return end with its skill totals. Raises IntegrityError unless the entries lead to it."""
        digest, totals = bytes.fromhex(start.entries_sha256), start.skill_totals
        balance, version = (start.credit, start.penalty), start.profile_version
        entries = self._client.iterate_entries(self._member_id, start.model_version, end.model_version)
        while page := list(itertools.islice(entries, MAX_PAGE_SIZE)):
            rows = encode_rows([entry.step for entry in page], convert_entries(page))
            digest = functools.reduce(extend_digest, rows, digest)
            if totals is None:
                totals = self._client.get_step_inputs(self._member_id, page[0].step).skill_totals
            for entry in page:
                # An earlier profile would evade a veto, or discard a total.
                if entry.profile_version < version:
                    raise IntegrityError(
                        f"the entry of step={entry.step} has profile_version={entry.profile_version}, "
                        f"after profile_version={version}"
                    )
                version = entry.profile_version
                for observer in self._observers:
                    observer.add_entry(entry, totals)
                balance = balance[0] + max(entry.score, 0), balance[1] + max(-entry.score, 0)
                if totals or entry.skill_gains:
                    rules = self._get_rules(entry.profile_version)
                    totals = advance_member_totals(totals, rules, entry.skill_gains)
            self.entry_count += len(page)
        steps = f"the steps from {start.model_version} to {end.model_version - 1}"
        if digest.hex() != end.entries_sha256:
            raise IntegrityError(f"the service lists other entries for {steps} than it has signed")
        if balance != (end.credit, end.penalty):
            raise IntegrityError(
                f"the entries of {steps} give (credit, penalty)={balance}, "
                f"but the service has signed {end.credit, end.penalty}"
            )
        return EntryPrefix(end.model_version, end.entries_sha256, *balance, totals, version)


def read_first_prefix(client: Client, member_id: str, first_step: int) -> EntryPrefix:
    """Return the prefix at which the digests start. The service's word is all there is for earlier steps."""
    if first_step == 0:
        return EntryPrefix(0, EMPTY_DIGEST.hex(), 0, 0, {})
    balance = client.get_balance(member_id, first_step)
    return EntryPrefix(first_step, EMPTY_DIGEST.hex(), balance.credit, balance.penalty)


def find_prefix(prefixes: Iterable[EntryPrefix], model_version: int) -> EntryPrefix:
    """Return the last of the ascending prefixes that ends by model_version, or else the first."""
    first, *others = prefixes
    return next((prefix for prefix in reversed(others) if prefix.model_version <= model_version), first)


def convert_entries(listed_entries: Sequence[Entry]) -> Entries:
    """Invert api.entries.describe_entries, for the columns that proofs.entry_digests hashes."""
    entries = create_entries(len(listed_entries))
    columns = entries[_COLUMNS]
    for index, entry in enumerate(listed_entries):
        try:
            columns[index] = _list_values(entry)
        except (KeyError, ValueError, OverflowError) as error:
            raise IntegrityError(
                f"the entry of step={entry.step} is invalid, or from a later release: {error!r}"
            ) from error
    return entries


_COLUMNS = [
    *("status", "reason", "profile_version", "score", "discount", "norm_discount", "period_exponent"),
    *("skill_gains", "fingerprint", "rule_index", "measurement"),
    *("node_index", "sample_start", "sample_count", "attempt", "excluded_count", "exclusion_version"),
    *("is_protected", "has_noise", "noise_nonce"),
]


def _list_values(entry: Entry) -> tuple[object, ...]:
    """Return the values of _COLUMNS."""
    if entry.period.bit_count() != 1:
        raise ValueError(f"period={entry.period} is not a power of 2")
    path: tuple[object, ...] = (0,) * 9
    if entry.path:
        (visit,) = entry.path
        nonce = bytes.fromhex(visit.noise_nonce) if visit.noise_nonce else bytes(NOISE_NONCE_BYTES)
        path = (
            *(visit.node_index, visit.sample_start, visit.sample_count, visit.attempt, visit.excluded_count),
            *(visit.exclusion_version or 0, visit.is_protected, visit.noise_nonce is not None, list(nonce)),
        )
    return (
        *(Status[entry.status.upper()], Reason[(entry.reason or "none").upper()], entry.profile_version),
        *(entry.score, entry.discount, entry.norm_discount, entry.period.bit_length() - 1),
        entry.skill_gains or (0,) * MAX_TOTAL_RULE_COUNT,
        entry.fingerprint or (0,) * FINGERPRINT_SIZE,
        *(entry.rule_index or 0, 0 if entry.measurement is None else entry.measurement, *path),
    )

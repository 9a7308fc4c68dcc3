"""Each member's latest trial. It is stored in etcd beside the ledger, and no step, record or node pins it."""

from collections.abc import Callable
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from guildhall.accounting.profiles import Rules, list_total_rules
from guildhall.accounting.steps.skill_totals import MemberTotals, advance_member_totals
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import Delete, Get, Put, TransactionResult, TransactionStore
from guildhall.ledger.keyspace.write_guard import create_revision_condition
from guildhall.wire.trial_messages import TrialMeasurement

# Outside keys.PREFIX, because a trial belongs in no backup. Workers poll only the first prefix.
RUNNING_PREFIX = "trials/1/running/"
ENDED_PREFIX = "trials/1/ended/"


class DraftScore(NamedTuple):
    """An update's score under the draft, in score units, before any projection off a probe's gradient."""

    score: int
    # The same to first order, and the part of that which such a projection removes.
    first_order_score: int = 0
    removed_score: int = 0


class Trial(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields from sample_count on are sums over the evaluated updates. Credit is in score units."""

    trial_id: str
    rules: Rules
    update_count: int
    start_timestamp: int
    expiry_timestamp: int
    is_stopped: bool = False
    # Set by the first process whose clock has passed expiry_timestamp, so that all others agree with it.
    is_expired: bool = False
    # The profile at the start, with which the report compares rules. None before release 0.6.0.
    base_rules: Rules | None = None
    refusing_node_ids: tuple[str, ...] = ()
    skill_totals: MemberTotals = {}
    failed_count: int = 0
    evaluated_count: int = 0
    # By rule index.
    vetoed_counts: dict[int, int] = {}
    sample_count: int = 0
    excluded_sample_count: int = 0
    earned_credit: int = 0
    squared_credit: float = 0.0
    # Of the updates that pass. The first two omit excluded samples; see DraftScore for the credits.
    kept_sample_count: int = 0
    unprojected_credit: int = 0
    first_order_credit: int = 0
    removed_credit: int = 0

    @property
    def kept_credit(self) -> int:
        """A projection removes as large a fraction of the curvature term as of the first-order term."""
        if self.first_order_credit <= 0:
            return self.unprojected_credit
        removed_credit = min(self.removed_credit, self.first_order_credit)
        return self.unprojected_credit - self.unprojected_credit * removed_credit // self.first_order_credit

    @property
    def is_completed(self) -> bool:
        return self.evaluated_count + self.failed_count >= self.update_count

    def is_running(self, now: float) -> bool:
        return not (self.is_stopped or self.is_expired or self.is_completed or now >= self.expiry_timestamp)

    def add_failure(self) -> Self:
        return replace(self, failed_count=self.failed_count + 1)

    def add_measurement(
        self, measurement: TrialMeasurement, row_count: int, score: int, draft: DraftScore
    ) -> Self:
        trial = replace(
            self,
            evaluated_count=self.evaluated_count + 1,
            sample_count=self.sample_count + row_count,
            excluded_sample_count=self.excluded_sample_count + measurement.excluded_count,
            earned_credit=self.earned_credit + score,
            squared_credit=self.squared_credit + float(score) ** 2,
        )
        if (index := measurement.rule_index) is not None:
            counts = self.vetoed_counts | {index: self.vetoed_counts.get(index, 0) + 1}
            return replace(trial, vetoed_counts=counts)
        kept_count = row_count - measurement.excluded_count
        return replace(
            trial,
            skill_totals=advance_member_totals(
                self.skill_totals, list_total_rules(self.rules), measurement.skill_gains
            ),
            kept_sample_count=self.kept_sample_count + kept_count,
            unprojected_credit=self.unprojected_credit + draft.score * kept_count // row_count,
            first_order_credit=self.first_order_credit + draft.first_order_score,
            removed_credit=self.removed_credit + draft.removed_score,
        )


async def read_running_trials(store: TransactionStore) -> dict[str, Trial]:
    """Return the trials by member_id, including those that have expired since their last write."""
    result = await store.run_transaction([], [keys.create_prefix_read(RUNNING_PREFIX)])
    return {
        key.removeprefix(RUNNING_PREFIX): msgspec.json.decode(stored.value, type=Trial)
        for key, stored in result.values.items()
    }


async def read_trial(store: TransactionStore, member_id: str) -> Trial | None:
    return _decode_trial(await store.run_transaction([], _list_reads(member_id)))


async def change_trial(
    store: TransactionStore, member_id: str, change: Callable[[Trial | None], Trial | None], now: float
) -> Trial | None:
    """Store the result of change unless that is None, and return the member's trial."""
    reads = _list_reads(member_id)
    result = await store.run_transaction([], reads)
    while trial := change(_decode_trial(result)):
        if now >= trial.expiry_timestamp:
            trial = replace(trial, is_expired=True)
        key, other_key = (read.key for read in (reads if trial.is_running(now) else reads[::-1]))
        conditions = [create_revision_condition(result, read.key) for read in reads]
        writes = Put(key, keys.encode_value(trial)), Delete(other_key)
        result = await store.run_transaction(conditions, writes, reads)
        if result.succeeded or _decode_trial(result) == trial:
            return trial
    return _decode_trial(result)


def _list_reads(member_id: str) -> list[Get]:
    """At most one of these keys exists."""
    return [Get(RUNNING_PREFIX + member_id), Get(ENDED_PREFIX + member_id)]


def _decode_trial(result: TransactionResult) -> Trial | None:
    return next((msgspec.json.decode(each.value, type=Trial) for each in result.values.values()), None)

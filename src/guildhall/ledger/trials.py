"""Each member's latest trial. It is stored in etcd beside the ledger, and no step, record or node pins it."""

from collections.abc import Callable
from typing import Self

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


class Trial(msgspec.Struct, frozen=True, omit_defaults=True):
    """The fields from sample_count on are sums over the evaluated updates. Credit is in score units."""

    trial_id: str
    rules: Rules
    update_count: int
    start_timestamp: int
    expiry_timestamp: int
    is_stopped: bool = False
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
    # Of the updates that pass, without their excluded samples and after their projection.
    kept_sample_count: int = 0
    kept_credit: int = 0

    @property
    def is_completed(self) -> bool:
        return self.evaluated_count + self.failed_count >= self.update_count

    def is_running(self, now: float) -> bool:
        return not (self.is_stopped or self.is_completed or now >= self.expiry_timestamp)

    def add_failure(self) -> Self:
        return replace(self, failed_count=self.failed_count + 1)

    def add_measurement(
        self, measurement: TrialMeasurement, row_count: int, score: int, kept_score: int
    ) -> Self:
        """kept_score is what the projection leaves of score."""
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
            kept_credit=self.kept_credit + kept_score * kept_count // row_count,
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

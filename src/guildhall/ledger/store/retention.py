"""Which model versions keep their weights and checkpoint."""

from collections.abc import Iterable

from msgspec import Struct

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.months import Month
from guildhall.accounting.records import CHECKPOINT_INTERVAL


def get_checkpoint_version(model_version: int) -> int:
    """Return the latest version at or before model_version that has a checkpoint."""
    return model_version - model_version % CHECKPOINT_INTERVAL


def get_month_ends(months: Iterable[Month]) -> frozenset[int]:
    """Return the last model version of each month that has ended."""
    return frozenset(month.end_step for month in months if month.end_step is not None)


class RetentionPeriod(Struct, frozen=True):
    """A policy, and the latest committed model version at which it was in force."""

    policy: RetentionPolicy
    head_version: int

    @property
    def first_recent_version(self) -> int:
        """All versions from this one on are kept. It has a checkpoint, because recovery replays from one."""
        if self.policy.keep_latest is None:
            return 0
        return get_checkpoint_version(max(0, self.head_version - self.policy.keep_latest + 1))

    def is_retained(self, model_version: int, month_ends: frozenset[int]) -> bool:
        return (
            model_version >= self.first_recent_version
            or (self.policy.keep_every is not None and model_version % self.policy.keep_every == 0)
            or (self.policy.keep_month_ends and model_version in month_ends)
        )


class Retention(Struct, frozen=True):
    """Past policies count as well, because a more generous policy cannot bring back a deleted version."""

    periods: tuple[RetentionPeriod, ...] = ()
    month_ends: frozenset[int] = frozenset()

    @property
    def first_recent_version(self) -> int:
        return max((period.first_recent_version for period in self.periods), default=0)

    def is_retained(self, model_version: int) -> bool:
        return all(period.is_retained(model_version, self.month_ends) for period in self.periods)

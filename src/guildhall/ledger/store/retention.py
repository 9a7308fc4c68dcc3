"""Which model versions keep their weights and checkpoint."""

from collections.abc import Iterable

from msgspec import Struct

from guildhall.accounting.control.months import Month
from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.records import CHECKPOINT_INTERVAL, RecordHeader

# A sample starts at a checkpoint, from which the optimizer state of its other versions is replayed.
SAMPLE_VERSION_COUNT = 2 * CHECKPOINT_INTERVAL


def get_checkpoint_version(model_version: int) -> int:
    """Return the latest version at or before model_version that has a checkpoint."""
    return model_version - model_version % CHECKPOINT_INTERVAL


def is_loss_tolerated(record: RecordHeader, head_version: int, restored_version: int) -> bool:
    """Return whether the model that record created counts as expired once every replica lacks it.

    The backup of a restore can lack old models. Releases before 0.4.0 lost some when disks were replaced.
    """
    version = record.step + 1
    is_needed_for_training = version >= get_checkpoint_version(head_version)
    return version < restored_version or (record.format_version < 4 and not is_needed_for_training)


def get_month_ends(months: Iterable[Month]) -> frozenset[int]:
    """Return the last model version of each month that has ended."""
    return frozenset(month.end_step for month in months if month.end_step is not None)


def list_sample_steps(policy: RetentionPolicy, month_steps: range) -> list[int]:
    """Return the steps of a month that stay verifiable because of keep_sample_every."""
    if policy.keep_latest is None or (interval := policy.keep_sample_every) is None:
        return []
    anchors = [month_steps.start, *month_steps[-month_steps.start % interval :: interval]]
    steps = {step for anchor in anchors for step in _get_sample_versions(anchor)}
    return sorted(step for step in steps if step in month_steps)


def _get_sample_versions(anchor_version: int) -> range:
    """No version precedes anchor_version, because those can be deleted before a month's end is known."""
    start_version = get_checkpoint_version(anchor_version + CHECKPOINT_INTERVAL - 1)
    return range(start_version, start_version + SAMPLE_VERSION_COUNT)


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
            or self._is_in_sample(model_version, month_ends)
        )

    def _is_in_sample(self, model_version: int, month_ends: frozenset[int]) -> bool:
        if (interval := self.policy.keep_sample_every) is None:
            return False
        latest_anchor = get_checkpoint_version(model_version) // interval * interval
        return any(model_version in _get_sample_versions(anchor) for anchor in (latest_anchor, *month_ends))


class Retention(Struct, frozen=True):
    """Past policies count as well, because a more generous policy cannot bring back a deleted version."""

    periods: tuple[RetentionPeriod, ...] = ()
    month_ends: frozenset[int] = frozenset()
    # No policy removes these.
    best_versions: frozenset[int] = frozenset()

    @property
    def first_recent_version(self) -> int:
        return max((period.first_recent_version for period in self.periods), default=0)

    def is_retained(self, model_version: int) -> bool:
        if model_version in self.best_versions:
            return True
        return all(period.is_retained(model_version, self.month_ends) for period in self.periods)

"""Deletes the weights and checkpoints that the retention policy no longer keeps."""

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.ledger.store.layout import get_segment_index
from guildhall.ledger.store.retention import Retention
from guildhall.ledger.store.step_store import StepStore


class Sweeper:
    def __init__(self, store: StepStore) -> None:
        self._store = store
        # By policy: no version below this one has a file that the policy removes.
        self._swept_versions: dict[RetentionPolicy, int] = {}
        self._best_versions: frozenset[int] = frozenset()

    def delete_expired_blobs(self, retention: Retention) -> None:
        """Blocks on the disk. Visits old segments again only after a change of policy or best version."""
        indexes = set(map(get_segment_index, self._best_versions - retention.best_versions))
        swept_versions = dict(self._swept_versions)
        for period in retention.periods:
            start_version, end_version = swept_versions.get(period.policy, 0), period.first_recent_version
            if end_version > start_version:
                indexes.update(range(get_segment_index(start_version), get_segment_index(end_version) + 1))
                swept_versions[period.policy] = end_version
        for index in sorted(indexes):
            self._store.delete_expired_blobs(index, retention)
        self._swept_versions, self._best_versions = swept_versions, retention.best_versions

"""Deletes the weights and checkpoints that the retention policy no longer keeps."""

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.ledger.store.layout import get_segment_index
from guildhall.ledger.store.retention import Retention
from guildhall.ledger.store.step_store import StepStore


class Sweeper:
    def __init__(self, store: StepStore) -> None:
        self._store = store
        self._policies: set[RetentionPolicy] = set()
        # Under _policies, no version below this one has an expired file.
        self._swept_version = 0
        self._best_versions: frozenset[int] = frozenset()

    def delete_expired_blobs(self, retention: Retention) -> None:
        """Blocks on the disk. Visits old segments again only after a change of policy or best version."""
        policies = {period.policy for period in retention.periods}
        if policies != self._policies:
            self._policies, self._swept_version = policies, 0
        for version in self._best_versions - retention.best_versions:
            if version < self._swept_version:
                self._store.delete_expired_blobs(get_segment_index(version), retention)
        self._best_versions = retention.best_versions
        end_version = retention.first_recent_version
        if end_version > self._swept_version:
            for index in range(get_segment_index(self._swept_version), get_segment_index(end_version) + 1):
                self._store.delete_expired_blobs(index, retention)
            self._swept_version = end_version

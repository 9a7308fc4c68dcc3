"""The retention policy of a new cooperative, and the storage that each choice needs. Imports PyTorch."""

import math

from guildhall.accounting.manifest import RetentionPolicy
from guildhall.accounting.records import CHECKPOINT_INTERVAL
from guildhall.cluster.spec import CooperativeSpec
from guildhall.ledger.store.retention import SAMPLE_VERSION_COUNT
from guildhall.models.factory import build_model

RECENT_VERSION_BYTES = 5 * 10**9
SAMPLE_INTERVAL = 10_000
# Estimates of a record's size.
RECORD_BASE_BYTES = 1500
ENTRY_BYTES = 64
PARAMETER_BYTES = 4


class StorageProjection:
    """The sizes on each replica, for the model and the founding members of spec."""

    def __init__(self, spec: CooperativeSpec) -> None:
        parameter_count = sum(map(math.prod, build_model(spec.model).parameter_shapes.values()))
        # A checkpoint is about as large as the weights.
        self._version_bytes = PARAMETER_BYTES * parameter_count * (1 + 1 / CHECKPOINT_INTERVAL)
        self._record_bytes = RECORD_BASE_BYTES + ENTRY_BYTES * len(spec.members)

    def create_sampled_policy(self) -> RetentionPolicy:
        keep_latest = max(SAMPLE_VERSION_COUNT, int(RECENT_VERSION_BYTES / self._version_bytes))
        return RetentionPolicy(keep_latest=keep_latest, keep_sample_every=SAMPLE_INTERVAL)

    def compute_fixed_bytes(self, policy: RetentionPolicy) -> float:
        return (policy.keep_latest or 0) * self._version_bytes

    def compute_bytes_per_step(self, policy: RetentionPolicy) -> float:
        fraction = 1 / (policy.keep_every or math.inf) + SAMPLE_VERSION_COUNT / (
            policy.keep_sample_every or math.inf
        )
        retained_fraction = 1 if policy.keep_latest is None else min(1, fraction)
        return self._record_bytes + retained_fraction * self._version_bytes

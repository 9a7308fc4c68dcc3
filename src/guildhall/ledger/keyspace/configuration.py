"""The keys of the ClusterConfiguration."""

from collections.abc import Mapping

import msgspec

from guildhall.config.cluster import ClusterConfiguration, ConfigurationTracker
from guildhall.ledger.keyspace import keys
from guildhall.ledger.keyspace.transactions import (
    Condition,
    Get,
    Put,
    RevisionCondition,
    TransactionResult,
    TransactionStore,
    ValueCondition,
)

# Both are outside keys.PREFIX, and so in no backup: a restored ledger adopts the files of its replicas.
CONFIGURATION_KEY = "cluster-configuration/1/value"
# Transactions compare this short value instead.
VERSION_KEY = "cluster-configuration/1/version"
CONFIGURATION_READ = Get(CONFIGURATION_KEY)


def create_version_condition(version: int) -> Condition:
    if version == 0:
        return RevisionCondition(VERSION_KEY, 0)
    return ValueCondition(VERSION_KEY, keys.encode_number(version))


def create_incarnation_conditions(incarnations: Mapping[str, int]) -> list[Condition]:
    """Return the conditions that no replica has restarted since it acknowledged a write."""
    return [
        ValueCondition(keys.INCARNATIONS + name, keys.encode_number(incarnation))
        for name, incarnation in incarnations.items()
    ]


def create_configuration_writes(configuration: ClusterConfiguration) -> list[Put]:
    return [
        Put(CONFIGURATION_KEY, keys.encode_value(configuration)),
        Put(VERSION_KEY, keys.encode_number(configuration.version)),
    ]


def decode_configuration(result: TransactionResult) -> ClusterConfiguration | None:
    """result must include CONFIGURATION_READ. Returns None until the ledger has adopted a configuration."""
    stored = result.values.get(CONFIGURATION_KEY)
    return msgspec.json.decode(stored.value, type=ClusterConfiguration) if stored else None


def track_configuration(tracker: ConfigurationTracker, result: TransactionResult) -> None:
    if configuration := decode_configuration(result):
        tracker.update_configuration(configuration)


async def refresh_configuration(store: TransactionStore, tracker: ConfigurationTracker) -> RevisionCondition:
    """Update tracker, and return the condition that the configuration has not changed since."""
    result = await store.run_transaction([], [CONFIGURATION_READ])
    track_configuration(tracker, result)
    stored = result.values.get(CONFIGURATION_KEY)
    return RevisionCondition(CONFIGURATION_KEY, stored.mod_revision if stored else 0)


async def write_configuration(
    store: TransactionStore, configuration: ClusterConfiguration
) -> TransactionResult:
    """Store configuration if it follows the stored version. The result includes CONFIGURATION_READ."""
    writes = create_configuration_writes(configuration)
    condition = create_version_condition(configuration.version - 1)
    return await store.run_transaction([condition], [*writes, CONFIGURATION_READ], [CONFIGURATION_READ])

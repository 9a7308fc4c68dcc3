"""What changed in the structures of earlier versions. Data is migrated in memory, on every read."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

Fields = dict[str, Any]

VERSION_1_MAX_STALENESS = 2


@dataclass(frozen=True, kw_only=True)
class Migration:
    # For each field that the stored version lacks, the value that keeps the behavior of its release.
    added: Mapping[str, object] = field(default_factory=dict)
    removed: tuple[str, ...] = ()

    def migrate_fields(self, fields: Fields) -> None:
        for name, value in self.added.items():
            fields.setdefault(name, value)
        for name in self.removed:
            fields.pop(name, None)


# Visits were lossless up to release 0.4.0.
VERSION_4_POLICY_MIGRATION = Migration(added={"visit_codec": "float32"})
# Only a decision of the operator paused training in release 0.2.0.
VERSION_2_POLICY_MIGRATION = Migration(
    added={"pause_on_convergence": False, **VERSION_4_POLICY_MIGRATION.added}
)
# Lists every new field of TrainingPolicy, whose own defaults are those of a new cooperative.
POLICY_MIGRATION = Migration(
    added={
        # Bounds no record of version 1.
        "max_stale_share": 0.6,
        # Release 0.1.0 had no budget, which let one profile stall every member.
        "probe_sample_budget": 512,
        # Has no effect until the cooperative adopts the pay rules of version 2.
        "validation_draw_size": 1024,
        "max_validation_draw_size": 1024,
        "task_weights": {},
        # Periods keep every gradient fresh and every member's quota, so they suit any earlier policy.
        "max_period": 128,
        "max_period_share": 0.0625,
        **VERSION_2_POLICY_MIGRATION.added,
    },
    removed=(),
)
# By table name, where "" is the top level. A cooperative file describes a new cooperative, so its policy
# gets the current defaults.
CONFIG_MIGRATIONS = {
    "": Migration(removed=("relay_fan_out",)),
    "topology": Migration(removed=("relay_fan_out",)),
    "policy": Migration(removed=POLICY_MIGRATION.removed),
}


def migrate_policy(owner: Fields, version: int) -> None:
    """Migrate the policy of owner, a change or control state of that format version, if it has one."""
    if "policy" not in owner:
        return
    policy = owner["policy"]
    if version in (3, 4):
        VERSION_4_POLICY_MIGRATION.migrate_fields(policy)
    elif version == 2:
        VERSION_2_POLICY_MIGRATION.migrate_fields(policy)
    elif version == 1:
        POLICY_MIGRATION.migrate_fields(policy)
        # In version 1, all members lagged equally. Only 1 keeps that: 2 would underpay distant members.
        if policy.get("max_staleness") == VERSION_1_MAX_STALENESS:
            policy["max_staleness"] = 1


def migrate_config(config: Fields) -> None:
    for table_name, migration in CONFIG_MIGRATIONS.items():
        table = config.get(table_name) if table_name else config
        if isinstance(table, dict):
            migration.migrate_fields(table)

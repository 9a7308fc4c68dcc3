"""What version 2 changed in the structures of version 1. Data is migrated in memory, on every read."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

Fields = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class Migration:
    # For each field that version 1 lacks, the value that keeps the behavior of release 0.1.0.
    added: Mapping[str, object] = field(default_factory=dict)
    removed: tuple[str, ...] = ()

    def migrate_fields(self, fields: Fields) -> None:
        for name, value in self.added.items():
            fields.setdefault(name, value)
        for name in self.removed:
            fields.pop(name, None)


# Lists every new field of TrainingPolicy, whose own defaults are those of a new cooperative.
POLICY_MIGRATION = Migration(
    added={
        # Release 0.1.0 applied max_staleness to whole steps. With its default of 0, this has no effect.
        "max_stale_share": 0.5,
        # Release 0.1.0 had no budget, which let one profile stall every member.
        "probe_sample_budget": 512,
        # Has no effect until the cooperative adopts the pay rules of version 2.
        "validation_draw_size": 1024,
        "task_weights": {},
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


def migrate_policy(owner: Fields) -> None:
    """Migrate the policy of owner, a version 1 change or control state, if it has one."""
    if "policy" in owner:
        POLICY_MIGRATION.migrate_fields(owner["policy"])


def migrate_config(config: Fields) -> None:
    for table_name, migration in CONFIG_MIGRATIONS.items():
        table = config.get(table_name) if table_name else config
        if isinstance(table, dict):
            migration.migrate_fields(table)

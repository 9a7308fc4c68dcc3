"""Clusters that train a small model quickly, for comparison with a reference."""

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.cluster.spec import SyntheticValidation
from tests.support.cluster import create_test_spec
from tests.support.models import create_small_spec
from tests.support.waiting import wait_until


def create_training_spec(
    member_count, nodes_per_member=1, deadline_seconds=60.0, orchestrator=None, **fields
):
    """By default the deadline is so long that a busy test machine does not make a member late."""
    overrides = {
        "orchestrator": {"min_step_interval_seconds": 0.03} | (orchestrator or {}),
        "worker": {"min_deadline_seconds": deadline_seconds, "max_deadline_seconds": deadline_seconds},
    }
    defaults = {
        "model": create_small_spec(),
        "policy": TrainingPolicy(target_batch_size=12 * member_count),
        "validation": SyntheticValidation(sample_count=64),
        "orchestrator_count": 1,
        "api_count": 1,
    }
    return create_test_spec(member_count, nodes_per_member, overrides, **defaults | fields)


def wait_for_entry(cluster, member_id, predicate=lambda entry: entry.path, start_step=0):
    """Return the member's first committed entry that satisfies predicate; by default, a completed visit."""
    with cluster.create_client("auditor") as client:
        return wait_until(
            lambda: next(filter(predicate, client.iterate_entries(member_id, start_step)), None), 180
        )


def wait_for_members(cluster):
    """Return the first step by which every member has completed a visit."""
    return max(wait_for_entry(cluster, member_id).step for member_id in cluster.get_status().member_ids)

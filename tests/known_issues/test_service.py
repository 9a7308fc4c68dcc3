"""Open bugs of the service. Each test asserts the promised behavior."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.events import TokenIssued
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.ledger.control.record_budget import measure_change
from guildhall.ledger.store.state import advance_state, encode_snapshot
from tests.support.cluster import run_cluster
from tests.support.replica_chain import Chain
from tests.support.training import create_training_spec, wait_for_entry


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@expect_failure("at the minimum group, one veto withholds every update of the step")
def test_veto_leaves_the_other_members_updates_applied(tmp_path):
    spec = create_training_spec(8, policy=TrainingPolicy(target_batch_size=8 * 256, max_quota=256))
    members = (
        replace(member, disclosure="operator", nodes=(replace(member.nodes[0], sample_count=10**6),))
        for member in spec.members
    )
    spec = replace(spec, members=tuple(members), worker_count=1)
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("member-000") as client:
        client.edit_profile("member-000", 0, [MaxUpdateNorm(0)])
        step = wait_for_entry(cluster, "member-000", lambda entry: entry.status == "vetoed").step
        entry = wait_for_entry(cluster, "member-001", lambda entry: True, step)
    assert (entry.status, entry.reason) == ("applied", None)


@expect_failure("every snapshot repeats a member's tokens, which its budget counts once")
def test_record_budget_covers_the_growth_of_snapshots():
    def measure_snapshots(*changes):
        chain, state, byte_count = Chain(), None, 0
        chain.append_step(*changes)
        chain.append_steps(10)
        for payload in chain.payloads:
            state = advance_state(state, payload.record)
            byte_count += len(encode_snapshot(state))
        return byte_count

    token = TokenIssued("0123456789abcdef" * 4, "member", "member-0")
    assert measure_snapshots(token) - measure_snapshots() <= measure_change(token)

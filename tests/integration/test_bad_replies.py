from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from tests.support.cluster import run_cluster
from tests.support.interceptors import CORRUPTIONS, DEADLINE_SECONDS, LATE_FIELDS, is_faulty_step
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members

EXPECTED_REASONS = dict.fromkeys(CORRUPTIONS, "invalid") | dict.fromkeys(LATE_FIELDS, "late")
MEMBER_IDS = ["healthy", "duplicating", *EXPECTED_REASONS]


def test_bad_reply_skips_only_its_member_and_a_duplicate_counts_once(tmp_path):
    policy = TrainingPolicy(target_batch_size=12 * len(MEMBER_IDS))
    spec = create_training_spec(len(MEMBER_IDS), deadline_seconds=DEADLINE_SECONDS, policy=policy)
    members = (replace(member, member_id=name) for member, name in zip(spec.members, MEMBER_IDS, strict=True))
    spec = replace(spec, members=tuple(members))
    with run_cluster(tmp_path, spec, "tests.support.interceptors:run_faulty_agent") as cluster:
        first_step = wait_for_members(cluster)
        for member_id, reason in EXPECTED_REASONS.items():
            skipped_entry = wait_for_entry(cluster, member_id, lambda entry, r=reason: entry.reason == r)
            assert is_faulty_step(skipped_entry.step)
            wait_for_entry(cluster, member_id, lambda entry: entry.status == "applied", skipped_entry.step)
        run = RecordedRun(cluster, spec)

    for entry in (entry for step in run.steps[first_step:] for entry in step.entries):
        if entry.member_id not in EXPECTED_REASONS:
            assert (entry.status, len(entry.path)) == ("applied", 1), entry
        elif is_faulty_step(entry.step):
            # An oversized frame closes the connection, and the agent is absent until it reconnects.
            assert entry.reason in (EXPECTED_REASONS[entry.member_id], "absent"), entry
    run.verify_steps()

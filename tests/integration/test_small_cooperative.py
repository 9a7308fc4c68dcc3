"""Nine members train with the default quotas, and three protected ones cannot hold up the other six."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.export_format import StepFrame, read_export
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.accounting.records import decode_record
from guildhall.accounting.steps.absences import LONG_ABSENCE_STEP_COUNT
from guildhall.accounting.steps.noise_floor import get_min_sample_count
from guildhall.testing.checks.reference_schedule import replay_schedule
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members

DISCLOSURES = ("members", "operator", "protected") * 2 + ("protected",) * 3
CLINIC_IDS = [f"member-00{index}" for index in range(6, 9)]


def test_six_members_are_applied_in_every_step_while_three_protected_ones_veto_or_are_absent(tmp_path):
    spec = create_training_spec(9, policy=TrainingPolicy(), worker_count=1)
    members = (replace(each, disclosure=name) for each, name in zip(spec.members, DISCLOSURES, strict=True))
    spec = replace(spec, members=tuple(members))
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("operator") as operator:
        first_step = wait_for_members(cluster)
        wait_for_steps(cluster, 3)
        for member_id in CLINIC_IDS:
            with cluster.create_client(member_id) as client:
                client.edit_profile(member_id, 0, [MaxUpdateNorm(0)])
        wait_for_entry(cluster, CLINIC_IDS[-1], lambda entry: entry.status == "vetoed")
        wait_for_steps(cluster, 10)
        assert operator.get_status().stopped_member_count == 0
        # Smaller steps shorten the wait for the warning.
        operator.set_policy(replace(spec.policy, target_batch_size=36))
        cluster.stop([f"{member_id}-node-0" for member_id in CLINIC_IDS])
        end_step = wait_for_status(cluster, lambda status: status.stopped_member_count == 3).model_version
        output = run_guildhall(
            *("status", "--api-url", cluster.admin.api_urls[0], "--ca-file", cluster.admin.ca_file),
            *("--token-file", cluster.admin.get_token_file("operator")),
        ).stdout
        with cluster.create_client("auditor") as auditor:
            auditor.download_export(export_path := tmp_path / "export", weights_from=None)
            steps = [auditor.get_step(step) for step in range(first_step, end_step)]

    assert "3 of the members had no update applied in the last 100 steps" in output
    assert len(steps) >= LONG_ABSENCE_STEP_COUNT
    assert {entry.status for step in steps for entry in step.entries[:6]} == {"applied"}
    reasons = [tuple(entry.reason for entry in step.entries[6:]) for step in steps]
    assert all((reason,) * 3 in reasons for reason in (None, "max_update_norm", "absent"))
    records = [decode_record(each.record) for each in read_export(export_path) if isinstance(each, StepFrame)]
    assert records[1].batch_size == pytest.approx(get_min_sample_count(spec.model), abs=9)
    assert not list(replay_schedule(records))
    audit_export(export_path)

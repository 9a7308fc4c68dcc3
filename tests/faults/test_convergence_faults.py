"""Faults during the default pause on convergence, and between a resumption's cause and its first step."""

import shutil

from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.profiles import DenyAll
from guildhall.cluster.spec import MemberSpec, SyntheticValidation
from guildhall.config import SyntheticSource
from tests.support.cluster import run_cluster, wait_for_status
from tests.support.training import create_training_spec


def wait_for_pause(cluster, min_epoch=0):
    def has_converged(status):
        is_paused = "has not improved" in (status.pause_reason or "")
        return is_paused and not status.steps_in_flight and status.epoch >= min_epoch

    return wait_for_status(cluster, has_converged, timeout_seconds=400)


def crash_services(cluster, erased_name=None):
    for name in cluster.list_names():
        if cluster.get_role(name) != "agent" and cluster.get_pid(name):
            cluster.kill_process(name)
    if erased_name:
        shutil.rmtree(cluster.get_data_directory(erased_name))
    cluster.start()


def test_pause_veto_and_resumption_survive_crashes_of_all_services(tmp_path):
    members = tuple(
        MemberSpec(member_id=f"member-{index}", nodes=(SyntheticSource(seed=index, sample_count=200),))
        for index in range(2)
    )
    spec = create_training_spec(
        len(members),
        orchestrator={"min_step_interval_seconds": 0},
        members=members,
        validation=SyntheticValidation(sample_count=128),
        worker_count=1,
    )
    spec = replace(spec, policy=replace(spec.policy, pause_on_convergence=True, validation_draw_size=16))
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("operator") as operator:
        paused = wait_for_pause(cluster)
        version, best = paused.model_version, operator.get_best_model()
        crash_services(cluster)
        assert wait_for_pause(cluster, paused.epoch + 1).model_version == version
        assert operator.get_best_model() == best

        cluster.stop(["worker-0"])
        with cluster.create_client("member-0") as member:
            member.edit_profile("member-0", 0, [DenyAll()])
        operator.set_paused(False)
        crash_services(cluster, erased_name="ledger-0")
        wait_for_status(cluster, lambda status: status.model_version >= version + 20)
        with cluster.create_client("auditor") as auditor:
            assert "applied" not in {entry.status for entry in auditor.iterate_entries("member-0", version)}
            auditor.download_export(tmp_path / "ledger.export", weights_from=None)
    assert audit_export(tmp_path / "ledger.export").head.model_version >= version + 20

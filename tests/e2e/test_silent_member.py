"""An agent that is connected but silent lets no other member train alone through a resumption."""

import psutil
from msgspec.structs import replace

from guildhall.accounting.convergence import MIN_PLATEAU_STEP_COUNT
from tests.e2e.test_convergence import MEMBERS, request_resumption, wait_for_convergence
from tests.support.cluster import run_cluster, wait_for_status
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members
from tests.support.waiting import wait_until


def test_resumption_stops_for_a_silent_agent_and_continues_when_it_answers(tmp_path):
    spec = create_training_spec(
        2,
        deadline_seconds=3.0,
        orchestrator={"min_step_interval_seconds": 0},
        members=MEMBERS,
        worker_count=2,
    )
    spec = replace(spec, policy=replace(spec.policy, pause_on_convergence=True, validation_draw_size=16))
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        wait_for_members(cluster)
        start_version = wait_for_convergence(cluster).model_version
        agent = psutil.Process(cluster.get_pid("member-1-node-0"))
        agent.suspend()
        try:
            wait_until(lambda: agent.status() == psutil.STATUS_STOPPED)
            request_resumption(cluster)
            wait_for_status(cluster, lambda status: status.model_version > start_version)
            paused = wait_for_status(
                cluster,
                lambda status: (
                    status.model_version >= start_version + MIN_PLATEAU_STEP_COUNT
                    or ("when 1 more" in (status.pause_reason or "") and not status.steps_in_flight)
                ),
            )
        finally:
            agent.resume()
        # The steps in flight commit, on each of the workers to which the agent is connected.
        assert paused.model_version - start_version < MIN_PLATEAU_STEP_COUNT / 4
        assert wait_for_entry(cluster, "member-1", start_step=paused.model_version).status == "applied"

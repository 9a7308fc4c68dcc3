"""A second machine runs a copy of a node's directory on its own files."""

from msgspec.structs import replace

from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, load_config, write_config
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.members import run_agent_process, write_risk_examples
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until


def test_first_agent_trains_until_it_stops_and_the_copy_then_takes_over(tmp_path):
    source = write_risk_examples(tmp_path / "original.csv", 100)
    member = MemberSpec(member_id="cloned", nodes=(source,), disclosure="members")
    spec = create_training_spec(1)
    # With three workers, one is outside the member's route and has no agent of the node.
    spec = replace(spec, members=(*spec.members, member), worker_count=3)
    config_path, log_path = tmp_path / "copy.toml", tmp_path / "copy.log"
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("cloned") as client:
        wait_for_entry(cluster, "cloned")
        config = load_config(cluster.get_config_path("cloned-node-0"), AgentConfig)
        copied_source = write_risk_examples(tmp_path / "copy.csv", 150)
        write_config(config_path, replace(config, data=copied_source, data_directory=tmp_path / "index"))

        with run_agent_process(config_path, log_path):
            wait_until(lambda: "another agent is connected" in log_path.read_text())
            start_step = wait_for_steps(cluster, 1)
            wait_for_steps(cluster, 40)
            assert "absent" not in {entry.reason for entry in client.iterate_entries("cloned", start_step)}
            assert client.get_member("cloned").sample_count == 100

            cluster.kill_process("cloned-node-0")
            wait_until(lambda: client.get_member("cloned").sample_count == 150)
            wait_for_entry(cluster, "cloned", start_step=wait_for_steps(cluster, 5))

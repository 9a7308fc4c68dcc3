"""Nodes whose files change on a running cluster, and what their members are told."""

import pytest
from msgspec.structs import replace

from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, load_config
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.commands import run_guildhall
from tests.support.members import get_failures, write_risk_examples
from tests.support.training import create_training_spec, wait_for_entry
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("files")
    members = [
        MemberSpec(
            member_id=name,
            nodes=(write_risk_examples(directory / f"{name}.csv", 100),),
            disclosure="members",
        )
        for name in ("growing", "damaged")
    ]
    spec = create_training_spec(1)
    with run_cluster(directory / "cluster", replace(spec, members=(*spec.members, *members))) as cluster:
        yield cluster


def test_append_is_trained_on_and_earlier_entries_still_verify(cluster):
    config_path = cluster.get_config_path("growing-node-0")
    config = load_config(config_path, AgentConfig)
    earlier_step = wait_for_entry(cluster, "growing").step
    with config.data.paths[0].open("a") as file:
        file.write("new,insurance-risk,low\nNEW,insurance-risk,low\ninvalid,insurance-risk,unknown\n")

    with cluster.create_client("growing") as client:
        wait_until(lambda: client.get_member("growing").sample_count == 101)
        later_step = wait_for_entry(cluster, "growing", start_step=wait_for_steps(cluster, 10)).step
        for step in earlier_step, later_step:
            assert get_failures(verify_entry(client, "growing", step, [config])) == {}
    expected = "growing.csv: line 104: label"
    wait_until(lambda: expected in cluster.get_log_path(config.name).read_text())
    for options in [], ["--left-out"]:
        assert expected in run_guildhall("node", "data", "--config", config_path, *options).stdout


def test_member_is_told_that_its_node_has_no_usable_data_until_the_file_is_repaired(cluster):
    [path] = load_config(cluster.get_config_path("damaged-node-0"), AgentConfig).data.paths
    start_step = wait_for_entry(cluster, "damaged").step
    path.write_text(path.read_text(), "utf-16")
    step = wait_for_entry(cluster, "damaged", lambda entry: entry.reason == "no_data", start_step).step

    admin = cluster.admin
    options = [
        "--api-url",
        admin.api_urls[0],
        "--ca-file",
        admin.ca_file,
        "--token-file",
        admin.token_files["damaged"],
    ]
    assert "no usable data" in run_guildhall("node", "list", *options).stdout
    explanation = run_guildhall("explain", *options).stdout
    assert "Node damaged-node-0 has no usable data" in explanation
    assert "skipped: no node had usable data" in explanation
    write_risk_examples(path, 100)
    assert wait_for_entry(cluster, "damaged", start_step=step).status == "applied"

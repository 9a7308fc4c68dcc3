"""Follows docs/deployment.md, with every host of the example inventory on loopback."""

import asyncio
import contextlib
import shutil

from msgspec.structs import replace

from guildhall.cluster.admin import AdminDirectory
from guildhall.cluster.host import Host
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.ports import allocate_ports
from guildhall.cluster.readiness import fetch_readiness
from guildhall.config import LedgerConfig, load_config, write_config
from tests.support.commands import run_guildhall
from tests.support.docs import REPOSITORY_DIRECTORY, DocumentRunner
from tests.support.waiting import wait_until


def test_documented_commands_deploy_the_example_cooperative(tmp_path):
    shutil.copytree(REPOSITORY_DIRECTORY / "examples" / "deployment", tmp_path, dirs_exist_ok=True)
    hosts = tuple(
        replace(host, address="127.0.0.1", base_port=allocate_ports(1)[0])
        for host in load_config(tmp_path / "inventory.toml", Inventory).hosts
    )
    write_config(tmp_path / "inventory.toml", Inventory(hosts=hosts, listen_host="127.0.0.1"))
    runner = DocumentRunner("docs/deployment.md", tmp_path)
    runner.run_section("Generate")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(
                Host((tmp_path / "deployment/hosts" / host.name).rename(tmp_path / host.name))
            )
            runner.replacements = {"core-a": host.name}
            assert "stopped" not in runner.run_section("Start a host")
        admin = AdminDirectory(tmp_path / "deployment/admin")
        wait_until(lambda: all(map(admin.is_api_ready, admin.api_urls)))
        with admin.create_client("operator") as client:
            wait_until(lambda: sum(worker.is_connected for worker in client.get_health().workers) == 4)
            manifest = client.get_cooperative().manifest
            assert (manifest.currency, manifest.time_zone) == ("EUR", "Europe/Berlin")
            assert [member.member_id for member in client.list_members()] == ["north-clinic", "harbor-union"]
            assert [skill.name for skill in client.list_skills()] == ["insurance-risk"]

            runner = DocumentRunner("docs/deployment.md", tmp_path)
            new_host = replace(
                hosts[3],
                name="core-f",
                address="localhost",
                roles=("ledger", "worker"),
                base_port=allocate_ports(1)[0],
            )
            hosts = (*hosts[:3], new_host, *hosts[4:-1], replace(hosts[-1], roles=("worker",)))
            write_config(tmp_path / "inventory.toml", Inventory(hosts=hosts, listen_host="127.0.0.1"))
            runner.run_section("Change the hosts")
            for host in hosts:
                shutil.copytree(
                    tmp_path / "deployment-2/hosts" / host.name, tmp_path / host.name, dirs_exist_ok=True
                )
            stack.enter_context(Host(tmp_path / "core-f"))
            runner.replacements = {"core-a": "core-f"}
            runner.run_section("Start the new processes")
            runner.run_section("Apply the change")
            replica, worker = Host(tmp_path / "core-f").list_names()
            wait_for_hosts(
                client, f"ledger-0 ledger-1 ledger-2 {replica} ledger-4 {worker} worker-0 worker-1 worker-2"
            )
            client.admit_member("later-member")
            assert (
                "worker-3 is running, but" in run_guildhall("host", "status", tmp_path / "compute-b").stderr
            )
            assert "is not in version=" in read_problem(tmp_path / "core-d/config/ledger-3.toml")

            runner.run_section("Repeat or undo a change")
            wait_for_hosts(
                client, "ledger-0 ledger-1 ledger-2 ledger-3 ledger-4 worker-0 worker-1 worker-2 worker-3"
            )
            run_guildhall("host", "down", tmp_path / "compute-b", "--name=worker-3")
            assert not Host(tmp_path / "compute-b").list_retired_names()
            runner.replacements = {"core-a": "core-c"}
            assert runner.run_section("Restart all hosts").splitlines() == [
                "Restarted ledger-2.",
                "Restarted api-1.",
            ]
            assert client.get_member("later-member").is_enrolled


def wait_for_hosts(client, names):
    def has_hosts():
        health = client.get_health()
        states = {replica.name: replica.is_reachable for replica in health.replicas}
        states |= {worker.name: worker.is_connected for worker in health.workers}
        return states == dict.fromkeys(names.split(), True)

    wait_until(has_hosts)


def read_problem(config_file):
    config = load_config(config_file, LedgerConfig)
    replicas = tuple(replica for replica in config.topology.replicas if replica.name == config.name)
    states = asyncio.run(fetch_readiness(replace(config.topology, replicas=replicas), config.tls))
    return states[config.name].problem

import asyncio
import contextlib
import subprocess
import tomllib
from datetime import timedelta

import pytest
from msgspec.structs import replace

from guildhall.cluster.generation import generate_deployment, regenerate_deployment
from guildhall.cluster.host import Host
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.ports import allocate_ports
from guildhall.cluster.spec import CooperativeSpec
from guildhall.config import CustodianConfig, Endpoint, WorkerConfig, load_config, write_config
from guildhall.errors import InvalidInputError
from guildhall.protection.credentials import create_custodian_directory, read_custodian_key
from guildhall.protection.sealing import verify_session_key
from guildhall.transport.certificates import Authority, load_key_pair, read_certificates
from guildhall.worker.custodian_links import CustodianLinks
from tests.support.commands import GUILDHALL_COMMAND, run_guildhall
from tests.support.docs import REPOSITORY_DIRECTORY

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples" / "deployment"
SPEC = load_config(EXAMPLE_DIRECTORY / "cooperative.toml", CooperativeSpec)
INVENTORY = replace(load_config(EXAMPLE_DIRECTORY / "inventory.toml", Inventory), data_directory=None)


@contextlib.contextmanager
def run_custodian(config_file):
    write_config(config_file, replace(load_config(config_file, CustodianConfig), listen_host="127.0.0.1"))
    with subprocess.Popen([*GUILDHALL_COMMAND, "custodian", "run", "--config", config_file]) as process:
        try:
            yield
        finally:
            process.terminate()


async def read_session_keys(config, has_finished):
    reports = [()]
    task = asyncio.create_task(CustodianLinks(config, reports.append).run())
    async with asyncio.timeout(60):
        while not (reports[-1] and has_finished()):
            await asyncio.sleep(0.05)
    task.cancel()
    return reports[-1]


def test_workers_use_an_independent_custodian_and_none_that_the_operator_certified(tmp_path, caplog):
    generate_deployment(first := tmp_path / "first", SPEC, INVENTORY)
    addresses = [f"127.0.0.1:{port}" for port in allocate_ports(2)]
    directory, service_ca_file = tmp_path / "custodian", first / "admin" / "service-ca.crt"
    output = run_guildhall(
        "custodian", "init", directory, *addresses, "--service-ca-file", service_ca_file
    ).stdout
    pinned_key = tomllib.loads(output[output.index("custodian_key") :].splitlines()[0])["custodian_key"]
    cooperative_file = directory / "cooperative.toml"
    cooperative_file.write_text(
        (EXAMPLE_DIRECTORY / "cooperative.toml").read_text() + output[output.index("[custodian]") :]
    )
    spec = replace(SPEC, custodian=load_config(cooperative_file, CooperativeSpec).custodian)
    host = Host(regenerate_deployment(tmp_path / "second", spec, INVENTORY, first)["compute-b"])
    config = load_config(host.get_config_path("worker-2"), WorkerConfig)
    operator = Authority.load(service_ca_file, service_ca_file.with_suffix(".key"))
    operator.issue_service_certificate("custodian-1", "custodian", ["127.0.0.1"]).save(
        directory / "custodian-1" / "custodian.crt", directory / "custodian-1" / "custodian.key"
    )

    with (
        run_custodian(directory / "custodian-0/custodian.toml"),
        run_custodian(directory / "custodian-1/custodian.toml"),
    ):
        [session_key] = asyncio.run(read_session_keys(config, lambda: "verify failed" in caplog.text))

    assert verify_session_key(session_key, pinned_key)
    assert [path.name for path in (tmp_path / "second").rglob("custodian*")] == 2 * [
        "custodian-authority.crt"
    ]
    assert {path.stat().st_mode & 0o777 for path in directory.rglob("*.key")} == {0o600}


def test_operator_cannot_generate_a_custodian_for_a_deployment(tmp_path):
    host = replace(INVENTORY.hosts[0], roles=(*INVENTORY.hosts[0].roles, "custodian"))
    with pytest.raises(InvalidInputError, match="custodian init"):
        generate_deployment(tmp_path, SPEC, replace(INVENTORY, hosts=(host, *INVENTORY.hosts[1:])))


def test_benchmark_hosts_share_one_custodian_authority(tmp_path):
    hosts = [replace(host, roles=(*host.roles, "custodian")) for host in INVENTORY.hosts[:2]]
    inventory = replace(INVENTORY, hosts=(*hosts, *INVENTORY.hosts[2:]))
    directories = generate_deployment(tmp_path, SPEC, inventory, allows_custodians=True)
    custodian = load_config(
        Host(directories["compute-b"]).get_config_path("worker-2"), WorkerConfig
    ).custodian
    assert [endpoint.host for endpoint in custodian.endpoints] == [host.address for host in hosts]
    for host, endpoint in zip(hosts, custodian.endpoints, strict=True):
        config = load_config(Host(directories[host.name]).get_config_path(endpoint.name), CustodianConfig)
        assert read_custodian_key(config.authority_file) == read_custodian_key(custodian.ca_file)


def test_malformed_address_is_refused(tmp_path):
    arguments = (
        "custodian",
        "init",
        tmp_path / "output",
        "example.org",
        "--service-ca-file",
        tmp_path / "absent",
    )
    assert "is not HOST:PORT" in run_guildhall(*arguments, expected_exit_code=1).stderr


def test_renewal_extends_a_custodian_certificate_under_the_same_keys(tmp_path, monkeypatch):
    (service_ca_file := tmp_path / "service-ca.crt").write_text(Authority.create("service").certificate_pem)
    monkeypatch.setattr("guildhall.transport.certificates.SERVICE_VALIDITY", timedelta(days=-1))
    endpoint = Endpoint(name="custodian-0", host="127.0.0.1", port=7500)
    authority_file = create_custodian_directory(tmp_path / "custodian", service_ca_file, [endpoint])
    config_file = tmp_path / "custodian/custodian-0/custodian.toml"
    config = load_config(config_file, CustodianConfig)
    [expired] = read_certificates(config.tls.certificate_file)
    run_guildhall("custodian", "renew", "--config", config_file)
    renewed, _ = load_key_pair(config.tls.certificate_file, config.tls.key_file)
    assert renewed.not_valid_after_utc - expired.not_valid_after_utc > timedelta(days=3650)
    renewed.verify_directly_issued_by(read_certificates(authority_file)[0])
    assert read_custodian_key(config.authority_file) == read_custodian_key(authority_file)

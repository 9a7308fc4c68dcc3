import shutil

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillGain
from guildhall.cluster.certificate_renewal import renew_deployment_certificates
from guildhall.cluster.generation import generate_deployment, regenerate_deployment
from guildhall.cluster.host import Host
from guildhall.cluster.inventory import Inventory
from guildhall.cluster.seeding import seed_replicas
from guildhall.cluster.spec import CooperativeSpec, MemberSpec, SkillSpec
from guildhall.config import FileSource, LedgerConfig, OrchestratorConfig, WorkerConfig, load_config
from guildhall.errors import ConflictError, GuildhallError, InvalidInputError, NotFoundError
from guildhall.transport.certificates import Authority, read_certificates
from tests.support.commands import run_guildhall
from tests.support.docs import REPOSITORY_DIRECTORY
from tests.support.pretrained import PRETRAINED_MODEL, require_pretrained_model

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples" / "deployment"
SPEC = load_config(EXAMPLE_DIRECTORY / "cooperative.toml", CooperativeSpec)
INVENTORY = replace(load_config(EXAMPLE_DIRECTORY / "inventory.toml", Inventory), data_directory=None)


def test_each_host_receives_only_its_own_secrets(tmp_path):
    directories = generate_deployment(tmp_path, SPEC, INVENTORY)
    keys = {name: {path.stem for path in directory.rglob("*.key")} for name, directory in directories.items()}
    assert keys["core-a"] == {"ledger-0", "orchestrator-0", "api-0", "agent-ca"}
    assert keys["core-b"] == {"ledger-1", "orchestrator-1"}
    assert keys["compute-b"] == {"worker-2", "worker-3"}
    assert not Host(directories["compute-b"]).genesis_file.exists()
    assert not list((tmp_path / "hosts").rglob("*.token"))
    secret_paths = [*tmp_path.rglob("*.key"), *tmp_path.rglob("*.token"), *tmp_path.rglob("genesis.*")]
    assert {path.stat().st_mode & 0o777 for path in secret_paths} == {0o600}


def test_host_directory_is_relocatable(tmp_path):
    directories = generate_deployment(tmp_path / "output", SPEC, INVENTORY)
    host = Host(directories["core-a"].rename(tmp_path / "moved"))
    config = load_config(host.get_config_path("ledger-0"), LedgerConfig)
    assert config.data_directory == host.get_data_directory("ledger-0") == tmp_path / "moved/data/ledger-0"
    assert config.tls.key_file.is_file()
    assert (config.topology.replicas[1].host, config.topology.replicas[1].port) == (
        "core-b.example.org",
        7400,
    )


def test_replica_is_seeded_once_even_after_losing_its_data(tmp_path):
    host = Host(generate_deployment(tmp_path, SPEC, INVENTORY)["core-a"])
    assert seed_replicas(host) == ["ledger-0"]
    shutil.rmtree(host.get_data_directory("ledger-0"))
    with pytest.raises(ConflictError, match="already initialized"):
        seed_replicas(host)


def test_seeding_keeps_existing_data(tmp_path):
    host = Host(generate_deployment(tmp_path, SPEC, INVENTORY)["core-a"])
    (host.get_data_directory("ledger-0") / "existing").mkdir(parents=True)
    with pytest.raises(ConflictError, match="is not empty"):
        seed_replicas(host)


def test_process_override_takes_precedence_over_role_override(tmp_path):
    overrides = {"orchestrator": {"max_steps_in_flight": 9}, "orchestrator-1": {"max_steps_in_flight": 3}}
    directories = generate_deployment(tmp_path, replace(SPEC, overrides=overrides), INVENTORY)
    configs = [
        load_config(path, OrchestratorConfig) for path in sorted(tmp_path.rglob("orchestrator-*.toml"))
    ]
    assert [config.max_steps_in_flight for config in configs] == [9, 3, 9]
    assert (
        load_config(Host(directories["compute-a"]).get_config_path("worker-0"), WorkerConfig).scorer_count
        == 8
    )


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"time_zone": "Berlin"}, "Berlin"),
        ({"currency": "euros"}, "euros"),
        ({"members": SPEC.members * 2}, "already enrolled"),
        ({"members": (MemberSpec(member_id="operator"),)}, "reserved"),
        ({"members": (MemberSpec(member_id="a", rules=(MaxSkillGain("unknown"),)),)}, "skill='unknown'"),
        ({"members": (MemberSpec(member_id="a", nodes=(SPEC.validation,)),)}, "no host has role='agent'"),
        ({"skills": (SkillSpec(name="copy", probe=SPEC.validation),)}, "validation set"),
        ({"validation": FileSource(paths=())}, "no examples"),
        ({"overrides": {"workers": {}}}, "workers"),
        ({"overrides": {"worker": {"scorer_cuont": 1}}}, "scorer_cuont"),
    ],
)
def test_invalid_cooperative_is_refused_and_leaves_no_files(tmp_path, fields, expected_message):
    with pytest.raises(GuildhallError, match=expected_message):
        generate_deployment(tmp_path, replace(SPEC, **fields), INVENTORY)
    assert list(tmp_path.iterdir()) == []


def test_nonempty_output_directory_is_left_unchanged(tmp_path):
    (tmp_path / "notes.txt").touch()
    with pytest.raises(ConflictError, match="is not empty"):
        generate_deployment(tmp_path, SPEC, INVENTORY)
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


@pytest.mark.parametrize(
    ("original", "replacement", "expected_message"),
    [
        ('["ledger", "orchestrator", "api"]', '["api"]', "4 ledger roles"),
        ('"worker", "worker"', '"api"', "no host has role='worker'"),
        ('name = "core-b"', 'name = "core-a"', "2 hosts have name='core-a'"),
        ("core-b.example.org", "core-a.example.org", "both use port=7400"),
        ("core-b.example.org", "https://core-b", r"hosts\[1\].address"),
        ("base_port", "baseport", "baseport"),
    ],
)
def test_invalid_inventory_is_refused(tmp_path, original, replacement, expected_message):
    path = tmp_path / "inventory.toml"
    path.write_text((EXAMPLE_DIRECTORY / "inventory.toml").read_text().replace(original, replacement))
    with pytest.raises(InvalidInputError, match=expected_message):
        generate_deployment(tmp_path / "output", SPEC, load_config(path, Inventory))


def test_deployment_that_is_generated_again_before_its_first_start_initializes_the_same_ledger(tmp_path):
    first = generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    second = regenerate_deployment(tmp_path / "second", SPEC, INVENTORY, tmp_path / "first")
    host = Host(second["core-a"])
    assert host.genesis_file.read_bytes() == Host(first["core-b"]).genesis_file.read_bytes()
    assert host.genesis_file.stat().st_mode & 0o777 == 0o600
    assert not Host(second["compute-b"]).genesis_file.exists()
    assert seed_replicas(host) == ["ledger-0"]


def test_regeneration_creates_no_ledger_and_refuses_to_move_all_replicas(tmp_path):
    first = generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    seed_replicas(Host(first["core-a"]))
    shutil.rmtree(first["core-b"])
    directories = regenerate_deployment(tmp_path / "second", SPEC, INVENTORY, tmp_path / "first")
    for name in "core-a", "core-b":
        with pytest.raises(ConflictError, match=r"has no genesis\.msgpack.*--previous"):
            seed_replicas(Host(directories[name]))
    with pytest.raises(InvalidInputError, match=r"ledger-0 at core-a\.example\.org:7400"):
        regenerate_deployment(
            tmp_path / "third", SPEC, replace(INVENTORY, base_port=8000), tmp_path / "first"
        )


def test_moved_replica_gets_a_new_name_and_no_genesis(tmp_path):
    def regenerate_hosts(**fields):
        hosts = (replace(INVENTORY.hosts[0], **fields), *INVENTORY.hosts[1:])
        return regenerate_deployment(
            tmp_path / "second", SPEC, replace(INVENTORY, hosts=hosts), tmp_path / "first"
        )

    generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    with pytest.raises(InvalidInputError, match="moves ledger-0 from port=7400 to port=7401"):
        regenerate_hosts(roles=("orchestrator", "ledger"))
    hosts = {name: Host(directory) for name, directory in regenerate_hosts(address="new.example.org").items()}
    assert (hosts["core-a"].list_names("ledger"), hosts["core-b"].list_names("ledger")) == (
        ["ledger-316589b9"],
        ["ledger-1"],
    )
    assert not hosts["core-a"].genesis_file.exists()


def test_regeneration_moves_no_process_name_to_another_host(tmp_path):
    first = generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    added_roles = {"compute-a": ("worker",), "core-a": ("orchestrator",)}
    hosts = [replace(host, roles=host.roles + added_roles.get(host.name, ())) for host in INVENTORY.hosts]
    inventory = replace(INVENTORY, hosts=tuple(hosts))
    second = regenerate_deployment(tmp_path / "second", SPEC, inventory, tmp_path / "first")
    assert all(set(Host(first[name]).list_names()) <= set(Host(second[name]).list_names()) for name in first)
    names = {name for directory in second.values() for name in Host(directory).list_names()}
    assert len(names) == sum(role != "agent" for host in hosts for role in host.roles)


def test_regeneration_keeps_a_worker_address_that_the_agents_know(tmp_path):
    def move_hosts(*names):
        hosts = (
            replace(host, address=f"new-{host.address}") if host.name in names else host
            for host in INVENTORY.hosts
        )
        return replace(INVENTORY, hosts=tuple(hosts))

    generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    inventory = move_hosts("compute-a", "compute-b")
    for new_authorities in (False, True):
        with pytest.raises(InvalidInputError, match="keeps no worker's address"):
            regenerate_deployment(
                tmp_path / "second", SPEC, inventory, tmp_path / "first", new_authorities=new_authorities
            )
    regenerate_deployment(tmp_path / "second", SPEC, move_hosts("compute-a"), tmp_path / "first")
    regenerate_deployment(tmp_path / "third", SPEC, inventory, tmp_path / "second")


def test_new_authorities_leave_no_earlier_key_or_certificate(tmp_path):
    def read_credentials(directory):
        return {path.read_bytes() for path in directory.rglob("*") if path.suffix in (".key", ".crt", ".pem")}

    generate_deployment(first := tmp_path / "first", SPEC, INVENTORY)
    regenerate_deployment(second := tmp_path / "second", SPEC, INVENTORY, first, new_authorities=True)
    assert read_credentials(first).isdisjoint(read_credentials(second))
    authority = Authority.load(second / "admin/service-ca.crt", second / "admin/service-ca.key")
    for path in (second / "admin/operator.crt", second / "hosts/core-a/credentials/ledger-0.crt"):
        read_certificates(path)[0].verify_directly_issued_by(authority.certificate)


def test_new_authorities_are_refused_together_with_other_replicas(tmp_path):
    generate_deployment(first := tmp_path / "first", SPEC, INVENTORY)
    hosts = (replace(INVENTORY.hosts[0], address="new.example.org"), *INVENTORY.hosts[1:])
    with pytest.raises(InvalidInputError, match="first change those"):
        regenerate_deployment(
            tmp_path / "second", SPEC, replace(INVENTORY, hosts=hosts), first, new_authorities=True
        )


def test_certificate_renewal_fails_for_a_host_directory_that_was_moved_away(tmp_path):
    generate_deployment(tmp_path / "output", SPEC, INVENTORY)["compute-b"].rename(tmp_path / "moved")
    with pytest.raises(NotFoundError, match="worker-2, worker-3 were not updated"):
        renew_deployment_certificates(tmp_path / "output")


def test_regeneration_refuses_a_changed_model_and_leaves_no_files(tmp_path):
    generate_deployment(tmp_path / "first", SPEC, INVENTORY)
    for fields in ({"seed": 1}, {"tasks": SPEC.model.tasks[:1]}):
        spec = replace(SPEC, model=replace(SPEC.model, **fields))
        with pytest.raises(InvalidInputError, match=f"model.{next(iter(fields))}="):
            regenerate_deployment(tmp_path / "second", spec, INVENTORY, tmp_path / "first")
        assert list(tmp_path.glob("second/*")) == []


@pytest.mark.parametrize("expected_options", [{}, {"adapted_layer_count": 3, "pretrained_dropout": False}])
def test_regeneration_keeps_the_model_defaults_of_the_first_deployment(
    tmp_path, monkeypatch, expected_options
):
    require_pretrained_model()
    model = replace(SPEC.model, factory="huggingface", tokenizer=PRETRAINED_MODEL, vocabulary_size=30522)
    spec = replace(SPEC, model=model)
    with monkeypatch.context() as patch:
        if not expected_options:
            # Release 0.1.0 stored no defaults.
            patch.setattr("guildhall.cluster.generation.complete_options", lambda model: model)
            patch.setattr("guildhall.cluster.generation.pin_revision", lambda model: model)
        generate_deployment(tmp_path / "first", spec, INVENTORY)
    host = Host(regenerate_deployment(tmp_path / "second", spec, INVENTORY, tmp_path / "first")["compute-b"])
    regenerated = load_config(host.get_config_path("worker-2"), WorkerConfig).model
    assert regenerated.options == expected_options
    assert len(regenerated.revision or "") == (40 if expected_options else 0)


def test_new_authorities_without_previous_is_refused(tmp_path):
    files = [f"--{name}={EXAMPLE_DIRECTORY / name}.toml" for name in ("inventory", "cooperative")]
    result = run_guildhall("deploy", "generate", tmp_path, *files, "--new-authorities", expected_exit_code=1)
    assert "--new-authorities requires --previous" in result.stderr
    assert not any(tmp_path.iterdir())

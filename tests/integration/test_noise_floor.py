"""A member with noise trains whatever the others do, and the float64 replay reproduces each step."""

from msgspec.structs import replace

from guildhall.accounting.audit.exports import audit_export
from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.config import AgentConfig, load_config, write_config
from guildhall.member.preflight import run_preflight
from guildhall.member.verification import verify_entry
from tests.support.cluster import run_cluster, wait_for_status, wait_for_steps
from tests.support.members import get_failures
from tests.support.replay import RecordedRun
from tests.support.training import create_training_spec, wait_for_entry

DISCLOSURES = ("members", "operator", "operator", "protected", "protected")
CONSENTING, OPERATOR, DEMANDING_OPERATOR, PROTECTED, DEMANDING_PROTECTED = (
    f"member-00{index}" for index in range(5)
)


def create_spec():
    # The policy does not clip, so only the floor limits an update.
    policy = TrainingPolicy(target_batch_size=5 * 320, min_quota=320, max_quota=320, clip_factor=1e6)
    spec = create_training_spec(len(DISCLOSURES), policy=policy, worker_count=2)
    members = (replace(each, disclosure=name) for each, name in zip(spec.members, DISCLOSURES, strict=True))
    return replace(spec, members=tuple(members))


def load_node_config(cluster, member_id):
    return load_config(cluster.get_config_path(f"{member_id}-node-0"), AgentConfig)


def set_min_member_count(cluster, member_id, count):
    path = cluster.get_config_path(f"{member_id}-node-0")
    config = replace(load_node_config(cluster, member_id), min_member_count=count)
    write_config(path.with_suffix(".new"), config)
    path.with_suffix(".new").replace(path)


def set_rules(cluster, member_id, *rules):
    with cluster.create_client(member_id) as client:
        client.edit_profile(member_id, client.get_profile(member_id).version, rules)


def wait_for_reasons(cluster, *reasons):
    """Return the first new step whose entries have reasons."""
    with cluster.create_client("auditor") as client:

        def has_reasons(entry):
            return tuple(each.reason for each in client.get_step(entry.step).entries) == reasons

        return wait_for_entry(cluster, CONSENTING, has_reasons, wait_for_steps(cluster, 1)).step


def test_only_a_nodes_own_demand_or_a_missing_custodian_skips_it(tmp_path):
    spec, veto = create_spec(), "max_update_norm"
    with run_cluster(tmp_path, spec) as cluster:
        steps = [wait_for_reasons(cluster, None, None, None, None, None)]

        # The configuration of an upgraded node lacks the key.
        set_min_member_count(cluster, DEMANDING_OPERATOR, None)
        wait_for_reasons(cluster, None, None, "absent", None, None)
        failures = get_failures(list(run_preflight(load_node_config(cluster, DEMANDING_OPERATOR))))
        assert "add min_member_count = 1" in failures["disclosure"]

        # Two of the five members are protected.
        for count, expected in (2, False), (3, True):
            config = replace(load_node_config(cluster, DEMANDING_PROTECTED), min_member_count=count)
            assert ("too few members count" in str(get_failures(list(run_preflight(config))))) == expected

        set_min_member_count(cluster, DEMANDING_OPERATOR, 3)
        set_min_member_count(cluster, DEMANDING_PROTECTED, 2)
        set_rules(cluster, PROTECTED, MaxUpdateNorm(0))
        # The veto leaves one protected member, and then two members with noise.
        steps.append(wait_for_reasons(cluster, None, None, "small_group", veto, "small_group"))
        wait_for_status(cluster, lambda status: status.small_group_count == 2)

        set_rules(cluster, PROTECTED)
        cluster.stop([f"{member_id}-node-0" for member_id in (OPERATOR, DEMANDING_PROTECTED)])
        steps.append(wait_for_reasons(cluster, None, "absent", "small_group", None, "absent"))

        # A demand that the connected members cannot meet causes no visit.
        entry = wait_for_entry(cluster, DEMANDING_OPERATOR, lambda entry: not entry.path, steps[-1])
        assert entry.reason == "small_group"

        cluster.start([f"{OPERATOR}-node-0"])
        cluster.stop(cluster.list_names("custodian"))
        steps.append(wait_for_reasons(cluster, None, None, "small_group", "no_custodian", "absent"))
        run = RecordedRun(cluster, spec)
        for member_id, step in (PROTECTED, steps[2]), (OPERATOR, steps[3]):
            with cluster.create_client(member_id) as client:
                checks = verify_entry(client, member_id, step, [load_node_config(cluster, member_id)])
            assert {check.status for check in checks} == {"ok"}, checks
        with cluster.create_client("auditor") as auditor:
            auditor.download_export(export_path := tmp_path / "export")

    assert audit_export(export_path).fingerprinted_step_count > steps[-1]
    run.verify_steps(steps)
    noise = [
        [(each.source, each.sample_count) for each in run.steps[step].supplementary_noise] for step in steps
    ]
    assert noise == [
        [("custodian", 6 * 320)],
        [("service", 7 * 320)],
        [("custodian", 7 * 320)],
        # That member was absent, so it may still be catching up.
        [("service", 7 * run.steps[steps[3]].entries[1].path[0].sample_count)],
    ]

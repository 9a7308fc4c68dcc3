from unittest import mock

from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.agent.main import run_agent
from guildhall.agent.visits import VisitRunner
from guildhall.cluster.spec import MemberSpec
from guildhall.config import AgentConfig, load_config
from guildhall.member.preview import preview_draft
from guildhall.member.profile_file import ProfileDraft
from guildhall.member.verification import verify_entry
from guildhall.protection.noise_keys import get_noise_key_path
from tests.integration.test_file_training import write_reviews
from tests.support.cluster import run_cluster
from tests.support.models import TEXT_SPEC, create_small_spec
from tests.support.training import create_training_spec, wait_for_entry

QUOTA = 320
DISCLOSURES = {
    "consenting": "members",
    "current": "operator",
    **{f"protected-{index}": "protected" for index in range(8)},
    "modified": "operator",
}


def run_modified_agent(config_path):
    if config_path.stem.startswith("modified"):
        mock.patch.object(VisitRunner, "_create_noise_seed", return_value=None).start()
    run_agent(config_path)


def test_entries_with_noise_verify_only_with_the_key_of_their_node(tmp_path):
    members = tuple(
        MemberSpec(member_id=name, nodes=(write_reviews(tmp_path / f"{name}.jsonl", 2048),), disclosure=each)
        for name, each in DISCLOSURES.items()
    )
    spec = create_training_spec(
        len(members),
        model=replace(TEXT_SPEC, options=create_small_spec().options),
        members=members,
        policy=TrainingPolicy(target_batch_size=len(members) * QUOTA, min_quota=QUOTA, max_quota=QUOTA),
        validation=write_reviews(tmp_path / "validation.jsonl", 64),
        skills=(),
    )
    with run_cluster(tmp_path / "cluster", spec, f"{__name__}:run_modified_agent") as cluster:
        assert wait_for_entry(cluster, "modified").reason == "invalid"
        names = list(DISCLOSURES)[:3]
        entries = {
            name: wait_for_entry(cluster, name, lambda entry: entry.status == "applied") for name in names
        }
        cluster.stop(cluster.list_names("agent"))
        configs = {
            name: load_config(cluster.get_config_path(f"{name}-node-0"), AgentConfig) for name in names
        }

        def list_failed_checks(name):
            with cluster.create_client(name) as client:
                checks = verify_entry(client, name, entries[name].step, [configs[name]])
            return [check.name for check in checks if check.status != "ok"]

        assert [bool(entry.path[0].noise_nonce) for entry in entries.values()] == [False, True, True]
        assert list(map(list_failed_checks, names)) == [[], [], []]

        get_noise_key_path(configs["current"]).write_bytes(bytes(32))
        get_noise_key_path(configs["protected-0"]).unlink()
        assert list(map(list_failed_checks, names)) == [[], ["noise"], ["noise"]]
        with cluster.create_client("protected-0") as client:
            draft = ProfileDraft(member_id="protected-0", base_version=0, rules=())
            assert preview_draft(client, draft, [configs["protected-0"]], 10**6).evaluated_count

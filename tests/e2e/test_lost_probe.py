"""A cluster whose replicas all lack a probe that a rule names."""

import pytest
from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillLoss
from guildhall.accounting.records import compute_sha256
from guildhall.config import write_config
from guildhall.data.examples import Example
from guildhall.errors import NotFoundError
from tests.support.api import create_examples
from tests.support.cluster import create_test_spec, run_cluster, wait_for_steps
from tests.support.commands import run_guildhall


def test_cluster_trains_backs_up_and_changes_its_model_without_a_probe(tmp_path):
    spec = create_test_spec(2, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster:
        task = spec.model.tasks[0]
        with cluster.create_client("member-000") as client:
            examples = [Example(task=task.name, text="one sample", label=task.labels[0])]
            sha256 = client.register_skill("lost", examples, allow_small_probe=True).probe
            client.edit_profile("member-000", 0, [MaxSkillLoss("lost", 100)])
        cluster.stop([*cluster.list_names("ledger"), "worker-0"])
        for path in cluster.directory.rglob(sha256):
            path.unlink()
        assert "not ready" not in run_guildhall("cluster", "up", cluster.directory).stderr
        option = ("--config", cluster.get_config_path("ledger-2"))
        assert sha256 in run_guildhall("ledger", "status", *option).stderr

        run_guildhall("cluster", "down", cluster.directory, "--name", "ledger-2")
        wait_for_steps(cluster, 3)
        failure = run_guildhall("ledger", "backup", tmp_path / "backup", *option, expected_exit_code=1)
        assert sha256 in failure.stderr
        run_guildhall("ledger", "replace", *option)
        assert sha256 in run_guildhall("ledger", "restore", tmp_path / "backup", *option).stderr

        write_config(tmp_path / "next.toml", replace(spec, model=replace(spec.model, seed=1)))
        run_guildhall("ledger", "replace", *option)
        arguments = ("--cooperative", tmp_path / "next.toml", "--yes")
        output = run_guildhall("model", "change", cluster.directory, *arguments).stdout
        assert "Skills to register again: lost" in output
        assert "must confirm their profile: member-000\n" in output


def test_training_resumes_after_a_lost_pool_and_held_out_set_are_replaced(tmp_path):
    spec = create_test_spec(2, 1, orchestrator_count=1, worker_count=1, api_count=1)
    with run_cluster(tmp_path / "cluster", spec) as cluster, cluster.create_client("operator") as client:

        def delete_asset(asset):
            cluster.stop([*cluster.list_names("ledger"), "worker-0"])
            for path in cluster.directory.rglob(compute_sha256(asset)):
                path.unlink()
            run_guildhall("cluster", "up", cluster.directory)

        pool, held_out_set = client.download_validation_set(), client.download_held_out_set()
        delete_asset(pool)
        # The pool can be uploaded first, so the check for an overlap must not be skipped.
        with pytest.raises(NotFoundError):
            client.replace_held_out_set(create_examples("held-out", 64))
        delete_asset(held_out_set)
        client.replace_held_out_set(create_examples("held-out", 64))
        client.replace_validation_set(create_examples("pool", 256))
        version = client.get_status().model_version
        assert wait_for_steps(cluster, 3) > version

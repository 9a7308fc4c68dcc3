"""Runs the commands of docs/models.md on a copy of the examples."""

import contextlib
import json
import shutil

import pytest

from guildhall.cluster.local import LocalCluster
from guildhall.errors import GuildhallError
from tests.support.cluster import wait_for_steps
from tests.support.docs import REPOSITORY_DIRECTORY, DocumentRunner
from tests.support.pretrained import require_pretrained_model
from tests.support.training import wait_for_entry, wait_for_members


@pytest.fixture
def runner(tmp_path):
    shutil.copytree(REPOSITORY_DIRECTORY / "examples", tmp_path / "examples")
    yield DocumentRunner("docs/models.md", tmp_path)
    for directory in tmp_path.glob("*-cluster"):
        with contextlib.suppress(GuildhallError):
            LocalCluster(directory).stop()


def test_huggingface_example_improves_held_out_accuracy_with_a_veto_in_force(tmp_path, runner):
    require_pretrained_model()
    runner.run_section("Train MiniLM")
    with LocalCluster(tmp_path / "example-cluster") as cluster:
        for member_id in cluster.get_status().member_ids:
            expected_status = "vetoed" if member_id == "pharmacy" else "applied"
            wait_for_entry(cluster, member_id, lambda entry, status=expected_status: entry.status == status)
        wait_for_steps(cluster, 25)
        output = runner.run_section("Export and predict")

    print(output)
    initial, trained, prediction = map(json.loads, output.splitlines()[-3:])
    assert trained["support-intent"]["accuracy"] >= max(0.6, initial["support-intent"]["accuracy"] + 0.25)
    assert prediction["label"] == "delivery"


def test_custom_model_example_lowers_the_validation_loss(tmp_path, runner):
    runner.run_section("Train a convolutional model")
    with LocalCluster(tmp_path / "custom-cluster") as cluster, cluster.create_client("auditor") as client:
        wait_for_members(cluster)
        wait_for_steps(cluster, 50)
        assert client.get_latest_model().validation_loss < 0.8 * client.get_model(0).validation_loss

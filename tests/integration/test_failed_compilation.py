import contextlib
import os
from traceback import walk_stack

from msgspec.structs import replace

from guildhall.accounting.profiles import MaxSkillGain
from guildhall.backends.compiled import _CompiledBatch
from guildhall.models.standin import create_standin
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.models import create_small_spec
from tests.support.training import create_training_spec
from tests.support.waiting import wait_until

TRIGGER_VARIABLE = "TEST_TRIGGER_FILE"


def create_model(spec):
    """One check of one process differs from the compiled code: that which deletes the trigger file."""

    def change_logits(_layer, _inputs, logits):
        if any(frame.f_code is _CompiledBatch._compare_results.__code__ for frame, _ in walk_stack(None)):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(os.environ[TRIGGER_VARIABLE])
                return 2 * logits
        return None

    model = create_standin(spec)
    model.trunk.register_forward_hook(change_logits)
    return model


def test_one_scorers_failed_check_makes_every_worker_of_the_host_run_eagerly(tmp_path, monkeypatch):
    monkeypatch.setenv(TRIGGER_VARIABLE, str(tmp_path / "trigger"))
    model = replace(create_small_spec(), factory="tests.integration.test_failed_compilation:create_model")
    (tmp_path / "cluster").mkdir()
    with (
        run_cluster(tmp_path / "cluster", create_training_spec(2, model=model)) as cluster,
        cluster.create_client("auditor") as client,
    ):

        def list_next_backends():
            return [name.split()[0] for name in client.get_step(wait_for_steps(cluster, 1) - 1).backends]

        with cluster.create_client("member-000") as member:
            member.edit_profile(
                "member-000", member.get_profile("member-000").version, [MaxSkillGain("insurance-risk")]
            )
        # A starting worker clears the host's failure flag.
        assert cluster.wait_for_workers(cluster.list_names("worker"), timeout_seconds=180) == []
        assert list_next_backends() == ["compiled"]
        (tmp_path / "trigger").touch()
        wait_until(lambda: list_next_backends() == ["eager"], 120)

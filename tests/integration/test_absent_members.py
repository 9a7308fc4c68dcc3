from msgspec.structs import replace

from guildhall.accounting.manifest import TrainingPolicy
from guildhall.accounting.profiles import MaxUpdateNorm
from guildhall.cluster.local import LocalCluster
from guildhall.cluster.spec import SyntheticValidation
from tests.support import fixed_sample_order
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.models import create_small_spec
from tests.support.replay import RecordedRun, list_applied_entries
from tests.support.training import create_training_spec, wait_for_entry, wait_for_members


def train_without_agents(directory, spec, absent_names):
    with LocalCluster.create(directory, spec) as cluster:
        names = [name for name in cluster.list_names() if name not in absent_names]
        cluster.start(names, main_module=fixed_sample_order.__name__)
        wait_for_entry(cluster, "member-000")
        wait_for_steps(cluster, 30)
        return RecordedRun(cluster, spec)


def test_vetoed_member_and_absent_member_give_identical_models(tmp_path):
    spec = create_training_spec(2, policy=TrainingPolicy(target_batch_size=24))
    spec = replace(spec, members=(spec.members[0], replace(spec.members[1], rules=(MaxUpdateNorm(0),))))
    vetoed_run = train_without_agents(tmp_path / "vetoed", spec, [])
    absent_run = train_without_agents(tmp_path / "absent", spec, ["member-001-node-0"])

    # The runs have different numbers of empty steps before member-000 connects.
    steps = [filter(list_applied_entries, run.steps) for run in (vetoed_run, absent_run)]
    pairs = list(zip(*steps, strict=False))
    assert all(vetoed.weights_sha256 == absent.weights_sha256 for vetoed, absent in pairs)
    reasons = [(vetoed.entries[1].reason, absent.entries[1].reason) for vetoed, absent in pairs]
    assert reasons.count(("max_update_norm", "absent")) >= 10


def test_loss_does_not_diverge_after_most_members_are_absent_for_100_steps(tmp_path):
    spec = create_training_spec(
        12,
        model=create_small_spec(width=32, feed_forward_width=64),
        policy=TrainingPolicy(),
        validation=SyntheticValidation(sample_count=256),
    )
    with run_cluster(tmp_path, spec) as cluster, cluster.create_client("auditor") as client:
        wait_for_members(cluster)
        outage_step = wait_for_steps(cluster, 60)
        cluster.stop(cluster.list_names("agent")[1:])
        return_step = wait_for_steps(cluster, 100 + client.get_status().steps_in_flight)
        cluster.start()
        for member in spec.members:
            wait_for_entry(cluster, member.member_id, start_step=return_step)
        steps = [client.get_step(step) for step in range(wait_for_steps(cluster, 60))]

    losses = [step.validation_loss for step in steps]
    assert sum(len(list_applied_entries(step)) <= 1 for step in steps[outage_step:return_step]) >= 100
    assert max(losses[outage_step:]) < losses[outage_step] + 0.1
    assert losses[-1] < losses[outage_step] < losses[0]

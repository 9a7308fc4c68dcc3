"""In float32 and without vetoes, clipping and discounts, training over sockets is centralized training."""

import pytest

from guildhall.accounting.control.pay_rules import PayRules
from guildhall.accounting.manifest import TrainingPolicy
from tests.support.centralized import compute_relative_error
from tests.support.cluster import run_cluster, wait_for_steps
from tests.support.models import create_small_spec
from tests.support.replay import STEP_TOLERANCE, RecordedRun, list_applied_entries
from tests.support.training import create_training_spec, wait_for_entry

UNLIMITED_PAY_RULES = PayRules(max_norm_percent=10**9, min_novelty_percent=0, min_agreement_percent=0)


def wait_for_nodes(cluster):
    """An agent that starts before the workers can stay in its reconnection backoff for more than 60 steps."""
    for node_id in cluster.list_names("agent"):
        member_id = node_id.partition("-node-")[0]
        wait_for_entry(
            cluster,
            member_id,
            lambda entry, node_id=node_id: any(visit.node_id == node_id for visit in entry.path),
        )


@pytest.mark.parametrize("cut", ["pooled", "token"])
def test_each_of_fifty_steps_follows_an_independent_centralized_run(tmp_path, cut):
    policy = TrainingPolicy(
        target_batch_size=64,
        clip_factor=1e12,
        learning_rate=0.0005,
        decay_start_step=30,
        visit_codec="float32",
    )
    spec = create_training_spec(
        4, nodes_per_member=2, model=create_small_spec(cut=cut), policy=policy, pay_rules=UNLIMITED_PAY_RULES
    )
    spec.overrides["agent"] = {"allow_token_activations": cut == "token"}
    with run_cluster(tmp_path, spec) as cluster:
        wait_for_nodes(cluster)
        wait_for_steps(cluster, 60)
        run = RecordedRun(cluster, spec)

    assert [entry for entry in run.list_entries() if entry.discount] == []
    # The reference starts from version 0 and never sees another committed model.
    weights, optimizer, full_step_count = run.weights[0], run.create_optimizer(), 0
    for step in filter(list_applied_entries, run.steps):
        batch = run.read_samples(list_applied_entries(step))
        gradient = run.reference.sum_gradients(weights, batch)
        update = optimizer.compute_update(step.step, gradient, len(batch), policy.target_batch_size)
        optimizer.record_step(step.step, update, len(batch) / policy.target_batch_size)
        weights = weights + update
        change = run.weights[step.step + 1] - run.weights[step.step]
        assert compute_relative_error(change, update) < STEP_TOLERANCE, f"step={step.step}"
        full_step_count += len(batch) == policy.target_batch_size
        # The other steps repeat the loss of their parent.
        if (version := step.step + 1) <= 128 or version % 16 == 0:
            expected_loss = run.reference.compute_loss(weights, run.held_out_set)
        assert step.validation_loss == pytest.approx(expected_loss, abs=1e-6), f"step={step.step}"

    assert full_step_count >= 50
    assert compute_relative_error(run.weights[-1] - run.weights[0], weights - run.weights[0]) < 1e-4
    assert len({visit.node_id for entry in run.list_entries() for visit in entry.path}) == 8
